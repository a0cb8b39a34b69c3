package judge

import (
	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

// leg is money on its way between two accounts: a transfer, its fee, or a payment's leg.
type leg struct {
	from, to *account
	amount   int64
	isFee    bool
	// A debit should have exactly one of the other two.
	debit, credit, returned *line
	// The span is the time for which it was pending at its sender.
	span
}

// addLegs gives a transfer or a payment the legs that it may come to have.
func (m *market) addLegs(w *write) {
	asked := w.AllLegs()
	if w.Op == commerce.Transfer {
		asked = []client.Leg{{To: w.To, Amount: w.Amount}}
	}
	for _, l := range asked {
		w.legs = append(w.legs, &leg{from: m.byID[w.Account], to: m.byID[l.To], amount: l.Amount})
	}
	if w.Fee.Amount > 0 {
		w.legs = append(w.legs, &leg{from: m.byID[w.To], to: m.byID[w.Fee.To], amount: w.Fee.Amount, isFee: true})
	}
}

// matchLeg takes an entry that is one end of one of the legs.
func (a *account) matchLeg(l *line, legs []*leg) bool {
	for _, g := range legs {
		var end **line
		switch sender := a == g.from && l.Counterparty == g.to.id; {
		case sender && l.Kind == client.KindTransferOut && l.Amount == -g.amount:
			end = &g.debit
		case sender && l.Kind == client.KindTransferReturn && l.Amount == g.amount:
			end = &g.returned
		case a == g.to && l.Counterparty == g.from.id && l.Kind == client.KindTransferIn && l.Amount == g.amount:
			end = &g.credit
		default:
			continue
		}
		if *end != nil {
			a.violate(ArrivesOnce, "%s repeats %s", l, *end)
			return true
		}
		*end = l
		if end == &g.debit {
			a.sent = append(a.sent, g)
			a.Transfers++
		}
		return true
	}
	return false
}

// dateSettlements finds when each leg settled, and holds what was said of transfers against the ledgers.
func (a *account) dateSettlements() {
	for _, g := range a.sent {
		g.began, g.ended = g.debit.at, between(never, never)
		if g.returned != nil {
			g.ended = g.returned.at
		} else if g.credit != nil {
			g.ended.from = g.credit.at.from
		}
	}
	answered(a, func(c *commerce.Call, t client.Transfer) {
		w := a.byKey[c.Key]
		if w == nil || w.line == nil || t.Key != w.Key || t.To != w.To || t.Amount != w.Amount || during(c).before(w.line.at) {
			a.violate(CompletedSeen, "%s is no transfer of the ledger", describe(c))
			return
		}
		g := w.legs[0]
		if t.Status == client.Pending {
			g.ended.notBefore(c.Sent)
			return
		}
		a.checkSettled(c, g, t.Status)
		if g.returned != nil && t.Reason != g.returned.Reason {
			a.violate(ArrivesOnce, "%s gives another reason than %s", describe(c), g.returned)
		}
	}, commerce.ReadTransfer)
	answered(a, func(c *commerce.Call, _ struct{}) {
		switch status := c.Answer.Transfer; {
		case c.Wait != (status != ""):
			a.violate(WellFormed, "%s: Cellgate-Transfer goes with Cellgate-Wait", describe(c))
		case c.Wait && !c.Edited:
			a.Counts["wait "+string(status)]++
			// A wait may end for other causes, so its pending shows nothing.
			if status != client.Pending {
				a.checkSettled(c, a.byKey[c.Key].legs[0], status)
			}
		}
	}, commerce.Transfer)
	for _, g := range a.sent {
		if g.ended.impossible() {
			a.violate(CompletedSeen, "%s had settled at %s, but not at %s", g.debit, clockTime(g.ended.until), clockTime(g.ended.from))
		}
	}
}

func (a *account) checkSettled(c *commerce.Call, g *leg, status client.Status) {
	end := map[client.Status]*line{client.Completed: g.credit, client.Returned: g.returned}[status]
	switch {
	case end == nil:
		a.violate(CompletedSeen, "%s, but no ledger has such an entry", describe(c))
	case c.Received < end.at.from:
		a.violate(CompletedSeen, "%s, but a later request did not see %s", describe(c), end)
	default:
		g.ended.notAfter(c.Received)
		end.at.notAfter(c.Received)
		a.byID[end.owner].spreadDates()
	}
}

// checkArrivals checks how each leg of the account's transfers ended.
func (a *account) checkArrivals() {
	for _, w := range a.writes {
		for _, g := range w.legs {
			if g.isFee {
				a.checkFee(w.legs[0].credit, g)
			}
			switch {
			case g.credit != nil && g.returned != nil || (g.debit != nil) != (g.credit != nil || g.returned != nil):
				a.violate(ArrivesOnce, "%s has the debit %v, the credit %v and the return %v", w, g.debit, g.credit, g.returned)
			case g.credit != nil && g.from.currency != g.to.currency:
				a.violate(CurrencyConserved, "%s turns %q into %q", g.credit, g.from.currency, g.to.currency)
			case g.returned != nil:
				a.checkReturn(g)
			}
		}
	}
}

func (a *account) checkFee(credit *line, fee *leg) {
	switch {
	case (credit == nil) != (fee.debit == nil) || credit != nil && (fee.debit.Version != credit.Version+1 || fee.debit.FeeOf != credit.Version):
		a.violate(FeeWithCredit, "the credit %v has the fee %v", credit, fee.debit)
	case credit != nil:
		a.Counts["fees"]++
		for _, v := range fee.from.views {
			if v.Version == credit.Version {
				a.violate(FeeWithCredit, "%s has a credit without its fee", describe(v.call))
			}
		}
	}
}

// mayRefuse reports whether the payee can have had a reason to, at some time while the leg was on its way.
func (g *leg) mayRefuse(reason client.Code, onItsWay moment) (isTrue bool) {
	switch reason {
	case client.ErrAccountNotFound:
		lowest, _ := g.to.versions(onItsWay)
		isTrue = lowest == absent
	case client.ErrAccountFrozen:
		isTrue = g.to.mayBe(onItsWay, client.AccountFrozen)
	case client.ErrAccountClosed:
		isTrue = g.to.mayBe(onItsWay, client.AccountClosed)
	case client.ErrCurrencyMismatch:
		isTrue = g.to.ledger != nil && g.from.currency != g.to.currency
	}
	return isTrue
}

// checkReturn demands that the reason held while the money was on its way.
func (a *account) checkReturn(g *leg) {
	if onItsWay := between(g.debit.at.from, g.returned.at.until); !g.mayRefuse(g.returned.Reason, onItsWay) {
		a.violate(ArrivesOnce, "the reason of %s did not hold %s", g.returned, onItsWay)
	}
	a.Counts["returned "+string(g.returned.Reason)]++
	if g.isFee {
		a.Counts["fees returned"]++
	}
}
