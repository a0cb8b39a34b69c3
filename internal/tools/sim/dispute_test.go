package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// One of a pair loses a deposit from its state, with no error to show for it. The
// books fail the run if a write made from that state is ever applied, and the
// store's host if any other copy is discarded.
func TestAWrongStateIsFoundOut(t *testing.T) {
	long.Test(t)
	for seed := range uint64(16) {
		homeIsWrong, spareIsAway, standbyRestarts := seed&1 == 0, seed&2 != 0, seed&4 != 0
		name := fmt.Sprintf("seed=%d,home=%t,away=%t,restart=%t", seed, homeIsWrong, spareIsAway, standbyRestarts)
		t.Run(name, func(t *testing.T) {
			result := run(seed, Trace{}, func(w *world) {
				w.startCalm(2, 1, 1+time.Duration(seed/8))
				w.dispute(homeIsWrong, spareIsAway, func(_, standby *storeHost) {
					if standbyRestarts {
						standby.stop()
						standby.start()
					}
				})
			})
			if result.Violation != nil {
				t.Fatal(result.Violation)
			}
			if n := result.Counts["copies discarded"]; n != 1 {
				t.Errorf("%d copies were discarded", n)
			}
		})
	}
}

// The sound one of a disputed pair restarts, which ends the term, and is then lost before the next has begun.
// A new partner must not be copied from the wrong one.
func TestAWrongStateIsNotCopiedThoughItsPartnerIsLost(t *testing.T) {
	long.Test(t)
	for seed := range uint64(4) {
		homeIsWrong := seed&1 == 0
		result := run(seed, Trace{}, func(w *world) {
			w.startCalm(2, 1, 1+time.Duration(seed/2))
			w.dispute(homeIsWrong, true, func(sound, standby *storeHost) {
				if homeIsWrong {
					sound = standby
				}
				sound.stop()
				sound.start()
				w.await("the term to end", func() bool { return !w.histories[0].latest.State.Active() })
				sound.stop()
				w.runFor(20 * time.Second)
				sound.start()
			})
		})
		if n := result.Counts["copies discarded"]; result.Violation != nil || n != 1 {
			t.Errorf("seed %d: %d copies were discarded: %v", seed, n, result.Violation)
		}
	}
}

// dispute plays a dispute. If the spare is away, disturb is called while it lasts.
func (w *world) dispute(homeIsWrong, spareIsAway bool, disturb func(home, standby *storeHost)) {
	h, name := w.histories[0], w.accountNames[0][0]
	deposit := func() (acked func() bool) {
		o := w.newOrder(wallet.Command{Op: wallet.OpDeposit, Account: name, Amount: 5})
		w.insist(o, w.gateways[0])
		return func() bool { return o.acked }
	}
	w.reopen(w.gateways)
	w.runFor(time.Second)
	r := h.latest
	wrong, standby, spare := w.store(r.Standby.Store), w.store(r.Standby.Store), w.store(r.Spare)
	if homeIsWrong {
		wrong = w.store(r.Home.Store)
	}
	// Nothing but the standby's check shows the fault, and the audit takes 12 s.
	wrong.copies[h.id].Unloaded, wrong.copies[h.id].AuditPolls = true, 240
	earlier := wrong.copies[h.id].Snapshot()
	w.await("the first deposit", deposit())
	w.runFor(time.Second)
	key := append([]byte{wallet.AccessHints.Resident[0]}, name...)
	wrong.copies[h.id].State().Put(key, earlier.Memory[string(key)])
	wrong.copies[h.id].Flush()
	wrong.falsified = true

	if spareIsAway {
		spare.stop()
	}
	acked := deposit()
	if spareIsAway {
		w.runFor(10 * time.Second)
		disturb(w.store(r.Home.Store), standby)
		// This outlasts the wait for a lost spare.
		w.runFor(70 * time.Second)
		spare.start()
	}
	w.await("the second deposit", acked)
	w.await("the end of wrong rows", w.mended)
	w.await("a complete pair for every cell", w.allServing)
}

// The wrong standby is lost in mid-dispute.
func TestACellDoesNotWaitForAWrongStandby(t *testing.T) {
	long.Test(t)
	for seed := range uint64(4) {
		result := run(seed, Trace{}, func(w *world) {
			w.startCalm(2, 1, 1+time.Duration(seed/2))
			w.dispute(false, true, func(_, standby *storeHost) { standby.stop() })
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

// redigest gives a stopped store's copy provisional digests of its rows, as a migration does, or an operator who accepts it.
func (s *storeHost) redigest(h *history, change func(kv.Memory)) {
	state := s.disk.Copy(h.id).Snapshot()
	change(state.Memory)
	s.w.books.must(s.disk.Copy(h.id).Install(memdisk.NewState(state.Memory, state.Mark, true)))
}

// holders returns the home, the standby and the spare of a calm cell, whose states are flushed and may be found wrong.
func (w *world) holders() (h *history, stores []*storeHost) {
	h = w.settleCalm(1)
	w.runFor(time.Second)
	for _, id := range []cell.NodeID{h.latest.Home.Store, h.latest.Standby.Store, h.latest.Spare} {
		s := w.store(id)
		s.copies[h.id].Flush()
		s.falsified, stores = true, append(stores, s)
	}
	w.copyTime = 15 * time.Second
	return h, stores
}

func addSurplusRow(rows kv.Memory) { rows.Put([]byte("z"), []byte("surplus")) }

// staysClosed demands that a cell takes no write, loses no copy and says why.
func (w *world) staysClosed(h *history, why string) {
	gone := func() int { return w.result.Counts["copies erased"] + w.result.Counts["snapshots installed"] }
	before, o := gone(), w.deposit()
	w.runFor(90 * time.Second)
	if o.acked || gone() != before || !strings.Contains(w.describeCells(), why) {
		h.fail("diverged", "it should be closed, and say %q:%s", why, w.describeCells())
	}
}

func TestACellWhoseCopiesAllFailTheirAuditsOpensOnTheOneThatIsAccepted(t *testing.T) {
	long.Test(t)
	for seed := range uint64(9) {
		result := run(seed, Trace{}, func(w *world) {
			h, stores := w.holders()
			for _, s := range stores {
				addSurplusRow(s.copies[h.id].State().Memory)
				s.run(event{call: func() { s.group.Discard(s.clock(), h.id, s.copies[h.id].Scrub()) }})
			}
			w.staysClosed(h, "all are kept")
			chosen := stores[seed%3]
			chosen.stop()
			chosen.redigest(h, func(kv.Memory) {})
			chosen.start()
			w.reopen(w.gateways)
			w.await("the end of wrong rows", w.mended)
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}

func TestAMigratedCellOpensOnlyOnDigestsThatItsPairShare(t *testing.T) {
	long.Test(t)
	for seed := range uint64(12) {
		result := run(seed, Trace{}, func(w *world) {
			h, stores := w.holders()
			wrong := stores[seed%3]
			_, start := w.stopAll(w.nodes)
			for _, s := range stores {
				s.redigest(h, func(kv.Memory) {})
			}
			wrong.redigest(h, addSurplusRow)
			start()
			if wrong != stores[2] {
				w.staysClosed(h, "different digests")
				wrong.stop()
				w.staysClosed(h, "is not up")
				wrong.disk = &memdisk.Disk{}
				wrong.start()
				if seed >= 6 {
					stores[2].stop()
				}
			}
			w.reopen(w.gateways)
			w.await("the wrong copy to go", func() bool { return wrong.copies[h.id].State().Memory["z"] == nil })
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}
