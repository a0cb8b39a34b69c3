package sim

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// successors is the state machine. Any state may also lead to Isolated.
var successors = map[cell.State][]cell.State{
	cell.Isolated:   {cell.CatchingUp},
	cell.CatchingUp: {cell.Promoted},
	cell.Promoted:   {cell.Open},
	cell.Open:       {cell.Open, cell.Serving},
	cell.Serving:    {cell.Serving},
}

// moves checks the controller's log of events, which unlike its table shows
// every state that a cell passes through.
type moves struct {
	// runs has the controller's histories, in the order of their first records.
	runs []*controllerRun
	byID map[uint64]*controllerRun
	// known has the events of all histories, since each new one applies its seed's again.
	known map[failover.Event]bool
	// count is how many events the histories have had.
	count int
}

// controllerRun is one history of the controller.
type controllerRun struct {
	agreed []failover.Event
	last   [cell.Count]failover.Event
	// least and most bound the epochs that it has made for each cell.
	least, most [cell.Count]cell.Epoch
}

func (m *moves) runOf(by *memberHost) *controllerRun {
	if m.byID == nil {
		m.byID, m.known = map[uint64]*controllerRun{}, map[failover.Event]bool{}
	}
	id := by.core.Raft().History
	if m.byID[id] == nil {
		m.byID[id] = &controllerRun{}
	}
	return m.byID[id]
}

// noteEpoch demands that each history's records lie above all of every earlier history's, seen by a store or not.
func (w *world) noteEpoch(by *memberHost, r cell.Record) {
	m, id := &w.moves, r.Cell
	run := m.runOf(by)
	if !slices.Contains(m.runs, run) {
		m.runs = append(m.runs, run)
		w.count("histories")
	}
	run.least[id], run.most[id] = min(cmp.Or(run.least[id], r.Epoch), r.Epoch), max(run.most[id], r.Epoch)
	var passed cell.Epoch
	for _, run := range m.runs {
		if run.least[id] != 0 && run.least[id] <= passed {
			w.fail("out-of-order", "one history has cell %d in epoch %d, and a later one in %d", id, passed, run.least[id])
		}
		passed = max(passed, run.most[id])
	}
}

// noteEvent takes an event that a member has applied.
func (w *world) noteEvent(e failover.Event, by *memberHost) {
	m := w.moves.runOf(by)
	if int(e.Seq) <= len(m.agreed) {
		if first := m.agreed[e.Seq-1]; e != first {
			w.fail("two-records", "%s applies %+v in place of %+v", by.Name, e, first)
		}
		return
	}
	m.agreed = append(m.agreed, e)
	w.moves.count++
	if e.Epoch == 0 {
		return
	}
	last := m.last[e.Cell]
	inOrder := e.Epoch == last.Epoch+1 && (e.State == cell.Isolated || slices.Contains(successors[last.State], e.State))
	if e.State == last.State && e.State != cell.Isolated { // That is a change of spare.
		inOrder = inOrder && e.Home == last.Home && e.Standby == last.Standby
	}
	leaps := e.Cause == failover.CauseRecovered && e.State == cell.Isolated && e.Epoch > last.Epoch
	if !inOrder && !leaps {
		w.fail("out-of-order", "cell %d goes from %v in epoch %d to %v in epoch %d", e.Cell, last.State, last.Epoch, e.State, e.Epoch)
	}
	m.last[e.Cell] = e
	if w.moves.known[e] {
		return
	}
	w.moves.known[e] = true
	if leaps {
		w.hideLeap()
	}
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
