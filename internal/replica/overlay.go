package replica

import (
	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/invariant"
	"github.com/ferrowise/cellgate/internal/kv"
)

// typicalChangesBytes fits the changes of most writes.
const typicalChangesBytes = 224

// overlay is the kv.Tx of a home: the applied state under the changes of the
// entries that are not yet applied. Writes to one account therefore follow each
// other without waiting for the standby, and reads, which go to the applied
// state, see none of them early.
type overlay struct {
	state   kv.Reader
	pending map[string]change
	// The entry being made.
	position cell.Position
	changes  kv.Changes
}

// change is a key's newest value, nil if deleted, and the entry that set it.
type change struct {
	value    []byte
	position cell.Position
}

func (o *overlay) begin(p cell.Position) { o.position, o.changes = p, nil }

func (o *overlay) Get(key []byte) ([]byte, error) {
	if c, ok := o.pending[string(key)]; ok {
		return c.value, nil
	}
	return o.state.Get(key)
}

func (o *overlay) Put(key, value []byte) {
	if o.changes == nil {
		o.changes = make(kv.Changes, 0, typicalChangesBytes)
	}
	o.changes = o.changes.Add(key, value)
	c := change{position: o.position}
	if end := len(o.changes); len(value) > 0 {
		c.value = o.changes[end-len(value) : end : end]
	}
	o.pending[string(key)] = c
}

func (o *overlay) Delete(key []byte) { o.Put(key, nil) }

// forget drops the changes of entries that the state now holds, through applied.
func (o *overlay) forget(entries []cell.Entry, applied cell.Position) {
	for _, e := range entries {
		err := kv.Changes(e.Changes).Each(func(key, _ []byte) {
			if c, ok := o.pending[string(key)]; ok && c.position <= applied {
				delete(o.pending, string(key))
			}
		})
		invariant.Check(err == nil, "a home can read its own changes")
	}
}
