package route

import (
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
)

// These change nothing. They start fetching the memory that a call will need, so that the cache misses
// of a batch overlap. For replies, a driver calls each for all of the batch before it calls the next.

// FetchCell comes before Submit.
func (d *Dispatcher) FetchCell(id cell.ID) {
	prefetch.Value(&d.cells[id])
	prefetch.Value(&d.routes[id])
	d.bands.Fetch(id)
}

// FetchAttempt is the first step before Receive.
func (d *Dispatcher) FetchAttempt(m msg.Message) {
	if reply, ok := m.(*msg.Reply); ok && d.attempts.len() > 0 {
		prefetch.Value(d.attempts.inRing(reply.ID))
		d.FetchCell(reply.Cell)
	}
}

// FetchJob is the second.
func (d *Dispatcher) FetchJob(m msg.Message) {
	if j := d.answered(m); j != nil {
		prefetch.Value(j)
	}
}

// FetchNeighbours is the third. It returns the caller that is about to be answered, or nil.
func (d *Dispatcher) FetchNeighbours(m msg.Message) Caller {
	j := d.answered(m)
	if j == nil {
		return nil
	}
	if j.prev != nil {
		prefetch.Value(&j.prev.next)
	}
	if j.next != nil {
		prefetch.Value(&j.next.prev)
	}
	return j.caller
}

func (d *Dispatcher) answered(m msg.Message) *job {
	if reply, ok := m.(*msg.Reply); ok {
		return d.jobOf(reply.ID)
	}
	return nil
}
