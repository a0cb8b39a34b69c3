package sim

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// successors is the state machine. Any state may also lead to Isolated.
var successors = map[cell.State][]cell.State{
	cell.Isolated:   {cell.CatchingUp},
	cell.CatchingUp: {cell.Promoted},
	cell.Promoted:   {cell.Open},
	cell.Open:       {cell.Serving},
	cell.Serving:    {cell.Serving},
}

// moves checks the controller's log of events, which unlike its table shows
// every state that a cell passes through.
type moves struct {
	agreed []failover.Event
	last   [cell.Count]failover.Event
	// rewound says that the members have gone back to backups, and not yet left agreed.
	rewound bool
}

// noteEvent takes an event that a member has applied.
func (w *world) noteEvent(e failover.Event, by *memberHost) {
	m := &w.moves
	if by.sparedTerm != 0 && by.core.Raft().Term == by.sparedTerm {
		return // It may still be applying what the others have lost.
	}
	m.maybeRewind(e)
	if int(e.Seq) <= len(m.agreed) {
		if first := m.agreed[e.Seq-1]; e != first {
			w.fail("two-records", "%s applies %+v in place of %+v", by.Name, e, first)
		}
		return
	}
	m.agreed = append(m.agreed, e)
	if e.Epoch == 0 {
		return
	}
	last := m.last[e.Cell]
	inOrder := e.Epoch == last.Epoch+1 && (e.State == cell.Isolated || slices.Contains(successors[last.State], e.State))
	leaps := e.Cause == failover.CauseRecovered && e.State == cell.Isolated && e.Epoch > w.histories[e.Cell].latest.Epoch
	if !inOrder && !leaps {
		w.fail("out-of-order", "cell %d goes from %v in epoch %d to %v in epoch %d", e.Cell, last.State, last.Epoch, e.State, e.Epoch)
	}
	m.last[e.Cell] = e
	w.logf("MOVE cell %d to %v in epoch %d: %s %s", e.Cell, e.State, e.Epoch, e.Cause, w.name(e.Store))
	w.count("move: " + e.State.String())
	if e.State == cell.Isolated {
		w.count("cause: " + string(e.Cause))
	}
	targets := []*node{by.node}
	r := w.histories[e.Cell].latest
	for _, id := range [...]cell.NodeID{e.Home, e.Standby, r.Home.Store, r.Standby.Store} {
		if id != 0 {
			targets = append(targets, w.node(id))
		}
	}
	w.maybeAmbush(e.State.String(), targets...)
}
