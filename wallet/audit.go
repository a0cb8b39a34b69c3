package wallet

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

// Totals sums up one cell's state, for Reconcile.
type Totals struct {
	Cell cellgate.Cell `json:"cell"`
	// At is the last entry in the state. Audit cannot know it, and leaves it zero.
	At cellgate.Mark `json:"at,omitzero"`
	// Later, if set, is of a state of the cell that is later than every cell's first.
	Later *Totals `json:"-"`

	Accounts int64 `json:"accounts"`
	Entries  int64 `json:"entries"`
	Balances Money `json:"balances"`
	// In is openings and deposits, and Out is withdrawals.
	In  Money `json:"in"`
	Out Money `json:"out"`
	// Sent is by destination and Received by source. Both include this cell.
	Sent     map[cellgate.Cell]*Outflow `json:"sent"`
	Received map[cellgate.Cell]*Inflow  `json:"received"`
	// Problems says where the state contradicts itself.
	Problems Problems `json:"problems"`
}

// Outflow is the sender's side of the transfers from one cell to another.
type Outflow struct {
	Debited  Tally `json:"debited"`
	Returned Tally `json:"returned"`
	// Last is the newest message, and LastSettled the newest that is settled.
	Last        cellgate.Mark `json:"last"`
	LastSettled cellgate.Mark `json:"last_settled"`
	Unsettled   []Unsettled   `json:"unsettled"`
	// Unlisted is the messages after those in Unsettled, if the outbox is large.
	Unlisted Tally `json:"unlisted,omitzero"`
}

// maxListed bounds the unsettled messages that Totals lists, so that it fits in
// a message between nodes.
const maxListed = 64 << 10

// shortenLists leaves each destination an equal part of maxListed, if all the
// lists together are longer.
func (t *Totals) shortenLists() {
	listed := 0
	for _, out := range t.Sent {
		listed += len(out.Unsettled)
	}
	if listed <= maxListed {
		return
	}
	for _, out := range t.Sent {
		keep := min(len(out.Unsettled), maxListed/len(t.Sent))
		for _, m := range out.Unsettled[keep:] {
			out.Unlisted.note(m.Amount)
		}
		out.Unsettled = slices.Clone(out.Unsettled[:keep])
	}
}

// Unsettled is a message in an outbox. The receiver may have handled it.
type Unsettled struct {
	ID     cellgate.Mark `json:"id"`
	Amount int64         `json:"amount"`
}

// Inflow is the receiver's side of the transfers from one cell to another.
type Inflow struct {
	Credited Tally `json:"credited"`
	Rejected Tally `json:"rejected"`
	// Last is the newest message handled.
	Last cellgate.Mark `json:"last"`
}

const maxProblems = 20

// Problems describes the first few things that were found wrong.
type Problems []string

func (p *Problems) add(format string, args ...any) {
	if len(*p) < maxProblems {
		*p = append(*p, fmt.Sprintf(format, args...))
	}
}

// Audit reads the whole of a cell's state, which must not change meanwhile. It
// adds up the money, and checks that accounts, ledgers, idempotency keys and the
// outbox agree. An error means that the state could not be read.
func Audit(id cellgate.Cell, state kv.Reader) (Totals, error) {
	a := auditor{
		Totals:   Totals{Cell: id, Sent: map[cellgate.Cell]*Outflow{}, Received: map[cellgate.Cell]*Inflow{}},
		accounts: map[string]account{},
		outbox:   map[cellgate.Mark]message{},
	}
	t := &a.tables
	t.reading(state)
	for _, pass := range []struct {
		table table
		visit func(key, value []byte)
	}{
		{tableAccount, a.account}, {tableOutbox, a.message}, {tableLedger, a.line},
		{tableKey, a.outcome}, {tableCursor, a.cursor}, {tableRejected, a.rejected}, {tableReturn, a.returned},
	} {
		t.scan(state, pass.table.key(nil), pass.table.end(), func(key, value []byte) bool {
			pass.visit(key, value)
			return true
		})
		if pass.table == tableOutbox {
			a.backlogs(state) // before the ledgers explain the messages away
		}
	}
	a.finish()
	a.shortenLists()
	return a.Totals, t.err
}

type auditor struct {
	Totals
	tables tables
	// accounts and outbox hold the records that no entry has explained yet.
	accounts map[string]account
	outbox   map[cellgate.Mark]message
	// holder is the account whose ledger is being read, and next is what its
	// newer entries say of the one to come.
	holder string
	next   account
	// keys and returns rise with entries and fall with outcomes, to end at zero.
	keys, returns uint64
}

func flow[T any](flows map[cellgate.Cell]*T, id cellgate.Cell) *T {
	if flows[id] == nil {
		flows[id] = new(T)
	}
	return flows[id]
}

func (a *auditor) account(key, value []byte) {
	var acct account
	a.tables.decode(key, value, acct.code)
	id := string(key[1:])
	a.Accounts++
	a.Balances = a.Balances.Add(MoneyOf(acct.balance))
	if acct != (account{}) {
		a.accounts[id] = acct
	}
	if cellgate.CellOf(id) != a.Cell {
		a.Problems.add("account %q belongs to cell %d", id, cellgate.CellOf(id))
	}
}

