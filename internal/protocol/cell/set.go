package cell

import "github.com/ferrowise/cellgate/codec"

// Set is a set of cells.
type Set [Count / 64]uint64

// Has reports whether a cell is in the set.
func (s *Set) Has(id ID) bool { return s[id/64]&(1<<(id%64)) != 0 }

// Put adds a cell to the set, or takes it out.
func (s *Set) Put(id ID, in bool) {
	s[id/64] &^= 1 << (id % 64)
	if in {
		s[id/64] |= 1 << (id % 64)
	}
}

// CodeSet is a Set's layout.
func CodeSet(c *codec.Coder, s *Set) {
	for i := range s {
		codec.Uint(c, &s[i])
	}
}
