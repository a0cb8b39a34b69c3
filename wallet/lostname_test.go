package wallet

import "testing"

func TestAForcedCellGetsTheDefaultCurrencysNameBackByItself(t *testing.T) {
	first, second, third := rewound(t)[namingCell], newHome(t, 1), named(t, 2, "KES")
	first.Forced()
	second.Forced()
	second.deliver(first) // It asks too soon.
	for _, other := range []*home{second, third, second} {
		first.deliver(other)
	}
	equal(t, first.do(Command{Op: OpCurrency}, OK).Currency, "KES")
	equal(t, second.audit().DefaultCurrency, "KES")
}

func TestTheNamingCellTellsAForcedOneTheNameAgain(t *testing.T) {
	first, second, third := newHome(t, namingCell), newHome(t, 1), named(t, 2, "KES")
	ann := second.fund(0, 1)
	first.at.Rewound = true
	first.failOver()
	first.do(nameCurrency("KES"), OK)
	first.deliver(second) // It promises to take the name from no third cell.
	force := second.spare()
	first.deliver(third)
	first.deliver(second)
	force()
	second.Forced()
	for range 3 {
		first.receive(second, second.batch(first))
	}
	equal(t, first.outbox.Len(second.id), 1)
	first.deliver(second)
	equal(t, second.account(ann).Currency, "KES")
	balanced(first, second)
}

func TestAProbeForNoNameChangesNothing(t *testing.T) {
	homes := rewound(t)
	first := homes[namingCell]
	first.Forced()
	for _, h := range homes[1:] {
		h.Forced()
		h.deliver(first)
		first.deliver(h)
	}
	for _, h := range homes {
		equal(t, [...]int{len(h.applied), h.Pending()}, [2]int{})
	}
}

func TestAProbeThatIsNotUnderstoodHoldsUpNoTransfer(t *testing.T) {
	first, other := newHome(t, namingCell), newHome(t, 1)
	ann, bob := other.fund(0, 5), first.fund(0, 0)
	other.Forced()
	other.do(transfer(ann, "pay", bob, 5), OK)
	unread, _ := cutCurrency(other.batch(first))
	other.settle(first, first.receive(other, unread))
	equal(t, other.Pending(), 1)
	other.deliver(first)
	equal(t, first.balance(bob), 5)
}
