package cell

import (
	"math"
	"slices"

	"github.com/ferrowise/cellgate/codec"
)

// maxLineage is how many copyings a Lineage goes back.
const maxLineage = 32

// Lineage says through which stores a state has come, oldest first. A whole snapshot
// brings its source's errors with it, so states with a common past are not independent.
// One that was built from the log, or from differences, has an empty Lineage.
type Lineage []Ancestor

// Ancestor is a store that held a state from the previous Ancestor's position until Through.
type Ancestor struct {
	Store   NodeID
	Through Position
}

// CopiedFrom returns the lineage of a snapshot at a position, from a store whose own state has this one.
func (l Lineage) CopiedFrom(store NodeID, at Position) Lineage {
	return append(slices.Clone(l[max(0, len(l)+1-maxLineage):]), Ancestor{store, at})
}

// HeldBy returns the lineage with the store that holds the state now, for Shared.
func (l Lineage) HeldBy(store NodeID) Lineage { return l.CopiedFrom(store, math.MaxUint64) }

// Shared returns the last position at which two states were one, or zero.
func (l Lineage) Shared(other Lineage) (last Position) {
	for i, a := range l {
		for j, b := range other {
			if end := min(a.Through, b.Through); a.Store == b.Store && end >= max(l.since(i), other.since(j)) {
				last = max(last, end)
			}
		}
	}
	return last
}

func (l Lineage) since(i int) Position {
	if i == 0 {
		return 0
	}
	return l[i-1].Through
}

// CodeLineage gives the layout of a Lineage.
func CodeLineage(c *codec.Coder, l *Lineage) {
	codec.Slice(c, (*[]Ancestor)(l), maxLineage, func(c *codec.Coder, a *Ancestor) {
		codec.Uint(c, &a.Store)
		codec.Uint(c, &a.Through)
	})
}
