package replica

import "github.com/ferrowise/cellgate/kv"

// witness is the applied state, and notes whether anything is read from it that could be wrong unseen. What
// rests on such a read may leave the home only after the standby's check.
//
// Every row that is found has passed its checksum. That is enough for an append-only row, which cannot be
// stale. A hot row or its absence needs the disk's proof [unproven-asks]. Nothing proves that an append-only row is absent,
// or that a scan has missed none [absent-asks]; but in a numbered table the Machine sees that for itself.
type witness struct {
	disk     Disk
	schema   kv.Schema
	unproven bool
}

func (w *witness) Get(key []byte) ([]byte, error) {
	value, proven, err := w.disk.Prove(key)
	if table := tableOf(key); !proven && !w.schema.IsNumbered(table) && (value == nil || !w.schema.IsAppendOnly(table)) {
		w.unproven = true
	}
	return value, err
}

func (w *witness) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	first, last := tablesBetween(from, to)
	w.unproven = w.unproven || first != last || !w.schema.IsNumbered(first)
	return w.disk.Scan(from, to, visit)
}

// GetNewer implements kv.Layered.
func (w *witness) GetNewer(key []byte) []byte {
	w.unproven = w.unproven || !w.schema.IsAppendOnly(tableOf(key))
	if layers, ok := w.disk.(kv.Layered); ok {
		return layers.GetNewer(key)
	}
	return nil
}

// ScanOlder implements kv.Layered. Its caller knows which keys to expect, and so notices a lost row itself.
func (w *witness) ScanOlder(from, to []byte, visit func(key, value []byte) bool) error {
	first, last := tablesBetween(from, to)
	w.unproven = w.unproven || first != last || !w.schema.IsAppendOnly(first)
	if layers, ok := w.disk.(kv.Layered); ok {
		return layers.ScanOlder(from, to, visit)
	}
	return w.disk.Scan(from, to, visit)
}
