package segment

import (
	"bytes"
	"cmp"
	"errors"
	"github.com/ferrowise/cellgate/internal/store/storage/bloom"
)

// These make faults, as a bug or the hardware would, for the simulator, the drills and tests.

// PlantRow writes a segment again with one row changed, added or, if stored is empty, left out. Its
// digests stay as they were. The result is for With.
func (s *Set) PlantRow(key, stored []byte) (*Segment, error) {
	if len(s.segments) == 0 {
		return nil, errors.New("the state has no segment")
	}
	victim := s.segments[len(s.segments)-1]
	for _, g := range s.segments {
		_ = mergeRows([]*Segment{g}, key, nil, true, func(k, _ []byte, _ bool) bool { // Any segment will do.
			if bytes.Equal(k, key) {
				victim = g
			}
			return false
		})
	}
	if err := victim.Pin(); err != nil {
		return nil, err
	}
	w := s.NewWriter()
	defer w.Discard()
	if err := w.begin(nil); err != nil {
		return nil, err
	}
	copyRows := func(from, to []byte) (failure error) {
		err := mergeRows([]*Segment{victim}, from, to, true, func(key, stored []byte, _ bool) bool {
			failure = w.add(key, stored, 0)
			return failure == nil
		})
		return cmp.Or(err, failure)
	}
	err := copyRows(nil, key)
	if err == nil && len(stored) > 0 {
		err = w.add(key, stored, 0)
	}
	if err := cmp.Or(err, copyRows(append(bytes.Clone(key), 0), nil)); err != nil {
		return nil, err
	}
	w.tables = victim.tables
	g, err := w.seal(victim.From, victim.To)
	if err != nil {
		return nil, err
	}
	if err := w.draft.Publish(g.File, g.String()); err != nil {
		g.Release()
		return nil, err
	}
	return g, nil
}

// PlantInFilters clears a key's line in each filter.
func (s *Set) PlantInFilters(key []byte) {
	for _, g := range s.loose {
		if f := g.filter.Load(); f != nil {
			*f.line(tagOf(key, s.Layout[key[0]])) = bloom.Line{}
		}
	}
}
