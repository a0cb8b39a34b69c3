package store

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	// shedInterval is how often the gateways' pace is worked out.
	shedInterval = 100 * time.Millisecond
	// targetWait is the queueing that an overloaded store settles at.
	targetWait = 25 * time.Millisecond
	// maxQueueWait is the most that a request may queue, whatever its caller allows.
	maxQueueWait = 2 * time.Second
	// A request may queue for one part in so many of its caller's time. The rest is
	// for a read's round trip, or a write's two: an answer that comes late is work lost.
	readShare, writeShare = 2, 4
	// censusPeriod is how long a gateway counts as a sender, at the least.
	censusPeriod = maxGap / 2
)

// shedder decides which requests to refuse, in two loops. The fast one refuses
// those that have queued too long. But a refusal here costs nearly as much as
// an answer, so the slow one tells each gateway how often it may send, and the
// gateway refuses the rest.
//
// It gives a pace and not a share to refuse. A caller that retries at once
// gets through any share in the end, so a share has to chase the storm.
//
// Only tick must keep to one goroutine.
type shedder struct {
	// hotShare is the share of all requests from which a cell is paced on its own account.
	hotShare float64
	// store is steered by all the cells but the hot ones.
	store   valve
	cells   [cell.Count]cellLoad
	senders census
	// unseen is how long messages last waited before they reached the inbox.
	unseen atomic.Int64
	// light says that the last interval had too few requests for a refusal to save anything.
	light atomic.Bool
	// hostDelay measures how long packets queue outside the process.
	hostDelay func(now time.Duration) time.Duration
	// outside is its latest result.
	outside atomic.Int64
	// ebb is the least that the present interval has seen waiting.
	ebb   ebb
	began time.Duration
}

// ebb is the queue at its lowest. A store works in batches, so requests wait
// even when it keeps up, and the longer the more it gets done. Only what is
// still there at the ebb shows that more come than it can serve.
type ebb struct {
	seen   bool
	unseen time.Duration
	total  int64
	queued [cell.Count]int64
}

func (s *shedder) lowerEbb(unseen time.Duration) {
	e := &s.ebb
	if !e.seen || unseen < e.unseen {
		e.unseen = unseen
	}
	if e.seen && e.total == 0 {
		return
	}
	var queued [cell.Count]int64
	var total int64
	for i := range s.cells {
		queued[i] = s.cells[i].queued.Load()
		total += queued[i]
	}
	if !e.seen || total < e.total {
		e.total, e.queued = total, queued
	}
	e.seen = true
}

// newShedder allows for a cell's using up the one worker that it has.
func newShedder(workers int, hostDelay func(now time.Duration) time.Duration) *shedder {
	return &shedder{hotShare: 1 / float64(2+2*workers), hostDelay: hostDelay}
}

type cellLoad struct {
	valve
	// queued is a level. The others count from the last tick.
	queued, arrived, taken, refused, late atomic.Int64
}

// tally is what requests went through, scaled to an interval of shedInterval.
type tally struct {
	// late ones waited too long for their callers.
	arrived, taken, refused, late float64
	// queued is how many waited at the ebb.
	queued float64
}

func (c *cellLoad) collect(scale float64, queued int64) tally {
	take := func(n *atomic.Int64) float64 { return scale * float64(n.Swap(0)) }
	return tally{take(&c.arrived), take(&c.taken), take(&c.refused), take(&c.late), float64(queued)}
}

func (t tally) plus(u tally) tally {
	return tally{t.arrived + u.arrived, t.taken + u.taken, t.refused + u.refused, t.late + u.late, t.queued + u.queued}
}

// arrive notes that a request was queued.
func (s *shedder) arrive(from cell.NodeID, id cell.ID) {
	s.senders.note(from)
	s.cells[id].arrived.Add(1)
	s.cells[id].queued.Add(1)
}

// admit reports whether a request that has queued for wait is still worth serving.
func (s *shedder) admit(r *msg.Request, wait time.Duration) bool {
	c := &s.cells[r.Cell]
	c.queued.Add(-1)
	c.taken.Add(1)
	limit := r.Timeout / readShare
	if r.Write {
		limit = r.Timeout / writeShare
	}
	// The wait before the inbox has been spent too, and the answer may meet it again.
	unseen := time.Duration(s.unseen.Load())
	limit = min(max(limit-2*unseen, 2*targetWait), r.Timeout, maxQueueWait)
	if wait > limit || unseen > r.Timeout/writeShare {
		c.late.Add(1)
	}
	if s.light.Load() {
		limit = r.Timeout
	}
	if wait > limit {
		c.refused.Add(1)
	}
	return wait <= limit
}

// tick steers the valves if that is due. It reports whether unseen, the wait
// before the inbox, should be measured afresh.
func (s *shedder) tick(now, unseen time.Duration) (measure bool) {
	s.unseen.Store(int64(unseen))
	s.lowerEbb(unseen)
	if now < s.began+shedInterval {
		return unseen > targetWait
	}
	scale := float64(shedInterval) / float64(now-s.began)
	s.began, s.ebb.seen, unseen = now, false, s.ebb.unseen
	senders, outside := s.senders.count(now), s.hostDelay(now)
	s.outside.Store(int64(outside))
	var tallies [cell.Count]tally
	var all, rest tally
	for i := range s.cells {
		tallies[i] = s.cells[i].collect(scale, s.ebb.queued[i])
		all = all.plus(tallies[i])
	}
	for i, t := range tallies {
		// A paced cell stays hot, or it would cool by being paced.
		c := &s.cells[i]
		if hot := c.gap() > 0 || t.arrived > s.hotShare*all.arrived; !hot {
			rest, t = rest.plus(t), tally{}
		}
		c.steer(t, unseen, 0, senders)
	}
	if s.store.gap() == 0 && rest.arrived < all.arrived*2/3 && rest.queued <= rest.taken && outside == 0 {
		// Reading a hot cell's requests delays the others' too. They pay only if
		// they pile up themselves, or if their wait outlasts its being paced.
		rest = tally{}
	}
	s.store.steer(rest, unseen, outside, senders)
	s.light.Store(all.taken+all.queued < fewRequests && s.store.gap() == 0)
	return all.arrived > 0
}

// pacedCells counts the cells that are paced on their own account.
func (s *shedder) pacedCells() (n int) {
	for i := range s.cells {
		if s.cells[i].gap() > 0 {
			n++
		}
	}
	return n
}

// census counts the gateways that have lately sent requests. Two that share a
// bit count as one, which the valves then correct for.
type census struct {
	present [256]atomic.Uint64
	past    [256]uint64
	due     time.Duration
}

func (c *census) note(from cell.NodeID) {
	word, bit := &c.present[int(from/64)%len(c.present)], uint64(1)<<(from%64)
	if word.Load()&bit == 0 {
		word.Or(bit)
	}
}

func (c *census) count(now time.Duration) (n int) {
	turn := now >= c.due
	for i := range c.present {
		n += bits.OnesCount64(c.past[i] | c.present[i].Load())
		if turn {
			c.past[i], c.due = c.present[i].Swap(0), now+censusPeriod
		}
	}
	return max(n, 1)
}
