package health

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file keeps a verdict on a store from resting on its site's aggregators. They may
// fail to pass its beats on, or pass on those of a store that reaches nobody else. So a
// member that has any doubt asks the store to beat directly.

// requestBeatAgain paces the asking of one store.
const requestBeatAgain = time.Second

// RequestBeats returns the stores that are to be sent a BeatRequest.
func (j *Judge) RequestBeats() (stores []cell.NodeID) {
	request := func(s *store) {
		if j.Now >= s.requestBeatAt {
			s.requestBeatAt, stores = j.Now+requestBeatAgain, append(stores, s.ID)
		}
	}
	for _, id := range j.detector.Doubted() {
		request(j.store(id))
	}
	// By an older configuration a store may have aggregators that this member no longer listens to.
	for _, s := range j.stores {
		if s.Revision() < j.Topology.Revision && !j.detector.Aggregated(s.ID) {
			request(s)
		}
	}
	// A home notices by itself that it is cut off. For a standby, its homes do.
	for _, r := range j.Records {
		if h := j.HomeReport(r); h != nil && h.Standby.Quiet >= QuietWithCut {
			if s := j.store(j.SlowerStandby(r)); j.detector.Aggregated(s.ID) && !j.detector.Suspects(s.Site) {
				request(s)
			}
		}
	}
	return stores
}
