package sim

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file changes the cluster's stores. The first configuration lacks the last few,
// and a second that lists them reaches the nodes in any order. Stores are also retired, and added again.

// firstFile returns the configuration that nodes start with.
func (w *world) firstFile() *cell.Topology {
	if w.lateStores == 0 {
		return w.topology
	}
	first := *w.topology
	first.Nodes = first.Nodes[:len(first.Nodes)-w.lateStores]
	w.topology.Revision++
	return &first
}

func (w *world) changeRoster() {
	w.after(w.upTo(w.faultTime/2), func() {
		reach := pick(w, 0.1, 0.5, 1)
		w.repeat(time.Second, func() bool {
			for _, n := range w.nodes {
				if !w.faults.on || w.now >= n.fileDue && w.chance(reach) {
					n.file = w.topology
				}
			}
			return true
		})
	})
	w.repeat(time.Second, func() bool {
		w.addAnyStore()
		return true
	})
	w.repeat(pick(w, 6*time.Second, time.Minute), func() bool {
		w.inject(faultKind{"store retired", retireStore}, w.anyVictim())
		return w.faults.on
	})
}

func (w *world) addAnyStore() {
	leader := w.leader()
	if leader == nil {
		return
	}
	for _, s := range w.stores {
		if state := leader.core.State(); s.up && s.Site != w.siteChanges.leaver && (!state.Added(s.ID) || state.Mode(s.ID) == failover.ModeRetired) && w.chance(0.5) {
			w.ask(func(*failover.State) failover.Request { return failover.Request{Op: failover.OpAdd, Store: s.Name} })
		}
	}
}

// retireStore stops a store, and retires it once it is dead. An operator may say so only of a store
// whose word is not needed, so this one does not while the members are in doubt.
func retireStore(w *world, n *node) (string, func()) {
	s := w.storeNear(n)
	s.stop()
	w.after(time.Second, func() {
		w.ask(func(state *failover.State) failover.Request {
			for _, h := range w.histories {
				if state.Unconfirmed(h.id) || state.Record(h.id) != h.latest {
					return failover.Request{}
				}
			}
			return failover.Request{Op: failover.OpRetire, Store: s.Name, ConfirmStopped: true}
		})
	})
	return s.Name, func() { w.after(2*time.Second, s.start) }
}
