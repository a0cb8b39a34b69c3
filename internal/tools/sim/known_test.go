package sim

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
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

func TestAFailoverOutlastsAnOldDiskBesideAMissingStoreAndTwoEmptiedMembers(t *testing.T) {
	if knownbug.Shows(t, `lost-write`) {
		return
	}
	playOnOneCell(t, 3, func(w *world, h *history, home, standby, spare *storeHost) {
		old := home.disk.Image()
		heal := w.cut(w.atSite(standby.Site), w.awayFrom(standby.Site), bothWays)
		w.await("a new pair", func() bool { return h.latest.Standby.Store == spare.ID && h.latest.State == cell.Serving })
		healSpare := w.cut(w.atSite(spare.Site), w.awayFrom(spare.Site), bothWays)
		_, restart := w.stopAll(w.atSite(home.Site))
		home.disk = old
		for _, id := range w.topology.MembersAt(home.Site) {
			w.members[id-1].disk = nil
		}
		w.runFor(time.Second)
		restart()
		heal()
		w.runFor(20 * time.Second)
		healSpare()
		w.repeat(time.Second, func() bool {
			w.ask(func(*failover.State) failover.Request { return failover.Request{Op: failover.OpRecover} })
			return true
		})
		w.reopen(w.gateways)
	})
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
