package wallet

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv/record"
	"github.com/ferrowise/cellgate/outbox"
)

// A Payment that is accepted leaves an outcome and an order under its key. Its decision follows in the same
// entry in ModeEach, and in ModeAll once its payees have answered: see poll.go.

// order is a Payment as it was accepted.
type order struct {
	Payment
	// asks has, in ModeAll, the message that first asked each leg's payee. It is zero for a payee in the same cell.
	asks []outbox.ID
}

func (o *order) code(k *codec.Coder) {
	o.codeRequest(k)
	codec.Uint(k, &o.Version)
	for id := range codec.Items(k, &o.asks, MaxLegs) {
		id.Code(k)
	}
}

// decision says that a payment's legs have been debited, or never will be.
type decision struct {
	// failure is OK if they have.
	failure Code
	legs    []legEnd
	// These repeat the outcome's, as in a line, but for the time, which is the decision's own.
	amount, unixMicro           int64
	currency, reference, caller string
}

// legEnd has a leg's debit and its message, or else the reason why that leg has failed the payment, if it has.
type legEnd struct {
	version uint64
	message outbox.ID
	reason  Code
}

func (e *legEnd) codePaid(k *codec.Coder) {
	codec.Uint(k, &e.version)
	e.message.Code(k)
}

func (d *decision) codeHead(k *codec.Coder) {
	codec.Uint(k, &d.failure)
	codec.Int(k, &d.amount)
}

func (d *decision) code(k *codec.Coder) {
	d.codeHead(k)
	for leg := range codec.Items(k, &d.legs, MaxLegs) {
		if d.failure == OK {
			leg.codePaid(k)
		} else {
			codec.Uint(k, &leg.reason)
		}
	}
	if d.failure != OK {
		codec.Int(k, &d.unixMicro)
		codec.String(k, &d.currency)
		codec.String(k, &d.reference)
		codeCaller(k, &d.caller)
	}
}

// paidLeg finds the leg with a number in a stored decision, and decodes no more than it must. It is zero unless that leg was debited.
func paidLeg(stored []byte, number int) (end legEnd) {
	var d decision
	var count uint64
	k := codec.Reader(stored)
	d.codeHead(&k)
	codec.Uint(&k, &count)
	if d.failure != OK || uint64(number) > count {
		return legEnd{}
	}
	for range number {
		end.codePaid(&k)
	}
	return end
}

// payment is all that a cell keeps of one that it has accepted, but its decision.
type payment struct {
	id, key string
	outcome outcome
	order
}

func (o *outcome) isPayment() bool { return o.applied(kindAll) || o.applied(kindEach) }

func (t *tables) payment(id, key string, o *outcome) *payment {
	p := &payment{id: id, key: key, outcome: *o}
	t.Need(orderKey(t.Key, id, key), p.code)
	return p
}

func (t *tables) decision(id, key string) (d decision, found bool) {
	found = t.Get(decisionKey(t.Key, id, key), d.code)
	return d, found
}

// result shows the payment as it was accepted.
func (p *payment) result() Result {
	p.Reference = p.outcome.request.Reference
	return Result{Payment: &p.Payment}
}

// debit returns the entry of the leg with an index.
func (p *payment) debit(i int) Entry {
	leg, terms := &p.Legs[i], p.outcome.request.Terms
	terms.Reference = cmp.Or(leg.Reference, terms.Reference)
	return Entry{Kind: KindTransferOut, Amount: -leg.Amount, Key: legKey(p.key, p.Mode, i), Counterparty: leg.ledger(), Caller: p.outcome.caller, Terms: terms}
}

// accept runs an OpPayment. It changes no account unless it returns OK.
func (m *Machine) accept(c *Command, h *holdings, at cellgate.Stamp) Result {
	t := &m.tables
	if !m.fits(c, at) {
		return Result{Code: TooLarge}
	}
	_, code := m.judgeDebit(c, h, c.Amount, at)
	if c.Payment.Mode == ModeAll && c.Hold == "" { // Its poll holds the total.
		code = cmp.Or(code, h.account.roomToHold(c.Amount))
	}
	if code != OK {
		return Result{Code: code}
	}
	p := &payment{id: c.Account, key: c.Key, order: order{Payment: *c.Payment},
		outcome: outcome{request: requestOf(c), unixMicro: at.UnixMicro, caller: c.Caller, currency: h.account.currency}}
	if !m.hasRoomFor(p, at) {
		return Result{Code: Overloaded}
	}
	t.putOutcome(c, &p.outcome)
	if p.Mode == ModeEach {
		m.debitLegs(p, h, at)
	} else {
		m.beginPoll(p, h, at)
	}
	a, _ := t.account(p.id)
	p.Version = a.version
	t.Put(orderKey(t.Key, p.id, p.key), p.code)
	return p.result()
}

