package sim

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// settleLimit outlasts the longest probation, and the wait for a lost spare.
const settleLimit = 5 * time.Minute

// RunCommands gives a cluster random operators' commands, with faults aimed at the moves that
// they cause. Once the faults end, every cell must settle, or be blocked for a true reason.
func RunCommands(seed uint64, trace Trace) Result {
	return run(seed, trace, func(w *world) {
		w.scenario = w.drawScenario(w.drawSites(seed))
		w.mode, w.faultsAtBoot, w.storesPerSite, w.ambush = modeSafe, false, pick(w, 1, 2, 2), pick(w, 0.05, 0.2)
		w.faultTime, w.requestGap = 8*time.Second, 200*time.Millisecond
		w.logf("seed %d: %v", seed, &w.scenario)
		w.build()
		w.startClients()
		w.await("the first boot", w.allServing)
		w.startFaults()
		w.repeat(pick(w, 300*time.Millisecond, time.Second), func() bool {
			if w.faults.on {
				w.inject(faultKind{"command", operate}, w.anyVictim())
			}
			return w.faults.on
		})
		w.runFor(w.faultTime)
		w.stopFaults()
		w.reopen(w.gateways)
		w.clients.stopped = true
		w.awaitSettled()
		w.await("the settling of transfers", w.settled)
		w.closeBooks()
	})
}

// awaitSettled also demands that the cells then stay where they are.
func (w *world) awaitSettled() {
	limit := w.now + settleLimit
	for calm := 0; calm < 3; calm++ {
		events := w.moves.count
		w.runFor(time.Second)
		why := w.unsettled()
		if why == "" && events == w.moves.count {
			continue
		}
		calm = -1
		if w.now >= limit {
			w.fail("unsettled", "%v after the last fault: %s%s", settleLimit, why, w.describeCells())
		}
	}
}

// unsettled judges by the records and the constraints, and not only by the controller's word.
func (w *world) unsettled() string {
	m := w.leader()
	if m == nil {
		return "there is no leader"
	}
	state := m.core.State()
	active := func(id cell.NodeID) bool { return state.Mode(id) == failover.ModeActive }
	pairs := func(id cell.NodeID) bool { return active(id) && !state.Evacuated(w.node(id).Site) }
	open := map[cell.Site]bool{}
	for _, s := range w.stores {
		if pairs(s.ID) {
			open[s.Site] = true
		}
	}
	for _, h := range w.histories {
		status := m.core.Coordinator().Cell(m.clock(), m.wall(), state, h.id)
		switch r := status.Record; {
		case !status.Settled && status.Wait.Reason == failover.WaitBlocked && len(open) < 3:
			w.count("blocked for want of a third site")
		case !status.Settled && status.Wait.Reason == failover.WaitHeld:
			// A hold ends by the leader's clock, which may have jumped back.
			w.ask(func(*failover.State) failover.Request { return failover.Request{Op: failover.OpRelease} })
			return "a hold is in force"
		case !status.Settled:
			return fmt.Sprintf("cell %d belongs on %v, and waits (%s): %s", h.id, status.Wanted, status.Wait.Reason, status.Wait.Detail)
		case !pairs(r.Home.Store) || !pairs(r.Standby.Store) || r.HasSecond() && !pairs(r.Second.Store) || r.Spare != 0 && !active(r.Spare) || r.Spare == 0 && !r.HasSecond() && len(open) >= 3:
			return fmt.Sprintf("cell %d is called settled against the constraints", h.id)
		}
	}
	return ""
}
