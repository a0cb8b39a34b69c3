package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/clustertime"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// Clock gives a store or a member the cluster's time of day, which a wrong wall clock does not move. Use it in
// place of time.Now for any time that is kept or compared with another node's. It is safe for concurrent use.
type Clock struct {
	estimate atomic.Pointer[clustertime.Estimate]

	mu        sync.Mutex
	estimator *clustertime.Estimator
}

func newClock(self cell.NodeID, started time.Time) *Clock {
	c := &Clock{estimator: clustertime.New(self, started.UnixNano())}
	c.estimate.Store(new(clustertime.Estimate))
	return c
}

// Now returns the time of day. It has no monotonic reading, so it is not for measuring waits.
func (c *Clock) Now() time.Time {
	now, _ := c.At(clock.Now())
	return now
}

// At returns the time of day at a recent reading of the monotonic clock, and whether most
// members' wall clocks have long borne it out. It takes no lock.
func (c *Clock) At(then time.Duration) (_ time.Time, settled bool) {
	e := c.estimate.Load()
	return e.Time(then, wallTimeAt(then)), e.Settled
}

// Hear takes another node's reading.
func (c *Clock) Hear(from cell.NodeID, r clustertime.Reading) {
	c.update(func(now time.Duration, _ time.Time) { c.estimator.Hear(now, from, r) })
}

// Reading returns what to tell other nodes.
func (c *Clock) Reading() (r clustertime.Reading) {
	c.update(func(now time.Duration, wall time.Time) { r = c.estimator.Reading(now, wall) })
	return r
}

// Skew returns how far a node's wall clock is ahead of the time, or false if it has not lately been heard.
func (c *Clock) Skew(of cell.NodeID) (skew time.Duration, ok bool) {
	c.update(func(now time.Duration, wall time.Time) { skew, ok = c.estimator.Skew(now, wall, of) })
	return skew, ok
}

// update calls f under the lock, and then renews the estimate.
func (c *Clock) update(f func(now time.Duration, wall time.Time)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := clock.Now()
	wall := wallTimeAt(now)
	f(now, wall)
	c.estimate.Store(new(c.estimator.Update(now, wall)))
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
