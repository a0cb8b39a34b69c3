package store

import (
	"context"
	"errors"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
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

func (c copies) Survey(id cell.ID, aside bool, read func(audit.Surveyable) error) error {
	if aside {
		return c.engine.States().ReadAside(id, func(a *state.Aside) error { return read(a) })
	}
	view, err := c.engine.States().View(id)
	if err != nil {
		return err
	}
	return errors.Join(read(view), view.Close())
}

// A view that lacked one of these methods would be read whole, with no error.
var _ audit.SegmentedView = (*state.View)(nil)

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
