package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// longStretch is more entries than a next standby is sent while its cell is closed.
const longStretch = 8400

func (w *world) depositMany(n int) {
	for ; n > 0; n -= 600 {
		var orders []*order
		for range min(n, 600) {
			orders = append(orders, w.deposit())
		}
		w.await("many writes", func() bool { return !slices.ContainsFunc(orders, func(o *order) bool { return !o.acked }) })
	}
}

// loseFillingStandbys has a cell lose its standby and spare, and then so many new standbys, each after a
// long stretch of log and before it is complete. It returns those that were lost, the last first.
func (w *world) loseFillingStandbys(h *history, n int) (lost []*storeHost) {
	w.reopen(w.gateways)
	w.copyTime = time.Hour
	w.store(h.latest.Spare).stop()
	for i := range n + 1 {
		was := h.latest
		lost = slices.Insert(lost, 0, w.store(was.Standby.Store))
		before := w.store(was.Home.Store).disk.Copy(h.id).Span.Last().Position
		lost[0].stop()
		o := w.deposit()
		w.await("a write on a new standby", func() bool { return o.acked })
		r := h.latest
		if tail := w.store(r.Standby.Store).disk.Copy(h.id).Span.Beneath.Position; i > 0 && tail+longStretch/2 < before {
			w.fail("stuck", "the cell was closed while its standby took the log from %d to %d", tail, before)
		}
		w.depositMany(longStretch)
	}
	return lost
}

// Only the last standby then has the newest writes, only those before it the ones between, and only the first the state.
func TestALogThatStandbysSkippedIsPassedDownWhenTheHomesDiskIsLost(t *testing.T) {
	long.Test(t)
	passSkippedLogDown(t, true)
	passSkippedLogDown(t, false) // The standbys may then have taken some of what they skipped.
}

func passSkippedLogDown(t *testing.T, gapsStay bool) {
	for _, standbys := range []int{1, 2} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("lost=%d,restarts=%t,gapsStay=%t", standbys, restarts, gapsStay), func(t *testing.T) {
				t.Parallel()
				result := run(1, Trace{}, func(w *world) {
					w.startCalm(1, 2, 1)
					h := w.histories[0]
					w.gapsStay = gapsStay
					lost := w.loseFillingStandbys(h, standbys)
					home, standby := w.store(h.latest.Home.Store), w.store(h.latest.Standby.Store)
					home.stop()
					w.expose(home, h)
					home.disk = &memdisk.Disk{}
					if restarts {
						standby.stop()
						lost = append(lost, standby, home)
					}
					for _, s := range lost {
						w.runFor(3 * time.Second)
						if h.latest.State.Active() {
							w.fail("lost-write", "the cell opened without %s", s.Name)
						}
						s.start()
					}
					w.reopen(w.gateways)
					w.closeBooks()
				})
				if result.Violation != nil {
					t.Fatal(result.Violation)
				}
			})
		}
	}
}

