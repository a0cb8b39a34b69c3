package wallet

import (
	"bytes"

	"github.com/ferrowise/cellgate/kv/record"
)

// readReferences takes the rows that the entries with a caller must have.
func (a *auditor) readReferences() {
	a.tables.ScanTable(tableReference, func(key, value []byte) {
		id, rest := splitKey(key)
		reference, rest, _ := bytes.Cut(rest, []byte{0})
		if version, _ := record.Descending.Cut(rest); value[0] != indexedWithoutCaller {
			a.references -= member(string(id), string(reference), version)
		}
	})
}

func (g *ledgerAudit) countReference(l *line) {
	if l.Reference != "" && l.Caller != "" {
		g.references += member(g.id, l.Reference, l.Version)
	}
}

// readBackfills takes their timers.
func (a *auditor) readBackfills() {
	a.tables.ScanTable(tableBackfill, func(key, value []byte) {
		var b backfill
		if a.tables.Decode(key, value, b.code) && b.done < b.last {
			a.timers += member(string(key[1:]), backfillKey, uint64(b.due))
		}
	})
}
