package wallet

import (
	"maps"
	"slices"
)

// readDoubts counts each rejection that put a transfer in doubt as a return, and each appeal as a debit, since that is
// how the payee's cell has seen them. It checks that each account's inDoubt is the sum of its transfers in doubt.
func (a *auditor) readDoubts() {
	t, unexplained := &a.tables, map[string]int64{}
	for id, acct := range a.accounts {
		if acct.inDoubt != 0 {
			unexplained[id] = acct.inDoubt
		}
	}
	var doubted []message
	t.ScanTable(tableDoubt, func(key, _ []byte) {
		id, name := splitKey(key)
		doubted = append(doubted, message{from: string(id), key: string(name)})
	})
	for _, msg := range doubted {
		d, _ := t.doubt(msg.from, msg.key)
		debit := t.debitUnder(msg.from, msg.key)
		debit.message = d.message
		amount, rejections := -debit.Amount, d.appeals
		sums, out := slot(a.Currencies, debit.currency), slot(a.Sent, cellOf(a.regions, debit.Counterparty))
		if d.deadline != 0 {
			rejections++
			sums.InDoubt.note(amount)
			unexplained[msg.from] -= amount
			a.timers += member(msg.from, msg.key, uint64(d.deadline))
		}
		for range rejections {
			out.Returned.note(amount)
			sums.Returning.note(-amount)
		}
		for round := uint64(1); round < d.appeals; round++ {
			out.Debited.note(amount)
		}
		if d.appeals > 0 {
			a.debit(msg.from, &debit, out)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(unexplained)) {
		if unexplained[id] != 0 {
			a.Problem("what account %q has in doubt is not the sum of those transfers", id)
		}
	}
}
