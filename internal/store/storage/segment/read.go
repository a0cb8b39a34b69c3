package segment

import (
	"bytes"
	"math"
	"slices"

	"github.com/ferrowise/cellgate/internal/sys/prefetch"
)

// These take keys that the Layout seals, and give rows in their stored form, unchecked. An empty one has been deleted, and hides any cold row.

// Prefetch has the processor fetch what RulesOut will need.
func (s *Set) Prefetch(key []byte) { s.prefetch(tagOf(key, s.Layout[key[0]])) }

func (s *Set) prefetch(sought tag) {
	for _, g := range s.loose {
		if f := g.filter.Load(); f != nil {
			prefetch.Value(f.line(sought))
		}
	}
}

// RulesOut reports whether what is in memory shows that a key is absent.
func (s *Set) RulesOut(key []byte) bool {
	if s.index != nil {
		return false
	}
	sought := tagOf(key, s.Layout[key[0]])
	s.prefetch(sought)
	for _, g := range s.loose {
		f := g.filter.Load()
		if f == nil {
			return false
		}
		if may, err := f.mayHave(sought); may || err != nil {
			return false
		}
	}
	return true
}

// Get returns a key's row, in memory of its own. If wary is set, it relies on nothing in memory that is not checked
// as it is used: neither the block cache, nor the segments' least and greatest keys.
func (s *Set) Get(key []byte, wary bool) (row []byte, found bool, err error) {
	err = s.scanLocated(tagOf(key, s.Layout[key[0]]), key, append(slices.Clip(key), 0), wary, func(_, stored []byte) bool {
		row, found = append(row, stored...), true
		return false
	})
	return row, found, err
}

// ScanRun is like Scan. In a numbered table it visits only the keys that differ from from in no more
// than their last byte, and so opens only the segments that have those.
func (s *Set) ScanRun(from, to []byte, visit func(key, stored []byte) bool) error {
	if s.Layout[from[0]] != numbered {
		return s.Scan(from, to, visit)
	}
	stem, greatest := from[:len(from)-1], byte(math.MaxUint8)
	switch {
	case !bytes.HasPrefix(to, stem):
		to = append(slices.Clip(stem), greatest, 0)
	case len(to) == len(from):
		greatest = to[len(stem)] - 1
	default:
		greatest = to[len(stem)]
	}
	return s.scanLocated(tagOf(from, numbered).withRun(from[len(stem)], greatest), from, to, false, func(key, stored []byte) bool {
		return len(key) != len(from) || visit(key, stored)
	})
}

// Scan visits the rows from from up to to, until visit returns false. It seeks in every segment.
func (s *Set) Scan(from, to []byte, visit func(key, stored []byte) bool) error {
	return scanNewest(s.overlapping(from, to), from, to, false, visit)
}

// ScanBulk is like Scan, and leaves the cache alone. A nil to is past the last key.
func (s *Set) ScanBulk(from, to []byte, visit func(key, stored []byte) bool) error {
	return scanNewest(s.overlapping(from, to), from, to, true, visit)
}

func (s *Set) overlapping(from, to []byte) (found []*Segment) {
	last := byte(math.MaxUint8)
	if to != nil {
		last = to[0]
	}
	if len(to) == 1 {
		last--
	}
	for _, g := range s.segments {
		if g.Holds(from[0], last) && g.overlaps(from, to) {
			found = append(found, g)
		}
	}
	return found
}

// scanLocated scans a range in the segments that may have the rows of a tag.
func (s *Set) scanLocated(sought tag, from, to []byte, wary bool, visit func(key, stored []byte) bool) error {
	found := make([]*Segment, 0, 8)
	add := func(g *Segment) {
		if g != nil && !slices.Contains(found, g) && (wary || g.overlaps(from, to)) {
			found = append(found, g)
		}
	}
	s.prefetch(sought)
	if x := s.index; x != nil {
		if err := x.locator.find(x.Pooled, sought, func(t tag) { add(s.slots[t.slot()]) }); err != nil {
			return x.Failed(err)
		}
	}
	for _, g := range s.loose {
		may, err := g.mayHave(sought, from, to, wary)
		if err != nil {
			return g.Failed(err)
		}
		if may {
			add(g)
		}
	}
	if len(found) == 0 {
		return nil
	}
	return scanNewest(found, from, to, wary, visit)
}

func (g *Segment) mayHave(sought tag, from, to []byte, wary bool) (may bool, err error) {
	if f := g.filter.Load(); f != nil {
		return f.mayHave(sought)
	}
	if wary || g.overlaps(from, to) {
		err = g.locator.find(g.Pooled, sought, func(tag) { may = true })
	}
	return may, err
}
