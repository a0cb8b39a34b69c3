package store

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
)

const (
	// shedInterval is how often the gateways' pace is worked out.
	shedInterval = 100 * time.Millisecond
	// targetWait is the queueing that an overloaded store settles at.
	targetWait = 25 * time.Millisecond
	// maxQueueWait is the most that a request may queue, whatever its caller allows.
	maxQueueWait = 2 * time.Second
	// A request may queue for 1/timeoutShare of its caller's time. The rest is
	// for two round trips, and an answer that comes too late is work lost.
	timeoutShare = 4
	// censusPeriod is how long a gateway counts as a sender, at the least.
	censusPeriod = 2 * time.Second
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
	due    time.Duration
}

// newShedder allows for a cell's using up the one worker that it has.
func newShedder(workers int) *shedder { return &shedder{hotShare: 1 / float64(2+2*workers)} }

type cellLoad struct {
	valve
	// queued is a level. The others count from the last tick.
	queued, arrived, taken, refused, late, waited atomic.Int64
}

// tally is what one interval's requests went through.
type tally struct {
	// late ones waited too long for their callers, and queued ones wait still.
	arrived, taken, refused, late, queued int64
	waited                                time.Duration
}

func (c *cellLoad) collect() tally {
	return tally{c.arrived.Swap(0), c.taken.Swap(0), c.refused.Swap(0), c.late.Swap(0), c.queued.Load(), time.Duration(c.waited.Swap(0))}
}

func (t tally) plus(u tally) tally {
	return tally{t.arrived + u.arrived, t.taken + u.taken, t.refused + u.refused, t.late + u.late, t.queued + u.queued, t.waited + u.waited}
}

// arrive notes that a request was queued.
func (s *shedder) arrive(from cell.NodeID, id cell.ID) {
	s.senders.note(from)
	s.cells[id].arrived.Add(1)
	s.cells[id].queued.Add(1)
}

// admit reports whether a request that has queued for wait is still worth serving.
func (s *shedder) admit(id cell.ID, wait, timeout time.Duration) bool {
	c := &s.cells[id]
	c.queued.Add(-1)
	c.taken.Add(1)
	c.waited.Add(int64(wait))
	limit := min(max(timeout/timeoutShare, 2*targetWait), timeout, maxQueueWait)
	if wait+time.Duration(s.unseen.Load()) > limit {
		c.late.Add(1)
	}
	if wait > limit {
		c.refused.Add(1)
	}
	return wait <= limit
}

// tick steers the valves if that is due, and reports whether it did so for any requests.
func (s *shedder) tick(now, unseen time.Duration) (busy bool) {
	if now < s.due {
		return false
	}
	s.due = now + shedInterval
	s.unseen.Store(int64(unseen))
	senders := s.senders.count(now)
	var tallies [cell.Count]tally
	var all, rest tally
	for i := range s.cells {
		tallies[i] = s.cells[i].collect()
		all = all.plus(tallies[i])
	}
	for i, t := range tallies {
		// A paced cell stays hot, or it would cool by being paced.
		c := &s.cells[i]
		if hot := c.gap() > 0 || float64(t.arrived) > s.hotShare*float64(all.arrived); !hot {
			rest, t = rest.plus(t), tally{}
		}
		c.steer(t, unseen, senders)
	}
	if s.store.gap() == 0 && rest.arrived < all.arrived*2/3 && rest.queued <= rest.taken {
		// Reading a hot cell's requests delays the others' too. They pay only if
		// they pile up themselves, or if their wait outlasts its being paced.
		rest = tally{}
	}
	s.store.steer(rest, unseen, senders)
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
