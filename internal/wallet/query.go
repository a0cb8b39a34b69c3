package wallet

import (
	"math"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/kv"
)

func (m *Machine) balance(id string) Result {
	a, exists := m.tables.account(id)
	if !exists {
		return Result{Code: AccountNotFound}
	}
	return Result{Balance: a.balance, Version: a.version}
}

func (m *Machine) entries(state kv.Reader, c *Command) (r Result) {
	t := &m.tables
	newest := uint64(math.MaxUint64)
	if c.Before != 0 {
		newest = c.Before - 1
	}
	if newest > 0 {
		r.Entries = make([]Entry, 0, min(c.Limit, DefaultPage))
		t.key, t.value = ledgerKey(t.key, c.Account, newest), ledgerKey(t.value, c.Account, 0)
		t.scan(state, t.key, t.value, func(key, value []byte) bool {
			r.Entries = append(r.Entries, t.scannedLine(key, value).Entry)
			return len(r.Entries) < c.Limit
		})
	}
	if len(r.Entries) == 0 {
		r.Code = m.balance(c.Account).Code
	}
	return r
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
	case o.returned:
		status = Returned
	case debit.message != cell.Mark{} && t.has(outboxKey(t.key, debit.message)):
		status = Pending
	}
	return Result{Transfer: Transfer{To: debit.Counterparty, Amount: -debit.Amount, Status: status}}
}
