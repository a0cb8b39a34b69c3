package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// A backlog at a site's router is turned away when its store is lost, and the next request comes much later.
func TestLimitsOfALostStoreAreGoneWhenItReturns(t *testing.T) {
	long.Test(t)
	for _, squeeze := range []time.Duration{200 * ms, 350 * ms, 500 * ms} {
		t.Run(fmt.Sprint(squeeze), func(t *testing.T) {
			inShapes(t, func(t *testing.T, m *model) {
				before := m.routes
				m.run(3*second, 1.5, 0)
				m.stores[2].slowdown = 3
				m.run(squeeze, 1.5, 0)
				m.cut(2)
				m.run(second, 1, 0)
				m.run(20*second, 1e-9, 0)
				m.lost, m.stores[2].slowdown = celltest.Sites, 1
				for i := range before {
					before[i].Epoch = m.routes[i].Epoch + 4
				}
				m.run(5*second, 1e-9, 0)
				m.commit(before[:])
				m.run(second, 1e-9, 0)
				expectNoFailure(t, "after the failback", m.run(15*second, 0.025, 0))
			}, small)
		})
	}
}
