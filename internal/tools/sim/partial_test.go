package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// These tests hold the fourth promise against nodes that are only slow, or only partly cut off.

func mustKeepPromises(t *testing.T, script func(*world)) {
	t.Helper()
	if v := run(1, Trace{}, script).Violation; v != nil {
		t.Fatal(v)
	}
}

// slowSyncs makes each of the store's syncs take a time.
func (s *storeHost) slowSyncs(each time.Duration) {
	next := time.Millisecond
	s.stalls = 1
	if s.syncSince != 0 && s.w.now-s.syncSince >= each {
		s.stalls, next = 0, 10*time.Microsecond // The next sync must not slip through with this one.
	}
	s.w.after(next, func() { s.slowSyncs(each) })
}

func TestACellReopensOnASurvivorWithSlowSyncs(t *testing.T) {
	if knownbug.Shows(t, `not enough for a write to every cell`) {
		return
	}
	mustKeepPromises(t, func(w *world) {
		r := w.settleCalm(1).latest
		w.store(r.Standby.Store).slowSyncs(2500 * time.Millisecond)
		w.stopAll(w.atSite(w.node(r.Home.Store).Site))
		w.reopen(slices.DeleteFunc(slices.Clone(w.gateways), func(g *gatewayHost) bool { return !g.up }))
	})
}

// The third store's paths are sound again, but still on probation, when the path between the other two fails.
func TestTheSpareGetsATurnWhenEveryPlanLooksUnsound(t *testing.T) {
	if knownbug.Shows(t, `not enough for a write to every cell`) {
		return
	}
	mustKeepPromises(t, func(w *world) {
		const a, b, c = 0, 1, 2
		w.sites = 3
		w.settleCalm(6)
		for range 3 {
			w.awaitWithin(5*time.Minute, "failback", func() bool { return w.allServing() && w.pairs(w.stores[c].ID) == 4 })
			heal := w.cut([]*node{w.stores[c].node}, w.inRole(cell.RoleStore), bothWays)
			w.runFor(10 * time.Second)
			heal()
			w.runFor(5 * time.Second)
		}
		w.await("a complete pair for every cell", w.allServing)
		w.cut([]*node{w.stores[a].node}, []*node{w.stores[b].node}, bothWays)
		w.reopen(w.gateways)
	})
}

func TestCellsServeWhileNoStoreHearsTheMembers(t *testing.T) {
	if knownbug.Shows(t, `not enough for a write to every cell`) {
		return
	}
	mustKeepPromises(t, func(w *world) {
		w.settleCalm(1)
		w.cut(w.inRole(cell.RoleController), w.inRole(cell.RoleStore), bothWays)
		w.runFor(5 * time.Second)
		w.reopen(w.gateways)
	})
}

// The aggregators still run and take the others' beats, but the members no longer listen to them.
func TestRemovingAggregatorsKillsNoOtherStore(t *testing.T) {
	if knownbug.Shows(t, `had no cells, and yet: .*store_dead`) {
		return
	}
	mustKeepPromises(t, func(w *world) {
		w.sites = 3
		w.startCalm(6, aggregatedSite, 1)
		w.awaitAggregation()
		leader := w.leader()
		removed := slices.Concat(w.topology.Aggregators(0), w.topology.Aggregators(1))
		next := *w.topology
		next.Revision++
		next.Nodes = slices.DeleteFunc(slices.Clone(next.Nodes), func(n cell.Node) bool { return slices.Contains(removed, n.ID) })
		for _, m := range w.members {
			m.file = &next
		}
		w.cut(w.nodesWhere(func(n *node) bool { return slices.Contains(removed, n.ID) }), w.inRole(cell.RoleController), bothWays)
		seen := leader.core.State().LastEvent()
		w.runFor(20 * time.Second)
		for _, e := range leader.core.State().Events(seen) {
			if e.State == cell.Isolated {
				w.fail("stuck", "the aggregators had no cells, and yet: %+v", e)
			}
		}
		w.reopen(w.gateways)
	})
}
