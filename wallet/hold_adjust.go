package wallet

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// adjustment is what an OpAdjust did to a hold.
type adjustment struct {
	// was is the hold's amount before.
	was int64
	now Hold
}

func (a *adjustment) code(k *codec.Coder) {
	codec.Int(k, &a.was)
	codeHold(k, &a.now)
}

// adjust gives an open hold another amount, or another time from now, or both. Only what it adds is judged.
func (m *Machine) adjust(c *Command, h *holdings, at cellgate.Stamp) Result {
	t := &m.tables
	i, code := t.findHold(c, h)
	if code != OK {
		return Result{Code: code}
	}
	hold := &h.open[i]
	was, amount := hold.amount, cmp.Or(c.Amount, hold.amount)
	switch {
	case amount <= hold.captured, amount < hold.captured+hold.claimed:
		code = OverCapture
	case amount > was:
		code = m.mayHold(h, amount-was, at)
	}
	if code != OK {
		return Result{Code: code}
	}
	hold.amount = amount
	h.account.held += amount - was
	if c.Seconds != 0 {
		t.Fail(t.Key, cellgate.CancelTimer(t.Tx(), at, hold.deadline, timerName(h.id, hold.key)))
		hold.deadline = at.Age + time.Duration(c.Seconds)*time.Second
		t.Fail(t.Key, cellgate.SetTimer(t.Tx(), at, hold.deadline, timerName(h.id, hold.key)))
	}
	t.saveHolds(h)
	o := outcome{request: requestOf(c), unixMicro: at.UnixMicro, caller: c.Caller, currency: h.account.currency, adjustment: adjustment{was, hold.at(at.Age)}}
	t.putOutcome(c, &o)
	return t.firstResult(c, &o)
}
