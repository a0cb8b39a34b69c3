package backfill

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
)

// retryRoomTicks follow a copy that did not fit, before it is tried again. That is well
// within state.RefusalLasts, so a refusal stands for as long as the copy is wanted.
const retryRoomTicks = int(10 * time.Second / tick)

// Refused reports whether the store has no room to be a cell's spare. It must then
// take none of the cell's log: without a state to apply it to, that could only grow.
func (s *Service) Refused(id cell.ID) bool {
	if s.engine.Room().Exhausted() {
		return true
	}
	at := s.refusedAt[id].Load()
	return at != nil && time.Since(*at) < state.RefusalLasts
}

// mustLetGo reports whether the offer has to end for the sake of the disk. A snapshot
// takes no room at first, but keeps the tables that its state has since replaced. The
// fetch then asks for another, and keeps the tables that are in both.
func (o *offer) mustLetGo() bool {
	r := o.service.engine.Room()
	return o.export != nil && r.Free < r.Reserve() && r.Free+r.Reserve()/8 < o.freeAtFirst
}
