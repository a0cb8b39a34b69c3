package admission_test

import (
	"math"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// narrow leaves room for 50 requests a second between each of so many senders and one store.
func (m *model) narrow(senders int) {
	m.thin = map[[2]cell.NodeID]*thinLink{}
	for _, n := range m.uplinks {
		if n.direct && len(m.thin) < 2*senders {
			m.thin[[2]cell.NodeID{n.id, m.stores[2].id}] = &thinLink{each: 20 * ms}
			m.thin[[2]cell.NodeID{m.stores[2].id, n.id}] = &thinLink{each: 10 * ms}
		}
	}
}

// The run is long enough for the thin path to be tried again.
func TestSendersLeaveAPathThatIsTooThin(t *testing.T) {
	long.Test(t)
	for name, senders := range map[string]int{"one": 1, "all": celltest.Sites} {
		t.Run(name, func(t *testing.T) {
			inShapes(t, func(t *testing.T, m *model) {
				m.narrow(senders)
				m.run(10*second, 0.5, 0)
				expectNoFailure(t, "from 10 s into the fault", m.run(40*second, 0.5, 0))
			}, direct.at(1000), small.at(1000))
		})
	}
}

var (
	lightToStores  = shape{name: "to a store", stores: 5, gateways: 2, capacity: 1000}
	lightToRouters = shape{name: "to a router", stores: 5, gateways: 2, siteOnly: true, twoRouters: true, capacity: 1000}
)

// Ten requests a second to a store leave only a few in the path.
func TestAThinPathIsLeftUnderALightLoad(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		m.run(2*second, 0.1, 0)
		hop, each := m.stores[4].id, 110*ms
		if m.twoRouters {
			hop, each = m.uplinks[0].id, 70*ms
		}
		m.thin = map[[2]cell.NodeID]*thinLink{{m.gateways[0].id, hop}: {each: each}}
		expectNoFailure(t, "behind a thin path", m.run(60*second, 0.1, 0))
	}, lightToStores, lightToRouters)
}

// Its answers are as tardy as those behind a thin path, but no detour brings them sooner.
func TestASlowStoreIsNotTakenForAThinPath(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		detours := func() (n uint64) {
			for _, u := range m.uplinks {
				n += u.core.Stats().Detours
			}
			return n
		}
		m.stores[2].lag = 1200 * ms
		m.run(3*second, 0.1, 0)
		before := detours()
		m.run(20*second, 0.1, 0)
		if n := detours() - before; n > 0 {
			t.Errorf("senders took %d detours", n)
		}
	}, lightToStores, lightToRouters)
}

func outlastNewTry(t *testing.T, hangUp time.Duration, shapes ...shape) {
	inShapes(t, func(t *testing.T, m *model) {
		m.narrow(celltest.Sites)
		m.run(10*second, 0.5, 0)
		m.hangUp = hangUp
		expectNoFailure(t, "from 10 s into the fault", m.run(40*second, 0.5, 0))
	}, shapes...)
}

func TestCallersOfASecondOutlastANewTryOfAThinPath(t *testing.T) {
	long.Test(t)
	outlastNewTry(t, second, direct.at(1000), small.at(1000))
}

func TestCallersOfHalfASecondOutlastANewTryOfAThinPath(t *testing.T) {
	long.Test(t)
	outlastNewTry(t, second/2, direct.at(1000), small.at(1000))
}

// widen mends the thin links, and returns how many messages the least used of them carries in a second, once any shun has ended.
// It first waits out a lull.
func (m *model) widen(t *testing.T, lull time.Duration, load float64) (least int) {
	for _, l := range m.thin {
		l.each = 0
	}
	m.run(lull, load/50, 0)
	m.run(3*second, load, 0)
	m.hangUp = second / 2
	expectNoFailure(t, "once the path is sound", m.run(30*second, load, 0))
	for _, l := range m.thin {
		l.carried = 0
	}
	m.run(second, load, 0)
	least = math.MaxInt
	for _, l := range m.thin {
		least = min(least, l.carried)
	}
	return least
}

func TestAMendedPathIsTakenBack(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		m.narrow(celltest.Sites)
		m.run(8*second, 0.5, 0)
		if got := m.widen(t, 2*second, 0.7); got < 100 {
			t.Errorf("a path carries %d messages a second, of about 140", got)
		}
	}, direct.at(1000), small.at(1000))
}

