package wallet

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

func TestALostCreditIsAProblemAtOnce(t *testing.T) {
	if knownbug.Shows(t, "the lost credit passes for skew") {
		return
	}
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	old, position := b.applied, b.committed
	a.do(transfer(ann, "lost", bob, 1), OK)
	a.settle(b, b.receive(a, a.batch(b)))
	b.applied, b.committed = old, position
	b.failOver()
	b.do(deposit(bob, "marker", 1), OK)
	if books := Reconcile([]Totals{a.audit(), b.audit()}); len(books.Problems) == 0 {
		t.Fatalf("the lost credit passes for skew: %+v", books)
	}
}
