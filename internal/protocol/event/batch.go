package event

import (
	"fmt"
	"strings"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/kv"
)

// Batch gathers the events of the entry being made.
type Batch struct {
	Schema kv.Schema
	// Swept may be set once the sweep has finished.
	Swept  bool
	events kv.Changes
	// keyBytes is the size of their keys, and hash covers their values too.
	keyBytes int
	hash     uint64
	// key and value are reused.
	key, value []byte
}

// maxKeptBytes is the most memory that a Batch keeps for the next entry.
const maxKeptBytes = 4 << 10

// Reset empties the batch.
func (b *Batch) Reset() {
	if cap(b.events) > maxKeptBytes {
		b.events, b.value = nil, nil
	}
	b.events, b.keyBytes, b.hash = b.events[:0], 0, 0
}

// Savepoint is what a Batch held at some time since its last Reset.
type Savepoint struct {
	bytes, keyBytes int
	hash            uint64
}

// Save is for a batch that may be nil.
func (b *Batch) Save() Savepoint {
	if b == nil {
		return Savepoint{}
	}
	return Savepoint{len(b.events), b.keyBytes, b.hash}
}

// Restore drops the events since a Save.
func (b *Batch) Restore(at Savepoint) {
	if b != nil {
		b.events, b.keyBytes, b.hash = b.events[:at.bytes], at.keyBytes, at.hash
	}
}

// Bytes is about the most that the batch, which may be nil, adds to its entry.
func (b *Batch) Bytes() int {
	if b == nil {
		return 0
	} else if b.Swept {
		return len(b.events)
	}
	return len(b.events) + b.keyBytes
}

// Note takes a change. It fails if the application panics.
func (b *Batch) Note(key, value []byte) error {
	is, err := isEvent(b.Schema.Events, key, value)
	if is {
		b.events, b.keyBytes = list(b.events, b.Schema, key, value), b.keyBytes+len(key)
		b.hash = hashOn(b.hash, key, value)
	}
	return err
}

// hashOn adds an event to the hash of an entry's.
func hashOn(hash uint64, key, value []byte) uint64 {
	return hash*31 + integrity.Hash(key, value) + uint64(len(key))
}

func isEvent(e *kv.Events, key, value []byte) (_ bool, err error) {
	if len(key) == 0 || strings.IndexByte(e.Tables, key[0]) < 0 {
		return false, nil
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: its Events panicked at row %q: %v", cellgate.ErrMachine, key, cause)
		}
	}()
	return e.Has == nil || e.Has(key, value), nil
}

// list adds an event to a row of either index.
func list(events kv.Changes, schema kv.Schema, key, value []byte) kv.Changes {
	if schema.IsAppendOnly(key[0]) {
		value = nil
	}
	return events.Add(key, value)
}

// Term is what the index needs to know of the home that writes or reads it.
type Term struct {
	// Branch names the cell's latest force and restore together. It is zero if there has been neither.
	Branch uint32
	// Forced says that there has been a force since any restore.
	Forced bool
	// MayBegin says that the cluster's version allows an index.
	MayBegin bool
	// WasEmpty says that the cell is known to have no earlier rows.
	WasEmpty bool
}

// Write adds the batch to the index.
func (b *Batch) Write(tx Tx, term Term, unixMicro int64) error {
	e := b.Schema.Events
	var h head
	b.key = append(b.key[:0], e.Progress)
	found, err := get(tx, b.key, h.code)
	if err != nil || !found && !term.MayBegin {
		return err
	}
	h.swept = h.swept || !found && term.WasEmpty
	if h.branch != term.Branch {
		if err := h.beginBranch(tx, e, term, b.hash+uint64(unixMicro)); err != nil {
			return err
		}
	}
	h.rows, h.sum = h.rows+1, mix(h.sum, b.hash)
	c := codec.Writer(b.value[:0])
	h.code(&c)
	tx.Set(b.key, c.Buffer())
	b.key = indexKey(b.key, e, newer, h.rows)
	b.value = indexRow{h.sum, uint32(unixMicro / 1e6), b.events}.append(c.Buffer()[:0], h.rows)
	tx.Add(b.key, b.value)
	if h.swept {
		return nil
	}
	return b.keepFromSweep(tx)
}

// NoteForce comes last in a restore of a cell that had been forced. branch was then its Term's. A force
// leaves no trace until the next event, so this begins its branch, unless the restored rows have that.
func NoteForce(tx Tx, e *kv.Events, branch uint32, unixMicro int64) error {
	var h head
	key := []byte{e.Progress}
	if found, err := get(tx, key, h.code); err != nil || !found || h.branch == branch {
		return err
	}
	if err := h.beginBranch(tx, e, Term{Branch: branch, Forced: true}, uint64(unixMicro)); err != nil {
		return err
	}
	tx.Set(key, encode(h.code))
	return nil
}

func (h *head) beginBranch(tx Tx, e *kv.Events, term Term, firstEntry uint64) error {
	var all branches
	key := []byte{e.Progress, branched}
	if _, err := get(tx, key, all.code); err != nil {
		return err
	}
	all, h.branch = append(all, branch{max(mix(term.Branch, firstEntry), 1), h.rows, h.sum, term.Forced}), term.Branch
	tx.Set(key, encode(all.code))
	return nil
}
