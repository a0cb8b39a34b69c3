package wallet

import (
	"cmp"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/outbox"
)

// message is money on its way from one account to another. One with no sender is a notice, by which
// the naming cell tells another the default currency, or asks for it. Its amount is the number of that cell.
type message struct {
	from, to, key string
	amount        int64
	// currency is the sender's, and so is empty for the default one.
	currency, reference string
	fee                 Fee
	// feeOf and caller are as in an Entry.
	feeOf  uint64
	caller string
	appeal
	// watched says that a caller may learn of the credit from the payee's cell; see watch.go.
	watched bool
	step    step
	// debit is the version of the entry that sent a leg's credit, which its return needs. It is zero before cellgate.V3, and in any other message.
	debit uint64
}

func (m *message) code(k *codec.Coder) {
	codec.String(k, &m.from)
	codec.String(k, &m.to)
	codec.String(k, &m.key)
	codec.Int(k, &m.amount)
	stepped := m.step != stepCredit || m.debit != 0
	named := m.caller != "" || m.watched || stepped
	if k.More(m.currency != "" || m.reference != "" || m.fee != Fee{} || m.feeOf != 0 || m.round != 0 || named) {
		codec.String(k, &m.currency)
		codec.String(k, &m.reference)
		m.fee.code(k)
		codec.Uint(k, &m.feeOf)
	}
	if k.More(m.round != 0 || named) {
		m.appeal.code(k)
	}
	if k.More(named) {
		codeCaller(k, &m.caller)
	}
	if k.More(m.watched || stepped) {
		codec.Bool(k, &m.watched)
	}
	if k.More(stepped) {
		codec.Uint(k, &m.step)
	}
	if k.More(m.debit != 0) {
		codec.Uint(k, &m.debit)
	}
}

// messageOf returns the message that a debit sends.
func messageOf(from, currency string, debit *Entry) message {
	return message{from: from, to: debit.Counterparty, key: debit.Key, amount: -debit.Amount,
		currency: currency, reference: debit.Reference, fee: debit.Fee, feeOf: debit.FeeOf, caller: debit.Caller}
}

// nameDebit spares the return of a leg a reading of its payment's decision.
func (m *message) nameDebit(version uint64, at cellgate.Stamp) {
	if at.Version >= cellgate.V3 && isLeg(m.key) {
		m.debit = version
	}
}

func (m *message) isNotice() bool { return m.from == "" }

func (m *message) carriesMoney() bool { return !m.isNotice() && m.step == stepCredit }

// envelope exempts a fee from the limit on pending transfers, or else a platform's stuck cell would stop payments.
func (m *message) envelope(regions cellgate.Regions) outbox.Envelope {
	switch {
	case m.isNotice():
		return outbox.Envelope{To: cellgate.Cell(m.amount), Exempt: true}
	case m.step == stepInquiry:
		return outbox.Envelope{To: cellOf(regions, m.from), Recipient: m.from, Exempt: true, Reported: true}
	case m.step == stepAsk: // Its poll is charged.
		return outbox.Envelope{To: cellOf(regions, m.to), Recipient: m.to, Reported: true, Bulk: m.bulk()}
	case m.step != stepCredit:
		return outbox.Envelope{To: cellOf(regions, m.to), Recipient: m.to, Sender: m.from, Exempt: true, Charged: true, Bulk: m.bulk()}
	}
	return outbox.Envelope{To: cellOf(regions, m.to), Recipient: m.to, Sender: m.from, Amount: m.amount, Exempt: m.feeOf != 0, Charged: isLeg(m.key), Bulk: m.bulk()}
}

func describeMessage(regions cellgate.Regions, payload []byte) (outbox.Envelope, bool) {
	var m message
	k := codec.Reader(payload)
	m.code(&k)
	return m.envelope(regions), k.Done() == nil
}

// valid reports whether a correct home of one cell could send m to the other.
func (m *message) valid(regions cellgate.Regions, from, to cellgate.Cell) bool {
	if from == to || m.envelope(regions).To != to {
		return false
	}
	if m.isNotice() {
		return from == namingCell && optional(m.currency, CheckCurrency) == nil
	}
	sender := m.from
	if m.step == stepInquiry {
		sender = m.to
	}
	return cellOf(regions, sender) == from && (m.feeOf == 0 || m.fee == Fee{}) && (m.step == stepCredit || m.step <= stepInquiry && isPromised(m.key)) &&
		cmp.Or(checkLedger(m.from), checkLedger(m.to), checkStoredKey(m.key), CheckAmount(m.amount), optional(m.caller, CheckName),
			optional(m.currency, CheckCurrency), optional(m.reference, CheckName), m.fee.validate(ownerOf(m.to), m.amount)) == nil
}

// rejection is what a receiver keeps of a message that it sends back, and tells its sender.
type rejection struct {
	// amount is zero in the answer to a question about the default currency, and in a ruling that is given again.
	amount int64
	// reason is OK in a row that has only the amount.
	reason   Code
	currency string
}

func (r *rejection) code(k *codec.Coder) {
	codec.Int(k, &r.amount)
	if k.More(true) {
		codec.Uint(k, &r.reason)
		codec.String(k, &r.currency)
	}
}
