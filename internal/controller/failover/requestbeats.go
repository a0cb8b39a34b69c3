package failover

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file keeps a verdict on a store from resting on its site's aggregators. They may
// fail to pass its beats on, or pass on those of a store that reaches nobody else. So a
// member that has any doubt asks the store to beat directly.

const (
	// requestBeatsEvery paces the search, and requestBeatAgain the asking of one store.
	requestBeatsEvery, requestBeatAgain = 20 * time.Millisecond, time.Second
)

// RequestBeats returns the stores that are to be sent a BeatRequest.
func (b *Coordinator) RequestBeats(now time.Duration, state *State) (stores []cell.NodeID) {
	if now-b.beatsRequestedAt < requestBeatsEvery {
		return nil
	}
	b.beatsRequestedAt = now
	request := func(s *store) {
		if now >= s.requestBeatAt {
			s.requestBeatAt, stores = now+requestBeatAgain, append(stores, s.ID)
		}
	}
	for _, id := range b.detector.Doubted() {
		request(b.store(id))
	}
	// A home notices by itself that it is cut off. For a standby, its homes do.
	for _, r := range b.records(state) {
		if h := b.homeReport(r); h != nil && h.Standby.Quiet >= quietWithCut {
			if s := b.store(r.Standby.Store); b.detector.Aggregated(s.ID) && !b.Suspects(s.Site) {
				request(s)
			}
		}
	}
	return stores
}
