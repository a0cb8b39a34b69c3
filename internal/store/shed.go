package store

import (
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
)

const (
	// shedInterval is how often the shares to shed are worked out.
	shedInterval = 100 * time.Millisecond
	// targetWait is the queueing that an overloaded store settles at.
	targetWait = 50 * time.Millisecond
	// shedAfter is how many intervals in a row must be over target before any
	// request is shed. The burst at the end of a switch is over sooner.
	shedAfter = 4
	// maxQueueWait is when a request is refused instead of served.
	maxQueueWait = time.Second
	// minAdmit keeps enough requests coming to measure by.
	minAdmit = 1.0 / 64
)

// shedder works out what share of requests gateways should refuse unsent, since
// a refusal here would cost nearly as much as an answer. It goes by how long
// requests queue: a wait that all cells share is the store's, and whatever a
// cell waits beyond that is its own.
type shedder struct {
	due   time.Duration
	store valve
	cells [cell.Count]struct {
		valve
		waited   time.Duration
		requests int
	}
}

// observe notes how long a request queued.
func (s *shedder) observe(id cell.ID, wait time.Duration) {
	s.cells[id].waited += wait
	s.cells[id].requests++
}

func (s *shedder) tick(now time.Duration) {
	if now < s.due {
		return
	}
	s.due = now + shedInterval
	var waits [cell.Count]time.Duration
	shared, seen := time.Duration(0), false
	for i := range s.cells {
		if c := &s.cells[i]; c.requests > 0 {
			waits[i] = c.waited / time.Duration(c.requests)
			if !seen || waits[i] < shared {
				shared, seen = waits[i], true
			}
			c.waited, c.requests = 0, 0
		}
	}
	s.store.adjust(shared)
	for i := range s.cells {
		s.cells[i].adjust(waits[i] - shared)
	}
}

// valve steers one share of requests so that their wait stays near targetWait.
type valve struct {
	// shed is the share to refuse, from 0 to 1.
	shed float64
	// over counts the intervals in a row with a wait above target.
	over     int
	lastWait time.Duration
}

func (v *valve) adjust(wait time.Duration) {
	growth := (wait - v.lastWait).Seconds() / shedInterval.Seconds()
	excess := (wait - targetWait).Seconds()
	v.lastWait = wait
	if v.over++; excess <= 0 {
		v.over = 0
	}
	if v.shed == 0 && (v.over < shedAfter || growth < 0) {
		return
	}
	// A queue that grows shows by how much too many requests come. Gateways
	// hear of a change late, so only part of that is corrected each time.
	correction := min(max(growth/4+excess/2, -0.1), 0.3)
	v.shed = 1 - min(max((1-v.shed)*(1-correction), minAdmit), 1)
}

// share is the valve's setting in the units of msg.Reply.
func (v *valve) share() uint8 { return uint8(v.shed * 256) }
