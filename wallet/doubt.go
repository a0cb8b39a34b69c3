package wallet

import (
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

// A transfer that a restore finds in flight meets its payee as that was at the cut. If the payee rejects it, it may
// have completed all the same, after an opening or a reopening that the restore has lost. Only callers know.
// So it is not returned, but stays pending, in doubt. A repeat of its request sends it again, and a cancel of its key recalls it.
//
// A force can take either from the payer's cell, which then has the transfer in doubt once more. So that cell never decides:
// both are appeals to the payee's cell, which keeps its ruling, and gives the same one to whatever takes a lost appeal's place.

// doubtTime is how long a transfer stays in doubt before it is recalled, if nobody speaks for it.
const doubtTime = 24 * time.Hour

// doubt is kept for each transfer that has ever been in doubt.
type doubt struct {
	// deadline is the cell's age at which it is recalled, or zero if it is in doubt no longer.
	deadline time.Duration
	reason   Code
	// message is its latest, and appeals counts those after the first.
	message outbox.ID
	appeals uint64
}

func (d *doubt) code(k *codec.Coder) {
	codec.Int(k, &d.deadline)
	codec.Uint(k, &d.reason)
	d.message.Code(k)
	codec.Uint(k, &d.appeals)
}

// appeal is the part of a message that ends a doubt. It is zero in a transfer's first message.
type appeal struct {
	// round counts from 1. Only a further restore leads to another.
	round uint64
	// debited is the entry that made the transfer. A key cannot name it, since a force can free a key.
	debited cellgate.Mark
	// recall, unless it is OK, has the transfer rejected for this reason, if it has not been paid.
	recall Code
}

func (a *appeal) code(k *codec.Coder) {
	codec.Uint(k, &a.round)
	if a.round != 0 && k.More(true) {
		cellgate.CodeMark(k, &a.debited)
		codec.Uint(k, &a.recall)
	}
}

// ruling is what the payee's cell made of a transfer's latest appeal.
type ruling struct {
	round uint64
	// reason is OK if the transfer was paid.
	reason Code
}

func (r *ruling) code(k *codec.Coder) {
	codec.Uint(k, &r.round)
	codec.Uint(k, &r.reason)
}

// resending moves money and makes no entry, so it has a row for `cell lost` to list.
type resending struct {
	key, to, currency string
	unixMicro         int64
}

func (r *resending) code(k *codec.Coder) {
	codec.String(k, &r.key)
	codec.String(k, &r.to)
	codec.String(k, &r.currency)
	codec.Int(k, &r.unixMicro)
}

func (t *tables) doubt(id, key string) (d doubt, found bool) {
	found = t.Get(doubtKey(t.Key, id, key), d.code)
	return d, found
}

// debitUnder reads the entry that a transfer's key has made.
func (t *tables) debitUnder(id, key string) line {
	return t.line(id, t.debitOf(&message{from: id, key: key}))
}

// takeBack ends a message that was rejected, or puts it in doubt.
func (m *Machine) takeBack(msg *message, reason Code, at cellgate.Stamp) {
	t := &m.tables
	version := t.debitOf(msg)
	if msg.round != 0 && reason == OK { // It was passed over, for a forced home's appeal that may have been paid.
		d, _ := t.doubt(msg.from, msg.key)
		d.message = m.outbox.Send(at, msg.envelope(m.regions), t.Encode(msg.code))
		t.putDoubt(msg, version, &d, 0)
		return
	}
	// No request could speak for a fee. A closing or a recall is final, and a message with no reason was never judged.
	if at.Restored != 0 && msg.feeOf == 0 && reason != AccountClosed && msg.recall == OK && reason != OK {
		d, found := t.doubt(msg.from, msg.key)
		if !found {
			d.message = t.line(msg.from, version).message
		}
		if d.message.Position <= at.Restored {
			d.deadline, d.reason = at.Age+doubtTime, reason
			t.Fail(t.Key, cellgate.SetTimer(t.Tx(), at, d.deadline, timerName(msg.from, msg.key)))
			t.putDoubt(msg, version, &d, msg.amount)
			m.doubted = true
			return
		}
	}
	m.giveBack(msg.from, version, reason, at)
}

var _ cellgate.RepeatAware = (*Machine)(nil)

// RepeatsMustRun implements cellgate.RepeatAware.
func (m *Machine) RepeatsMustRun() bool { return m.doubted }

// putDoubt saves the doubt of the debit with a version, and changes what its account has in doubt by an amount.
func (t *tables) putDoubt(msg *message, version uint64, d *doubt, amount int64) {
	var a account
	t.Need(accountKey(t.Key, msg.from), a.code)
	a.inDoubt, a.lastReturned = a.inDoubt+amount, max(a.lastReturned, version)
	t.putAccount(msg.from, &a)
	t.Put(doubtKey(t.Key, msg.from, msg.key), d.code)
}

// The ways in which a doubt can end.
const sendAgain, sendBack = true, false

// endDoubts is endDoubt for all that a caller's key has sent. It reports false if it has left some for a repeat of the request.
func (m *Machine) endDoubts(id, key string, again bool, at cellgate.Stamp) (all bool) {
	t := &m.tables
	m.endDoubt(id, key, again, at)
	if at.Restored == 0 {
		return true
	}
	for debit := range t.lines(id, t.legsInDoubt(id, key)) {
		if t.entryIsFull() {
			return false
		}
		m.appeal(id, debit, again, at)
	}
	return true
}

// legsInDoubt lists their debits, if a key is a payment's.
func (t *tables) legsInDoubt(id, key string) (versions []uint64) {
	if a, _ := t.account(id); a.inDoubt == 0 {
		return nil
	}
	o, _ := t.outcome(id, key)
	if !o.isPayment() {
		return nil
	}
	decided, _ := t.decision(id, key)
	for i, end := range decided.legs {
		if d, _ := t.doubt(id, legKey(key, Mode(o.request.kind-kindAll), i)); d.deadline != 0 {
			versions = append(versions, end.version)
		}
	}
	return versions
}

// endDoubt does nothing unless a key is that of a transfer in doubt.
func (m *Machine) endDoubt(id, key string, again bool, at cellgate.Stamp) {
	if d, _ := m.tables.doubt(id, key); d.deadline != 0 {
		m.appeal(id, new(m.tables.debitUnder(id, key)), again, at)
	}
}

// appeal ends the doubt of a debit.
func (m *Machine) appeal(id string, debit *line, again bool, at cellgate.Stamp) {
	t, key := &m.tables, debit.Key
	d, _ := t.doubt(id, key)
	t.Fail(t.Key, cellgate.CancelTimer(t.Tx(), at, d.deadline, timerName(id, key)))
	if t.Err() != nil {
		return
	}
	d.deadline, d.appeals = 0, d.appeals+1
	msg := messageOf(id, debit.currency, &debit.Entry)
	msg.appeal = appeal{round: d.appeals, debited: debit.message.Mark()}
	msg.nameDebit(debit.Version, at)
	if again {
		t.Put(numberedKey(t.Key, tableResent, id, key, d.appeals), (&resending{key, msg.to, msg.currency, at.UnixMicro}).code)
	} else {
		msg.recall = d.reason
	}
	d.message = m.outbox.Send(at, msg.envelope(m.regions), t.Encode(msg.code))
	t.putDoubt(&msg, debit.Version, &d, -msg.amount)
}

// pendingByDoubt reports whether a transfer is in doubt, or has an appeal on its way.
func (m *Machine) pendingByDoubt(id, key string) bool {
	d, found := m.tables.doubt(id, key)
	return found && (d.deadline != 0 || m.outbox.Has(d.message))
}

// judge pays a message from another cell, or returns a rejection with a reason, or leaves it for later.
func (m *Machine) judge(msg *message, at cellgate.Stamp) (_ rejection, later bool) {
	t := &m.tables
	if msg.round == 0 && isPromised(msg.key) { // Not even an operator may refuse it.
		return rejection{amount: msg.amount, reason: m.credit(msg, at)}, false
	} else if msg.round == 0 {
		switch m.outbox.Refusable(ownerOf(msg.from), " to ", ownerOf(msg.to), " with key ", msg.key) {
		case kv.Postpone:
			return rejection{}, true
		case kv.Refuse:
			return rejection{amount: msg.amount, reason: Quarantined}, false
		case kv.Deliver:
		}
		return rejection{amount: msg.amount, reason: m.credit(msg, at)}, false
	}
	var r ruling
	if t.Get(rulingKey(t.Key, msg), r.code) && (r.reason == OK || msg.round <= r.round) {
		return rejection{reason: r.reason}, false
	}
	r = ruling{msg.round, msg.recall}
	if r.reason == OK {
		r.reason = m.credit(msg, at)
	}
	t.Put(rulingKey(t.Key, msg), r.code)
	return rejection{amount: msg.amount, reason: r.reason}, false
}
