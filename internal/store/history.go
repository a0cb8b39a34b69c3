package store

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/history"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// historyRead is one that has ended.
type historyRead struct {
	replica.HistoryRead
	cell cell.ID
	err  error
}

// StartHistoryRead implements replica.Host.
func (w *worker) StartHistoryRead(id cell.ID, r replica.HistoryRead) bool {
	start := w.fetcher.Start
	if r.Ahead {
		start = w.fetcher.StartAhead
	}
	return start(r.Miss.(history.Miss), func(err error) { w.historyReadDone(historyRead{r, id, err}) })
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

// startHistory follows the opening of the engine.
func (s *store) startHistory() {
	s.fetcher = history.NewFetcher()
	s.history = history.NewService(history.Store{States: s.engine.States(), Places: s.places, Log: s.node.Log, InBackup: s.uploader.FindVolume, Slowdown: s.slowdown, Home: func(id cell.ID) (cell.Epoch, bool) {
		route := s.controlPlane.route(id)
		return route.Epoch, route.Home == s.self.Store && route.State.Active()
	}})
}

// tendHistory has each worker take the steps that are due in its cells. One that a busy worker drops is only late.
func (s *store) tendHistory(ctx context.Context) {
	tend := task{run: func(now time.Duration, g *replica.Group) {
		for id := range cell.Count {
			if g.Holds(cell.ID(id)) {
				s.history.Tend(now, g, cell.ID(id))
			}
		}
	}}
	for clock.Sleep(ctx, s.history.TendInterval()) {
		for _, w := range s.workers {
			if w.inUse.Load() && s.node.ClusterVersion() >= version.V2 {
				w.do(tend)
			}
		}
	}
}

func (s *store) registerHistoryMetrics() {
	read := s.readings()
	read.Counter("history_volumes_built", "Volumes of cold history that this store has put in every place.", s.history.Built.Load)
	read.Counter("history_objects_mended", "Objects that a place had lost, altered or made unreadable, and that this store has written again.", s.history.Mended.Load)
	read.Counter("history_fetches", "Reads of cold rows that were not in memory.", s.fetcher.Fetches.Load)
	read.Counter("history_fetches_failed", "Those that no place answered in time, or that found the queue full.", s.fetcher.Failed.Load)
}
