package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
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
	h, name := w.histories[0], accountNames()[0][0]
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
