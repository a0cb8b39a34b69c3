package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// These tests hold the fourth promise against nodes that are only slow, or only partly cut off.

func mustKeepPromises(t *testing.T, script func(*world)) {
	t.Helper()
	if v := run(1, Trace{}, script).Violation; v != nil {
		t.Fatal(v)
	}
}

func TestACellReopensOnASurvivorWithSlowSyncs(t *testing.T) {
	mustKeepPromises(t, func(w *world) {
		r := w.settleCalm(1).latest
		w.store(r.Standby.Store).slowBy = 2500 * time.Millisecond
		w.stopAll(w.atSite(w.node(r.Home.Store).Site))
		w.reopen(slices.DeleteFunc(slices.Clone(w.gateways), func(g *gatewayHost) bool { return !g.up }))
	})
}

// The third store's paths are sound again, but still on probation, when the path between the other two fails.
func TestTheSpareGetsATurnWhenEveryPlanLooksUnsound(t *testing.T) {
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
	mustKeepPromises(t, func(w *world) {
		w.settleCalm(1)
		w.cut(w.inRole(cell.RoleController), w.inRole(cell.RoleStore), bothWays)
		w.runFor(5 * time.Second)
		w.reopen(w.gateways)
	})
}

// The aggregators still run and take the others' beats, but the members no longer listen to them.
func TestRemovingAggregatorsKillsNoOtherStore(t *testing.T) {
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

// The loops of both stores have stopped. Only their tickers run, and repeat the last reports.
func TestReportsThatNoLoopRenewsVouchForNothing(t *testing.T) {
	mustKeepPromises(t, func(w *world) {
		h := w.settleCalm(1)
		pair := [...]*storeHost{w.store(h.latest.Home.Store), w.store(h.latest.Standby.Store)}
		pair[0].asleep, pair[1].asleep = true, true
		w.awaitWithin(10*time.Second, "the cell to count as closed", func() bool {
			m := w.leader()
			return m.cellStatus(h.id).PairBroken
		})
		w.await("the cell's isolation", func() bool { return !h.latest.State.Active() })
		pair[1].asleep = false
		w.reopen(w.gateways)
	})
}

// The survivor reaches one of the fifteen stores that could be its standby.
func TestAFailoverDoesNotTryEachStandbyThatIsOutOfReach(t *testing.T) {
	mustKeepPromises(t, func(w *world) {
		w.startCalm(1, aggregatedSite, 1)
		w.awaitAggregation()
		r := w.histories[0].latest
		survivor, lost := w.node(r.Standby.Store), w.node(r.Home.Store).Site
		others := slices.DeleteFunc(w.inRole(cell.RoleStore), func(n *node) bool { return n.Site == lost || n.Site == survivor.Site })
		w.cut([]*node{survivor}, others[:len(others)-1], bothWays)
		w.stopAll(w.atSite(lost))
		w.reopen(slices.DeleteFunc(slices.Clone(w.gateways), func(g *gatewayHost) bool { return !g.up }))
	})
}

// With one of three sites lost, no third site is left to relay.
func TestARouterGoesRoundACutToOneStoreWithoutAThirdSite(t *testing.T) {
	mustKeepPromises(t, func(w *world) {
		w.sites, w.withRouters = 3, true
		w.startCalm(12, 2, 1)
		w.stopAll(w.atSite(2))
		left := slices.DeleteFunc(slices.Clone(w.gateways), func(g *gatewayHost) bool { return !g.up })
		w.reopen(left)
		w.await("a complete pair for every cell", w.allServing)
		home := w.node(w.histories[0].latest.Home.Store)
		w.cut(except(w.inRole(cell.RoleRouter), w.atSite(home.Site)...), []*node{home}, bothWays)
		w.reopen(left)
	})
}

func TestACellReopensInTimeThoughEverySyncTakesThreeSeconds(t *testing.T) {
	mustKeepPromises(t, func(w *world) {
		w.settleCalm(20)
		for i := range w.members {
			w.members[i].writer.SyncTime, w.stores[i].slowBy = slowestSync, slowestSync
		}
		w.keepWritingTo(w.histories, Lasting{Wait: slowWait}, w.loseSite(w.leader().Site))
	})
}
