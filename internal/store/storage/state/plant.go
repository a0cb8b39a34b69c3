package state

import (
	"errors"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/kv"
)

// WrongRow is a fault for Plant.
type WrongRow struct {
	// Value is what the key will have. If it is empty, the row goes missing.
	Key, Value []byte
	// Altered gives the row a checksum that does not fit. Otherwise it is a sound row that is stale or surplus.
	Altered bool
	// OnDisk puts it in a table whose blocks are sound. Otherwise it is only in memory.
	OnDisk bool
}

// Plant makes a row go wrong and leaves the digests as they are, as a bug or a fault of the hardware would.
// It is for the simulator, the drills and tests, on the goroutine that uses the copy.
func (s *State) Plant(w WrongRow) error {
	hash := integrity.Hash(w.Key, w.Value)
	if w.Altered {
		hash++
	}
	var p pair
	p.key, p.value, _ = addRow(nil, w.Key, w.Value, hash).Cut()
	if !w.OnDisk {
		s.plantInMemory(p)
		return nil
	}
	if err := s.useFlushed(); err != nil {
		return err
	}
	defer s.users.Done()
	s.flushing.Lock()
	defer s.flushing.Unlock()
	if s.layout().Seals(p.key) {
		g, err := s.segments().PlantRow(p.key, p.value)
		s.addSegment(g)
		return err
	}
	table := s.newTableWriter(flushLevel)
	if err := errors.Join(table.put(p.key, p.value), table.finish()); err != nil {
		return err
	}
	err := s.adopt(s.database(), new(trail), table.paths)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropSeekerLocked()
	s.mu.image, s.mu.lastKeys = nil, s.mu.lastKeys.with(p.key)
	return err
}

// plantInMemory harms the first place in which a read would look for the row.
func (s *State) plantInMemory(p pair) {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	hash := hashOf(p.key)
	_, buffered := s.mu.active.get(p.key, hash)
	switch {
	case buffered && len(p.value) == 0:
		s.mu.active.table[s.mu.active.slot(p.key, hash)] = 0
	case !buffered && s.mu.image != nil && s.folder.isResident(p.key[0]):
		s.mu.image = s.mu.image.update(kv.Changes{}.Add(p.key, p.value))
	case !buffered && s.mu.segments.Seals(p.key) && len(p.value) == 0:
		s.mu.segments.PlantInFilters(p.key)
	default:
		if s.mu.active == nil {
			s.mu.active = s.newBufferLocked()
		}
		b, sum := s.mu.active, s.mu.active.sum
		b.add([]change{changeOf(p)}, nil)
		b.sum = sum
		s.folder.buffered.Add(b.bytes - s.buffered.Swap(b.bytes))
	}
}

// HasBuffered reports whether a write buffer has a row, or its deletion. One that Plant has put there passes for an entry's.
func (s *State) HasBuffered(key []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, found := s.newerLocked(key, hashOf(key))
	return found
}
