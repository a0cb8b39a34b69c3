package wallet

import (
	"bytes"
	"cmp"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

// A payee that is asked for a leg in ModeAll promises to take it: see poll.go. Until the credit or the release comes, it keeps room
// for the money and cannot close [promise-blocks-close], and a freeze does not stop the credit [promise-binds].
//
// A force can lose either message, or the whole payment. So a payee that has waited long asks the payer's cell [promise-inquires].

// promiseTime is how long a payee waits before each inquiry.
const promiseTime = 30 * time.Second

// promise is kept until its leg is credited or released.
type promise struct {
	// deadline is the cell's age at which it inquires. It is zero while it does, and if the payer is in the same cell.
	deadline time.Duration
	credit   message
}

func (p *promise) code(k *codec.Coder) {
	codec.Int(k, &p.deadline)
	p.credit.code(k)
}

// promiseTimer names the timer of a promise by the key of its row.
func promiseTimer(msg *message) []byte { return promiseKey(nil, tablePromise, msg)[1:] }

func (t *tables) promise(msg *message) (p promise, found bool) {
	found = t.Get(promiseKey(t.Key, tablePromise, msg), p.code)
	return p, found
}

func (t *tables) wasPaid(msg *message) bool { return t.Has(promiseKey(t.Key, tablePaid, msg)) }

// promise answers an ask. Only a force or a restore has one come twice.
func (m *Machine) promise(ask *message, at cellgate.Stamp) Code {
	t := &m.tables
	m.credits.save(t)
	p, found := t.promise(ask)
	if found && p.deadline != 0 || !found && t.wasPaid(ask) {
		return OK
	}
	if !found {
		a, exists := t.account(ask.to)
		if code := m.takes(ask, &a, exists, false); code != OK {
			return code
		}
		a.promised += ask.amount
		t.putAccount(ask.to, &a)
		p.credit = *ask
		p.credit.step = stepCredit
	}
	m.awaitCredit(&p, at)
	return OK
}

// awaitCredit saves a promise that has no timer.
func (m *Machine) awaitCredit(p *promise, at cellgate.Stamp) {
	t := &m.tables
	if cellOf(m.regions, p.credit.from) != m.id {
		p.deadline = at.Age + promiseTime
		t.Fail(t.Key, cellgate.SetTimer(t.Tx(), at, p.deadline, promiseTimer(&p.credit)))
	}
	t.Put(promiseKey(t.Key, tablePromise, &p.credit), p.code)
}

// dropPromise ends the promise for a message's leg, if there is one.
func (m *Machine) dropPromise(msg *message, at cellgate.Stamp) {
	t := &m.tables
	m.credits.save(t)
	p, found := t.promise(msg)
	if !found {
		return
	}
	var a account
	t.Need(accountKey(t.Key, msg.to), a.code)
	a.promised -= msg.amount
	t.putAccount(msg.to, &a)
	t.Delete(promiseKey(t.Key, tablePromise, msg))
	if p.deadline != 0 {
		t.Fail(t.Key, cellgate.CancelTimer(t.Tx(), at, p.deadline, promiseTimer(msg)))
	}
}

// keepPromise is credit for a leg in ModeAll. It can refuse only if a force has taken the promise.
func (m *Machine) keepPromise(msg *message, at cellgate.Stamp) Code {
	t := &m.tables
	m.dropPromise(msg, at)
	if t.wasPaid(msg) { // [paid-once]
		return OK
	}
	code := m.enterCredit(msg, true, at)
	if code == OK {
		t.PutValue(promiseKey(t.Key, tablePaid, msg), []byte{1})
	}
	return code
}

// inquire does nothing unless a timer's name is that of a promise.
func (m *Machine) inquire(timer []byte, at cellgate.Stamp) {
	t, p := &m.tables, promise{}
	if !t.Get(nameKey(t.Key, tablePromise, timer), p.code) {
		return
	}
	inquiry := p.credit
	inquiry.step, p.deadline = stepInquiry, 0
	envelope := inquiry.envelope(m.regions)
	if at.Version < cellgate.V3 { // An earlier home expects it in lane 0.
		envelope.Recipient = ""
	}
	m.outbox.Send(at, envelope, t.Encode(inquiry.code))
	t.Put(nameKey(t.Key, tablePromise, timer), p.code)
}

// receiveStep handles a message that carries no money.
func (m *Machine) receiveStep(msg *message, at cellgate.Stamp) outbox.Verdict {
	var answer rejection
	switch msg.step {
	case stepAsk:
		switch m.outbox.Refusable(ownerOf(msg.from), " to ", ownerOf(msg.to), " with key ", msg.key) {
		case kv.Postpone:
			return outbox.Verdict{Later: true}
		case kv.Refuse:
			answer.reason = Quarantined
		case kv.Deliver:
			answer.reason = m.promise(msg, at)
		}
		if answer.reason == OK {
			return outbox.Verdict{}
		}
	case stepInquiry: // It is rejected once the payment has ended, with no reason if the leg should have been paid.
		underWay, paid := m.answerInquiry(msg)
		if underWay {
			return outbox.Verdict{}
		} else if !paid {
			answer.reason = PaymentNotFound
		}
	default:
		m.dropPromise(msg, at)
		return outbox.Verdict{}
	}
	return outbox.Verdict{Reason: bytes.Clone(m.tables.Encode(answer.code))}
}

// stepAccepted follows the settling of an ask or an inquiry that was not rejected.
func (m *Machine) stepAccepted(at cellgate.Stamp, payload []byte) {
	var msg message
	m.tables.Parse(payload, msg.code) // The outbox has read it before.
	if msg.step == stepAsk {
		m.countAnswer(&msg, OK, at)
	} else {
		m.endInquiry(&msg, nil, at)
	}
}

// stepRejected follows the settling of any other message that carries no money. Its rejection is nil if it was passed over.
func (m *Machine) stepRejected(msg *message, r *rejection, at cellgate.Stamp) {
	switch msg.step {
	case stepAsk:
		m.countAnswer(msg, cmp.Or(orZero(r).reason, NotAgreed), at)
	case stepInquiry:
		m.endInquiry(msg, r, at)
	case stepCredit, stepRelease: // An inquiry ends a promise whose release was passed over.
	}
}

// endInquiry takes the payer's answer, which is nil unless its payment has ended. An ask that has come since makes it void.
func (m *Machine) endInquiry(msg *message, answer *rejection, at cellgate.Stamp) {
	switch p, found := m.tables.promise(msg); {
	case !found || p.deadline != 0:
	case answer == nil:
		m.awaitCredit(&p, at)
	case answer.reason == OK: // [inquiry-pays]
		m.keepPromise(&p.credit, at)
		m.credits.save(&m.tables)
	default:
		m.dropPromise(msg, at)
	}
}
