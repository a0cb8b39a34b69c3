package replica

import (
	"errors"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Why AppliedEntries has none to give, besides ErrTrimmed.
var (
	ErrNotApplied = errors.New("the copy has not applied that far")
	ErrNotInLog   = errors.New("the copy's log does not hold that entry")
)

// Applied returns the last entry in the state of one of the group's copies.
func (g *Group) Applied(id cell.ID) cell.Mark { return g.copies[id].applied }

// AppliedEntries returns the next few of the entries above after and through
// last, once the copy has applied them all. It changes nothing, but may wait for the disk.
func (g *Group) AppliedEntries(id cell.ID, after, last cell.Mark) ([]cell.Entry, error) {
	if err := g.CheckApplied(id, after, last); err != nil {
		return nil, err
	}
	entries, err := g.copies[id].log.read(after.Position+1, last.Position, maxApplyBytes)
	return slices.Clone(entries), err
}

// CheckApplied says why AppliedEntries would have none. It reads nothing.
func (g *Group) CheckApplied(id cell.ID, after, last cell.Mark) error {
	switch c := g.copies[id]; {
	case min(c.applied.Position, c.log.durable) < last.Position:
		return ErrNotApplied
	case after.Position < c.log.span.Beneath.Position:
		return ErrTrimmed
	case after.Position >= last.Position || !c.log.span.Contains(after) || !c.log.span.Contains(last):
		return ErrNotInLog
	}
	return nil
}
