package judge

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

// pollTime is how long the payees of a payment of all legs or none have to agree.
const pollTime = 10 * time.Second

// accepted returns a payment as its first answer shows it, if that has not waited.
func accepted(p *client.Payment) *client.Payment {
	first := *p
	first.Status, first.Reason, first.Legs = client.Pending, "", slices.Clone(p.Legs)
	for i := range first.Legs {
		first.Legs[i].Status, first.Legs[i].Reason = client.Pending, ""
	}
	return &first
}

// isAskedBy reports whether an answer shows the payment that a write has asked for.
func isAskedBy(p *client.Payment, w *write) bool {
	same := func(shown client.LegStatus, asked client.Leg) bool { return shown.Leg == asked }
	return p != nil && w.Op == commerce.Pay && p.Key == w.Key && p.Mode == cmp.Or(w.Mode, client.All) && p.Amount == w.Total() &&
		p.Reference == w.Reference && slices.EqualFunc(p.Legs, w.AllLegs(), same)
}

// matchPaymentLeg takes an entry that is one end of a payment's leg.
func (a *account) matchPaymentLeg(l *line, w *write) bool {
	if l.Leg < 1 || l.Leg > len(w.legs) || l.Reference != cmp.Or(w.AllLegs()[l.Leg-1].Reference, w.Reference) ||
		l.Kind == client.KindTransferOut && l.Hold != w.Hold || !a.matchLeg(l, w.legs[l.Leg-1:l.Leg]) {
		return false
	}
	if l.Kind == client.KindTransferOut && !w.Polls() {
		l.at.notAfter(w.at.until)
		w.line = w.legs[0].debit
	}
	return true
}

// debit returns the first entry by which a write has paid, if there is one.
func (w *write) debit() *line {
	if w.Op == commerce.Pay {
		return w.legs[0].debit
	}
	return w.line
}

// datePayments holds what was said of payments against the ledgers.
func (a *account) datePayments() {
	for _, w := range a.writes {
		if w.Op != commerce.Pay {
			continue
		}
		w.decided = between(w.at.from, never)
		if debit := w.debit(); debit != nil {
			w.decided = debit.at
		}
		if w.applied() && !isAskedBy(w.result.Payment, w) {
			a.violate(OneResult, "%s is not the payment that %s asked for", describe(w.told), w)
		}
	}
	answered(a, a.seePayment, commerce.Pay, commerce.ReadPayment)
}

func (a *account) seePayment(c *commerce.Call, p *client.Payment) {
	w := a.byKey[c.Key]
	switch {
	case c.Edited:
		return
	case w == nil || !w.applied() || !isAskedBy(p, w) || !reflect.DeepEqual(accepted(p), w.result.Payment) || during(c).before(w.at):
		a.violate(CompletedSeen, "%s is no payment that was accepted", describe(c))
		return
	case c.Op == commerce.Pay && (c.Wait && c.Answer.Transfer != p.Status || !c.Wait && c.Answer.Transfer != ""):
		a.violate(WellFormed, "%s: Cellgate-Transfer goes with Cellgate-Wait, and has the status", describe(c))
	case (p.Status == client.Pending) != slices.ContainsFunc(p.Legs, func(l client.LegStatus) bool { return l.Status == client.Pending }):
		a.violate(CompletedSeen, "%s is not pending just while a leg is", describe(c))
	case p.Status == client.Failed && w.failure != nil && !reflect.DeepEqual(p, w.failure), p.Status == client.Failed && (w.debit() != nil || !w.Polls()):
		a.violate(AllOrNone, "%s, but it has ended otherwise", describe(c))
	}
	switch {
	case p.Status == client.Failed:
		w.failure = p
		w.decided.notAfter(c.Received)
		return
	case c.Op == commerce.ReadPayment && w.debit() == nil: // A wait may end for other causes, so its pending shows nothing.
		w.decided.notBefore(c.Sent)
	}
	for i, shown := range p.Legs {
		switch g := w.legs[i]; {
		case shown.Status != client.Pending:
			a.checkSettled(c, g, shown.Status)
			if g.returned != nil && shown.Reason != g.returned.Reason {
				a.violate(ArrivesOnce, "%s gives another reason than %s", describe(c), g.returned)
			}
		case c.Op == commerce.ReadPayment && g.debit != nil:
			g.ended.notBefore(c.Sent)
		}
	}
}

