package rules

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Members that have founded a new history cannot tell their disks from backups, so
// each record may have successors that they have lost. They mark every record
// unconfirmed, and move no such cell until the stores have shown that it is the
// newest. A pair acts only on a record that two sites have on disk, so the stores
// outside any one site are enough to show it.
//
// The list of those stores is as doubtful as the records. A retired store may have been added
// again, so it is waited for until it is retired again. For stores that the members'
// configuration lacks, see revision.go.

// MayConfirm reports whether an unconfirmed cell may leap, since no store can be acting
// on a lost record. A cell of which a store knows more is left to an operator.
func (l *Leap) MayConfirm(r cell.Record) bool { return !l.Unproven() && l.MayConfirmOnWord(r) }

// MayConfirmOnWord is MayConfirm, given an operator's word for what is Unproven.
func (l *Leap) MayConfirmOnWord(r cell.Record) bool {
	return !l.needsRecover(r) && l.leapsOnceHalted(r) && !l.Unhalted(r.Cell)
}

// Unreported lists the stores that are not excused, and have not told this member of their
// records since they accepted the reservation.
func (l *Leap) Unreported() []cell.NodeID {
	var ids []cell.NodeID
	for _, s := range l.Stores {
		if s.Reserved() != l.Reservation() && !l.State.Excused(s.ID) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// AwaitedStores lists the stores that are not excused, and are down or unreported.
func (l *Leap) AwaitedStores() []cell.NodeID {
	var ids []cell.NodeID
	for _, s := range l.Stores {
		if (!s.Up() || s.Reserved() != l.Reservation()) && !l.State.Excused(s.ID) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// AwaitedAndDown lists those of AwaitedStores that are not up.
func (l *Leap) AwaitedAndDown() []cell.NodeID {
	return slices.DeleteFunc(l.AwaitedStores(), func(id cell.NodeID) bool { return l.Store(id).Up() })
}

// seemsLost reports whether a store holds a successor or a rival of a record, or the only two that did may have forgotten it.
func (l *Leap) seemsLost(r cell.Record) bool {
	return l.Behind(r) || l.Rivalled(r) || l.State.Unconfirmed(r.Cell) && (l.Forgetful() != nil || l.GatewaysKnowMore() || l.ArchiveKnowsMore())
}

// AwaitsRecovery reports whether an operator has anything to recover.
func (l *Leap) AwaitsRecovery() bool { return slices.ContainsFunc(l.Records, l.seemsLost) }

// needsRecover reports whether only an operator's recovery may leap a cell: its
// latest record seems lost, or its failovers are held.
func (l *Leap) needsRecover(r cell.Record) bool {
	h := l.Hold(r)
	return l.seemsLost(r) || h != nil && h.Failover
}

// leapsOnceHalted reports whether nothing but a plan under way keeps a cell from its leap.
// A halt closes the cell until then, so it must not come sooner.
func (l *Leap) leapsOnceHalted(r cell.Record) bool {
	missing, still := l.MissingFor(r.Cell), l.Now-l.News(r.Cell).EpochAt >= RecoverAfter
	switch {
	case l.MayHideRecord(r, missing):
		return false
	case l.needsRecover(r):
		return missing == nil && still && l.AwaitsRecovery()
	case l.AwaitsGateways():
		return false
	}
	// A site that is only slow to report should not lose its cells.
	return r.Epoch != 0 && (missing == nil || still)
}

// Unhalted reports whether the stores hold a plan that may have been promoted, and one of its
// pair would still take the outcome. A member that was left behind may yet send them that [leap-halts].
//
// If the state has that promotion, the outcome may yet have been another plan, which would serve jointly
// with the old pair. So one of the old pair must be out of it too [leap-halts-old].
func (l *Leap) Unhalted(id cell.ID) bool {
	held := l.Held(id)
	takesRecords := func(p cell.Proc) bool {
		_, ok := l.FreshFrom(held, p)
		return ok && !l.halted(id, p.Store) && l.Store(p.Store).Reserved() == l.Reservation()
	}
	isOut := func(p cell.Proc) bool { return !l.mayBack(id, p) }
	if held.State == cell.CatchingUp && held.Epoch == l.State.Record(id).Marker.Epoch && !slices.ContainsFunc(held.Members(), isOut) {
		return true
	}
	return l.mayBePromoted(held, l.Unreported()) && slices.ContainsFunc(held.Plan.Members(), takesRecords)
}

// halted reports whether a store's copy takes no record short of this leap. An earlier one may be lost too [halt-lasts].
func (l *Leap) halted(id cell.ID, store cell.NodeID) bool {
	report := l.Store(store).Report(id)
	return report.Halted && (report.HaltedUntil == 0 || report.HaltedUntil >= l.Reservation().Epoch)
}

// mayBack reports whether a member of a pair could still take a lost plan, and let that serve jointly.
func (l *Leap) mayBack(id cell.ID, p cell.Proc) bool {
	s := l.Store(p.Store)
	unreported := s.Reserved() != l.Reservation()
	return p.Boot != 0 && (unreported && !l.State.Excused(s.ID) || !unreported && s.Proc(id) == p && !l.halted(id, s.ID))
}

// MissingFor lists the stores that may hold a record of the cell which this member has not seen.
func (l *Leap) MissingFor(id cell.ID) []cell.NodeID {
	missing := append(l.Unreported(), l.Unseen(id)...)
	slices.Sort(missing)
	return slices.Compact(missing)
}

// MayHideLeap reports whether an earlier history could have reserved or used epochs without
// any but the missing stores' knowing.
func (l *Leap) MayHideLeap(missing []cell.NodeID) bool {
	var away, heard cell.SiteSet
	blank := l.BlankBeside(missing)
	for _, s := range l.Stores {
		if slices.Contains(missing, s.ID) || slices.Contains(blank, s.ID) {
			away.Add(s.Site)
		} else if s.Reserved() == l.Reservation() {
			heard.Add(s.Site)
		}
	}
	return away.Count() > 1 || heard.Count() < 2 || l.MayLackStores()
}

// MayHideRecord reports whether the missing stores could hold a successor or a rival of r that
// has had an effect, or can yet have one.
func (l *Leap) MayHideRecord(r cell.Record, missing []cell.NodeID) bool {
	// One store that knows of a promotion is enough to open the cell with the other.
	return l.MayHideLeap(missing) || slices.ContainsFunc(l.promotable(r, missing), func(p cell.Plan) bool {
		return slices.ContainsFunc(missing, p.HasStore)
	})
}

// promotable lists the plans that may have been promoted without the state's knowing:
// r's own, and one that r gave up, unless a store has shown that r was committed.
func (l *Leap) promotable(r cell.Record, missing []cell.NodeID) (plans []cell.Plan) {
	if l.mayBePromoted(r, missing) {
		plans = append(plans, r.Plan)
	}
	if held := l.Held(r.Cell); held.Epoch == l.State.From(r.Cell) && held.Epoch != r.Marker.Epoch && l.mayBePromoted(held, missing) {
		plans = append(plans, held.Plan)
	}
	return plans
}

// mayBePromoted reports whether r is a plan whose marker may have been on all of its disks.
// A store that has restarted cannot show that it never had it [leap-boot].
func (l *Leap) mayBePromoted(r cell.Record, missing []cell.NodeID) bool {
	mayHaveMarker := func(p cell.Proc) bool {
		s := l.Store(p.Store)
		return slices.Contains(missing, s.ID) || s.Proc(r.Cell) != p || s.Report(r.Cell).Last.Epoch == r.Epoch
	}
	return r.State == cell.CatchingUp && mayHaveMarker(r.Plan.Home) && mayHaveMarker(r.Plan.Standby) && (r.Plan.Second.Store == 0 || mayHaveMarker(r.Plan.Second))
}
