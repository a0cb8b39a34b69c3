package sim

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// beatFromNewMachine has the members hear a store of an old one's name, whose log ends at last, and which knows a cell's latest record.
func (w *world) beatFromNewMachine(old *storeHost, h *history, last cell.Mark) {
	boot, seq := w.newBoot(), uint64(0)
	w.repeat(20*time.Millisecond, func() bool {
		seq++
		sealed := msg.Report{Cell: h.id, Epoch: h.latest.Epoch, Last: last, Complete: true, LeaseOver: true}
		beat := &msg.Beat{Boot: boot, Seq: seq, Whole: true, Blank: true, Load: old.load(), Reports: []msg.Report{sealed}}
		for _, m := range w.members {
			m.later(0, func() { m.receive(msg.To(old.ID), beat) })
		}
		return true
	})
}

func TestANewMachineIsNoFenceForAForce(t *testing.T) {
	t.Run("on an empty disk", func(t *testing.T) { forceBesideNewMachine(t, false) })
	t.Run("on a copy of the folder", func(t *testing.T) { forceBesideNewMachine(t, true) })
}

func forceBesideNewMachine(t *testing.T, copied bool) {
	playOnOneCell(t, 5, func(w *world, h *history, home, standby, _ *storeHost) {
		pair := []*node{home.node, standby.node}
		w.cut(pair, except(w.nodes, pair...), bothWays)
		w.await("a stuck cell", func() bool { return h.latest.Stuck })
		var last cell.Mark
		if copied {
			last = h.latest.Marker
		}
		w.beatFromNewMachine(home, h, last)
		w.runFor(3 * time.Second)
		w.ask(func(*failover.State) failover.Request { return failover.Request{Op: failover.OpForce, Cell: &h.id} })
		w.runFor(time.Second)
		if h.tried != 0 && home.record(h.id).State.Active() && standby.record(h.id).State.Active() {
			h.fail("two-writers", "it was forced while its old pair serves")
		}
	})
}

func TestAForceOntoANamedStoreGivesWayToAVerifiedHome(t *testing.T) {
	playOnOneCell(t, 5, func(w *world, h *history, home, standby, spare *storeHost) {
		old := standby.disk.Image()
		heal := w.cut([]*node{spare.node}, w.inRole(cell.RoleStore), bothWays)
		w.depositMany(10)
		resume := home.pause()
		standby.stop()
		standby.disk = old
		standby.start()
		w.await("a stuck cell", func() bool { return h.latest.Stuck })
		w.runFor(time.Second)
		w.ask(func(*failover.State) failover.Request {
			return failover.Request{Op: failover.OpForce, Cell: &h.id, Store: spare.Name, ConfirmStopped: w.pairHasEnded(h.latest)}
		})
		w.await("a forced plan", func() bool { return h.latest.ForcedPlan() })
		resume()
		w.runFor(time.Second)
		heal()
		w.reopen(w.gateways)
		if h.rewound != 0 {
			h.fail("force", "it lost writes that its verified home holds")
		}
	})
}
