package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A leap passes the epochs that lost records may have used. The known epochs alone cannot
// ensure that: members on a backup would repeat a leap which only a missing site saw. So the
// leader first reserves the epoch at the stores, as Paxos does a ballot. A store accepts
// only a reservation above its last, and keeps it on disk. The leap waits until every store
// outside one site has accepted, so any two leaps have a store in common, and the later is the higher.
//
// A reservation names its history, so a beat that shows it was also made after every earlier
// history had ended. See journal/bug-leap-on-a-wrong-clock.md.

const (
	// reserveEvery paces the asking of stores that have not accepted.
	reserveEvery = 50 * time.Millisecond
	// behindFor is longer than a sound leader can trail its followers.
	behindFor = time.Second
)

// SetHistory names the history of the members' log, once no earlier one has a quorum.
func (b *Coordinator) SetHistory(history uint64) { b.history = history }

// reservation returns what the next leap needs. It follows from the beats, so a new leader carries on.
func (b *Coordinator) reservation(state *State) msg.Reservation {
	var own, others, known cell.Epoch
	for _, s := range b.stores {
		if s.reserved.History == b.history {
			own = max(own, s.reserved.Epoch)
		} else {
			others = max(others, s.reserved.Epoch)
		}
	}
	for id := range b.records(state) {
		known = max(known, state.records[id].Epoch, b.cells[id].epoch)
	}
	// Reservations are multiples of the span, so that each leaves that much room for the one before.
	next := (max(known, others) + 2*msg.LeapSpan - 1) / msg.LeapSpan * msg.LeapSpan
	if !state.Started() && others == 0 && known <= 1 {
		next = 1 // No controller has been here.
	}
	return msg.Reservation{History: b.history, Epoch: max(own, next)}
}

func (d *round) reservation() msg.Reservation {
	if d.reserving == nil {
		d.reserving = new(d.Coordinator.reservation(d.state))
	}
	return *d.reserving
}

// mayBeOutdated reports whether a record may have successors that the members have lost.
func (d *round) mayBeOutdated(r cell.Record) bool {
	return r.Epoch == 0 || d.state.unconfirmed[r.Cell] || d.behind(r) && d.now-d.cells[r.Cell].epochAt >= behindFor
}

// wantedOfStores returns what a leader must ask of the stores before it can leap, or nil.
func (d *round) wantedOfStores() *msg.Reserve {
	if !slices.ContainsFunc(d.records(d.state), d.mayBeOutdated) {
		return nil
	}
	m := &msg.Reserve{Reservation: d.reservation()}
	for _, r := range d.records(d.state) {
		if d.mayBeOutdated(r) && d.unhalted(r.Cell) && d.leapsOnceHalted(r) {
			m.Halts = append(m.Halts, msg.Halt{Cell: r.Cell, Epoch: d.Held(r.Cell).Epoch})
		}
	}
	return m
}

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
	for _, s := range b.stores {
		if s.reserved != b.reserve.Reservation || b.reserve.Halts != nil {
			stores = append(stores, s.ID)
		}
	}
	return b.reserve, stores
}

// leap seals a cell in the reserved epoch.
func (d *round) leap(latest cell.Record) cell.Record {
	sealed := d.isolate(latest)
	sealed.Epoch = d.reservation().Epoch
	return sealed
}