// fits reports whether a payment's debits are sure to fit one log entry. A decision that did not would fail in each
// acknowledgement, and hold up all messages from that cell. Each leg repeats its names in several rows, and one within
// the cell is credited in the same entry. Any payment fits that has few of those, unless a home from before V3 may decide it.
func (m *Machine) fits(c *Command, at cellgate.Stamp) bool {
	const mostNames, localFactor = 10*MaxNameBytes + 3, 4
	shared, weight, local := len(c.Account)+len(c.Key)+len(c.Caller)+len(c.Hold), 0, 0
	for _, leg := range c.Payment.Legs {
		names := shared + len(leg.To) + len(leg.Pocket) + len(cmp.Or(leg.Reference, c.Reference))
		if m.regions.CellOf(leg.To) == m.id {
			names, local = names*localFactor, local+1
		}
		weight += names
	}
	return weight <= MaxLegs*mostNames || local <= MaxLegs/localFactor && at.Version >= cellgate.V3
}

// debitLegs pays a payment that the account covers.
func (m *Machine) debitLegs(p *payment, h *holdings, at cellgate.Stamp) {
	t, request := &m.tables, &p.outcome.request
	if request.Hold != "" {
		t.capture(h, h.open.index(request.Hold), request.amount, request.Partial, at)
	}
	d, debits := decision{amount: request.amount, legs: make([]legEnd, len(p.Legs))}, make([]Entry, len(p.Legs))
	a, _ := m.credits.payee(t, p.id)
	for i := range p.Legs {
		l, msg := line{Entry: p.debit(i)}, p.message(i, stepCredit)
		msg.nameDebit(a.version+1, at)
		l.message = m.dispatch(&msg, at)
		m.credits.add(&l, at)
		d.legs[i], debits[i] = legEnd{version: l.Version, message: l.message}, l.Entry
	}
	m.credits.save(t)
	if a.policy.Limited {
		t.count(p.id, at, debits...)
	}
	for i, end := range d.legs {
		if end.message == (outbox.ID{}) {
			m.payWithin(new(p.message(i, stepCredit)), end.version, at)
		}
	}
	t.Put(decisionKey(t.Key, p.id, p.key), d.code)
}

// paymentStatus shows a payment as it is now. If only its end is wanted, it reads no further than one sign that it is
// pending. The home keeps the key of each row that it has read, and a change of any wakes the caller.
func (m *Machine) paymentStatus(id, key string, onlyEnd bool) Result {
	t := &m.tables
	o, _ := t.outcome(id, key)
	if !o.isPayment() {
		if _, exists := t.account(id); !exists {
			return Result{Code: AccountNotFound}
		}
		return Result{Code: PaymentNotFound}
	}
	if t.missesPocket(id, &o) {
		return Result{Code: AccountNotFound}
	}
	id = sibling(id, o.request.pocket)
	d, decided := t.decision(id, key) // The poll's row changes with each answer.
	if onlyEnd && !decided {
		return Result{Payment: new(Payment)}
	}
	p := t.payment(id, key, &o)
	if decided && len(d.legs) != len(p.Legs) {
		t.Fail(decisionKey(t.Key, id, key), record.ErrMalformed)
	} else if onlyEnd && m.hasUnsettledLeg(p, &d) {
		return Result{Payment: new(Payment)}
	} else if decided {
		m.showDecision(p, &d)
	}
	return p.result()
}

func (m *Machine) isUnsettled(end legEnd) bool {
	return end.message != outbox.ID{} && m.outbox.Has(end.message)
}

// hasUnsettledLeg lets the outbox's memory say where to look first.
func (m *Machine) hasUnsettledLeg(p *payment, d *decision) bool {
	for i, end := range d.legs {
		if m.outbox.Holds(m.regions.CellOf(p.Legs[i].To), end.message) && m.isUnsettled(end) {
			return true
		}
	}
	return slices.ContainsFunc(d.legs, m.isUnsettled)
}

func (m *Machine) showDecision(p *payment, d *decision) {
	if d.failure != OK {
		p.Status, p.Reason = Failed, d.failure
		for i := range p.Legs {
			p.Legs[i].Status, p.Legs[i].Reason = Failed, d.legs[i].reason
		}
		return
	}
	a, _ := m.tables.account(p.id)
	p.Status = Completed
	for i, end := range d.legs {
		leg := &p.Legs[i]
		if !m.isUnsettled(end) {
			leg.Status, leg.Reason = m.ending(p.id, &a, legKey(p.key, p.Mode, i), end.version)
		}
		if leg.Status == Pending {
			p.Status = Pending
		}
	}
}
