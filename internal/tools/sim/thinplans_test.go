package sim

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// swapSecondSite has every cell fail over to sites a and b, whose link falls to 1.4 Mbit/s after a time.
func swapSecondSite(t *testing.T, thinAfter time.Duration) {
	result := run(1, Trace{}, func(w *world) {
		w.sites = 3
		w.startCalm(cell.Count, 1, 1)
		a, b, c := w.stores[0], w.stores[1], w.stores[2]
		b.stop()
		w.runFor(6 * time.Second)
		c.stop()
		b.start()
		w.runFor(thinAfter)
		for _, way := range []direction{outward, inward} {
			setPath(w.links([]*node{a.node}, []*node{b.node}, way), path{bottleneck: &bottleneck{bytesPerSecond: 180_000}})
		}
		w.writeRound(Lasting{}, w.histories, Cuts{})
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

func TestManyCellsServeOverAThinLink(t *testing.T) {
	long.Test(t)
	swapSecondSite(t, 10*time.Second)
}

func TestManyCellsFailOverOntoAThinLink(t *testing.T) {
	long.Test(t)
	swapSecondSite(t, 0)
}
