package wallet

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/outbox"
)

// A transfer whose caller waits is watched: the gateway asks the payee's cell, which knows of the credit first. So the
// payer's cell may have it pending after a caller has heard "completed". It never says so by itself. Its status carries
// the Watch, for the gateway to ask the payee's too [status-asks], and it declines no close for it [close-refuses].
// A return is told only by the payer's cell, where the money is then back [return-at-payer]. spec/watch is the model.

// Watch names a watched transfer to its payee's cell. It is zero for any other, and once the payer's cell has settled it.
type Watch struct {
	From    cellgate.Cell
	Message outbox.ID
}

// code is for the end of a command or a result.
func (w *Watch) code(k *codec.Coder) {
	if k.More(*w != Watch{}) {
		codec.Uint(k, &w.From)
		w.Message.Code(k)
	}
}

// watches reports whether a transfer from an account is to be watched. One that empties it is not, since a close often
// follows at once. Nor is one from an account near MaxBalance, toward which it counts until it has settled.
func watches(c *Command, a *account) bool {
	return c.Wait && c.Amount < a.balance && a.balance < MaxBalance/2
}

// watchOf returns the Watch of a debit [only-watched].
func (m *Machine) watchOf(debit *line) Watch {
	var msg message
	if debit.message == (outbox.ID{}) {
		return Watch{}
	}
	if payload := m.outbox.Unsettled(debit.message); len(payload) == 0 || !m.tables.Parse(payload, msg.code) || !msg.watched {
		return Watch{}
	}
	return Watch{m.id, debit.message}
}

// closeSearch is how many of the last entries of an account and its pockets a close looks through, in all.
const closeSearch = 100

// surelyOwes reports whether a ledger, whose unsettled messages come to owed, is known to have one that is not watched.
// It reads no more entries than are left.
func (m *Machine) surelyOwes(h *holdings, owed int64, left *int, at cellgate.Stamp) bool {
	if at.Version < cellgate.V2 {
		return true
	}
	var versions []uint64
	for version := h.account.version; version > 0 && len(versions) < *left; version-- {
		versions = append(versions, version)
	}
	for l := range m.tables.lines(h.id, versions) {
		*left--
		switch {
		case l.message == outbox.ID{}:
		case m.watchOf(l) != Watch{}:
			owed += l.Amount
			if owed == 0 {
				return false
			}
		case m.outbox.Has(l.message), l.Version <= h.account.lastReturned && m.pendingByDoubt(h.id, l.Key):
			return true
		}
	}
	return false
}

func rejectedThroughKey(buf []byte, from cellgate.Cell, lane cellgate.Lane) []byte {
	return append(buf[:0], tableRejectedThrough, byte(from), byte(lane))
}

// noteRejection is called after a batch in which a watched message was rejected [rejection-noted].
func (m *Machine) noteRejection(from cellgate.Cell, lane cellgate.Lane) {
	last := m.outbox.Handled(from, lane)
	m.tables.Put(rejectedThroughKey(m.tables.Key, from, lane), last.Code)
}

// arrival answers OpArrival.
func (m *Machine) arrival(w Watch) Result {
	var rejectedThrough outbox.ID
	m.tables.Get(rejectedThroughKey(m.tables.Key, w.From, w.Message.Lane()), rejectedThrough.Code)
	statuses := [...]Status{outbox.Unhandled: Pending, outbox.Accepted: Completed, outbox.Rejected: Returned}
	return Result{Transfer: Transfer{Status: statuses[m.outbox.Fate(w.From, w.Message, rejectedThrough)]}}
}
