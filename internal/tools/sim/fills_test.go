package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/wallet"
)

// A home loses its log and then its state while its standby has only a tail, and the standby
// restarts. The home's log is the later one, by an entry that the standby lacks. No complete
// copy reaches it, but the old standby reaches the tail, and the tail reaches the home's log.
func TestALogOutOfReachIsRelayed(t *testing.T) {
	for seed := range uint64(4) {
		byWrite := seed&1 != 0
		t.Run(fmt.Sprintf("seed=%d,write=%t", seed, byWrite), func(t *testing.T) {
			result := run(seed, Trace{}, func(w *world) {
				w.startCalm(1, 1, 1+time.Duration(seed/2))
				w.strandLog(byWrite)
			})
			if result.Violation != nil {
				t.Fatal(result.Violation)
			}
			t.Logf("reopened after %v", result.Reopen)
		})
	}
}

// The home's disk fails for good to read its state and the older entries of its log, and the standby restarts.
// The standby's tail has all of those, so the home need hand over nothing, or only the write that it is ahead by.
func TestALogThatCannotBeReadIsLeftAlone(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("ahead=", seed == 1), func(t *testing.T) {
			result := run(seed, Trace{}, func(w *world) {
				w.startCalm(1, 1, 1)
				h := w.histories[0]
				home, tail, heal := w.openOnTail(h)
				h.unreadable = home.disk.Copy(h.id).Span.Last().Position
				if seed == 1 {
					w.stopBehind(tail)
				} else {
					tail.stop()
				}
				w.damage(home, h)
				home.run(event{call: func() { home.group.Discard(home.clock(), h.id, memdisk.ErrDamaged) }})
				w.runFor(3 * time.Second)
				closed := h.latest.Epoch
				tail.start()
				w.copyTime = time.Second
				heal()
				w.reopen(w.gateways)
				// One plan opens the cell, after a relay if the home is ahead. Each that fails on a read takes more epochs.
				if took, most := h.latest.Epoch-closed, cell.Epoch(5+2*seed); took > most {
					w.fail("stuck", "the cell took %d epochs to open, and needs %d", took, most)
				}
			})
			if result.Violation != nil {
				t.Fatal(result.Violation)
			}
		})
	}
}

func (w *world) deposit() *order {
	o := w.newOrder(wallet.Command{Op: wallet.OpDeposit, Account: w.accountNames[0][0], Amount: 5})
	w.insist(o, w.gateways[0])
	return o
}

// stopBehind stops a standby, and leaves its home ahead by a write. A home writes nothing before its
// standby has, so the standby's disk must lose it.
func (w *world) stopBehind(standby *storeHost) {
	before, o := standby.disk.Image(), w.deposit()
	w.await("a write that the standby is to lose", func() bool { return o.acked })
	standby.stop()
	standby.disk = before
}

// openOnTail cuts off a cell's standby and spare, and returns a pair that has committed a write on a tail.
func (w *world) openOnTail(h *history) (home, tail *storeHost, heal func()) {
	w.reopen(w.gateways)
	was := h.latest
	w.copyTime, w.logsSurvive = time.Hour, true
	heal = w.cut([]*node{w.node(was.Standby.Store), w.node(was.Spare)}, w.nodes, bothWays)
	first := w.deposit()
	w.await("a write on the new standby's tail", func() bool { return first.acked && h.latest.Marker != was.Marker })
	w.runFor(time.Second)
	return w.store(h.latest.Home.Store), w.store(h.latest.Standby.Store), heal
}

// strandLog leaves the home ahead by the marker of a plan that fails, or else by a write.
func (w *world) strandLog(byWrite bool) {
	h := w.histories[0]
	home, tail, heal := w.openOnTail(h)
	ahead := func() bool { return tail.disk.Copy(h.id).Span.Last().Less(home.disk.Copy(h.id).Span.Last()) }

	was := h.latest
	w.loseLog(home, h)
	if byWrite {
		w.await("the same pair again", func() bool { return h.latest.State == cell.Open && h.latest.Marker != was.Marker })
		w.runFor(time.Second)
		w.stopBehind(tail)
	} else {
		for limit := w.now + time.Second; !ahead() && w.now < limit; {
			w.runFor(time.Millisecond)
		}
		tail.stop()
	}
	w.damage(home, h)
	w.runFor(3 * time.Second)
	tail.start()
	w.runFor(5 * time.Second)
	if r := h.latest; r.Home.Store != home.ID || r.Standby.Store != tail.ID || r.State.Active() || !ahead() {
		w.fail("stuck", "the cell is not in the state to be tested:%s", w.describeCells())
	}

	w.copyTime = time.Second
	heal()
	w.reopen(w.gateways)
}
