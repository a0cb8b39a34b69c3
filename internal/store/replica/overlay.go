package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/kv"
)

// typicalChangesBytes fits the changes and the digest of most writes, and typicalReadsBytes their reads.
const typicalChangesBytes, typicalReadsBytes = 384, 96

// Once an entry's reads pass fewReadsBytes, it is worth an index to find one.
const fewReadsBytes = 2 << 10

// A row that is replaced unread goes to the standby as a hash, if its value is longer than shortValueBytes.
const shortValueBytes = 32

// overlay is the kv.Tx of a home: the applied state under the changes of the
// entries that are not yet applied. Writes to one account therefore follow each
// other without waiting for the standby, and reads, which go to the applied
// state, see none of them early.
type overlay struct {
	state   kv.Reader
	schema  kv.Schema
	pending pending
	// digests are those after the entries that were loaded, and total is their sum after those that were made too.
	digests *integrity.Digests
	total   uint64

	// The entry being made, if position is not zero, and what it has read from the state.
	position       cell.Position
	changes, reads kv.Changes
	tally          integrity.Tally
	// savedTally is the memory of a savepoint's.
	savedTally integrity.Tally
	// listed has reads by key, once they are many.
	listed map[string][]byte
	// readPending says that it has also read a change that is not yet applied.
	readPending bool
	// unused has the numbers that its last change to a count has opened.
	unused numbers
	// events is nil unless the entry's are to be indexed.
	events *event.Batch
	// err is the first failure of a Put or a Delete. See callFailed.
	err error
	// readErr is the first error of a Get. Only a dry run, whose Machine need not return it, looks at this.
	readErr error
}

// newOverlay returns an overlay with no changes on the copy's applied state, which state reads.
func (c *Copy) newOverlay(state kv.Reader) overlay {
	return overlay{state: state, schema: c.schema, pending: pending{hash: c.hashKey}, digests: new(c.disk.Digests())}
}

// load takes the changes of entries that another home made, above position applied.
func (o *overlay) load(entries []cell.Entry, applied cell.Position) (err error) {
	for i := 0; i < len(entries) && err == nil; i++ {
		o.position = applied + cell.Position(i) + 1
		o.pending.reserveFor(entries[i].Changes)
		err = o.digests.Apply(entries[i], withoutHistory{(*loader)(o)})
	}
	o.position, o.total = 0, o.digests.Total()
	return err
}

// loader reads an overlay without adding to the entry being made. It implements integrity.Rows.
type loader overlay

func (l *loader) Get(key []byte) ([]byte, error) {
	if value, ok := l.pending.get(key); ok {
		return value, nil
	}
	return l.state.Get(key)
}

func (l *loader) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return (*overlay)(l).scan(from, to, visit)
}

func (l *loader) Change(key, value []byte, _ uint64) { l.pending.put(key, value, l.position) }

func (o *overlay) begin(p cell.Position) {
	o.position, o.changes, o.reads, o.listed, o.readPending = p, nil, nil, nil, false
	o.unused.last = 0
	o.tally.Reset()
	if o.events != nil {
		o.events.Reset()
	}
}

// end closes the entry being made, and returns it.
func (o *overlay) end() cell.Entry {
	e := cell.Entry{Reads: o.reads}
	if n := len(o.changes); n > 0 {
		both := o.tally.AppendDigest(o.changes, o.total)
		e.Changes, e.Digest, o.total = both[:n:n], both[n:], o.tally.Total(o.total)
	}
	o.begin(0)
	return e
}

func (o *overlay) Get(key []byte) ([]byte, error) {
	if value, ok := o.pending.get(key); ok {
		o.readPending = true
		return value, nil
	} else if value, ok := o.listed[string(key)]; ok {
		return value, nil
	}
	value, err := o.state.Get(key)
	if err != nil {
		o.readErr = cmp.Or(o.readErr, err) // It is not noted, or the next read would find the row absent.
	} else if o.position != 0 {
		o.noteRead(key, value)
	}
	return value, err
}

