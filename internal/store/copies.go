package store

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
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
	err := onWorkers(ctx, c.workers, func(w *worker) {
		for id := range cell.Count {
			if c.workerOf(cell.ID(id)) == w {
				marks[id] = w.group.Applied(cell.ID(id))
			}
		}
	})
	if err != nil {
		return [cell.Count]cell.Mark{}, err
	}
	return marks, nil
}

func (c copies) Entries(ctx context.Context, id cell.ID, after, last cell.Mark) ([]cell.Entry, error) {
	var entries []cell.Entry
	var readErr error
	read := func(w *worker) { entries, readErr = w.group.AppliedEntries(id, after, last) }
	if err := onWorkers(ctx, []*worker{c.workerOf(id)}, read); err != nil {
		return nil, err
	}
	return entries, readErr
}

// onWorkers runs f on some workers at once, and waits for them. After an error
// f may yet run.
func onWorkers(ctx context.Context, workers []*worker, f func(*worker)) error {
	done := make(chan struct{}, len(workers))
	for _, w := range workers {
		select {
		case w.tasks <- func(time.Duration) { f(w); done <- struct{}{} }:
			w.poke()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for range workers {
		select {
		case <-done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