// datePolls has each payment of all legs or none hold its money, and keep its payees from closing. It follows dateHolds.
func (a *account) datePolls() {
	for _, w := range a.writes {
		if !w.Polls() || !w.applied() {
			continue
		}
		switch h := a.hold(w.Hold); {
		case w.Hold == "":
			a.holds = append(a.holds, &hold{write: w, span: span{w.at, w.decided}})
		case h != nil:
			h.claims = append(h.claims, w)
			if h.capture != w && !w.decided.before(h.ended) { // Its claim may have outlasted the hold.
				a.holds = append(a.holds, &hold{write: w, span: span{h.ended, w.decided}})
			}
		}
		for _, g := range w.legs {
			promise := span{between(w.at.from, never), between(never, never)} // No answer tells when a release has arrived.
			if g.credit != nil {
				promise.ended = g.credit.at
			}
			g.to.promises = append(g.to.promises, promise)
		}
	}
}

// judgedAt returns when an account may have been found able to take a credit.
func (a *account) judgedAt(l *line) moment {
	if w := a.byKey[l.Key]; w != nil && w.Polls() {
		return between(w.at.from, l.at.until)
	}
	return l.at
}

func (a *account) checkPayments() {
	for _, w := range a.writes {
		if w.Op != commerce.Pay {
			continue
		}
		paid := w.applied() && w.failure == nil
		for _, g := range w.legs {
			if (g.debit != nil) != paid || w.Polls() && (g.credit != nil) != paid {
				a.violate(AllOrNone, "%s has the failure %v, and a leg with the debit %v and the credit %v", w, w.failure, g.debit, g.credit)
			}
			if g.debit != nil && g.ended.impossible() {
				a.violate(CompletedSeen, "%s had settled at %s, but not at %s", g.debit, clockTime(g.ended.until), clockTime(g.ended.from))
			}
		}
		if w.failure != nil {
			a.checkFailure(w)
		} else if paid {
			a.Counts["paid "+string(cmp.Or(w.Mode, client.All))]++
			a.checkTogether(w)
		}
	}
}

// checkTogether demands that no answer showed the payer with only some of the legs debited.
func (a *account) checkTogether(w *write) {
	first, last := w.legs[0].debit, w.legs[len(w.legs)-1].debit
	for _, v := range a.views {
		if first != nil && last != nil && v.Version >= first.Version && v.Version < last.Version {
			a.violate(AllOrNone, "%s has only some legs of %s", describe(v.call), w)
		}
	}
}

// checkFailure demands that a payment's reason held while it was pending.
func (a *account) checkFailure(w *write) {
	reason, pending, isTrue := w.failure.Reason, between(w.at.from, w.decided.until), false
	blamed := slices.IndexFunc(w.failure.Legs, func(l client.LegStatus) bool { return l.Reason == reason })
	switch h := a.hold(w.Hold); {
	case reason == client.ErrHoldNotOpen:
		isTrue = h != nil && !pending.before(h.ended)
	case blamed < 0:
	case reason == client.ErrNotAgreed:
		isTrue = pending.until-pending.from >= a.soonest(pollTime)
	default:
		isTrue = w.legs[blamed].mayRefuse(reason, pending)
	}
	if !isTrue || w.decided.impossible() {
		a.violate(AllOrNone, "%s had no cause to fail with %s, %s", w, reason, w.decided)
	}
	a.Counts["failed "+string(reason)]++
}
