package rules

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A store that has restarted may be on an old folder, or be one that was retired and never heard of its successors.
// Beside a silent store that looks just like a power cut, so only an operator can say that nothing is hidden.
// Names in brackets are those of spec/founding/witness.go and newstore.go.

// Unproven reports whether nothing shows a loss, but a store or a backup that could is out of reach, or there is no backup.
func (l *Leap) Unproven() bool {
	if l.unproven == nil {
		l.unproven = new(l.RestartedBesideSilent() != nil || l.AwaitsArchive() || l.LacksArchive())
	}
	return *l.unproven
}

// RestartedBesideSilent lists the stores that have restarted, if one at another site is silent [restartedIsMissing].
func (l *Leap) RestartedBesideSilent() (restarted []cell.NodeID) {
	if !l.State.InDoubt() {
		return nil
	}
	var sites cell.SiteSet
	silent := l.Silent()
	for _, s := range l.Stores {
		if slices.Contains(silent, s.ID) {
			sites.Add(s.Site)
		} else if s.Whole() && !l.keptRunning(s) {
			sites.Add(s.Site)
			restarted = append(restarted, s.ID)
		}
	}
	if silent == nil || sites.Count() < 2 {
		return nil
	}
	return restarted
}

// Silent lists the stores that have not accepted the reservation. One that is retired counts while a doubted
// record has it in the pair, since the first of any lost moves took the log of one of those [retiredAreSilent].
func (l *Leap) Silent() (ids []cell.NodeID) {
	for _, s := range l.Stores {
		paired := func(r cell.Record) bool { return l.State.Unconfirmed(r.Cell) && r.HasStore(s.ID) }
		if s.Reserved() != l.Reservation() && (l.State.Mode(s.ID) != meta.ModeRetired || slices.ContainsFunc(l.Records, paired)) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// keptRunning reports whether a controller that doubted nothing has known a store's present process: it has vouched for that,
// or made a record that names it. The store then has every record since that it has acted on.
func (l *Leap) keptRunning(s *facts.Store) bool {
	return s.Vouched() || s.Whole() && slices.ContainsFunc(l.Records, func(r cell.Record) bool {
		return l.State.Unconfirmed(r.Cell) && r.Has(s.Life())
	})
}

// pairMayBeOld reports whether two sites each have a store that is not known to have kept running [twoMayBeOld].
func (l *Leap) pairMayBeOld() bool {
	return l.atTwoSites(func(s *facts.Store) bool { return !l.keptRunning(s) }) != nil
}
