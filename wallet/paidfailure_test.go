package wallet

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

func TestAFailedPaymentIsNotPaidUnseenAfterAForce(t *testing.T) {
	if knownbug.Shows(t, `has been paid, and verify finds nothing`) {
		return
	}
	a, b, c, ann, bob, cy := threeCells(t)
	a.do(payOut(ann, "k", ModeAll, leg(bob, 10), leg(cy, 20)), OK)
	earlier := *a
	a.wait(pollTime)
	drain(a, b, c)
	equal(t, a.endings(ann, "k")[0][:len("failed")], "failed")
	a.lose(earlier)
	drain(a, b, c)
	books := Reconcile([]Totals{a.audit(), b.audit(), c.audit()})
	if b.balance(bob)+c.balance(cy) > 0 && len(books.Problems) == 0 {
		t.Error("the failed payment has been paid, and verify finds nothing")
	}
}
