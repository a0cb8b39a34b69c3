package wallet

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"testing"
)

// releasedPair opens the states of cells 1 and 2, as a release's own machine wrote them.
func releasedPair(t *testing.T, release string) (a, b *home) {
	a, b = newHome(t, 1), newHome(t, 2)
	for _, h := range []*home{a, b} {
		packed, err := os.ReadFile(fmt.Sprintf("testdata/pending-%s-%d.gz", release, h.id))
		must(t, err)
		r, err := gzip.NewReader(bytes.NewReader(packed))
		must(t, err)
		changes, err := io.ReadAll(r)
		must(t, err)
		must(t, h.applied.Apply(changes))
		h.committed = 2000
		h.failOver()
	}
	return a, b
}

// The first release wrote these states. An account in cell 1 had 10,000, and has sent 1 to
// cell 2 in 1,500 transfers: 300 are settled, and 1,000 more credited without an acknowledgement.
func TestFirstReleasesPendingTransfersAreDeliveredOnce(t *testing.T) {
	a, b := releasedPair(t, "v1")
	ann, bob := a.name(0), b.name(0)
	equal(t, [...]int64{int64(a.Pending()), b.balance(bob)}, [...]int64{1200, 1300})
	a.flood(ann, 100, bob)
	a.checkBounded()
	a.failOver()
	a.deliver(b)
	equal(t, [...]int64{a.balance(ann), b.balance(bob)}, [...]int64{8400, 1600})
	equal(t, balanced(a, b).InFlight, Money{})
}

// In the third release's states an account had 10,000, and each key is named for what became of it. "rejected" and
// "credited" await an acknowledgement. Then come 1,100 unsent transfers of 1, half to nobody, and the oldest in a backlog.
func TestThirdReleasesKeysReplayAndItsTransfersSettle(t *testing.T) {
	a, b := releasedPair(t, "v3")
	ann, bob, nobody := a.name(0), b.name(0), b.name(9)
	equal(t, balanced(a, b).InFlight, MoneyOf(1109))
	for i, c := range []Command{deposit(ann, "deposit", 5), withdraw(ann, "withdrawal", 5), transfer(ann, "completed", bob, 7), transfer(ann, "returned", nobody, 8)} {
		r := a.do(c, OK)
		equal(t, [...]any{r.Replayed, r.Entry.Version, r.Entry.Detailed()}, [...]any{true, uint64(i + 2), false})
		a.do(with(c, Terms{Reference: "edited"}), KeyReused)
	}
	equal(t, a.do(transfer(ann, "declined", bob, 99999), InsufficientFunds).Replayed, true)
	a.do(hold(ann, "cancelled", 1, 1), KeyCancelled)
	equal(t, a.account(ann), Result{Op: OpAccount, Ledger: Ledger{Balance: 10_000 - 7 - 9 - 3 - 1100, Version: 1108}})

	a.deliver(b)
	for key, want := range map[string]Status{"completed": Completed, "credited": Completed, "returned": Returned, "rejected": Returned} {
		equal(t, a.status(ann, key), want)
	}
	equal(t, a.newest(ann).Reason, AccountNotFound)
	b.do(with(transfer(bob, "refund", ann, 7), Terms{RefundOf: 1}), OK)
	b.deliver(a)
	equal(t, [...]int64{a.balance(ann), b.balance(bob)}, [...]int64{10_000 - 553, 553})
	equal(t, balanced(a, b).InFlight, Money{})
}
