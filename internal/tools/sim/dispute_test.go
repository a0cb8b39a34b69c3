package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/wallet"
)

// One of a pair loses a deposit from its state, with no error to show for it. The
// books fail the run if a write made from that state is ever applied, and the
// store's host if any other copy is discarded.
func TestAWrongStateIsOutvoted(t *testing.T) {
	long.Test(t)
	for seed := range uint64(16) {
		homeIsWrong, spareIsAway, standbyRestarts := seed&1 == 0, seed&2 != 0, seed&4 != 0
		name := fmt.Sprintf("seed=%d,home=%t,away=%t,restart=%t", seed, homeIsWrong, spareIsAway, standbyRestarts)
		t.Run(name, func(t *testing.T) {
			result := run(seed, Trace{}, func(w *world) {
				w.startCalm(2, 1, 1+time.Duration(seed/8))
				w.outvote(homeIsWrong, spareIsAway, func(_, standby *storeHost) {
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
// A new partner would be copied from the wrong one, and agree with it.
func TestADisputantThatIsLostBetweenTermsIsWaitedFor(t *testing.T) {
	long.Test(t)
	for seed := range uint64(4) {
		homeIsWrong := seed&1 == 0
		result := run(seed, Trace{}, func(w *world) {
			w.startCalm(2, 1, 1+time.Duration(seed/2))
			w.outvote(homeIsWrong, true, func(sound, standby *storeHost) {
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

// outvote plays a dispute. If the spare is away, disturb is called while it lasts.
func (w *world) outvote(homeIsWrong, spareIsAway bool, disturb func(home, standby *storeHost)) {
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
		if acked() || w.result.Counts["copies discarded"] > 0 || h.latest.State == cell.Isolated {
			w.fail("diverged", "the dispute did not wait for the spare:%s", w.describeCells())
		}
		spare.start()
	}
	w.await("the second deposit", acked)
	w.await("a complete pair for every cell", w.allServing)
}

// The wrong standby is lost in mid-dispute. The spare then returns and sides with the home, which settles it.
func TestACellDoesNotWaitForAnOutvotedStandby(t *testing.T) {
	long.Test(t)
	for seed := range uint64(4) {
		result := run(seed, Trace{}, func(w *world) {
			w.startCalm(2, 1, 1+time.Duration(seed/2))
			w.outvote(false, true, func(_, standby *storeHost) { standby.stop() })
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
}
