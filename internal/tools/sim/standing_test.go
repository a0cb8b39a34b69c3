package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// One of a pair is cut off with its site, and stays so. The other's state fails, at about that time. Its log
// has every acknowledged write and the spare reaches that log, so the cell must reopen. If the log
// cannot be read either, it must once the reads work.
func TestAFaultOfTheStateDoesNotCostTheLogItsStanding(t *testing.T) {
	long.Test(t)
	for seed := range uint64(12) {
		atHome, passing, after := seed&1 != 0, seed&2 != 0, time.Duration(seed/4)*400*time.Millisecond
		t.Run(fmt.Sprintf("home=%t,passing=%t,after=%v", atHome, passing, after), func(t *testing.T) {
			result := run(seed, Trace{}, func(w *world) {
				w.startCalm(1, 1, 1)
				w.logsSurvive = true
				w.reopen(w.gateways)
				w.awaitSettled()
				h := w.histories[0]
				lost, faulty := w.store(h.latest.Home.Store), w.store(h.latest.Standby.Store)
				if atHome {
					lost, faulty = faulty, lost
				}
				site := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.Site != lost.Site })
				w.cut(site, w.nodes, bothWays)
				w.runFor(after)
				disk := faulty.disk.Copy(h.id)
				disk.Damaged = true
				faulty.run(event{call: func() { faulty.group.Discard(faulty.clock(), h.id, memdisk.ErrDamaged) }})
				if passing {
					h.unreadable = disk.Span.Last().Position
					w.after(2*time.Second, func() { disk.Damaged = false })
				}
				w.reopen(slices.DeleteFunc(slices.Clone(w.gateways), func(g *gatewayHost) bool { return g.Site == lost.Site }))
			})
			if result.Violation != nil {
				t.Fatal(result.Violation)
			}
			t.Logf("reopened after %v", result.Reopen)
		})
	}
}

// leaveToUnreadableStandby has the spare miss a write. Once the standby has acknowledged or else applied that, the home
// is lost, and the standby's disk fails to read any of its log. It returns that disk, and the end of the spare's log.
func (w *world) leaveToUnreadableStandby(applied bool) (disk *memdisk.Copy, behind cell.Mark) {
	h := w.settleCalm(1)
	w.logsSurvive = true
	was, standby := h.latest, w.store(h.latest.Standby.Store)
	healSpare := w.cut([]*node{w.node(was.Spare)}, w.nodes, bothWays)
	disk, behind = standby.disk.Copy(h.id), w.store(was.Spare).disk.Copy(h.id).Span.Last()
	o := w.deposit()
	if applied {
		w.await("the standby to apply the deposit", func() bool { return behind.Less(disk.State().Mark) })
	}
	for limit := w.now + time.Second; !o.acked && w.now < limit; {
		w.runFor(100 * time.Microsecond)
	}
	if !o.acked || behind.Less(disk.State().Mark) != applied {
		w.fail("stuck", "this is not the case to be tested:%s", w.describeCells())
	}
	w.store(was.Home.Store).stop()
	disk.Damaged, h.unreadable = true, disk.Span.Last().Position
	standby.run(event{call: func() { standby.group.Discard(standby.clock(), h.id, memdisk.ErrDamaged) }})
	healSpare()
	return disk, behind
}

// What the standby has not applied is still in its memory, so the cell must reopen though the reads never work.
func TestALogSourceThatCannotReadHandsOverFromMemory(t *testing.T) {
	result := run(1, Trace{}, func(w *world) {
		w.leaveToUnreadableStandby(false)
		w.reopen(w.gateways)
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

// The standby can read none of what the spare lacks. The cell must come to rest
// as stuck, where an operator can force it, and reopen as soon as the reads work.
func TestALogSourceThatCannotReadIsNotTriedOverAndOver(t *testing.T) {
	result := run(1, Trace{}, func(w *world) {
		disk, behind := w.leaveToUnreadableStandby(true)
		h := w.histories[0]
		was := h.latest
		w.runFor(10 * time.Second)
		if !disk.Span.Contains(behind) {
			w.fail("stuck", "the log has been trimmed, which is not the case to be tested:%s", w.describeCells())
		}
		if !h.latest.Stuck || h.latest.Epoch > was.Epoch+20 {
			w.fail("stuck", "the cell has not come to rest since epoch %d:%s", was.Epoch, w.describeCells())
		}
		disk.Damaged, w.result.Reopen = false, 0
		w.reopen(w.gateways)
	})
	if result.Violation != nil || result.Reopen > 3*time.Second {
		t.Fatalf("it reopened after %v: %v", result.Reopen, result.Violation)
	}
}

// stopBehindUnapplied is like stopBehind, but returns while the home is still syncing the write.
func (w *world) stopBehindUnapplied(standby, home *storeHost, h *history) {
	before, last := standby.disk.Image(), home.copies[h.id].span.Last()
	w.deposit()
	for limit := w.now + time.Second; home.copies[h.id].span.Last() == last && w.now < limit; {
		w.runFor(10 * time.Microsecond)
	}
	standby.stop()
	standby.disk = before
}

// failAheadOfRestart has the standby restart while the home is ahead by a write, and
// the home's disk then fail for good to read any of its log.
func failAheadOfRestart(t *testing.T, seed uint64, homeRestarts bool) {
	result := run(seed, Trace{}, func(w *world) {
		w.startCalm(1, 1, 1)
		h := w.histories[0]
		home, standby, heal := w.openOnTail(h)
		if homeRestarts {
			w.stopBehind(standby)
			// A crash may happen to leave the write flushed. That is the case of TestALogSourceThatCannotReadIsNotTriedOverAndOver.
			unflushed := home.disk.Image()
			home.stop()
			home.disk = unflushed
			home.start()
		} else {
			w.stopBehindUnapplied(standby, home, h)
		}
		h.unreadable = home.copies[h.id].span.Last().Position
		w.damage(home, h)
		home.run(event{call: func() { home.group.Discard(home.clock(), h.id, memdisk.ErrDamaged) }})
		w.runFor(3 * time.Second)
		if !standby.disk.Copy(h.id).Span.Last().Less(home.disk.Copy(h.id).Span.Last()) {
			w.fail("stuck", "the home is not ahead, which is the case to be tested:%s", w.describeCells())
		}
		standby.start()
		w.copyTime = time.Second
		heal()
		w.reopen(w.gateways)
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

// The home has not answered that write, so it may drop it.
func TestALogSourceThatCannotReadAnUnansweredWriteDoesNotHoldItsCell(t *testing.T) {
	failAheadOfRestart(t, 1, false)
}

// Nothing but the entry that cannot be read could show whether the standby's disk is an old one.
func TestARestartedLogSourceThatCannotReadDoesNotHoldItsCell(t *testing.T) {
	for seed := range uint64(6) {
		failAheadOfRestart(t, seed, true)
	}
}
