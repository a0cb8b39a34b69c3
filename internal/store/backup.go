package store

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// archived is the store as a backup.Store.
type archived struct{ copies }

func (a archived) View(id cell.ID) (backup.View, error) {
	view, err := a.engine.States().View(id)
	if err != nil {
		return nil, err
	}
	return view, nil
}

func (a archived) Cut(n uint64) {
	for _, w := range a.workers {
		w.do(func(time.Duration) { w.group.Cut(n) })
	}
}

func (a archived) Standstill(ctx context.Context, id cell.ID) (cell.Mark, uint64, error) {
	var applied cell.Mark
	var cut uint64
	if err := onWorkers(ctx, []*worker{a.workerOf(id)}, func(w *worker) { applied, cut = w.group.Standstill(id) }); err != nil {
		return cell.Mark{}, 0, err
	}
	return applied, cut, nil
}

func (a archived) Homes(ctx context.Context) ([cell.Count]bool, error) {
	var homes [cell.Count]bool
	err := onWorkers(ctx, a.workers, func(w *worker) {
		for id := range cell.Count {
			if a.workerOf(cell.ID(id)) == w {
				_, cut := w.group.Standstill(cell.ID(id))
				homes[id] = cut != 0
			}
		}
	})
	if err != nil {
		return [cell.Count]bool{}, err
	}
	return homes, nil
}

func (a archived) Tell(m msg.Message) {
	for id := range cell.AllMembers {
		a.net.Send(msg.To(id), m)
	}
}