// The first standby has the only other complete copy, and may skip nothing. It returns just before the second is lost.
func TestALogThatIsLongIsNotSentToAnEarlierStandbyIfAnotherStoreWillDo(t *testing.T) {
	long.Test(t)
	result := run(1, Trace{}, func(w *world) {
		w.startCalm(1, 2, 1)
		h := w.histories[0]
		first := w.loseFillingStandbys(h, 0)[0]
		w.depositMany(2 * longStretch)
		first.start()
		w.runFor(time.Second)
		w.store(h.latest.Standby.Store).stop()
		w.reopen(w.gateways)
		if r := h.latest; r.Standby.Store == first.ID || r.State != cell.Open {
			w.fail("stuck", "the cell waited for %s:%s", first.Name, w.describeCells())
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

// The first disk is lost long before the second, and the cell has a standby all that time.
func TestASkippedLogOutlivesTheTwoDisksThatAcknowledgedIt(t *testing.T) {
	long.Test(t)
	loseBothDisksOfASkippedLog(t, func(w *world) { w.startCalm(1, 2, 1) })
}

// Each site has one store, so none is left to be the spare.
func TestASkippedLogOutlivesThoseDisksWithNoThirdSiteUp(t *testing.T) {
	long.Test(t)
	loseBothDisksOfASkippedLog(t, func(w *world) { w.startCalm(1, 1, 1) })
}

// A hold allows no new spare.
func TestASkippedLogOutlivesThoseDisksUnderAHold(t *testing.T) {
	long.Test(t)
	loseBothDisksOfASkippedLog(t, func(w *world) {
		w.startCalm(1, 2, 1)
		w.reopen(w.gateways)
		w.ask(func(*failover.State) failover.Request {
			return failover.Request{Op: failover.OpHold, Reason: "test", For: time.Hour}
		})
		w.await("the hold", func() bool { return len(w.leader().core.State().Holds(time.Time{})) > 0 })
	})
}

func loseBothDisksOfASkippedLog(t *testing.T, start func(*world)) {
	result := run(1, Trace{}, func(w *world) {
		start(w)
		h := w.histories[0]
		lost := w.loseFillingStandbys(h, 1)
		w.runFor(30 * time.Second)
		home := w.store(h.latest.Home.Store)
		home.stop()
		for _, s := range []*storeHost{lost[0], home} {
			w.expose(s, h)
			s.disk = &memdisk.Disk{}
		}
		w.copyTime = time.Second
		for _, s := range append(lost, home) {
			s.start()
		}
		o := w.deposit()
		w.await("a write without the two disks", func() bool { return o.acked })
		w.closeBooks()
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

// leaveOnlyStateBeneathGap has the first standby return, and skip what the second took. Once the home's disk
// is lost, its state is the only one, and only the second has the log between that and its tail.
func (w *world) leaveOnlyStateBeneathGap(h *history, home, first, second *storeHost) {
	w.copyTime = time.Hour
	second.stop()
	second.disk = &memdisk.Disk{}
	w.depositMany(100)
	w.runFor(time.Second)
	first.stop()
	second.start()
	w.depositMany(longStretch)
	first.start()
	w.runFor(time.Second)
	w.gapsStay = true
	second.stop()
	w.depositMany(100)
	if c := first.disk.Copy(h.id); c.Span.Beneath.Position < longStretch {
		w.fail("stuck", "the first standby has not skipped, which is the case to be tested:%s", w.describeCells())
	}
	home.stop()
	w.expose(home, h)
	home.disk = &memdisk.Disk{}
}

func TestACellWhoseGapAnEarlierReleaseCannotFillAsksForAnUpgrade(t *testing.T) {
	long.Test(t)
	playOnOneCell(t, 3, func(w *world, h *history, home, first, second *storeHost) {
		w.leaveOnlyStateBeneathGap(h, home, first, second)
		w.gapsStay, w.noBridges, w.copyTime = false, true, time.Second
		second.start()
		w.runFor(10 * time.Second)
		m := w.leader()
		wait := m.cellStatus(h.id).Wait
		if !h.latest.Stuck || !strings.HasPrefix(wait.Remedy, "check that "+first.Name+" and "+second.Name+" run the members' release") {
			t.Errorf("the cell is %s, and status says %+v", h.latest.State, wait)
		}
		w.noBridges = false
		w.reopen(w.gateways)
		w.closeBooks()
	})
}

func TestALogFillsTheGapOfTheOnlyStateWhenTheHomesDiskIsLost(t *testing.T) {
	long.Test(t)
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			t.Parallel()
			playOnOneCell(t, 3, func(w *world, h *history, home, first, second *storeHost) {
				w.leaveOnlyStateBeneathGap(h, home, first, second)
				if restarts {
					first.stop()
					first.start()
					home.start()
				}
				w.gapsStay, w.copyTime = false, time.Second
				second.start()
				w.reopen(w.gateways)
				w.closeBooks()
			})
		})
	}
}

// The standby's snapshot takes an hour, so only the log makes it complete.
func TestACellServesOnlyOnceItsStandbyHasFlushedTheLogThatItSkipped(t *testing.T) {
	long.Test(t)
	playOnOneCell(t, 3, func(w *world, h *history, _, first, second *storeHost) {
		w.copyTime = time.Hour
		second.stop()
		second.disk = &memdisk.Disk{}
		first.stop()
		second.start()
		w.depositMany(longStretch)
		first.start()
		w.runFor(time.Second)
		second.stop()
		w.await("the end of the move", w.allServing)
		if flushed := first.disk.Copy(h.id).Flushed(); flushed.Position < longStretch {
			w.fail("not-durable", "the cell serves, and its standby has flushed only through %v", flushed)
		}
	})
}
