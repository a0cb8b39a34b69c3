package store

import (
	"context"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/verify/audit"
)

// copies is the store as an audit.Copies.
type copies struct{ *store }

func (c copies) View(id cell.ID) (audit.View, error) {
	view, err := c.engine.States().View(id)
	if err != nil {
		return nil, err
	}
	return view, nil
}

func (c copies) ScanAside(id cell.ID, from, to []byte, visit func(key, value []byte) bool) (cell.Mark, error) {
	return c.engine.States().ScanAside(id, from, to, visit)
}

func (c copies) Marks(ctx context.Context) ([cell.Count]cell.Mark, error) {
	var marks [cell.Count]cell.Mark
	if err := c.onEachCell(ctx, func(g *replica.Group, id cell.ID) { marks[id] = g.Applied(id) }); err != nil {
		return [cell.Count]cell.Mark{}, err
	}
	return marks, nil
}

// Entries reads the log on the caller's goroutine. Only if that fails does the cell's worker, which so meets any fault as usual.
func (c copies) Entries(ctx context.Context, id cell.ID, after, last cell.Mark) ([]cell.Entry, error) {
	var readErr error
	if err := c.onCell(ctx, id, func(g *replica.Group) { readErr = g.CheckApplied(id, after, last) }); err != nil {
		return nil, err
	} else if readErr != nil {
		return nil, readErr
	}
	entries := c.engine.ReadBetween(id, after, last)
	if len(entries) > 0 {
		return entries, nil
	}
	if err := c.onCell(ctx, id, func(g *replica.Group) { entries, readErr = g.AppliedEntries(id, after, last) }); err != nil {
		return nil, err
	}
	return entries, readErr
}
