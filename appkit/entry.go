package appkit

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

// An entry has room for what came before a message, and all that its receiver may read and change.
// So whether a message fits never depends on the others.
const (
	// An entry takes no new group past fullBytes, and leaves even a group unfinished past overfullBytes.
	fullBytes, overfullBytes = 768 << 10, 1 << 20
	// spareBytes is for the outbox's own rows, for framing, and for the events, which repeat the records that have changed.
	spareBytes = 1 << 20

	_ uint = cellgate.MaxEntryBytes - overfullBytes - MaxReadBytes - 4*MaxChangeBytes - spareBytes
)

// maxWorkBytes is the work past which an entry runs no further message. Its size alone
// does not bound its time: a record counts once there, however many receivers decode it.
const maxWorkBytes = MaxReadBytes

// entry is the kv.Tx of one log entry. It adds up the entry's size, and gathers its messages.
type entry struct {
	*machine
	kv.Tx
	at    cellgate.Stamp
	bytes int
	// work adds up that of its receivers' drafts.
	work int
	// known has the keys that have been read or put, which a read adds no more.
	known    map[string]bool
	messages []call
}

// newEntry begins a call that writes.
func (m *machine) newEntry(tx kv.Tx, at cellgate.Stamp) *entry {
	e := &entry{machine: m, Tx: tx, at: at, known: map[string]bool{}}
	m.rows.Writing(e)
	return e
}

func (e *entry) Get(key []byte) ([]byte, error) {
	value, err := e.Tx.Get(key)
	if !e.known[string(key)] {
		e.known[string(key)], e.bytes = true, e.bytes+sizeOf(key, value)
	}
	return value, err
}

func (e *entry) Put(key, value []byte) {
	e.known[string(key)], e.bytes = true, e.bytes+sizeOf(key, value)
	e.Tx.Put(key, value)
}

func (e *entry) Delete(key []byte) {
	e.bytes += sizeOf(key, nil)
	e.Tx.Delete(key)
}

// sizeOf allows for the two lengths.
func sizeOf(key, value []byte) int { return len(key) + len(value) + 6 }

// keep takes a draft's changes and messages.
func (e *entry) keep(d *draft) {
	for _, key := range d.changed {
		value := d.values[key]
		if key[0] == tableTimer {
			e.moveTimer(key, value)
		}
		if value == nil {
			e.Delete([]byte(key))
		} else {
			e.Put([]byte(key), value)
		}
	}
	for _, c := range d.messages {
		e.messages, e.bytes = append(e.messages, c), e.bytes+len(encode(nil, c.code))
	}
}
