package sim

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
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

// The one that returns has only a tail, which its successor has too.
func TestACellOnThreeSitesReopensSoonOnAStandbyThatItLostWhileFilling(t *testing.T) {
	long.Test(t)
	returnToFillingStandby(t, 100, false)
}

// Its successor has skipped that tail, and is lost before it has taken it. No other store but the home has it.
func TestACellOnThreeSitesReopensSoonOnAStandbyWhoseTailWasSkipped(t *testing.T) {
	long.Test(t)
	if !knownbug.Shows(t, `not enough for a write on the second standby`) {
		returnToFillingStandby(t, longStretch, true)
	}
}

func returnToFillingStandby(t *testing.T, tail int, gapsStay bool) {
	playOnOneCell(t, 3, func(w *world, _ *history, home, first, second *storeHost) {
		w.copyTime, w.gapsStay = time.Hour, gapsStay
		second.stop()
		second.disk = &memdisk.Disk{}
		first.stop()
		first.disk = &memdisk.Disk{}
		second.start()
		w.depositMany(tail)
		second.stop()
		first.start()
		w.depositMany(2 * longStretch)
		setPath(w.links([]*node{home.node}, []*node{second.node}, outward), path{bottleneck: &bottleneck{bytesPerSecond: 30_000}})
		second.start()
		w.runFor(time.Second)
		first.stop()
		o := w.deposit()
		w.await("a write on the second standby", func() bool { return o.acked })
	})
}

// None of the writes that the home lacks was answered, and its disk is whole.
func TestARestartedLogSourceThatIsFarAheadAndCannotReadDoesNotHoldItsCell(t *testing.T) {
	long.Test(t)
	playOnOneCell(t, 5, func(w *world, h *history, home, standby, _ *storeHost) {
		heal := w.cut([]*node{standby.node}, except(w.nodes, standby.node), outward)
		for range 1500 {
			w.deposit()
		}
		w.runFor(150 * time.Millisecond)
		home.stop()
		standby.stop()
		heal()
		standby.start()
		h.unreadable = home.disk.Copy(h.id).Span.Last().Position + 1
		if standby.disk.Copy(h.id).Span.Last().Position <= h.unreadable+1024 {
			w.fail("stuck", "the standby is not far ahead, which is the case to be tested:%s", w.describeCells())
		}
		w.logsSurvive = true
		w.damage(standby, h)
		standby.run(event{call: func() { standby.group.Discard(standby.clock(), h.id, memdisk.ErrDamaged) }})
		w.runFor(3 * time.Second)
		home.start()
		o := w.deposit()
		w.await("a write on the restarted pair", func() bool { return o.acked })
	})
}

func TestACellReopensInTimeThoughSlowSyncsMeetOtherFaults(t *testing.T) {
	long.Test(t)
	reopenInTime(t, 430, 574, 662, 795, 882)
}

func TestACellReopensInTimeThoughSlowSyncsMeetFlappingLinks(t *testing.T) {
	long.Test(t)
	reopenInTime(t, 669, 549)
}

func reopenInTime(t *testing.T, seeds ...uint64) {
	for _, seed := range seeds {
		if v := RunMachines(seed, Trace{}).Violation; v != nil {
			t.Fatalf("seed %d: %v", seed, v)
		}
	}
}
