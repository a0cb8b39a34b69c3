package store

import (
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// wallReading is what the wall clock said at a time on the store's own.
type wallReading struct {
	at        time.Duration
	unixMicro int64
}

// UnixMicro implements replica.Host. A Stamp's age is as of now, which on a busy store may be long past. Its
// wall time must be of the same moment, or by that a timer which was set late in a turn would fire early.
func (w *worker) UnixMicro(now time.Duration) int64 {
	if w.wall.at != now {
		w.wall = wallReading{now, wallTimeAt(now).UnixMicro()}
	}
	return w.wall.unixMicro
}

// wallTimeAt reads both clocks, and again if the thread has been held up between them.
func wallTimeAt(then time.Duration) time.Time {
	const together, maxTries = 20 * time.Microsecond, 3
	for try := 1; ; try++ {
		wall, since := time.Now(), clock.Now()-then
		if time.Since(wall) < together || try == maxTries {
			return wall.Add(-since)
		}
	}
}
