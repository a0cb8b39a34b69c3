package check

import (
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/history"
)

// Books are the sums that tie the cells together.
type Books struct {
	Accounts  int64 `json:"accounts"`
	Entries   int64 `json:"entries"`
	Transfers int64 `json:"transfers"`
	Returns   int64 `json:"returns"`
	// PaidIn is deposits less withdrawals, and Growth what the balances gained.
	PaidIn int64 `json:"paid_in"`
	Growth int64 `json:"growth"`
	// Outcomes counts what happened in the markets of the commerce workload.
	Outcomes Codes `json:"outcomes,omitempty"`
	// Owed has, for each cell, the debits bound for it less its credits.
	Owed map[cell.ID]Tally `json:"owed,omitempty"`
}

// Tally is a digest of a set of transfers that does not depend on their order.
// When the debits and credits differ by one transfer, Keys is left holding its key.
type Tally struct {
	Count int64  `json:"count"`
	Keys  int64  `json:"keys"`
	Hash  uint64 `json:"hash,string"`
}

func (b *Books) add(o Books) {
	b.Accounts += o.Accounts
	b.Entries += o.Entries
	b.Transfers += o.Transfers
	b.Returns += o.Returns
	b.PaidIn += o.PaidIn
	b.Growth += o.Growth
	for outcome, n := range o.Outcomes {
		b.Outcomes.count(outcome, n)
	}
	for id, t := range o.Owed {
		b.owe(id, t)
	}
}

func (b *Books) owe(id cell.ID, t Tally) {
	if b.Owed == nil {
		b.Owed = map[cell.ID]Tally{}
	}
	was := b.Owed[id]
	b.Owed[id] = (Tally{was.Count + t.Count, was.Keys + t.Keys, was.Hash + t.Hash})
	if b.Owed[id] == (Tally{}) {
		delete(b.Owed, id)
	}
}

// transfer counts a debit, with sign 1, or a credit, with sign -1.
func (b *Books) transfer(regions cell.Regions, sign int64, key history.Key, from, to history.Account, amount int64) {
	hash := history.Mix(uint64(key), uint64(from), uint64(to), uint64(amount))
	b.owe(to.Cell(regions), Tally{sign, sign * int64(key), uint64(sign) * hash})
}

// count adds up an account's money. ofRun is the end of ledger.
func (b *Books) count(ledger, ofRun []history.Entry) {
	if len(ofRun) == 0 {
		return
	}
	b.Growth += ledger[len(ledger)-1].Balance
	if older := len(ledger) - len(ofRun); older > 0 {
		b.Growth -= ledger[older-1].Balance
	}
	for _, e := range ofRun {
		if e.Kind == history.KindDeposit || e.Kind == history.KindWithdrawal {
			b.PaidIn += e.Amount
		}
	}
}

func (a *account) checkDebit(w *write) {
	a.books.Transfers++
	recipientExists := w.first.Other.Class() != history.Missing
	if recipientExists == (w.refund != nil) {
		a.violate(TransferOnce, "%s has %s; the recipient exists: %t; returned: %t",
			a.id, a.show(*w.entry), recipientExists, w.refund != nil)
	}
	if recipientExists && w.refund == nil {
		a.books.transfer(a.Regions, 1, w.first.Key, a.id, w.first.Other, w.first.Amount)
	}
}

func (a *account) checkCredit(e *history.Entry) {
	notice, sent := a.notices[e.Key]
	switch {
	case sent && notice == nil:
		a.violate(TransferOnce, "%s was credited again with %s", a.id, a.show(*e))
	case !sent || notice.Other != e.Counterparty || notice.Amount != e.Amount:
		a.violate(NothingInvented, "%s has %s, which nobody sent", a.id, a.show(*e))
	default:
		a.notices[e.Key] = nil
		a.books.transfer(a.Regions, -1, e.Key, e.Counterparty, a.id, e.Amount)
	}
}

func (a *account) checkRefund(w *write, e *history.Entry) {
	if w == nil || w.entry == nil || w.refund != nil || e.Amount != -w.entry.Amount || e.Counterparty != w.entry.Counterparty {
		a.violate(TransferOnce, "%s has %s, which returns no outstanding debit", a.id, a.show(*e))
		return
	}
	w.refund = e
	a.books.Returns++
}

func (c *cellCheck) show(e history.Entry) string {
	s := fmt.Sprintf("version %d: %s of %d, balance %d", e.Version, e.Kind, e.Amount, e.Balance)
	if e.Key != 0 {
		s += fmt.Sprintf(", key %s", c.key(e.Key))
	}
	if e.Counterparty != 0 {
		s += ", counterparty " + e.Counterparty.String()
	}
	return "[" + s + "]"
}

// checkBooks checks what only all the cells together can show.
func (s *Summary) checkBooks() {
	for id := range cell.Count {
		t, open := s.Books.Owed[cell.ID(id)]
		if !open {
			continue
		}
		detail := fmt.Sprintf("cell %d: its credits are not the debits sent to it; debits less credits is %d", id, t.Count)
		if t.Count == 1 || t.Count == -1 {
			detail += fmt.Sprintf(", likely key %s", s.Run.AppendKey(nil, history.Key(t.Keys*t.Count)))
		}
		s.violate(TransferOnce, detail)
	}
	if s.Books.Growth != s.Books.PaidIn {
		s.violate(MoneyConserved, fmt.Sprintf("the balances grew by %d, but deposits less withdrawals come to %d", s.Books.Growth, s.Books.PaidIn))
	}
}
