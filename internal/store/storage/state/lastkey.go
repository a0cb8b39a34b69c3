package state

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
)

// A queue's keys rise, so the put of a new one would search the database in vain, at the home and at the standby.
// A state therefore remembers the last key there of each table in which it has looked for an absent row.

// lastKey is a table's last in the database, or nil if it has none.
type lastKey struct {
	table byte
	key   []byte
}

// pastLastKeyLocked reports whether that shows a key not to be in the database.
func (s *State) pastLastKeyLocked(key []byte) bool {
	for _, last := range s.mu.lastKeys {
		if last.table == byte(lead(key)) {
			return bytes.Compare(key, last.key) > 0
		}
	}
	return false
}

// learnLastKey looks a table's up, unless it is known.
func (s *State) learnLastKey(table byte) error {
	s.mu.Lock()
	seekers, known := s.mu.seekers, table == integrity.LastTable
	for _, last := range s.mu.lastKeys {
		known = known || last.table == table
	}
	s.mu.Unlock()
	if known {
		return nil
	}
	last := lastKey{table: table}
	err := s.withSeeker([]byte{table}, []byte{table + 1}, func(stored *pebble.Iterator) error {
		if stored != nil && stored.Last() {
			last.key = bytes.Clone(stored.Key())
		}
		return nil
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && s.mu.seekers == seekers {
		s.mu.lastKeys = append(s.mu.lastKeys, last)
	}
	return err
}
