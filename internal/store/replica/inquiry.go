package replica

import (
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

// When a write's epoch ends with its outcome in doubt, the gateway asks the next home for its key's result.
// Another call with the same key may have made that result in a later epoch, and the state does not say.
// The log does: if no later entry has changed what the inquiry read, the result was there when the epoch ended.

// maxInquiryBytes bounds the log that one inquiry searches. Most come before any other write of the new term.
const maxInquiryBytes = 1 << 20

// inquiryTx notes the keys that are read.
type inquiryTx struct {
	kv.Tx
	keys map[string]bool
}

func (t *inquiryTx) Get(key []byte) ([]byte, error) {
	t.keys[string(key)] = true
	return t.Tx.Get(key)
}

// unchangedSince reports whether it is sure that there are keys, and that no entry of an epoch above e changes any.
func (l *log) unchangedSince(e cell.Epoch, keys map[string]bool) bool {
	through := l.span.Beneath
	for _, end := range l.span.Ends {
		if end.Epoch <= e {
			through = end
		}
	}
	unchanged := through.Epoch <= e && len(keys) > 0
	for p, bytes := through.Position, 0; unchanged && p < l.last(); {
		entries, err := l.read(p+1, l.last(), maxApplyBytes)
		if err != nil || bytes > maxInquiryBytes {
			return false
		}
		for _, entry := range entries {
			err := kv.Changes(entry.Changes).Each(func(key, _ []byte) { unchanged = unchanged && !keys[string(key)] })
			unchanged = unchanged && err == nil
		}
		p, bytes = p+cell.Position(len(entries)), bytes+sizeOf(entries)
	}
	return unchanged
}
