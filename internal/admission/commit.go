package admission

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// commitSamples is about how many writes the usual time is taken from.
const commitSamples = 8

// Commits measures how long a store's writes take once they have left its queue. Each waits for several rounds
// of two stores, so on full cores that grows with the load, and no queue shows it. It times one write of a cell at a time.
type Commits struct {
	timed [cell.Count]struct {
		from cell.NodeID
		id   uint64
		at   time.Duration
	}
	usual, at time.Duration
}

// Began notes a request that the store is about to serve.
func (c *Commits) Began(now time.Duration, from msg.Addr, r *msg.Request) {
	if t := &c.timed[r.Cell]; r.Write && (t.from == 0 || now-t.at > mostPatience) {
		t.from, t.id, t.at = from.Node, r.ID, now
	}
}

// Answered notes any reply.
func (c *Commits) Answered(now time.Duration, to msg.Addr, r *msg.Reply) {
	t := &c.timed[r.Cell]
	if t.from != to.Node || t.id != r.ID {
		return
	}
	t.from = 0
	if r.Status == msg.Done && !r.Shared {
		c.usual, c.at = c.usual+(min(now-t.at, mostPatience/2)-c.usual)/commitSamples, now
	}
}

// Usual is the mean of the latest, or zero if there has been none for a while.
func (c *Commits) Usual(now time.Duration) time.Duration {
	if now-c.at > memory {
		return 0
	}
	return c.usual
}
