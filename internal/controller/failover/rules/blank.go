package rules

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A store on an empty disk accepts any reservation, and shows no lost record. So it is no witness, and
// counts as missing, until a leader that doubts nothing has vouched for it. A new site's stores begin so too,
// which carries the last leap across a change of sites. Names in brackets are those of spec/founding/sites.go.

// BlankBeside lists the stores that count as missing too [blankIsMissing]. There are none if no store is really
// missing, which is left to Forgetful, nor in a new cluster, where every disk is empty.
func (l *Leap) BlankBeside(missing []cell.NodeID) (ids []cell.NodeID) {
	for _, s := range l.Stores {
		if len(missing) > 0 && l.State.Started() && s.Blank() && !l.State.Excused(s.ID) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// Forgetful lists the blank stores that may have lost records, if they are at two sites. They may have been a pair, and the only
// ones to know of its writes. Their true folders may yet come back, so only an operator's recovery leaps meanwhile.
//
// A store is also blank while faults keep a leader from vouching for it. But the first lost move took the log of one of a
// known pair, which would show the move unless it had lost that log. See spec/founding/witness.go [twoBlankWait].
func (l *Leap) Forgetful() []cell.NodeID {
	if l.forgetful == nil {
		blank := l.atTwoSites(func(s *facts.Store) bool { return s.Blank() && (l.hasLostALog(s) || l.isEmptyThoughUsed(s)) })
		if blank != nil && !slices.ContainsFunc(l.Stores, l.hasLostALog) {
			blank = nil
		}
		l.forgetful = &blank
	}
	return *l.forgetful
}

func (l *Leap) isEmptyThoughUsed(s *facts.Store) bool {
	return slices.ContainsFunc(l.Records, func(r cell.Record) bool { return r.Names(s.ID) }) &&
		!slices.ContainsFunc(l.Records, func(r cell.Record) bool { return s.Report(r.Cell).Last.Position > 0 })
}

// atTwoSites lists the stores that match and are not excused, or none if they are all at one site.
func (l *Leap) atTwoSites(match func(*facts.Store) bool) (ids []cell.NodeID) {
	var sites cell.SiteSet
	for _, s := range l.Stores {
		if !l.State.Excused(s.ID) && match(s) {
			ids = append(ids, s.ID)
			sites.Add(s.Site)
		}
	}
	if sites.Count() < 2 {
		return nil
	}
	return ids
}

// hasLostALog reports whether a store has found its log damaged, or lacks the marker of a pair that a doubted record,
// or a store's later one, has it in. Members with no records cannot tell, and suspect any that is blank.
func (l *Leap) hasLostALog(s *facts.Store) bool {
	lacks := func(r cell.Record) bool { return r.HasStore(s.ID) && s.Report(r.Cell).Last.Less(r.Marker) }
	return s.LogDamaged() || s.Blank() && !l.State.Started() || s.Whole() && slices.ContainsFunc(l.Records, func(r cell.Record) bool {
		return l.State.Unconfirmed(r.Cell) && (lacks(r) || lacks(l.Held(r.Cell)))
	})
}

// Last returns the reservation that the records' epochs come from.
func (l *Leap) Last() msg.Reservation {
	last := msg.Reservation{History: l.History, Epoch: 1}
	for id := range l.Records {
		last.Epoch = max(last.Epoch, l.Records[id].Epoch/msg.LeapSpan*msg.LeapSpan)
	}
	return last
}

// Witnesses reports whether a store has been vouched for, and has saved a reservation or a later one.
func Witnesses(s *facts.Store, r msg.Reservation) bool {
	return !s.Blank() && s.Reserved().Epoch >= r.Epoch
}

// ToVouchFor lists the processes that are not vouched for, or are no witnesses of Last, and have saved the record of each pair that they are
// in [voucherNeedsRecord]. A leader must show afterwards that it still leads [leaderConfirms], and names their boots [voucherNamesBoot].
// A retired store must first have the leader's configuration, since new stores are used without its knowing.
func (l *Leap) ToVouchFor() (stores []cell.Proc) {
	last := l.Last()
	for _, s := range l.Stores {
		lacks := func(r cell.Record) bool {
			return l.MayBeOutdated(r) || l.Behind(r) || r.HasStore(s.ID) && s.Report(r.Cell).Epoch < r.Marker.Epoch
		}
		uninformed := l.State.Mode(s.ID) == meta.ModeRetired && !informed(l.Moment, s)
		if s.Up() && (!s.Vouched() || !Witnesses(s, last)) && !uninformed && !slices.ContainsFunc(l.Records, lacks) {
			stores = append(stores, s.Life())
		}
	}
	return stores
}
