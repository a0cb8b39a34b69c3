package admission_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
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
