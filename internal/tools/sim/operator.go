package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// ask sends an operator's request to the leader, if there is one. The request
// is made only when the leader takes it, so that what it states is true then.
func (w *world) ask(request func(*failover.State) failover.Request) {
	m := w.leader()
	if m == nil {
		return
	}
	m.later(0, func() {
		r := request(m.core.State())
		m.core.Change(m.clock(), r, false, func(c failover.Change, err error) {
			if err == nil {
				w.logf("OPERATOR %s", c.Summary)
				w.count("operator: " + string(r.Op))
			}
		})
	})
}

// operate makes a planned change. None may keep a cell from serving, except a
// hold on failovers, which is therefore released.
func operate(w *world, n *node) (string, func()) {
	site, id := w.topology.SiteNames[n.Site], cell.ID(w.rand.IntN(w.cells))
	store := w.storeNear(n).Name
	move := failover.Request{Op: failover.OpMove, Cell: &id, Home: pick(w, w.stores...).Name, Standby: pick(w, "", store, site)}
	r := pick(w, move, move, move, move,
		failover.Request{Op: pick(w, failover.OpEvacuate, failover.OpRestore), Site: site},
		failover.Request{Op: pick(w, failover.OpDrain, failover.OpAdd), Store: store},
		failover.Request{Op: pick(w, failover.OpRebalance, failover.OpStop)},
		failover.Request{Op: failover.OpHold, Cell: &id, Reason: "test", For: time.Second, Failover: w.chance(0.5)},
	)
	w.ask(func(*failover.State) failover.Request { return r })
	if !r.Failover {
		return string(r.Op), nil
	}
	return "hold failovers", func() {
		w.repeat(time.Second, func() bool {
			if m := w.leader(); m != nil && len(m.core.State().Holds(time.Time{})) > 0 {
				w.ask(func(*failover.State) failover.Request { return failover.Request{Op: failover.OpRelease} })
			}
			return true
		})
	}
}

// startDisaster schedules the loss that the run's mode calls for, and the operator who repairs it.
func (w *world) startDisaster() {
	kind, ok := map[mode]faultKind{
		modeWipe:    {"both disks of a pair", wipePair},
		modeForce:   {"pair lost", strandCell},
		modeRecover: {"all controller disks", wipeController},
	}[w.mode]
	switch {
	case w.mode == modeRestore:
		w.startRestores()
	case ok:
		w.after(w.upTo(w.faultTime/2), func() { w.inject(kind, nil) })
	default:
		return
	}
	w.repeat(time.Second, func() bool {
		switch {
		case w.mode == modeRecover || w.mode == modeRestore:
			w.ask(w.recoveryOfLostRecords)
		case w.mode == modeForce:
			w.forceStuckCells()
		case !w.faults.on:
			w.recoverBesideWipedPair()
			w.forceStuckCells()
		}
		return true
	})
}

func recovery(*failover.State) failover.Request {
	return failover.Request{Op: failover.OpRecover, AcceptLoss: true}
}

// recoveryOfLostRecords never gives the word that no node is on an old folder, since here that may be false.
func (w *world) recoveryOfLostRecords(state *failover.State) failover.Request {
	if w.statusSays(asksForWord) {
		return failover.Request{}
	}
	return recovery(state)
}

// asksForWord is in the remedy of a cell whose members can neither show a loss nor rule it out.
const asksForWord = "no node was put back on an old folder"

// statusSays reports whether the leader gives some cell a wait with a phrase.
func (w *world) statusSays(phrase string) bool {
	m := w.leader()
	return m != nil && slices.ContainsFunc(w.histories, func(h *history) bool {
		wait := m.cellStatus(h.id).Wait
		return wait != nil && strings.Contains(wait.Detail+wait.Remedy, phrase)
	})
}

// recoverBesideWipedPair gives the two folders up if members that have restarted wait for them, and for no other reason.
func (w *world) recoverBesideWipedPair() {
	if w.statusSays("may have forgotten a later one") {
		w.ask(recovery)
	}
}

// recoverBesideTwoEmptySites calls the operator to a run with no disaster, but only while stores at two sites truly are on empty disks
// that no leader has vouched for. Even if one was only a spare, members that have restarted cannot tell that the two were no pair.
func (w *world) recoverBesideTwoEmptySites() {
	var sites cell.SiteSet
	for _, s := range w.stores {
		if s.swapped && !s.disk.Reserved.Vouched {
			sites.Add(s.Site)
		}
	}
	if w.mode == modeSafe && sites.Count() >= 2 {
		w.after(time.Second, func() {
			w.recoverBesideWipedPair()
			w.recoverBesideTwoEmptySites()
		})
	}
}

func (w *world) anyPair() []*node {
	r := pick(w, w.histories...).latest
	return []*node{w.node(r.Home.Store), w.node(r.Standby.Store)}
}

func wipePair(w *world, _ *node) (string, func()) {
	pair := w.anyPair()
	what, restart := w.stopAll(pair)
	for _, n := range pair {
		w.store(n.ID).disk = &memdisk.Disk{}
	}
	return what, restart
}

// strandCell takes one of a pair away until the faults end, crashed or just cut
// off, and crashes the other. That leaves no log source.
func strandCell(w *world, _ *node) (string, func()) {
	pair := w.anyPair()
	i := w.rand.IntN(2)
	away, other := pair[i], pair[1-i]
	if w.chance(0.5) {
		away.stop()
	} else {
		w.faults.ends = append(w.faults.ends, w.cut(pair[i:i+1], pick(w, w.nodes, w.inRole(cell.RoleController)), bothWays))
	}
	other.stop()
	return fmt.Sprintf("%s is away and %s restarts", away.Name, other.Name), other.start
}

func (w *world) forceStuckCells() {
	for _, h := range w.histories {
		if !h.latest.Stuck {
			continue
		}
		w.after(w.upTo(time.Second), func() {
			w.ask(func(s *failover.State) failover.Request {
				r := s.Record(h.id)
				stopped := r.Stuck && w.pairHasEnded(r)
				return failover.Request{Op: failover.OpForce, Cell: &h.id, Store: pick(w, "", w.name(pick(w, r.Home.Store, r.Standby.Store, r.Spare))), ConfirmStopped: stopped}
			})
		})
	}
}

func wipeController(w *world, _ *node) (string, func()) {
	what, restart := w.stopAll(w.inRole(cell.RoleController))
	for _, m := range w.members {
		m.disk = nil
	}
	return what, restart
}
