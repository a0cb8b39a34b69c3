package wallet

import (
	"testing"

	"github.com/ferrowise/cellgate"
)

func TestALostCreditIsAProblemAtOnce(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	old, position := b.applied, b.committed
	a.do(transfer(ann, "lost", bob, 1), OK)
	a.deliver(b)
	b.applied, b.committed = old, position
	b.failOver()
	b.do(deposit(bob, "marker", 1), OK)
	cells := []Totals{a.audit(), b.audit()}
	equal(t, Reconcile(cells).Behind, []cellgate.Cell{b.id})
	cells[1].Later = new(b.audit())
	if books := Reconcile(cells); len(books.Problems) == 0 {
		t.Fatalf("the lost credit passes for skew: %+v", books)
	}
}

// The first readings are the same as if the credit had been lost.
func TestAReceiverThatWasReadEarlyHasLostNothing(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 100), b.fund(0, 0)
	b.failOver()
	b.do(deposit(bob, "marker", 1), OK)
	early := b.audit()
	a.do(transfer(ann, "kept", bob, 1), OK)
	a.deliver(b)
	cells := []Totals{a.audit(), early}
	equal(t, Reconcile(cells).Behind, []cellgate.Cell{b.id})
	cells[1].Later = new(b.audit())
	equal(t, Reconcile(cells).Problems, nil)
}
