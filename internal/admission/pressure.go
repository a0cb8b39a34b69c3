package admission

import "time"

// Pressure says how much room callers leave a store for other work, such as copying and audits.
type Pressure uint8

const (
	// Calm means that nothing waits for long.
	Calm Pressure = iota
	// Busy means that a message has lately waited for longer than BusyWait.
	Busy
	// Full means that requests are being shed.
	Full
)

// BusyWait is twice the longest time for which a store gathers its work, so gathering never passes for a queue.
const BusyWait = 20 * time.Millisecond
