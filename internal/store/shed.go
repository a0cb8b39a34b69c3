package store

import (
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
)

const (
	// shedInterval is how often the shares to shed are worked out.
	shedInterval = 100 * time.Millisecond
	// targetWait is the queueing that an overloaded store settles at, and
	// overloadWait the most that it then allows a request.
	targetWait   = 40 * time.Millisecond
	overloadWait = 2 * targetWait
	// maxQueueWait is the most that a burst or a pause may add to a request.
	maxQueueWait = 2 * time.Second
	// A request may queue for 1/timeoutShare of its caller's time. The rest is
	// for two round trips, and an answer that comes too late is work lost.
	timeoutShare = 3

	// A cell with 1/hotShare of a worker's demand is shed on its own account.
	hotShare = 4
)

// shedder decides which of a worker's requests to refuse, in two loops. The
// fast one refuses those that have queued too long, which bounds the wait at
// once and whatever gateways do. But a refusal here costs nearly as much as an
// answer, so the slow one asks gateways to refuse a share unsent, until the
// fast one has nothing left to do.
//
// Only the shares may be read by other goroutines.
type shedder struct {
	due time.Duration
	// store is steered by all the cells but the hot ones, each of which steers its own.
	store valve
	cells [cell.Count]cellLoad
}

type cellLoad struct {
	valve
	tally
	hot bool
}

// tally is what one interval's requests went through.
type tally struct {
	requests, refused int
	waited            time.Duration
	// queued is how many were still waiting at its end.
	queued int
}

func (t *tally) add(other tally) {
	*t = tally{t.requests + other.requests, t.refused + other.refused, t.waited + other.waited, t.queued + other.queued}
}

// admit reports whether a request that has queued for wait is still worth serving.
func (s *shedder) admit(id cell.ID, wait, timeout time.Duration) bool {
	c := &s.cells[id]
	limit := maxQueueWait
	if c.overloaded || s.store.overloaded && !c.hot {
		limit = overloadWait
	}
	c.requests++
	c.waited += wait
	if wait > min(limit, max(timeout/timeoutShare, targetWait), timeout) {
		c.refused++
		return false
	}
	return true
}

// tick steers the valves if that is due, and reports whether it did so for any
// requests. unseen is how long messages wait before they reach the inbox.
func (s *shedder) tick(now time.Duration, in *inbox, unseen time.Duration) (busy bool) {
	if now < s.due {
		return false
	}
	s.due = now + shedInterval
	in.depths(func(id cell.ID, queued int) { s.cells[id].queued = queued })
	hot, all := s.findHot()
	var rest tally
	for i := range s.cells {
		c := &s.cells[i]
		if c.hot {
			c.steer(c.tally, unseen)
		} else {
			c.steer(tally{}, 0)
			rest.add(c.tally)
		}
		c.tally = tally{}
	}
	if hot > all/2 {
		unseen = 0 // The hot cells are the cause, so they alone pay.
	}
	s.store.steer(rest, unseen)
	return all > 0
}

// findHot marks the hot cells, and returns their demand and that of all cells.
// Demand includes what gateways refuse, or a cell would cool by being shed.
func (s *shedder) findHot() (hot, all float64) {
	for i := range s.cells {
		all += s.cells[i].demand()
	}
	for i := range s.cells {
		c := &s.cells[i]
		if c.hot = c.requests > 0 && c.demand() >= all/hotShare; c.hot {
			hot += c.demand()
		}
	}
	return hot, all
}

func (c *cellLoad) demand() float64 { return float64(c.requests) / (1 - c.shed) }
