package replica

import (
	"bytes"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

// typicalChangesBytes fits the changes of most writes, and typicalReadsBytes their reads.
const typicalChangesBytes, typicalReadsBytes = 224, 96

// Once an entry's reads pass fewReadsBytes, it is worth an index to list no key twice.
const fewReadsBytes = 16 << 10

// overlay is the kv.Tx of a home: the applied state under the changes of the
// entries that are not yet applied. Writes to one account therefore follow each
// other without waiting for the standby, and reads, which go to the applied
// state, see none of them early.
type overlay struct {
	state   kv.Reader
	pending pending
	// The entry being made, if position is not zero, and what it has read from the state.
	position       cell.Position
	changes, reads kv.Changes
	// listed has the keys of reads, once they are many.
	listed map[string]bool
	// readPending says that it has also read a change that is not yet applied.
	readPending bool
}

// load takes the changes of entries that another home made, above position applied.
func (o *overlay) load(entries []cell.Entry, applied cell.Position) error {
	for i, e := range entries {
		err := kv.Changes(e.Changes).Each(func(key, value []byte) {
			o.pending.put(key, value, applied+cell.Position(i)+1)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (o *overlay) begin(p cell.Position) {
	o.position, o.changes, o.reads, o.listed, o.readPending = p, nil, nil, nil, false
}

// end closes the entry being made, and returns its reads.
func (o *overlay) end() kv.Changes {
	reads := o.reads
	o.begin(0)
	return reads
}

func (o *overlay) Get(key []byte) ([]byte, error) {
	if value, ok := o.pending.get(key); ok {
		o.readPending = true
		return value, nil
	}
	get := o.state.Get
	if isScanKey(key) {
		get = o.rescan
	}
	value, err := get(key)
	if o.position != 0 {
		o.noteRead(key, value)
	}
	return value, err
}

func (o *overlay) noteRead(key, value []byte) {
	if o.reads == nil {
		o.reads = make(kv.Changes, 0, typicalReadsBytes)
	}
	if len(o.reads) > fewReadsBytes && o.listed == nil {
		o.listed = map[string]bool{}
		_ = o.reads.Each(func(key, _ []byte) { o.listed[string(key)] = true }) // A key that it misses is only listed again.
	}
	if o.listed[string(key)] {
		return
	}
	if o.listed != nil {
		o.listed[string(key)] = true
	}
	o.reads = o.reads.Add(key, value)
}

// Scan looks at every change, so it is for opening a Machine, not for a request.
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
	if o.changes == nil {
		o.changes = make(kv.Changes, 0, typicalChangesBytes)
	}
	start := len(o.changes)
	o.changes = o.changes.Add(key, value)
	key, value, _ = o.changes[start:].Cut() // The caller may reuse its own.
	o.pending.put(key, value, o.position)
}

func (o *overlay) Delete(key []byte) { o.Put(key, nil) }
