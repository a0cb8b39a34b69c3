package backfill

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
)

// maybeStartHelper has the cell's other copy send some of the large segments of a snapshot that is sharing them.
// Nothing waits for a helper. What it has not finished when the fetch has done the rest comes with the next snapshot.
func (f *fetch) maybeStartHelper(shared *state.Snapshot) {
	if !shared.IsSharing() || f.leader != nil {
		return
	}
	s := f.service
	s.mu.Lock()
	defer s.mu.Unlock()
	from := s.mu.others[f.cell].besides(f.from)
	if f.helper != nil || from == 0 {
		return
	}
	h := newFetch(s, f.cell, from, f.order)
	h.ctx, f.stopHelper = context.WithCancel(f.ctx)
	h.leader, h.large, h.least, f.helper = f, true, 1, h
	snapshot := shared.NewHelper()
	s.workers.Go(func() {
		defer snapshot.Discard()
		ticks := time.NewTicker(tick)
		defer ticks.Stop()
		if err := h.pull(snapshot, ticks.C); err != nil && h.ctx.Err() == nil {
			s.log.Warn("could not fetch segments from a second copy", "cell", f.cell, "from", from, "error", err)
		}
	})
}

// otherCopies has the other stores that hold a cell, and zero for none.
type otherCopies [4]cell.NodeID

func (c otherCopies) besides(source cell.NodeID) cell.NodeID {
	for _, store := range c {
		if store != 0 && store != source {
			return store
		}
	}
	return 0
}

// Learned tells where a cell's copies are. self is this store.
func (s *Service) Learned(r cell.Record, self cell.NodeID) {
	others := otherCopies{r.Home.Store, r.Standby.Store, r.Second.Store, r.Spare}
	for i, store := range others {
		if store == self {
			others[i] = 0
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.others[r.Cell] = others
}
