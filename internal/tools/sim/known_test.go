package sim

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// playOnOneCell runs a script on a cluster whose only cell is at rest.
func playOnOneCell(t *testing.T, sites int, script func(w *world, h *history, home, standby, spare *storeHost)) {
	result := run(1, Trace{}, func(w *world) {
		w.sites = sites
		h := w.settleCalm(1)
		script(w, h, w.store(h.latest.Home.Store), w.store(h.latest.Standby.Store), w.store(h.latest.Spare))
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

func TestACellOnThreeSitesReopensSoonAfterItLosesAFillingStandby(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `not enough for a write on the first standby`) {
		return
	}
	playOnOneCell(t, 3, func(w *world, _ *history, home, standby, spare *storeHost) {
		spare.stop()
		w.depositMany(2 * longStretch)
		w.runFor(time.Second)
		w.copyTime = time.Hour
		standby.stop()
		spare.start()
		w.depositMany(2 * longStretch)
		setPath(w.links([]*node{home.node}, []*node{standby.node}, outward), path{bottleneck: &bottleneck{bytesPerSecond: 30_000}})
		standby.start()
		w.runFor(time.Second)
		spare.stop()
		o := w.deposit()
		w.await("a write on the first standby", func() bool { return o.acked })
	})
}
