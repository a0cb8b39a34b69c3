package admission_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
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
	for name, senders := range map[string]int{"one": 1, "all": cell.Sites} {
		t.Run(name, func(t *testing.T) {
			inShapes(t, func(t *testing.T, m *model) {
				m.narrow(senders)
				m.run(10*second, 0.5, 0)
				expectNoFailure(t, "from 10 s into the fault", m.run(40*second, 0.5, 0))
			}, direct.at(1000), small.at(1000))
		})
	}
}

func outlastNewTry(t *testing.T, hangUp time.Duration, shapes ...shape) {
	inShapes(t, func(t *testing.T, m *model) {
		m.narrow(cell.Sites)
		m.run(10*second, 0.5, 0)
		m.hangUp = hangUp
		expectNoFailure(t, "from 10 s into the fault", m.run(40*second, 0.5, 0))
	}, shapes...)
}

func TestCallersOfASecondOutlastANewTryOfAThinPath(t *testing.T) {
	outlastNewTry(t, second, direct.at(1000), small.at(1000))
}

func TestCallersOfHalfASecondOutlastANewTryOfAThinPath(t *testing.T) {
	if knownbug.Shows(t, `into the fault: [1-9]\d* failed`) {
		return
	}
	outlastNewTry(t, second/2, direct.at(1000))
}

func TestGatewaysLeaveAThinLinkToARouter(t *testing.T) {
	if knownbug.Shows(t, `into the fault: [1-9]\d* failed`) {
		return
	}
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
