package wallet

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/outbox"
)

// The payer's cell polls the payees of a payment in ModeAll. It holds the money, and asks each to promise that it will take
// its leg. Then it decides alone: it debits the legs and sends credits that cannot be refused, or it releases the promises.
// Until then it may give up, so a stuck payee holds nobody's money. spec/payment is the model.
//
// A refusal dooms the payment [refusal-stays]. It fails once the others have answered or the time is up, so that it names every leg at fault.
// A home from before cellgate.V3 would overlook a refusal that has been kept, so until then the first one decides.
//
// A force may take the decision from the cell after some payees have acted on it. So a poll from before a force or a restore does not
// give up [rewound-waits], and asks once more before it pays [rewound-asks-again]. A payee that has been paid agrees, and is not paid again.
// Nor does the end of its hold fail it [rewound-pays], since the decision that was lost may have been in time.

// pollTime is how long the payees have to agree.
const pollTime = 10 * time.Second

// step is what a message is for. The numbers are stored. Only a credit carries money: the others name a leg in ModeAll.
type step uint8

const (
	stepCredit step = iota
	stepAsk
	stepRelease
	// stepInquiry goes from the payee's cell to the payer's.
	stepInquiry
)

// poll is kept until its payment is decided.
type poll struct {
	// deadline is the cell's age at which its timer fires, or zero if that has.
	deadline time.Duration
	// amount is claimed of the caller's hold, if there is one and while it is open. Otherwise it is a part of the account's paying.
	amount int64
	hold   string
	// unanswered counts the asks that are unsettled, which were sent in the epoch askedIn.
	unanswered       int
	begunIn, askedIn cellgate.Epoch
	// faults counts its rows of tableFault.
	faults uint64
}

func (p *poll) code(k *codec.Coder) {
	codec.Int(k, &p.deadline)
	codec.Int(k, &p.amount)
	codec.String(k, &p.hold)
	codec.Int(k, &p.unanswered)
	codec.Uint(k, &p.begunIn)
	codec.Uint(k, &p.askedIn)
	if k.More(p.faults != 0) {
		codec.Uint(k, &p.faults)
	}
}

func (p *poll) rewound(at cellgate.Stamp) bool { return p.begunIn < at.RewoundIn }

func (p *poll) overdue(at cellgate.Stamp) bool {
	return p.deadline <= at.Age && (p.faults > 0 || !p.rewound(at))
}

// fault is why a payment cannot be made, and the index of the leg that says so, or noLeg.
type fault struct {
	leg    int
	reason Code
}

const noLeg = -1

func (f *fault) code(k *codec.Coder) {
	codec.Int(k, &f.leg)
	codec.Uint(k, &f.reason)
}

// keepFault reports false if the payment must fail at once instead.
func (t *tables) keepFault(id, key string, v *poll, f fault, at cellgate.Stamp) bool {
	if at.Version < cellgate.V3 {
		return false
	}
	v.faults++
	t.Put(numberedKey(t.Key, tableFault, id, key, v.faults), f.code)
	return true
}

// takeFaults removes a poll's, and returns them in the order of their coming.
func (t *tables) takeFaults(p *payment, v *poll) (all []fault) {
	for n := uint64(1); n <= v.faults && t.Err() == nil; n++ {
		var f fault
		t.Need(numberedKey(t.Key, tableFault, p.id, p.key, n), f.code)
		t.Delete(t.Key)
		all = append(all, f)
	}
	return all
}

// message returns one about the leg with an index.
func (p *payment) message(i int, s step) message {
	msg := messageOf(p.id, p.outcome.currency, new(p.debit(i)))
	msg.step = s
	return msg
}

// beginPoll takes a payment that the account covers. A caller's hold stays open until the decision, and so outlasts a failure.
func (m *Machine) beginPoll(p *payment, h *holdings, at cellgate.Stamp) {
	t, v := &m.tables, poll{deadline: at.Age + pollTime, amount: p.outcome.request.amount, hold: p.outcome.request.Hold, begunIn: at.Mark.Epoch}
	t.setAside(h, v.hold, v.amount)
	m.outbox.Reserve(ownerOf(p.id), p.work())
	t.Fail(t.Key, cellgate.SetTimer(t.Tx(), at, v.deadline, timerName(p.id, p.key)))
	for i, leg := range p.Legs {
		if m.regions.CellOf(leg.To) != m.id {
			continue
		}
		if reason := m.promise(new(p.message(i, stepAsk)), at); reason != OK && !t.keepFault(p.id, p.key, &v, fault{i, reason}, at) {
			m.fail(p, &v, fault{i, reason}, at)
			return
		}
	}
	p.asks = m.ask(p, &v, at)
	if v.unanswered == 0 {
		m.conclude(p, &v, at)
	} else {
		t.Put(pollKey(t.Key, p.id, p.key), v.code)
	}
}

// setAside keeps an amount for a poll, in the hold with a key if that is open. A negative one is freed.
func (t *tables) setAside(h *holdings, hold string, amount int64) {
	if i := h.open.index(hold); i >= 0 {
		h.open[i].claimed += amount
		t.saveHolds(h)
		return
	}
	h.account.held += amount
	h.account.paying += amount
	t.putAccount(h.id, &h.account)
}

// ask asks the payees in other cells.
func (m *Machine) ask(p *payment, v *poll, at cellgate.Stamp) []outbox.ID {
	asks := make([]outbox.ID, len(p.Legs))
	v.askedIn = at.Mark.Epoch
	for i, leg := range p.Legs {
		if m.regions.CellOf(leg.To) != m.id {
			asks[i] = m.dispatch(new(p.message(i, stepAsk)), at)
			v.unanswered++
		}
	}
	return asks
}

