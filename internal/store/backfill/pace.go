package backfill

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A store fetches at between these rates, and sends at the same. The minimum lets a
	// copy end under any load, and takes a few hundredths of a slow core.
	minBytesPerSecond     = 1 << 20
	ceilingBytesPerSecond = 512 << 20
	// reservedBytesPerSecond is kept for urgent copies, however busy the store: until one
	// ends, the loss of a single disk would close its cell.
	reservedBytesPerSecond = 4 << 20
	// A sync that has waited for busyStall slows copying too, but only to easyBytesPerSecond.
	busyStall          = 20 * time.Millisecond
	easyBytesPerSecond = 4 << 20
	// Copying begins at the minimum after a pause of idleAfter, since that is mostly in a failover.
	idleAfter = 2 * time.Second
	// Work that took longer than maxWorked was mostly a stall, which a rest would only lengthen.
	maxWorked = 500 * time.Millisecond
	// Each paceInterval the rate falls if work has waited, and otherwise rises by one part in paceGrowth, or by paceStep if that is more.
	paceInterval         = 100 * time.Millisecond
	paceGrowth, paceStep = 8, 512 << 10
	// It falls in proportion to the longest wait, and by half from halvingWait on. A store with room to spare has
	// short waits too, which its callers hardly notice, and most of which no copy has caused.
	halvingWait = 100 * time.Millisecond
	// busyPeerBytesPerSecond is for old log to a store that is busy. Many others may be sending it some, and entries cost more than tables do.
	busyPeerBytesPerSecond = minBytesPerSecond / 4
)

// pace keeps copying to what a store has to spare. That cannot be read from its
// use of the CPU, which is high at any load, so the pace feels for a queue.
type pace struct {
	pull, push lane
	// waited is the longest wait that has been noted since the last adjustment.
	waited atomic.Int64
	// stall is how long the log's oldest sync has waited.
	stall func() time.Duration

	mu         sync.Mutex
	adjustedAt time.Time
}

// lane limits one direction. Urgent copies use reserved while that is the faster.
type lane struct{ shared, reserved *rate.Limiter }

func newLane() lane {
	return lane{rate.NewLimiter(minBytesPerSecond, smallBytes), rate.NewLimiter(reservedBytesPerSecond, smallBytes)}
}

func newPace(stall func() time.Duration) *pace {
	return &pace{stall: stall, pull: newLane(), push: newLane()}
}

// wait returns when so many bytes may pass in one direction.
func (p *pace) wait(ctx context.Context, way lane, bytes int, urgent bool) error {
	if limit := p.adjust(); urgent && limit < reservedBytesPerSecond {
		return way.reserved.WaitN(ctx, bytes)
	}
	return way.shared.WaitN(ctx, bytes)
}

// rest follows work that is not counted in bytes. That then has a quarter of the time at
// the minimum, and all of it from easyBytesPerSecond up.
func (p *pace) rest(ctx context.Context, worked time.Duration) {
	select {
	case <-time.After(time.Duration(float64(min(worked, maxWorked)) * float64(easyBytesPerSecond/p.adjust()-1))):
	case <-ctx.Done():
	}
}

// window is the number of chunks that a fetch may have asked for, if so many large ones may run.
// Together they ask for no more than maxLarge would, since all of that may come to wait in memory.
func (p *pace) window(turns int) uint64 {
	chunks := min(int(float64(p.pull.shared.Limit())*windowTime.Seconds())/chunkBytes, maxWindow)
	return uint64(max(chunks*maxLarge/turns, minWindow))
}

// adjust returns the rate. It is called only while something is being copied.
func (p *pace) adjust() rate.Limit {
	p.mu.Lock()
	defer p.mu.Unlock()
	passed, limit := time.Since(p.adjustedAt), p.pull.shared.Limit()
	if passed < paceInterval {
		return limit
	}
	p.adjustedAt = time.Now()
	switch waited, stall := time.Duration(p.waited.Swap(0)), p.stall(); {
	case passed >= idleAfter:
		limit = minBytesPerSecond
	case waited > 0:
		limit = max(yielded(limit, max(waited, stall)), minBytesPerSecond)
	case stall > busyStall:
		// Some disks are always this slow, so that alone does not mean a trickle.
		limit = max(yielded(limit, stall), min(limit+paceStep, easyBytesPerSecond))
	default:
		limit = min(limit+max(limit/paceGrowth, paceStep), ceilingBytesPerSecond)
	}
	p.pull.shared.SetLimit(limit)
	p.push.shared.SetLimit(limit)
	return limit
}

// yielded returns the rate after a wait.
func yielded(limit rate.Limit, wait time.Duration) rate.Limit {
	return limit * rate.Limit(1-min(wait.Seconds()/halvingWait.Seconds(), 1)/2)
}

// noteWait is for one goroutine. Should it race with adjust, a wait counts twice or not at all.
func (p *pace) noteWait(wait time.Duration) { p.waited.Store(max(p.waited.Load(), int64(wait))) }
