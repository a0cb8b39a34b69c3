package sim

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// aggregatedWorld is a calm cluster whose stores have long since stopped going direct.
func aggregatedWorld(seed uint64, storesPerSite int) *world {
	w := newWorld(seed)
	w.startCalm(20, storesPerSite, 1)
	w.awaitAggregation()
	w.runFor(w.upTo(time.Second))
	return w
}

// timeUntil returns how long a condition takes to come true, or limit.
func (w *world) timeUntil(limit time.Duration, done func() bool) time.Duration {
	start := w.now
	for w.now-start < limit && !done() {
		w.runFor(10 * time.Millisecond)
	}
	return w.now - start
}

func (w *world) pairs(store cell.NodeID) (n int) {
	for _, h := range w.histories {
		if h.latest.Home.Store == store || h.latest.Standby.Store == store {
			n++
		}
	}
	return n
}

func TestAMembersMessagesDoNotGrowWithStores(t *testing.T) {
	long.Test(t)
	perSecond := func(storesPerSite int) int {
		const seconds = 2
		w := aggregatedWorld(1, storesPerSite)
		leader := w.leader()
		before := leader.messages
		w.runFor(seconds * time.Second)
		return (leader.messages - before) / seconds
	}
	few, many := perSecond(8), perSecond(32)
	t.Logf("the leader sends and receives %d messages a second with 40 stores, and %d with 160", few, many)
	if many > few*5/4 {
		t.Error("want at most a quarter more")
	}
}

func TestLosingAggregatorsKillsNoOtherStore(t *testing.T) {
	long.Test(t)
	for name, fault := range map[string]func(w *world, aggregators []*node){
		"two stop": func(_ *world, aggregators []*node) { aggregators[0].stop(); aggregators[1].stop() },
		"none reaches a member": func(w *world, aggregators []*node) {
			w.cut(aggregators, w.inRole(cell.RoleController), bothWays)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := aggregatedWorld(2, aggregatedSite)
			leader := w.leader()
			site := (leader.Site + 2) % cell.Site(w.sites)
			fault(w, w.nodesWhere(func(n *node) bool {
				return n.Site == site && n.ID.Role() == cell.RoleStore && !w.topology.Aggregated(n.ID)
			}))
			seen := leader.core.State().LastEvent()
			w.runFor(12 * time.Second)
			if events := leader.core.State().Events(seen); len(events) > 0 {
				t.Errorf("the aggregators had no cells, and yet: %+v", events[0])
			}
		})
	}
}

func TestAnAggregatedStoreIsGivenUpPromptlyAndForGood(t *testing.T) {
	long.Test(t)
	for name, test := range map[string]struct {
		fault  func(w *world, victim *node)
		within time.Duration
	}{
		"it stops":                     {func(_ *world, victim *node) { victim.stop() }, 1200 * time.Millisecond},
		"it reaches only its own site": {func(w *world, victim *node) { w.cut([]*node{victim}, w.awayFrom(victim.Site), bothWays) }, 1800 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			w := aggregatedWorld(3, aggregatedSite)
			site := (w.leader().Site + 1) % cell.Site(w.sites)
			victim := w.nodesWhere(func(n *node) bool { return n.Site == site && w.topology.Aggregated(n.ID) && w.pairs(n.ID) > 0 })[0]
			test.fault(w, victim)
			took := w.timeUntil(10*time.Second, func() bool { return w.pairs(victim.ID) == 0 })
			if t.Logf("its cells were open elsewhere after %v", took); took > test.within {
				t.Errorf("want at most %v", test.within)
			}
			if w.timeUntil(15*time.Second, func() bool { return w.pairs(victim.ID) > 0 }) < 15*time.Second {
				t.Error("it was given a cell again")
			}
		})
	}
}