// polled reads the payment of a poll.
func (t *tables) polled(id, key string) *payment {
	var o outcome
	t.Need(outcomeKey(t.Key, ownerOf(id), key), o.code)
	return t.payment(id, key, &o)
}

// countAnswer takes a payee's answer to an ask, which is OK if it has promised.
func (m *Machine) countAnswer(ask *message, answer Code, at cellgate.Stamp) {
	t, v := &m.tables, poll{}
	key, leg := SplitLeg(ask.key)
	if !t.Get(pollKey(t.Key, ask.from, key), v.code) {
		return
	}
	v.unanswered--
	switch {
	case v.overdue(at):
		m.fail(t.polled(ask.from, key), &v, fault{leg - 1, cmp.Or(answer, NotAgreed)}, at)
		return
	case answer != OK && (v.deadline == 0 || !t.keepFault(ask.from, key, &v, fault{leg - 1, answer}, at)): // No timer would end the wait.
		m.fail(t.polled(ask.from, key), &v, fault{leg - 1, answer}, at)
		return
	case v.unanswered > 0:
	case v.askedIn < at.RewoundIn && v.faults == 0:
		m.ask(t.polled(ask.from, key), &v, at)
	default:
		m.conclude(t.polled(ask.from, key), &v, at)
		return
	}
	t.Put(pollKey(t.Key, ask.from, key), v.code)
}

// expirePoll does nothing unless a timer's name is that of a poll.
func (m *Machine) expirePoll(id, key string, at cellgate.Stamp) {
	t, v := &m.tables, poll{}
	switch {
	case !t.Get(pollKey(t.Key, id, key), v.code):
	case v.overdue(at):
		m.fail(t.polled(id, key), &v, fault{noLeg, NotAgreed}, at)
	default:
		v.deadline = 0
		t.Put(pollKey(t.Key, id, key), v.code)
	}
}

// endPoll frees what a poll has held.
func (m *Machine) endPoll(p *payment, v *poll, at cellgate.Stamp) {
	t := &m.tables
	m.outbox.Reserve(ownerOf(p.id), -p.work())
	t.Delete(pollKey(t.Key, p.id, p.key))
	t.Fail(t.Key, cellgate.CancelTimer(t.Tx(), at, v.deadline, timerName(p.id, p.key)))
	h, _ := t.holdings(p.id, at)
	t.setAside(&h, v.hold, -v.amount)
}

// conclude pays a payment whose payees have all answered, unless one has refused, or the hold that it names has ended meanwhile.
func (m *Machine) conclude(p *payment, v *poll, at cellgate.Stamp) {
	t, request := &m.tables, &p.outcome.request
	if t.Err() != nil {
		return
	} else if v.faults > 0 {
		m.fail(p, v, fault{leg: noLeg}, at)
		return
	}
	if h, _ := t.holdings(p.id, at); v.hold != "" && h.open.index(v.hold) < 0 {
		if !v.rewound(at) {
			m.fail(p, v, fault{noLeg, HoldNotOpen}, at)
			return
		}
		request.Hold, request.Partial = "", false
	}
	m.endPoll(p, v, at)
	if h, _ := t.holdings(p.id, at); t.Err() == nil {
		m.debitLegs(p, &h, at)
	}
}

// fail ends a poll, for the first of its faults or else for the last. Once time is up, each leg whose payee is silent has one too.
func (m *Machine) fail(p *payment, v *poll, last fault, at cellgate.Stamp) {
	t, o := &m.tables, &p.outcome
	faults := append(t.takeFaults(p, v), last)
	m.endPoll(p, v, at)
	d := decision{faults[0].reason, make([]legEnd, len(p.Legs)), o.request.amount, at.UnixMicro, o.currency, o.request.Reference, o.caller}
	for _, f := range faults {
		if f.leg >= 0 && f.leg < len(d.legs) {
			d.legs[f.leg].reason = f.reason
		}
	}
	for i := range p.Legs {
		release, asked := p.message(i, stepRelease), i < len(p.asks) && p.asks[i] != outbox.ID{}
		if v.overdue(at) && asked && m.outbox.Has(p.asks[i]) {
			d.legs[i].reason = NotAgreed
		}
		if asked {
			m.dispatch(&release, at)
		} else if cellOf(m.regions, release.to) == m.id {
			m.dropPromise(&release, at)
		}
	}
	t.Put(decisionKey(t.Key, p.id, p.key), d.code)
}

// answerInquiry says whether a payee's promise is still needed, and if not, whether its leg should have been paid. A force may have
// freed the key for another payment. The promise then waits for that one too, which spares a reading of all its legs.
func (m *Machine) answerInquiry(msg *message) (underWay, paid bool) {
	t := &m.tables
	m.credits.save(t)
	key, number := SplitLeg(msg.key)
	if t.Has(pollKey(t.Key, msg.from, key)) { // [inquiry-waits]
		return true, false
	}
	end := paidLeg(t.Value(decisionKey(t.Key, msg.from, key)), number)
	if end.version == 0 || m.isUnsettled(end) {
		return end.version != 0, false
	}
	if debit := t.line(msg.from, end.version); debit.Key != msg.key || debit.Counterparty != msg.to || -debit.Amount != msg.amount {
		return false, false
	}
	a, _ := t.account(msg.from)
	status, _ := m.ending(msg.from, &a, msg.key, end.version)
	return status == Pending, status == Completed
}
