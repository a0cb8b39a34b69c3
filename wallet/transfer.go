package wallet

import (
	"bytes"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
	"github.com/ferrowise/cellgate/outbox"
)

var _ cellgate.StreamingOutbox = (*Machine)(nil)

// send posts a debit, and starts its money on the way. Within the cell the transfer also ends here,
// which may change the account again and so leave a out of date.
func (m *Machine) send(id string, a *account, debit *line, watched bool, at cellgate.Stamp) {
	msg := messageOf(id, a.currency, &debit.Entry)
	msg.watched = watched
	debit.message = m.dispatch(&msg, at)
	m.tables.post(id, a, debit, at)
	if debit.message == (outbox.ID{}) {
		m.payWithin(&msg, debit.Version, at)
	}
}

// dispatch sends a message, or returns zero if that is for this cell.
func (m *Machine) dispatch(msg *message, at cellgate.Stamp) outbox.ID {
	envelope := msg.envelope(m.regions)
	if envelope.To == m.id {
		return outbox.ID{}
	}
	return m.outbox.Send(at, envelope, m.tables.Encode(msg.code))
}

// payWithin credits or returns a message for this cell, whose debit has been posted.
func (m *Machine) payWithin(msg *message, debit uint64, at cellgate.Stamp) {
	reason := m.credit(msg, at)
	m.credits.save(&m.tables)
	if reason != OK {
		m.giveBack(msg.from, debit, reason, at)
	}
}

// credit pays a message to its recipient, or returns the reason why it cannot. The caller must save m.credits.
func (m *Machine) credit(msg *message, at cellgate.Stamp) Code {
	if isPromised(msg.key) {
		return m.keepPromise(msg, at)
	}
	return m.enterCredit(msg, false, at)
}

// takes says whether a message's recipient can take its money.
func (m *Machine) takes(msg *message, a *account, exists, evenIfFrozen bool) Code {
	switch {
	case !exists:
		return AccountNotFound
	case a.status.allows(evenIfFrozen) != OK:
		return a.status.allows(evenIfFrozen)
	case m.resolve(a.currency) != m.resolve(msg.currency):
		return CurrencyMismatch
	case m.afford(msg.to, a, msg.amount) != OK:
		return BalanceLimit
	}
	return OK
}

// enterCredit is credit with no regard to promises. Any fee leaves in the same step, so the recipient can never spend it.
func (m *Machine) enterCredit(msg *message, evenIfFrozen bool, at cellgate.Stamp) Code {
	a, exists := m.credits.payee(&m.tables, msg.to)
	if code := m.takes(msg, a, exists, evenIfFrozen); code != OK {
		return code
	}
	l := line{Entry: Entry{Kind: KindTransferIn, Amount: msg.amount, Key: msg.key, Counterparty: msg.from, Caller: msg.caller,
		Terms: Terms{Reference: msg.reference, Fee: msg.fee}, FeeOf: msg.feeOf}}
	m.credits.add(&l, at)
	if msg.fee != (Fee{}) {
		payee := *a
		m.credits.save(&m.tables)
		l = line{Entry: Entry{Kind: KindTransferOut, Amount: -msg.fee.Amount, Key: msg.key, Counterparty: msg.fee.To, Caller: msg.caller,
			Terms: Terms{Reference: msg.reference}, FeeOf: l.Version}}
		m.send(msg.to, &payee, &l, false, at)
	}
	return OK
}

// giveBack returns a debit's money, whatever the account's status. Room was kept for it: see afford.
func (m *Machine) giveBack(id string, version uint64, reason Code, at cellgate.Stamp) {
	t := &m.tables
	var a account
	t.Need(accountKey(t.Key, id), a.code)
	debit := t.line(id, version)
	a.lastReturned = max(a.lastReturned, version)
	t.post(id, &a, &line{Entry: returnOf(&debit.Entry, reason), debit: version}, at)
	t.Put(returnKey(t.Key, id, version), func(k *codec.Coder) { codec.Uint(k, &reason) })
	if debit.RefundOf != 0 {
		t.addRefund(t.refunds(id, debit.RefundOf), debit.Amount)
	}
}

func returnOf(debit *Entry, reason Code) Entry {
	return Entry{Kind: KindTransferReturn, Reason: reason, Amount: -debit.Amount, Key: debit.Key, Counterparty: debit.Counterparty, Caller: debit.Caller,
		Terms: Terms{Reference: debit.Reference, RefundOf: debit.RefundOf}, FeeOf: debit.FeeOf}
}

// debitOf returns the version of the entry that sent a message. A fee's key is the payer's, and so cannot tell.
func (t *tables) debitOf(msg *message) (version uint64) {
	switch key, leg := SplitLeg(msg.key); {
	case msg.debit != 0:
		return msg.debit
	case msg.feeOf != 0:
		return msg.feeOf + 1
	case leg != 0:
		version = paidLeg(t.Value(decisionKey(t.Key, msg.from, key)), leg).version
	default:
		var o outcome
		t.Get(outcomeKey(t.Key, ownerOf(msg.from), key), o.code)
		version = o.version
	}
	if version == 0 {
		t.Fail(t.Key, record.ErrMissing)
	}
	return version
}

