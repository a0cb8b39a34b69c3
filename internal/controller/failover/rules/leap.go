package rules

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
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
	// RecoverAfter is how long the stores' epochs must have stood still. Until
	// then a record of the lost controller may be passing between them.
	RecoverAfter = 3 * time.Second
	// behindFor is longer than a sound leader can trail its followers.
	behindFor = time.Second
	// unreservedLimit is above every leap that stores may hold from before there were reservations. That
	// leaves 2^32 leaps below 2^53, up to which JSON clients read integers exactly.
	unreservedLimit = 1 << 52
)

// Leap works out, for one moment, what members that may have lost records need before they move a cell.
type Leap struct {
	*facts.Moment
	// History is that of the members' log.
	History uint64
	// MayTrail says that records which the stores know of, and the state lacks, may yet come from that log.
	MayTrail bool
	// The rest is worked out when first needed.
	reserving                  *msg.Reservation
	forgetful                  *[]cell.NodeID
	hearsay                    *hearsay
	unproven, archiveKnowsMore *bool
}

// Reservation returns what the next leap needs. It follows from the beats, so a new leader carries on.
func (l *Leap) Reservation() msg.Reservation {
	if l.reserving == nil {
		l.reserving = &msg.Reservation{History: l.History, Epoch: l.epochToReserve()}
	}
	return *l.reserving
}

func (l *Leap) epochToReserve() cell.Epoch {
	var own, others cell.Epoch
	for _, s := range l.Stores {
		if s.Reserved().History == l.History {
			own = max(own, s.Reserved().Epoch)
		} else {
			others = max(others, s.Reserved().Epoch)
		}
	}
	known := l.highestToPass()
	switch {
	case !l.State.Started() && others == 0 && known <= 1:
		return max(own, 1) // No controller has been here.
	case own == 0 && others == 0:
		others = unreservedLimit
	}
	// Reservations are multiples of the span, so that each leaves that much room for the one before.
	return max(own, (max(known, others)+2*msg.LeapSpan-1)/msg.LeapSpan*msg.LeapSpan)
}

// highestToPass returns the highest known epoch among the cells that are to leap. Those that
// have leapt need no second reservation, unless a recovery is to leap them all.
func (l *Leap) highestToPass() cell.Epoch {
	var highest, doubted cell.Epoch
	recovers := false
	for id := range l.Records {
		r := &l.Records[id]
		known := max(r.Epoch, l.News(r.Cell).Epoch, l.Archived(r.Cell).Epoch)
		highest = max(highest, known)
		if l.MayBeOutdated(*r) {
			doubted, recovers = max(doubted, known), recovers || l.seemsLost(*r)
		}
	}
	if recovers {
		return highest
	}
	return doubted
}

// MayBeOutdated reports whether a record may have successors that the members have lost.
func (l *Leap) MayBeOutdated(r cell.Record) bool {
	return r.Epoch == 0 || l.State.Unconfirmed(r.Cell) || l.Behind(r) && l.Now-l.News(r.Cell).EpochAt >= behindFor
}

// WantedOfStores returns what a leader must ask of the stores before it can leap, or nil.
func (l *Leap) WantedOfStores() *msg.Reserve {
	if !slices.ContainsFunc(l.Records, l.MayBeOutdated) || !l.knowsReservations() {
		return nil
	}
	m := &msg.Reserve{Reservation: l.Reservation()}
	for _, r := range l.Records {
		// Only a leap ends a halt, and none would follow if the state merely caught up.
		if l.MayTrail && l.Behind(r) {
			continue
		}
		if l.MayBeOutdated(r) && l.Unhalted(r.Cell) && l.leapsOnceHalted(r) {
			m.Halts = append(m.Halts, msg.Halt{Cell: r.Cell, Epoch: l.Held(r.Cell).Epoch})
		}
	}
	return m
}

// knowsReservations reports whether a store has shown one, or two sites have shown none.
func (l *Leap) knowsReservations() bool {
	var heard cell.SiteSet
	for _, s := range l.Stores {
		if s.Reserved().Epoch != 0 {
			return true
		}
		if s.Whole() {
			heard.Add(s.Site)
		}
	}
	return heard.Count() >= 2
}

// Seal seals a cell in the reserved epoch.
func (l *Leap) Seal(latest cell.Record) cell.Record {
	sealed := Isolate(l.Moment, latest)
	sealed.Epoch = l.Reservation().Epoch
	return sealed
}
