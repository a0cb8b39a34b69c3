package appkit

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

// An entry has room for what came before a message, all that its receiver may read and change, and a
// small group of each cell to read and link to the next. So whether a message fits never depends on the others.
const (
	// An entry takes no new group past fullBytes, and leaves even a group unfinished past overfullBytes.
	fullBytes, overfullBytes = 768 << 10, 1 << 20
	// maxLinkingBytes is the size up to which it may link groups. The rest is for the last of those, and for framing.
	maxLinkingBytes = cellgate.MaxEntryBytes - 768<<10

	_ uint = maxLinkingBytes - overfullBytes - MaxReadBytes - 2*MaxChangeBytes - 2*cellgate.Cells*smallGroupBytes
)

// entry is the kv.Tx of one log entry. It adds up the entry's size, and gathers its messages.
type entry struct {
	*machine
	kv.Tx
	at    cellgate.Stamp
	bytes int
	// known has the keys that have been read or put, which a read adds no more.
	known    map[string]bool
	messages []call
	// linked has the cells whose last group is counted in bytes.
	linked map[cellgate.Cell]bool
}

func (m *machine) newEntry(tx kv.Tx, at cellgate.Stamp) *entry {
	return &entry{machine: m, Tx: tx, at: at, known: map[string]bool{}, linked: map[cellgate.Cell]bool{}}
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

// keep takes a draft's changes and messages, and reports whether there was room. There always is, but for
// the large last groups that an earlier release left, until they are delivered.
func (e *entry) keep(d *draft) bool {
	for _, c := range d.messages {
		to := destination(c)
		if q := e.queues[to]; q.length > 0 && !e.linked[to] {
			if e.bytes+d.bytes > maxLinkingBytes {
				return false
			}
			last, err := e.Get(groupKey(to, q.last))
			if err != nil {
				d.unreadable = err
				return false
			}
			e.linked[to], e.bytes = true, e.bytes+len(last)
		}
	}
	d.store(e)
	for _, c := range d.messages {
		e.messages, e.bytes = append(e.messages, c), e.bytes+len(encode(nil, c.code))
	}
	return true
}