func (o *overlay) noteRead(key, value []byte) {
	if o.reads == nil {
		o.reads = make(kv.Changes, 0, typicalReadsBytes)
	}
	unlisted := len(o.reads)
	o.reads = o.reads.Add(key, value)
	if o.listed == nil && len(o.reads) > fewReadsBytes {
		o.listed, unlisted = map[string][]byte{}, 0
	}
	for rest := o.reads[unlisted:]; o.listed != nil && len(rest) > 0; {
		key, value, rest = rest.Cut()
		if len(value) == 0 {
			value = nil
		}
		o.listed[string(key)] = value
	}
}

// Scan looks at every change, so it is not for the usual requests.
func (o *overlay) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if o.position == 0 {
		return o.scan(from, to, visit)
	}
	s, err := o.summedScan(bytes.Clone(from), bytes.Clone(to), visit)
	o.noteRead(s.key(), nil)
	return err
}

// scan merges the changes into a scan of the state.
func (o *overlay) scan(from, to []byte, visit func(key, value []byte) bool) error {
	var keys []string
	for c := range o.pending.all {
		if key := string(c.key); key >= string(from) && key < string(to) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	more := true
	visitChange := func() {
		if value, _ := o.pending.get([]byte(keys[0])); value != nil {
			more = visit([]byte(keys[0]), value)
		}
		keys = keys[1:]
	}
	err := o.state.Scan(from, to, func(key, value []byte) bool {
		for more && len(keys) > 0 && keys[0] < string(key) {
			visitChange()
		}
		if _, changed := o.pending.get(key); more && !changed {
			more = visit(key, value)
		}
		return more
	})
	for err == nil && more && len(keys) > 0 {
		visitChange()
	}
	return err
}

func (o *overlay) Put(key, value []byte) {
	table := tableOf(key)
	var old []byte
	if len(value) == 0 || !o.schema.IsNumbered(table) || !o.takeNumber(key) {
		old = o.replaced(key)
	}
	switch {
	case !o.schema.IsAppendOnly(table):
		o.noteCount(key, old, value)
	case len(old) == 0:
	case bytes.Equal(old, value):
		return
	default:
		o.refuse("it changed the row %q, whose table is append-only", key)
	}
	o.change(key, old, value)
	if o.events != nil && len(old)+len(value) > 0 {
		o.err = cmp.Or(o.err, o.events.Note(key, value))
	}
}

func (o *overlay) Delete(key []byte) { o.Put(key, nil) }

// UsedBytes implements kv.Metered.
func (o *overlay) UsedBytes() int { return len(o.changes) + len(o.reads) + o.events.Bytes() }

// refuse fails the entry being made, for a change to a key that the schema forbids.
func (o *overlay) refuse(format string, key []byte) {
	o.err = cmp.Or(o.err, fmt.Errorf("%w: "+format, ErrMachine, string(key)))
}

// replaced returns the value that a change is about to replace. The digests will rest on that, so it counts as read.
func (o *overlay) replaced(key []byte) []byte {
	if value, ok := o.pending.get(key); ok {
		return value
	} else if value, ok := o.listed[string(key)]; ok {
		return value
	}
	for rest := o.reads; o.listed == nil && len(rest) > 0; {
		var read, value []byte
		read, value, rest = rest.Cut()
		if bytes.Equal(read, key) {
			return value
		}
	}
	value, err := o.state.Get(key)
	if err != nil {
		_ = gatherMisses(o.err, err)
		o.err = cmp.Or(o.err, err)
	} else if len(value) > shortValueBytes {
		o.noteRead(slices.Concat(hashKeyPrefix, key), hashValue(key, value))
	} else {
		o.noteRead(key, value)
	}
	return value
}

// change adds a put or a delete to the entry.
func (o *overlay) change(key, old, value []byte) {
	if o.changes == nil {
		o.changes = make(kv.Changes, 0, typicalChangesBytes)
	}
	o.tally.Change(key, old, value)
	start := len(o.changes)
	o.changes = o.changes.Add(key, value)
	key, value, _ = o.changes[start:].Cut() // The caller may reuse its own.
	o.pending.put(key, value, o.position)
}