func (a *auditor) message(key, value []byte) {
	m := a.tables.scannedMessage(key, value)
	a.outbox[m.id] = m
	out := flow(a.Sent, cellgate.CellOf(m.to))
	out.Unsettled = append(out.Unsettled, Unsettled{m.id, m.amount})
}

func (a *auditor) line(key, value []byte) {
	l := a.tables.scannedLine(key, value)
	if id, _ := splitKey(key); string(id) != a.holder {
		a.endLedger()
		a.holder = string(id)
		a.next = a.accounts[a.holder]
		delete(a.accounts, a.holder)
	}
	outgoing := l.Kind == KindWithdrawal || l.Kind == KindTransferOut
	switch {
	case l.Version != a.next.version || l.Balance != a.next.balance || l.UnixMicro > a.next.unixMicro:
		a.Problems.add("entry %d of account %q does not lead to what follows it", l.Version, a.holder)
	case l.Balance < 0 || l.Balance > MaxBalance || l.Amount == 0 || l.Amount < 0 != outgoing:
		a.Problems.add("entry %d of account %q has an impossible amount or balance", l.Version, a.holder)
	}
	a.next = account{l.Balance - l.Amount, l.Version - 1, l.UnixMicro}
	a.count(l)
}

func (a *auditor) endLedger() {
	if a.next.version != 0 || a.next.balance != 0 {
		a.Problems.add("the ledger of account %q does not start from nothing", a.holder)
	}
}

func (a *auditor) count(l line) {
	a.Entries++
	other := cellgate.CellOf(l.Counterparty)
	switch l.Kind {
	case KindOpening, KindDeposit:
		a.In = a.In.Add(MoneyOf(l.Amount))
	case KindWithdrawal:
		a.Out = a.Out.Sub(MoneyOf(l.Amount))
	case KindTransferOut:
		a.debit(l, flow(a.Sent, other))
	case KindTransferIn:
		flow(a.Received, other).Credited.note(l.Amount)
	case KindTransferReturn:
		flow(a.Sent, other).Returned.note(l.Amount)
		a.returns += fingerprint(a.holder, l.Key, 0)
	}
	if l.Kind == KindDeposit || l.Kind == KindWithdrawal || l.Kind == KindTransferOut {
		a.keys += fingerprint(a.holder, l.Key, l.Version)
	}
}

func (a *auditor) debit(l line, out *Outflow) {
	out.Debited.note(-l.Amount)
	if out.Last.Less(l.message) {
		out.Last = l.message
	}
	if a.outbox[l.message] == (message{l.message, a.holder, l.Counterparty, l.Key, -l.Amount}) {
		delete(a.outbox, l.message)
	} else if out.LastSettled.Less(l.message) {
		out.LastSettled = l.message
	}
}

func fingerprint(id, key string, version uint64) uint64 {
	return hashPair(hashPair(xxhash.Sum64String(id), xxhash.Sum64String(key)), version)
}

func (a *auditor) outcome(key, value []byte) {
	var o outcome
	a.tables.decode(key, value, o.code)
	id, name := splitKey(key)
	if o.version != 0 {
		a.keys -= fingerprint(string(id), string(name), o.version)
	}
	if o.returned {
		a.returns -= fingerprint(string(id), string(name), 0)
	}
}

func (a *auditor) returned(key, _ []byte) {
	id, rest := splitKey(key)
	debit, _ := cutOrdered(rest, ascending)
	a.returns -= fingerprint(string(id), a.tables.line(string(id), debit).Key, 0)
}

// inflow returns the flow that a key of tableCursor or tableRejected names.
func (a *auditor) inflow(key []byte) *Inflow {
	if len(key) < 2 {
		a.tables.fail(key, codec.ErrMalformed)
		return new(Inflow)
	}
	return flow(a.Received, cellgate.Cell(key[1]))
}

func (a *auditor) cursor(key, value []byte) {
	in := a.inflow(key)
	a.tables.decode(key, value, func(k *codec.Coder) { cellgate.CodeMark(k, &in.Last) })
}

func (a *auditor) rejected(key, value []byte) {
	var amount int64
	a.tables.decode(key, value, func(k *codec.Coder) { codec.Int(k, &amount) })
	a.inflow(key).Rejected.note(amount)
}

func (a *auditor) finish() {
	a.endLedger()
	for _, id := range slices.Sorted(maps.Keys(a.accounts)) {
		a.Problems.add("account %q has no ledger", id)
	}
	for _, id := range slices.SortedFunc(maps.Keys(a.outbox), cellgate.Mark.Compare) {
		a.Problems.add("message %v has no debit", id)
	}
	if a.keys != 0 || a.returns != 0 {
		a.Problems.add("the idempotency keys do not match the ledgers")
	}
	// A transfer within the cell is rejected and returned in one step, so the
	// return is the only record of both.
	if out := a.Sent[a.Cell]; out != nil {
		flow(a.Received, a.Cell).Rejected = out.Returned
	}
}
