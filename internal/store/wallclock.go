package store

import "time"

// wallReading is the time of day at a reading of the store's monotonic clock.
type wallReading struct {
	at        time.Duration
	unixMicro int64
}

// UnixMicro implements replica.Host. A Stamp's age is as of now, which on a busy store may be long past. Its
// wall time must be of the same moment, or by that a timer which was set late in a turn would fire early.
func (w *worker) UnixMicro(now time.Duration) int64 {
	if w.wall.at != now {
		w.wall = wallReading{now, w.node.Clock.At(now).UnixMicro()}
	}
	return w.wall.unixMicro
}
