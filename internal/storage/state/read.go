package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// firstKey is the least key that is not the engine's own.
var firstKey = []byte{1}

// recentShare of a store's memory is what each state may spend on recent values,
// beyond its budget: 1 MiB by default. Only homes read, so few states do.
const recentShare = 1536

// Get implements kv.Reader.
func (s *State) Get(key []byte) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	hash := hashOf(key)
	value, found := s.mu.active.get(key, hash)
	if !found {
		value, found = s.mu.frozen.get(key, hash)
	}
	if !found {
		value, found = s.mu.recent.get(key, hash)
	}
	switch {
	case len(value) > 0:
		return value, nil
	case found || s.mu.db == nil:
		return nil, nil
	}
	value, err := s.seekLocked(key)
	if err != nil {
		return nil, s.readFailed(err)
	}
	if len(value) > 0 {
		s.rememberLocked(key, value)
	}
	return value, nil
}

// rememberLocked saves the next Get of a key its walk through the levels. When
// the room is full it starts again: the keys that matter are soon back.
func (s *State) rememberLocked(key, value []byte) {
	if s.mu.recent == nil || s.mu.recent.bytes > s.folder.MemoryBytes/recentShare {
		s.mu.recent = new(buffer)
	}
	s.mu.recent.put(key, value)
}

// seekLocked looks a key up in the database. Unlike Pebble's Get it asks the
// filters of the bottom level, where most fresh idempotency keys are ruled out.
func (s *State) seekLocked(key []byte) (value []byte, err error) {
	if s.mu.seeker == nil {
		if s.mu.seeker, err = s.mu.db.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return nil, err
		}
	}
	if !s.mu.seeker.SeekPrefixGE(key) {
		return nil, s.mu.seeker.Error()
	}
	if value, err = s.mu.seeker.ValueAndErr(); err != nil {
		return nil, err
	}
	// The seeker may be closed in the background while the caller has the value.
	s.mu.value = append(s.mu.value[:0], value...)
	return s.mu.value, nil
}

// dropSeekerLocked lets go of the tables that the seeker has pinned.
func (s *State) dropSeekerLocked() {
	if s.mu.seeker != nil {
		_ = s.mu.seeker.Close() // Get has already returned any error.
		s.mu.seeker = nil
	}
}

// Scan implements kv.Reader.
func (s *State) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	var room [8]cursor
	var below *pebble.Iterator
	var err error
	s.scanning.Lock()
	defer s.scanning.Unlock()
	s.mu.Lock()
	cursors := s.mu.frozen.appendCursors(s.mu.active.appendCursors(room[:0], from, to), from, to)
	if s.mu.db != nil {
		below, err = iterate(s.mu.db, from, to)
	}
	s.mu.Unlock()
	if err == nil {
		err = scan(cursors, below, visit)
	}
	if err != nil {
		return s.readFailed(err)
	}
	return nil
}

// iterate opens an iterator over [from, to), or returns nil if that is empty.
func iterate(r pebble.Reader, from, to []byte) (*pebble.Iterator, error) {
	if bytes.Compare(from, firstKey) < 0 {
		from = firstKey
	}
	if bytes.Compare(from, to) >= 0 {
		return nil, nil
	}
	return r.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
}

// scan merges cursors, the newest first, over an iterator, which it closes.
func scan(cursors []cursor, below *pebble.Iterator, visit func(key, value []byte) bool) (err error) {
	if below != nil {
		defer func() { err = errors.Join(err, below.Close()) }()
	}
	stored := below != nil && below.First()
	for stored || len(cursors) > 0 {
		if !stored && below != nil && below.Error() != nil {
			return nil // Close returns it.
		}
		key, value := least(cursors)
		if stored && (key == nil || bytes.Compare(below.Key(), key) < 0) {
			key = below.Key()
			if value, err = below.ValueAndErr(); err != nil {
				return err
			}
		}
		if len(value) > 0 && !visit(key, value) {
			return nil
		}
		cursors = skip(cursors, key)
		if stored && bytes.Equal(below.Key(), key) {
			stored = below.Next()
		}
	}
	return nil
}

// least returns the least key under the cursors, with its newest value.
func least(cursors []cursor) (key, value []byte) {
	for i := range cursors {
		if c := &cursors[i]; key == nil || bytes.Compare(c.key(), key) < 0 {
			key, value = c.key(), c.buffer.value(c.rest[0])
		}
	}
	return key, value
}

// skip moves the cursors past key, and drops those that have ended.
func skip(cursors []cursor, key []byte) []cursor {
	for i := range cursors {
		if c := &cursors[i]; bytes.Equal(c.key(), key) {
			c.rest = c.rest[1:]
		}
	}
	return slices.DeleteFunc(cursors, cursor.ended)
}
