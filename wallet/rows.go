package wallet

import (
	"time"

	"github.com/ferrowise/cellgate"
)

// Tables shows the ledgers and the balances as rows.
var Tables = []cellgate.Table{
	{Name: "entries", Columns: []string{"account", "version", "kind", "amount", "balance", "key", "counterparty", "time"}, Row: entryRow,
		Prefix: string(tableLedger), NewestFirst: true, AppendOnly: true},
	{Name: "accounts", Columns: []string{"account", "balance", "version"}, Row: accountRow, Prefix: string(tableAccount)},
}

func entryRow(key, value []byte) ([]any, error) {
	if table(key[0]) != tableLedger {
		return nil, nil
	}
	var t tables
	id, _ := splitKey(key)
	e := t.scannedLine(key, value).Entry
	return []any{string(id), int64(e.Version), e.Kind.String(), e.Amount, e.Balance, e.Key, e.Counterparty, time.UnixMicro(e.UnixMicro).UTC()}, t.err
}

func accountRow(key, value []byte) ([]any, error) {
	if table(key[0]) != tableAccount {
		return nil, nil
	}
	var t tables
	var a account
	t.decode(key, value, a.code)
	return []any{string(key[1:]), a.balance, int64(a.version)}, t.err
}
