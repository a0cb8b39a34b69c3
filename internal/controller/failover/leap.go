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
// history had ended. See journal/bugs/leap-on-a-wrong-clock.md.

const (
	// reserveEvery paces the asking of stores that have not accepted.
	reserveEvery = 50 * time.Millisecond
	// behindFor is longer than a sound leader can trail its followers.
	behindFor = time.Second
	// unreservedLimit is above every leap that stores may hold from before there were reservations. That
	// leaves 2^32 leaps below 2^53, up to which JSON clients read integers exactly.
	unreservedLimit = 1 << 52
)

// SetHistory names the history of the members' log, once no earlier one has a quorum.
func (b *Coordinator) SetHistory(history uint64) { b.history = history }

// SetMayTrail says whether records that the stores know of, and the state lacks, may yet come from the members' log.
func (b *Coordinator) SetMayTrail(may bool) { b.mayTrail = may }

// reservation returns what the next leap needs. It follows from the beats, so a new leader carries on.
func (d *round) reservation() msg.Reservation {
	if d.reserving == nil {
		d.reserving = &msg.Reservation{History: d.history, Epoch: d.epochToReserve()}
	}
	return *d.reserving
}

func (d *round) epochToReserve() cell.Epoch {
	var own, others cell.Epoch
	for _, s := range d.stores {
		if s.reserved.History == d.history {
			own = max(own, s.reserved.Epoch)
		} else {
			others = max(others, s.reserved.Epoch)
		}
	}
	known := d.highestToPass()
	switch {
	case !d.state.Started() && others == 0 && known <= 1:
		return max(own, 1) // No controller has been here.
	case own == 0 && others == 0:
		others = unreservedLimit
	}
	// Reservations are multiples of the span, so that each leaves that much room for the one before.
	return max(own, (max(known, others)+2*msg.LeapSpan-1)/msg.LeapSpan*msg.LeapSpan)
}

// highestToPass returns the highest known epoch among the cells that are to leap. Those that
// have leapt need no second reservation, unless a recovery is to leap them all.
func (d *round) highestToPass() cell.Epoch {
	var highest, doubted cell.Epoch
	recovers := false
	for id := range d.records(d.state) {
		r := &d.state.records[id]
		known := max(r.Epoch, d.cells[id].epoch)
		highest = max(highest, known)
		if d.mayBeOutdated(*r) {
			doubted, recovers = max(doubted, known), recovers || d.behind(*r) || d.rivalled(d.state, *r)
		}
	}
	if recovers {
		return highest
	}
	return doubted
}

// mayBeOutdated reports whether a record may have successors that the members have lost.
func (d *round) mayBeOutdated(r cell.Record) bool {
	return r.Epoch == 0 || d.state.unconfirmed[r.Cell] || d.behind(r) && d.now-d.cells[r.Cell].epochAt >= behindFor
}

// wantedOfStores returns what a leader must ask of the stores before it can leap, or nil.
func (d *round) wantedOfStores() *msg.Reserve {
	if !slices.ContainsFunc(d.records(d.state), d.mayBeOutdated) || !d.knowsReservations() {
		return nil
	}
	m := &msg.Reserve{Reservation: d.reservation()}
	for _, r := range d.records(d.state) {
		// Only a leap ends a halt, and none would follow if the state merely caught up.
		if d.mayTrail && d.behind(r) {
			continue
		}
		if d.mayBeOutdated(r) && d.unhalted(r.Cell) && d.leapsOnceHalted(r) {
			m.Halts = append(m.Halts, msg.Halt{Cell: r.Cell, Epoch: d.Held(r.Cell).Epoch})
		}
	}
	return m
}

// knowsReservations reports whether a store has shown one, or two sites have shown none.
func (d *round) knowsReservations() bool {
	var heard siteSet
	for _, s := range d.stores {
		if s.reserved.Epoch != 0 {
			return true
		}
		if s.whole {
			heard.add(s.Site)
		}
	}
	return heard.count() >= 2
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