// transferStatus works the status out from the outbox, so that the usual end of a transfer, completion, writes
// nothing but the message's removal. While the transfer is pending it does not read the account,
// each change of which would wake a caller who waits.
func (m *Machine) transferStatus(c *Command) Result {
	t := &m.tables
	var debit line
	o, _ := t.outcome(c.Account, c.Key)
	id := c.Account
	if t.missesPocket(id, &o) {
		return Result{Code: AccountNotFound}
	} else if o.version != 0 {
		id = sibling(id, o.request.pocket)
		debit = t.line(id, o.version)
	}
	sent := Transfer{To: debit.Counterparty, Amount: -debit.Amount, Reference: debit.Reference, Status: Pending}
	if debit.message != (outbox.ID{}) && m.outbox.Has(debit.message) {
		return Result{Transfer: sent, Watch: m.watchOf(&debit)}
	}
	switch a, exists := t.account(id); {
	case !exists:
		return Result{Code: AccountNotFound}
	case debit.Kind != KindTransferOut:
		return Result{Code: TransferNotFound}
	case o.returned:
		sent.Status = Returned
	default:
		sent.Status, sent.Reason = m.ending(id, &a, c.Key, o.version)
	}
	return Result{Transfer: sent}
}

// ending gives the status of the debit with a key and a version, once its first message is settled.
func (m *Machine) ending(id string, a *account, key string, version uint64) (_ Status, reason Code) {
	switch t := &m.tables; {
	case version > a.lastReturned: // That spares most queries a search for an absent row, which the standby would have to confirm.
	case t.Get(returnKey(t.Key, id, version), func(k *codec.Coder) { codec.Uint(k, &reason) }):
		return Returned, reason
	case m.pendingByDoubt(id, key):
		return Pending, OK
	}
	return Completed, OK
}

// Pending implements cellgate.Machine.
func (m *Machine) Pending() int { return m.outbox.Pending() + len(m.unprobed) }

var _ cellgate.CountedOutbox = (*Machine)(nil)

// PendingFor implements cellgate.CountedOutbox.
func (m *Machine) PendingFor(to cellgate.Cell) int { return m.outbox.Len(to) }

// Destinations implements cellgate.Machine.
func (m *Machine) Destinations(applied cellgate.Position, visit func(to cellgate.Cell)) {
	for _, to := range m.unprobed {
		visit(to)
	}
	m.outbox.Destinations(applied, func(to cellgate.Cell) {
		if !m.probes(to) {
			visit(to)
		}
	})
}

// OutboxBatch implements cellgate.Machine.
func (m *Machine) OutboxBatch(state kv.Reader, to cellgate.Cell, applied cellgate.Position, maxRead int) (body []byte, read int, err error) {
	if m.probes(to) {
		return []byte(probe), 0, nil
	}
	m.tables.Reading(state)
	body, read = m.outbox.Batch(to, applied, maxRead)
	return m.appendCurrency(body, applied), read, m.tables.Err()
}

// NewDestinations implements cellgate.StreamingOutbox.
func (m *Machine) NewDestinations(after, applied cellgate.Position, visit func(to cellgate.Cell)) {
	m.outbox.NewDestinations(after, applied, visit)
}

// NextBatch implements cellgate.StreamingOutbox.
func (m *Machine) NextBatch(to cellgate.Cell, after, applied cellgate.Position) []byte {
	if m.probes(to) {
		return nil
	}
	m.tables.Reading(nil)
	return m.appendCurrency(m.outbox.NextBatch(to, after, applied), applied)
}

// Receive implements cellgate.Machine. A message that no correct home could have
// sent changes nothing, and is not acknowledged.
func (m *Machine) Receive(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, batch []byte) ([]byte, error) {
	t := &m.tables
	t.Writing(tx)
	if string(batch) == probe {
		return m.answerProbe(from, at), t.Err()
	}
	batch, sendersDefault := cutCurrency(batch)
	rejectedWatched := false
	ack := m.outbox.Receive(from, batch, func(payload []byte) (v outbox.Verdict) {
		var msg message
		switch {
		case !t.Parse(payload, msg.code) || !msg.valid(m.regions, from, m.id):
			v.Later = true
		case msg.isNotice():
			v = m.hearNotice(msg.currency)
		case msg.step == stepRelease || msg.step == stepInquiry:
			v = m.receiveStep(&msg, at)
		default:
			stored := msg.currency
			if !m.nameMessage(&msg, from == namingCell && outbox.BatchLane(batch) == 0, sendersDefault) {
				return outbox.Verdict{Later: true}
			} else if msg.step == stepAsk {
				return m.receiveStep(&msg, at)
			}
			r, later := m.judge(&msg, at)
			if later {
				return outbox.Verdict{Later: true}
			}
			if r.reason != OK {
				r.currency, rejectedWatched = stored, rejectedWatched || msg.watched
				v.Reason = bytes.Clone(t.Encode(r.code))
			}
		}
		return v
	})
	m.credits.save(t)
	if rejectedWatched {
		m.noteRejection(from, outbox.BatchLane(batch))
	}
	return ack, t.Err()
}

// Settle implements cellgate.Machine.
func (m *Machine) Settle(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, ack []byte) error {
	t := &m.tables
	t.Writing(tx)
	if m.probes(from) {
		m.settleProbe(from, ack, at)
	}
	m.doubted = false
	unheard := false
	m.outbox.Settle(at, from, ack, func(payload, reason []byte) {
		var msg message
		var r rejection
		t.Parse(payload, msg.code) // The outbox has read it before.
		t.Parse(reason, r.code)    // With no reason, the money still comes back.
		switch {
		case msg.isNotice():
			unheard = unheard || r.currency == ""
			m.learnCurrency(r.currency)
		case msg.step == stepCredit:
			m.takeBack(&msg, r.reason, at)
		case len(reason) == 0:
			m.stepRejected(&msg, nil, at)
		default:
			m.stepRejected(&msg, &r, at)
		}
	})
	if m.asking {
		m.hearAnswers(unheard, at)
	}
	return t.Err()
}
