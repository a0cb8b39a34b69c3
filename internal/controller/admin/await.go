package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const awaitEvery = 250 * time.Millisecond

// Progress is how far a change has got.
type Progress struct {
	// Done counts the Outcome's cells that have arrived.
	Done int
	// Waiting says what one of the others waits for.
	Waiting string
}

// Await returns when every cell of a change has arrived. It outlasts a change of
// leader, and fails if a later change sends one of the cells somewhere else.
func (c *Client) Await(ctx context.Context, req failover.Request, outcome *Outcome, report func(Progress)) error {
	var (
		first *Status
		p     Progress
	)
	for {
		s, err := c.Status(ctx)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case HasCode(err, CodeUnauthorized):
			return err
		case err != nil || !s.FromLeader() || s.Applied < outcome.Applied:
			p.Waiting = "waiting for the controller's leader"
		default:
			if first == nil {
				first = s
			}
			p, err = progress(req, outcome.Cells, first, s)
			if err != nil {
				return err
			}
		}
		report(p)
		if p.Done == len(outcome.Cells) {
			return nil
		}
		clock.Sleep(ctx, awaitEvery)
	}
}

func progress(req failover.Request, cells []int, first, now *Status) (Progress, error) {
	var p Progress
	// An override only has to reopen its cells, wherever that is.
	override := req.Op == failover.OpForce || req.Op == failover.OpRecover
	for _, id := range cells {
		switch c := now.Cells[cell.ID(id)]; {
		case !override && c.Wanted != first.Cells[c.Cell].Wanted:
			return p, fmt.Errorf("a later change has stopped or redirected cell %d: see `cellgate events`", id)
		case req.Op == failover.OpForce && c.Stuck && !c.Forcing:
			return p, fmt.Errorf("the force of cell %d has failed or been stopped, and the cell is stuck: make a new dry run", id)
		case c.Settled || override && c.State.Active() || hasLeft(req, c):
			p.Done++
		case !override && c.Wait == failover.WaitRecordsLost:
			return p, fmt.Errorf("the change is recorded, but cell %d cannot move: %s; %s", id, c.Reason, c.Remedy)
		case p.Waiting == "" || c.Remedy != "":
			p.Waiting = fmt.Sprintf("cell %d: %s", id, c.Reason)
		}
	}
	return p, nil
}

// hasLeft reports whether a cell has left the store or site that was named, and now waits only for some other store to return.
func hasLeft(req failover.Request, c Cell) bool {
	if req.Site+req.Store == "" || c.Wait != failover.WaitStore || c.State != cell.Serving || c.Closed {
		return false
	}
	return req.Op == failover.OpEvacuate && !c.WaitsFor(req.Site) ||
		req.Op == failover.OpDrain && c.Protected && !slices.Contains(append(c.MemberStores(), c.SpareStore), req.Store) &&
			(req.Site == "" || !c.WaitsFor(req.Site) && c.Spare != req.Site)
}
