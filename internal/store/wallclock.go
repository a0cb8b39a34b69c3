package store

import "time"

// wallReading is the time of day at a reading of the store's monotonic clock.
type wallReading struct {
	at        time.Duration
	unixMicro int64
	settled   bool
}

// UnixMicro implements replica.Host. A Stamp's age is as of now, which on a busy store may be long past. Its
// wall time must be of the same moment, or by that a timer which was set late in a turn would fire early.
func (w *worker) UnixMicro(now time.Duration) (_ int64, settled bool) {
	if w.wall.at != now {
		wall, settled := w.node.Clock.At(now)
		w.wall = wallReading{now, wall.UnixMicro(), settled}
	}
	return w.wall.unixMicro, w.wall.settled
}
