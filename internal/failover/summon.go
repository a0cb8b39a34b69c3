package failover

import (
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
)

// This file keeps a verdict on a store from resting on its site's aggregators. They may
// fail to pass its beats on, or pass on those of a store that reaches nobody else. So a
// member that has any doubt asks the store to beat directly.

const (
	// summonEvery paces the search, and summonAgain the asking of one store.
	summonEvery, summonAgain = 20 * time.Millisecond, time.Second
)

// Summon returns the stores that are to be sent a Summons.
func (b *Coordinator) Summon(now time.Duration, state *State) (stores []cell.NodeID) {
	if now-b.summonedAt < summonEvery {
		return nil
	}
	b.summonedAt = now
	summon := func(s *store) {
		if now >= s.summonAt {
			s.summonAt, stores = now+summonAgain, append(stores, s.ID)
		}
	}
	for _, id := range b.detector.Doubted() {
		summon(b.store(id))
	}
	// A home notices by itself that it is cut off. For a standby, its homes do.
	for _, r := range b.records(state) {
		if h := b.homeReport(r); h != nil && h.Standby.Quiet >= quietWithCut {
			if s := b.store(r.Standby.Store); b.detector.Aggregated(s.ID) && !b.Suspects(s.Site) {
				summon(s)
			}
		}
	}
	return stores
}
