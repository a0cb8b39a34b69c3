package failover

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// reserveEvery paces the asking of stores that have not accepted a reservation.
const reserveEvery = 50 * time.Millisecond

// SetHistory names the history of the members' log, once no earlier one has a quorum.
func (b *Coordinator) SetHistory(history uint64) { b.history = history }

// SetMayTrail says whether records that the stores know of, and the state lacks, may yet come from the members' log.
func (b *Coordinator) SetMayTrail(may bool) { b.mayTrail = may }

// Reserve returns the leader's request, and the stores that are to be sent it now. Followers
// learn it from gossip and send it too, since the leader may not reach every store.
func (b *Coordinator) Reserve(now time.Duration) (m *msg.Reserve, stores []cell.NodeID) {
	if now-b.reserveAt > wantFor {
		b.reserve = nil
	}
	if b.reserve == nil || now < b.nextReserve {
		return nil, nil
	}
	b.nextReserve = now + reserveEvery
	for _, s := range b.heard.Stores {
		if s.Reserved() != b.reserve.Reservation || b.reserve.Halts != nil {
			stores = append(stores, s.ID)
		}
	}
	return b.reserve, stores
}

// ToVouchFor returns the stores that lack the last leap's reservation, or a leader's word for their disks, and may now be given both.
func (b *Coordinator) ToVouchFor(now time.Duration, state *State) (msg.Reservation, []cell.Proc) {
	leap := b.newRound(now, time.Time{}, state).leap
	return leap.Last(), leap.ToVouchFor()
}

// Witnesses reports whether a store has both.
func (b *Coordinator) Witnesses(state *State, id cell.NodeID) bool {
	return rules.Witnesses(b.heard.Store(id), (&rules.Leap{Moment: b.beside(state)}).Last())
}
