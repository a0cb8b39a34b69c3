package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Trace says where a request's time went. No decision rests on it.
type Trace struct {
	// Store is that of the last attempt, or else the cell's home. Hop is the store
	// or the router to which that attempt was sent.
	Store, Hop cell.NodeID
	Attempts   int32
	// Held says that the request met a switch.
	Held bool
	// Unsent is the time before the first attempt, Earlier that from the first to
	// the last, and Last that from the last to the answer.
	Unsent, Earlier, Last time.Duration
}

// sends is what a job keeps for its Trace.
type sends struct {
	first, last time.Duration
	store, hop  cell.NodeID
	count       int32
}

func (s *sends) note(now time.Duration, a attempt) {
	s.count++
	if s.count == 1 {
		s.first = now
	}
	s.last, s.store, s.hop = now, a.store, a.hop
}

func (d *Dispatcher) trace(j *job) Trace {
	s := j.sends
	if s.count == 0 {
		s.first, s.last, s.store = d.now, d.now, d.routes[j.Cell].Home
	}
	return Trace{s.store, s.hop, s.count, j.held, s.first - j.called, s.last - s.first, d.now - s.last}
}
