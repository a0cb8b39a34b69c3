package wallet

import (
	"cmp"

	"github.com/ferrowise/cellgate"
)

// pay runs a deposit, a withdrawal or a transfer. It changes nothing unless it returns OK.
func (m *Machine) pay(c *Command, holds *holdings, at cellgate.Stamp) (Entry, Code) {
	t, a, req := &m.tables, &holds.account, requestOf(c)
	var holdCode, refundCode Code
	var captured int
	var refunds refunds
	freed := *a // as it will be once its hold has ended
	if c.Hold != "" {
		captured, holdCode = t.capturable(c, holds)
		if holdCode == OK {
			freed.held -= holds.open[captured].amount
		}
	}
	if c.RefundOf != 0 {
		refunds, refundCode = t.refundable(c, a)
	}
	if code := cmp.Or(holdCode, refundCode, m.afford(c.Account, &freed, req.amount)); code != OK {
		return Entry{}, code
	}
	if c.Op == OpTransfer && m.outbox.FullFor(m.regions.CellOf(c.To), c.To) {
		return Entry{}, Overloaded
	}

	if c.Hold != "" {
		t.endHold(holds, captured, HoldCaptured, c.Amount, at)
		t.saveHolds(holds)
	}
	if c.RefundOf != 0 {
		t.addRefund(refunds, c.Amount)
	}
	l := line{Entry: Entry{Kind: req.kind, Amount: req.amount, Key: c.Key, Counterparty: req.to, Caller: c.Caller, Terms: c.Terms}}
	if c.Op == OpTransfer {
		m.send(c.Account, a, &l, watches(c, a), at)
	} else {
		t.post(c.Account, a, &l, at)
	}
	t.putOutcome(c, &outcome{version: l.Version})
	return l.Entry, OK
}
