package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// firstKey is the least key that is not the engine's own.
var firstKey = []byte{1}

// Get implements kv.Reader.
func (s *State) Get(key []byte) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	hash := hashOf(key)
	if value, found := s.newerLocked(key, hash); found || s.mu.db == nil {
		return value, nil
	}
	if s.mu.image != nil && lead(key) == uint32(s.folder.Resident) {
		return s.mu.image.get(key, hash), nil
	}
	value, err := s.seekLocked(key)
	if err != nil {
		return nil, s.readFailed(err)
	}
	return value, nil
}

// GetNewer implements kv.Layered.
func (s *State) GetNewer(key []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	value, _ := s.newerLocked(key, hashOf(key))
	return value
}

// newerLocked looks in the buffers. A key that was deleted is found, and nil.
func (s *State) newerLocked(key []byte, hash uint32) (value []byte, found bool) {
	if value, found = s.mu.active.get(key, hash); !found {
		value, found = s.mu.frozen.get(key, hash)
	}
	if len(value) == 0 {
		return nil, found
	}
	return value, true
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
	s.mu.Lock()
	active, frozen := s.mu.active, s.mu.frozen
	s.mu.Unlock()
	// If these are flushed meanwhile, the database only repeats them.
	return s.scanBeneath(overlay(active.between(from, to), frozen.between(from, to)), from, to, visit)
}

// ScanOlder implements kv.Layered.
func (s *State) ScanOlder(from, to []byte, visit func(key, value []byte) bool) error {
	return s.scanBeneath(nil, from, to, visit)
}

func (s *State) scanBeneath(newer []pair, from, to []byte, visit func(key, value []byte) bool) (err error) {
	s.scanning.Lock()
	defer s.scanning.Unlock()
	var stored *pebble.Iterator
	if db := s.database(); db != nil {
		stored, err = iterate(db, from, to)
	}
	if err == nil {
		err = scan(newer, stored, visit)
	}
	if err != nil {
		return s.readFailed(err)
	}
	return nil
}

// overlay merges two lists that are in order of key. The first one's values win.
func overlay(newer, older []pair) []pair {
	all := append(newer, older...) //nolint:gocritic // newer is not used again.
	slices.SortStableFunc(all, func(x, y pair) int { return bytes.Compare(x.key, y.key) })
	return slices.CompactFunc(all, func(x, y pair) bool { return bytes.Equal(x.key, y.key) })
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

// scan visits pairs over an iterator, which may be nil, and closes that.
func scan(newer []pair, stored *pebble.Iterator, visit func(key, value []byte) bool) (err error) {
	if stored != nil {
		defer func() { err = errors.Join(err, stored.Close()) }()
	}
	for more := stored != nil && stored.First(); more || len(newer) > 0; {
		if !more && stored != nil && stored.Error() != nil {
			return nil // Close returns it.
		}
		var p pair
		if len(newer) > 0 && (!more || bytes.Compare(newer[0].key, stored.Key()) <= 0) {
			p, newer = newer[0], newer[1:]
		} else {
			p.key = stored.Key()
			if p.value, err = stored.ValueAndErr(); err != nil {
				return err
			}
		}
		if len(p.value) > 0 && !visit(p.key, p.value) {
			return nil
		}
		if more && bytes.Equal(stored.Key(), p.key) {
			more = stored.Next()
		}
	}
	return nil
}
