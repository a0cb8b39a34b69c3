package wallet

import (
	"cmp"

	"github.com/ferrowise/cellgate/kv"
)

// Posted visits the ledger entries that a log entry's changes add, with their accounts.
func Posted(changes kv.Changes, visit func(account string, e Entry)) error {
	var t tables
	err := changes.Each(func(key, value []byte) {
		if table(key[0]) != tableLedger || len(value) == 0 {
			return
		}
		account, _ := splitKey(key)
		if l := t.scannedLine(key, value); t.err == nil {
			visit(string(account), l.Entry)
		}
	})
	return cmp.Or(err, t.err)
}
