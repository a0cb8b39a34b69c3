package wallet

import (
	"cmp"

	"github.com/ferrowise/cellgate"
)

// pay runs a deposit, a withdrawal or a transfer. It changes nothing unless it returns OK.
func (m *Machine) pay(c *Command, holds *holdings, at cellgate.Stamp) (Entry, Code) {
	t, a := &m.tables, &holds.account
	var captured int
	var code Code
	if c.Op == OpDeposit {
		code = m.afford(c.Account, a, c.Amount)
	} else {
		captured, code = m.judgeDebit(c, holds, c.Amount, at)
	}
	var refunds refunds
	if c.RefundOf != 0 && (code == OK || c.Hold == "") { // A hold's faults come first, then a refund's, then the money's.
		var refundCode Code
		refunds, refundCode = t.refundable(c, a)
		code = cmp.Or(refundCode, code)
	}
	if code != OK {
		return Entry{}, code
	}
	if c.Op == OpTransfer && m.outbox.FullFor(cellOf(m.regions, c.To), c.To) {
		return Entry{}, Overloaded
	}

	if c.Hold != "" {
		t.capture(holds, captured, c.Amount, c.Partial, at)
	}
	if c.RefundOf != 0 {
		t.addRefund(refunds, c.Amount)
	}
	var l line
	l.Kind, l.Amount = c.entry()
	l.Key, l.Counterparty, l.Caller, l.Terms = c.Key, c.To, c.Caller, c.Terms
	if c.Op == OpTransfer {
		m.send(c.Account, a, &l, watches(c, a), at)
	} else {
		t.post(c.Account, a, &l, at)
	}
	t.putOutcome(c, &outcome{version: l.Version})
	return l.Entry, OK
}

// entry returns the kind and the amount of the entry that a deposit, a withdrawal, a move or a transfer makes.
func (c *Command) entry() (Kind, int64) {
	switch c.Op {
	case OpDeposit:
		return KindDeposit, c.Amount
	case OpWithdraw:
		return KindWithdrawal, -c.Amount
	case OpMove:
		return KindMoveOut, -c.Amount
	}
	return KindTransferOut, -c.Amount
}
