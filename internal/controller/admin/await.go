package admin

import (
	"context"
	"fmt"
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
func (c *Client) Await(ctx context.Context, op failover.Op, outcome *Outcome, report func(Progress)) error {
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
			p, err = progress(op, outcome.Cells, first, s)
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

func progress(op failover.Op, cells []int, first, now *Status) (Progress, error) {
	var p Progress
	// An override only has to reopen its cells, wherever that is.
	override := op == failover.OpForce || op == failover.OpRecover
	for _, id := range cells {
		switch c := now.Cells[cell.ID(id)]; {
		case !override && c.Wanted != first.Cells[c.Cell].Wanted:
			return p, fmt.Errorf("a later change has stopped or redirected cell %d: see `cellgate events`", id)
		case op == failover.OpForce && c.Stuck && !c.Forcing:
			return p, fmt.Errorf("the force of cell %d has ended, and the cell is stuck: see `cellgate events`", id)
		case c.Settled || override && c.State.Active():
			p.Done++
		case p.Waiting == "" || c.Remedy != "":
			p.Waiting = fmt.Sprintf("cell %d: %s", id, c.Reason)
		}
	}
	return p, nil
}
