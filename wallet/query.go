package wallet

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

func (m *Machine) balance(id string) Result {
	a, exists := m.tables.account(id)
	if !exists {
		return Result{Code: AccountNotFound}
	}
	return Result{Balance: a.balance, Version: a.version}
}

// entries reads a page of a ledger. Versions have no gaps and entries never
// change, so those among the state's newer changes are at the top and can be
// asked for by key. A state that lacks an entry of the page is damaged, and gives
// an error: the caller would take the others for the whole ledger.
func (m *Machine) entries(state kv.Reader, c *Command) Result {
	t := &m.tables
	a, exists := t.account(c.Account)
	if !exists {
		return Result{Code: AccountNotFound}
	}
	next := a.version
	if c.Before != 0 {
		next = min(next, c.Before-1)
	}
	m.page = m.page[:0]
	wanted := func() bool { return next > 0 && len(m.page) < c.Limit }
	add := func(key, value []byte) bool {
		entry := t.scannedLine(key, value).Entry
		if entry.Version != next {
			return false
		}
		m.page, next = append(m.page, entry), next-1
		return wanted() && t.err == nil
	}
	scan := state.Scan
	if layers, ok := state.(kv.Layered); ok {
		for scan = layers.ScanOlder; wanted(); {
			t.key = ledgerKey(t.key, c.Account, next)
			if value := layers.GetNewer(t.key); value == nil || !add(t.key, value) {
				break
			}
		}
	}
	if wanted() {
		t.key, t.value = ledgerKey(t.key, c.Account, next), ledgerKey(t.value, c.Account, 0)
		t.fail(t.key, scan(t.key, t.value, add))
	}
	if wanted() {
		t.fail(ledgerKey(t.key, c.Account, next), errMissing)
	}
	return Result{Entries: m.page}
}

// keyStatus says what is recorded under a key, whether or not the account exists.
func (m *Machine) keyStatus(c *Command) Result {
	o, used := m.tables.outcome(c.Account, c.Key)
	switch {
	case !used:
		return Result{Code: KeyUnused}
	case o.version == 0:
		return Result{Recorded: o.decline}
	}
	return Result{Entry: m.tables.line(c.Account, o.version).Entry}
}

// transferStatus works the status out from the outbox, so that the usual end of
// a transfer, completion, writes nothing but the message's removal.
func (m *Machine) transferStatus(c *Command) Result {
	t := &m.tables
	var debit line
	o, _ := t.outcome(c.Account, c.Key)
	if o.version != 0 {
		debit = t.line(c.Account, o.version)
	}
	if debit.Kind != KindTransferOut {
		if _, exists := t.account(c.Account); !exists {
			return Result{Code: AccountNotFound}
		}
		return Result{Code: TransferNotFound}
	}
	status := Completed
	switch {
	case debit.message != cellgate.Mark{} && t.has(outboxKey(t.key, debit.message)):
		status = Pending
	case o.returned || t.has(returnKey(t.key, c.Account, o.version)):
		status = Returned
	}
	return Result{Transfer: Transfer{To: debit.Counterparty, Amount: -debit.Amount, Status: status}}
}
