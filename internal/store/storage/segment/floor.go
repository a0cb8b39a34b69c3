package segment

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
)

// Floor is the cold rows beneath a set's segments. It is part of the set, so that whoever holds that sees each row once. It never changes.
type Floor struct {
	// End is the last entry whose rows are cold. Every segment lies above it.
	End cell.Position
	// Volumes counts those that have the rows, Digests is what they add to the state's, and Tables says which they have.
	Volumes int
	Digests integrity.Digests
	Tables  [integrity.LastTable + 1]bool
	// History is nil if no volume has been adopted. It lacks some of them only while inherited ones are being indexed.
	History *cold.History
}

var noFloor = new(Floor)

// Above returns those of some segments that lie above a floor's end. It may reuse their list.
func Above(names []Name, end cell.Position) []Name {
	return slices.DeleteFunc(names, func(n Name) bool { return n.To <= end })
}

// On returns the set on another floor, without the segments whose rows that has.
func (s *Set) On(f *Floor) *Set {
	return s.dir.newSet(s.Layout, f, slices.DeleteFunc(slices.Clone(s.segments), func(g *Segment) bool { return g.To <= f.End }), s.index)
}

// Beneath returns the set's floor.
func (s *Set) Beneath() *Floor { return s.floor }

// Floor names the cold rows as if they were one segment.
func (s *Set) Floor() Name { return Name{To: s.floor.End, Digest: s.floor.Digests.Total()} }

// Cold returns the volumes that have been adopted, or nil. It lasts as long as the set.
func (s *Set) Cold() *cold.History { return s.floor.History }

// Adopted counts them.
func (s *Set) Adopted() int {
	if h := s.Cold(); h != nil {
		return len(h.Volumes())
	}
	return 0
}

// ColdFiles returns the names of the files of their index.
func (s *Set) ColdFiles() []string {
	if h := s.Cold(); h != nil {
		return h.Index().Files()
	}
	return nil
}

// AuditCold audits that index, as it is on the disk. It calls rest between steps, and gives up with that function's error.
func (s *Set) AuditCold(rest func() error) error {
	if h := s.Cold(); h != nil {
		return h.Index().Audit(rest)
	}
	return nil
}
