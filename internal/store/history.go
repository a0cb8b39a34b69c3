package store

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/history"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// historyRead is one that has ended.
type historyRead struct {
	replica.HistoryRead
	cell cell.ID
	err  error
}

// StartHistoryRead implements replica.Host.
func (w *worker) StartHistoryRead(id cell.ID, r replica.HistoryRead) bool {
	return w.fetcher.Start(r.Miss.(history.Miss), func(err error) { w.historyReadDone(historyRead{r, id, err}) })
}

func (w *worker) historyReadDone(r historyRead) {
	w.doneHistoryReads.add(r)
	w.poke()
}

func (w *worker) hearHistoryReads(now time.Duration) {
	for _, r := range w.doneHistoryReads.take() {
		if w.group.Holds(r.cell) {
			w.group.HistoryReadDone(now, r.cell, r.HistoryRead, r.err)
		} else {
			w.workerOf(r.cell).historyReadDone(r)
		}
	}
}
