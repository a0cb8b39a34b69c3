package replica

import (
	"bytes"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// A state that has come from a disk or from another store may be wrong under good checksums. So until the
// sweep has compared a key, an answer that rests on it waits for an entry that has the standby check it.

// ask appends entries that only read some keys. They commit only if the standby has the same values. A key that
// an entry under way has changed is left to that entry's check.
func (h *home) ask(keys [][]byte) error {
	for len(keys) > 0 {
		for h.begin(); len(keys) > 0 && len(h.tx.reads) < maxAppendBytes; keys = keys[1:] {
			if _, err := h.tx.Get(keys[0]); err != nil {
				return err
			}
		}
		h.appendEntry()
		h.deferrable = 0
	}
	return nil
}

// keysOf lists the keys of an entry's reads.
func keysOf(reads kv.Changes) (keys [][]byte) {
	_ = reads.Each(func(key, _ []byte) { keys = append(keys, key) }) // The home made this list.
	return keys
}

// toCheck lists the keys of a batch's reads that the standby must agree on. A stored row may have gone wrong at any time,
// so only one that was swept and is still in the write buffer, as the log put it there, is left out.
func (h *home) toCheck(reads kv.Changes, fromBacklog bool) [][]byte {
	layers, layered := h.disk.(kv.Layered)
	return slices.DeleteFunc(keysOf(reads), func(key []byte) bool {
		return h.standbyFills || !fromBacklog && layered && bytes.Compare(key, h.unswept) < 0 && layers.GetNewer(key) != nil
	})
}

// mustVouch reports whether reads are checked. They cannot be while the standby has no whole state.
func (h *home) mustVouch() bool { return !sweptAll(h.unswept) && !h.standbyFills }

// vouch holds the answer to a read until the standby has agreed on the keys that it rests on.
func (h *home) vouch(to msg.Addr, reply *msg.Reply, w *witness) {
	if status := h.admit(); status != msg.Done {
		h.fail(to, reply.ID, status)
	} else if err := h.ask(w.keys); err != nil {
		h.fail(to, reply.ID, msg.Unavailable)
		h.discard(err)
	} else {
		h.waiters = append(h.waiters, waiter{position: h.log.last(), to: to, answer: reply, read: true})
		h.remember(w.ranges)
	}
}

// witness is a state that notes which of the keys that are read have not been swept.
type witness struct {
	*home
	keys [][]byte
	// ranges has the long scans among them.
	ranges []keyRange
}

func (w *witness) note(key []byte) {
	if bytes.Compare(key, w.unswept) >= 0 {
		w.keys = append(w.keys, bytes.Clone(key))
	}
}

// noting makes one of the disk's scans. A remembered range vouches only for the rows that a scan finds in it: the home may lack others.
func (w *witness) noting(scan func(from, to []byte, visit func(key, value []byte) bool) error, from, to []byte, visit func(key, value []byte) bool) error {
	var first, last []byte
	noted := len(w.keys)
	err := scan(from, to, func(key, value []byte) bool {
		if first == nil {
			first = bytes.Clone(key)
		}
		last = append(last[:0], key...)
		if !w.sweep.ahead.has(key) {
			w.note(key)
		}
		return visit(key, value)
	})
	if len(w.keys)-noted >= minRememberedRows {
		w.ranges = append(w.ranges, keyRange{first, last})
	}
	return err
}

func (w *witness) Get(key []byte) ([]byte, error) {
	w.note(key)
	return w.disk.Get(key)
}

// Scan also rests on the rows that it does not find, so it notes a scan key.
func (w *witness) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	visited := scanned{from: bytes.Clone(from), to: bytes.Clone(to)}
	err := w.noting(w.disk.Scan, from, to, func(key, value []byte) bool {
		more := visit(key, value)
		if !more {
			visited.to = append(bytes.Clone(key), 0)
		}
		return more
	})
	if err != nil || bytes.Compare(visited.to, w.unswept) <= 0 {
		return err
	}
	key, err := w.tx.renewed(visited.key())
	w.keys = append(w.keys, key)
	return err
}

// GetNewer implements kv.Layered. What it finds has come from the log, since the state was loaded.
func (w *witness) GetNewer(key []byte) []byte {
	if layers, ok := w.disk.(kv.Layered); ok {
		return layers.GetNewer(key)
	}
	return nil
}

// ScanOlder implements kv.Layered. Its caller knows which keys to expect, and so notices a lost row itself.
func (w *witness) ScanOlder(from, to []byte, visit func(key, value []byte) bool) error {
	if layers, ok := w.disk.(kv.Layered); ok {
		return w.noting(layers.ScanOlder, from, to, visit)
	}
	return w.noting(w.disk.Scan, from, to, visit)
}
