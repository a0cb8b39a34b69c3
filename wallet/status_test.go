package wallet

import "testing"

func (h *home) reason(id, key string) Code {
	h.Helper()
	return h.do(Command{Op: OpTransferStatus, Account: id, Key: key}, OK).Transfer.Reason
}

func TestFrozenAccountGetsOnlyReturnsAndOverrides(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, _ *home) {
		ann, bob := a.fund(0, MaxBalance), b.fund(1, 5)
		a.do(hold(ann, "kept", 10, 9), OK)
		a.do(hold(ann, "dropped", 10, 9), OK)
		a.do(transfer(ann, "lost", b.name(9), 7), OK)
		frozen := a.do(setStatus(ann, "freeze", StatusFrozen), OK)
		equal(t, [...]any{frozen.Status, frozen.Held}, [...]any{StatusFrozen, int64(20)})
		for _, c := range []Command{deposit(ann, "d", 1), withdraw(ann, "w", 1), transfer(ann, "t", bob, 1), hold(ann, "h", 1, 1),
			with(withdraw(ann, "c", 1), Terms{Hold: "kept"}), with(withdraw(ann, "before the hold", 1), Terms{Hold: "none"})} {
			a.do(c, AccountFrozen)
		}
		a.do(ifVersion(withdraw(ann, "before the status", 1), 99), PreconditionFailed)
		b.do(transfer(bob, "in", ann, 5), OK)
		drain(a, b)
		equal(t, b.reason(bob, "in"), AccountFrozen)
		equal(t, a.balance(ann), MaxBalance)

		equal(t, a.do(release(ann, "dropped"), OK).Hold.Status, HoldReleased)
		a.do(with(transfer(ann, "seized", bob, 10), Terms{Hold: "kept", Override: true}), OK)
		a.do(setStatus(ann, "thaw", StatusOpen), OK)
		equal(t, a.do(withdraw(ann, "w", 1), AccountFrozen).Replayed, true)
		frozen.Replayed = true
		equal(t, a.do(setStatus(ann, "freeze", StatusFrozen), OK), frozen)
		a.do(setStatus(ann, "freeze", StatusOpen), KeyReused)
		a.do(withdraw(ann, "still open", 1), OK)
	})
}

func TestAccountClosesOnlyWhenNothingCanComeBack(t *testing.T) {
	a, b, c := newHome(t, 1), newHome(t, 2), newHome(t, 3)
	ann, shop := a.fund(0, 100), b.fund(0, 0)
	a.do(hold(ann, "h", 100, 9), OK)
	a.do(setStatus(ann, "with a hold", StatusClosed), AccountNotEmpty)
	a.do(with(transfer(ann, "k", shop, 100), Terms{Hold: "h", Fee: Fee{c.name(0), 100}}), OK)
	a.failOver()
	a.do(setStatus(ann, "with a transfer", StatusClosed), AccountNotEmpty)
	a.deliver(b)
	equal(t, a.do(setStatus(ann, "close", StatusClosed), OK).Status, StatusClosed)

	equal(t, b.balance(shop), 0)
	b.do(setStatus(shop, "with a fee", StatusClosed), AccountNotEmpty)
	b.flood(b.fund(1, 2000), 2000, c.name(0))
	b.failOver()
	b.do(setStatus(shop, "with a fee in a backlog", StatusClosed), AccountNotEmpty)
	b.deliver(c)
	b.do(refund(shop, "refund", ann, 100, 1), OK)
	b.deliver(a)
	equal(t, b.reason(shop, "refund"), AccountClosed)

	for _, cmd := range []Command{deposit(ann, "d", 1), with(withdraw(ann, "w", 1), Terms{Override: true}), hold(ann, "new", 1, 1), setStatus(ann, "reopen", StatusOpen)} {
		a.do(cmd, AccountClosed)
	}
	equal(t, a.do(Command{Op: OpOpen, Account: ann}, OK).Status, StatusClosed)
	equal(t, a.do(lookUp(ann, "close"), OK), Result{Op: OpKeyStatus, RecordedOp: OpSetStatus, Ledger: Ledger{Status: StatusClosed, Version: 2}})
	equal(t, a.do(release(ann, "h"), OK).Hold.Status, HoldCaptured)
	balanced(a, b, c)
}
