package wallet

import (
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/outbox"
)

// A transfer that a restore finds in flight meets its payee as that was at the cut. If the payee rejects it, it may
// have completed all the same, after an opening or a reopening that the restore has lost. Only callers know.
// So it is not returned, but stays pending, in doubt. A repeat of its request sends it again, and a cancel of its key returns it.

// doubtTime is how long a transfer stays in doubt before it is returned, if nobody speaks for it.
const doubtTime = 24 * time.Hour

// doubt is kept for each transfer that has ever been in doubt.
type doubt struct {
	// deadline is the cell's age at which it is returned, or zero if it is in doubt no longer.
	deadline time.Duration
	reason   Code
	// message is its latest, and resends counts those after the first.
	message outbox.ID
	resends uint64
}

func (d *doubt) code(k *codec.Coder) {
	codec.Int(k, &d.deadline)
	codec.Uint(k, &d.reason)
	d.message.Code(k)
	codec.Uint(k, &d.resends)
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
	// No request could speak for a fee. A closing is final, and a message with no reason was never judged.
	if at.Restored != 0 && msg.feeOf == 0 && reason != AccountClosed && reason != OK {
		d, found := t.doubt(msg.from, msg.key)
		if !found {
			d.message = t.line(msg.from, version).message
		}
		if d.message.Position <= at.Restored {
			d.deadline, d.reason = at.Age+doubtTime, reason
			t.Fail(t.Key, cellgate.SetTimer(t.Tx(), at, d.deadline, timerName(msg.from, msg.key)))
			t.putDoubt(msg, version, &d, msg.amount)
			return
		}
	}
	m.giveBack(msg.from, version, reason, at)
}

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

// endDoubt does nothing unless a key is that of a transfer in doubt.
func (m *Machine) endDoubt(id, key string, again bool, at cellgate.Stamp) {
	t := &m.tables
	d, _ := t.doubt(id, key)
	if d.deadline == 0 {
		return
	}
	debit := t.debitUnder(id, key)
	t.Fail(t.Key, cellgate.CancelTimer(t.Tx(), at, d.deadline, timerName(id, key)))
	if t.Err() != nil {
		return
	}
	msg := messageOf(id, debit.currency, &debit.Entry, true)
	if again {
		d.message, d.resends = m.outbox.Send(at, msg.envelope(m.regions), t.Encode(msg.code)), d.resends+1
		t.Put(resentKey(t.Key, id, key, d.resends), (&resending{key, msg.to, msg.currency, at.UnixMicro}).code)
	} else {
		m.giveBack(id, debit.Version, d.reason, at)
	}
	d.deadline = 0
	t.putDoubt(&msg, debit.Version, &d, -msg.amount)
}

// pendingByDoubt reports whether a transfer is in doubt, or is on its way again after one.
func (m *Machine) pendingByDoubt(id, key string) bool {
	d, found := m.tables.doubt(id, key)
	return found && (d.deadline != 0 || m.outbox.Has(d.message))
}

// creditOnce is credit for a message from another cell. If a force loses a resending, the next one is a new
// message for the same debit, so the payee's cell remembers those that it has paid.
func (m *Machine) creditOnce(msg *message, at cellgate.Stamp) Code {
	t := &m.tables
	if msg.resent && t.Has(resentPaidKey(t.Key, msg.from, msg.key)) {
		return OK
	}
	code := m.credit(msg, at)
	if msg.resent && code == OK {
		t.PutValue(resentPaidKey(t.Key, msg.from, msg.key), []byte{1})
	}
	return code
}