func TestGatewaysLeaveAThinLinkToARouter(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		g, first := m.gateways[0], m.uplinks[0]
		layout := route.Layout{Topology: &m.topology, Site: g.site, Callers: 1}
		layout.SiteRouters = []cell.NodeID{first.id, m.addRouter(layout, 4*ms)}
		g.core.(*route.Dispatcher).SetLayout(layout)
		m.arm(g)
		m.run(2*second, 0.5, 0)
		expectNoFailure(t, "before the fault", m.run(second, 0.5, 0))
		m.thin = map[[2]cell.NodeID]*thinLink{{g.id, first.id}: {each: 10 * ms}, {first.id, g.id}: {each: 5 * ms}}
		m.run(10*second, 0.5, 0)
		expectNoFailure(t, "from 10 s into the fault", m.run(40*second, 0.5, 0))
	}, shape{name: "two routers in a site", stores: 5, gateways: 1, siteOnly: true, capacity: 1000})
}

var (
	pairedRouters = shape{name: "four gateways, two routers", stores: 10, gateways: 4, siteOnly: true, twoRouters: true, capacity: 1000}
	pairedHosts   = shape{name: "four hosts, two routers", stores: 10, gateways: 4, hosts: 4, twoRouters: true, capacity: 1000}
)

// narrowRouter leaves room for 40 requests a second between each of so many senders and their site's first router.
func (m *model) narrowRouter(senders int) {
	m.thin = map[[2]cell.NodeID]*thinLink{}
	router := m.uplinks[0].id
	for _, n := range m.uplinks[2 : 2+senders] {
		m.thin[[2]cell.NodeID{n.id, router}] = &thinLink{each: 25 * ms}
		m.thin[[2]cell.NodeID{router, n.id}] = &thinLink{each: 10 * ms}
	}
}

// leaveThinRouter runs for long enough that the links are tried again.
func leaveThinRouter(t *testing.T, m *model, senders int) {
	m.narrowRouter(senders)
	m.run(10*second, 0.5, 0)
	m.hangUp = second
	expectNoFailure(t, "from 10 s into the fault", m.run(35*second, 0.5, 0))
}

func TestOneSendersThinLinkToARouterIsLeftUntilItIsMended(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		leaveThinRouter(t, m, 1)
		if got := m.widen(t, 45*second, 0.5); got < 90 {
			t.Errorf("the link carries %d messages a second, of about 125", got)
		}
	}, pairedRouters, pairedHosts)
}

func TestSendersLeaveARouterToWhichAllTheirLinksAreThin(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) { leaveThinRouter(t, m, m.shape.gateways) }, pairedRouters)
}

// These links carry enough for their senders to take the router for full.
func TestSendersLeaveARouterToWhichAllTheirLinksAreSomewhatThin(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		m.narrowRouter(m.shape.gateways)
		for _, l := range m.thin {
			l.each /= 5
		}
		m.run(10*second, 0.5, 0)
		m.hangUp = second
		expectNoFailure(t, "from 10 s into the fault", m.run(5*second, 0.5, 0))
	}, pairedRouters.at(3000))
}

// A full router loses races too. Its senders must not all leave it, and fill the other.
func TestUnequalRoutersAreBothKeptBusy(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		const slowdown, both = 1.5, 1 + 1/1.5
		for i, n := range m.uplinks {
			if n.direct && m.uplinks[i+1].direct {
				n.slowdown = slowdown
			}
		}
		m.hangUp = second
		for _, load := range []float64{0.96, 1.45} {
			m.run(3*second, load*both, 0)
			expectShare(t, "overloaded", m.run(6*second, load*both, 0), 0.85*min(load, 1)*both)
		}
	}, pairedRouters.withFullRouters(), pairedHosts.withFullRouters())
}

func (s shape) withFullRouters() shape {
	s.full, s.capacity = siteRouter, 500
	return s
}

func TestNoDetourIsTriedInAWideOverload(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.run(8*second, 2, 0)
		for _, g := range m.gateways {
			if n := g.core.Stats().Detours; n > 0 {
				t.Errorf("a gateway took %d detours", n)
			}
		}
	}, direct.at(500).behindFullHosts())
}
