package rules

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A force is an operator's leave to reopen a cell on a log that the log source rule does not accept, provided that
// it reaches the record's Kept. It stands until a plan is promoted or the operator ends it. Each plan takes the most
// that the stores which are up then hold between them (salvage.go), and a verified member that returns in
// time is taken instead. A force may lose writes. It never allows a second home.

// Fences reports whether a sealed report shows that a member of the pair can no longer act [force-fence]. It must come from
// the process that was paired. Any other may be on a new machine, even with a copy of the folder, while the old one runs on.
func Fences(m *facts.Moment, r cell.Record, member cell.Proc) bool {
	report, sealed := m.Fresh(r, member.Store)
	return sealed && (report.Boot == member.Boot || m.Store(member.Store).Life() == member)
}

// Salvager works out what a force could keep.
type Salvager struct {
	*facts.Moment
	// MayFollow reports whether a store is worth trying as next home, with a log source.
	MayFollow func(r cell.Record, source cell.Proc, s *facts.Store) bool
}

// Standing returns the best way that a standing force allows, whose source is nobody if there is none.
func (v *Salvager) Standing(r cell.Record) Salvage {
	named := v.State.ForceOf(r.Cell, r.Forced).Onto
	if s := v.Store(named); s.Up() && s.Report(r.Cell).Boot == 0 {
		named = 0 // It holds nothing, and so does not report. Any copy keeps as much.
	}
	_, goesBack := r.LostTo(r.Kept)
	allowed := func(w Salvage) bool {
		_, lost := r.LostTo(w.Kept)
		// Another copy stands in for a named one that has relayed its log.
		asked := named == 0 || w.Source.ID == named || w.Kept == r.Kept || v.KeepsAll(r, w)
		return asked && !v.KeepsLess(r, w.Kept, r.Kept) && (goesBack || !lost)
	}
	if way := v.Best(r, allowed); way.Source != facts.Nobody {
		return way
	}
	// The force may have accepted a state alone, whose tail others have since come to reach, and which it may not take.
	return v.bestOf(r, statesAlone(r, v.Stores), func(w Salvage) bool { return (named == 0 || w.Source.ID == named) && allowed(w) })
}

// KeepsAll reports whether a way takes the whole log of a verified member, and so loses no acknowledged write. An operator
// who names a store has not asked to do without that, unless the member is one side of a dispute.
func (v *Salvager) KeepsAll(r cell.Record, w Salvage) bool {
	source, log := w.Source.Proc(r.Cell), w.Source.Report(r.Cell)
	return source.Boot != 0 && (source == r.Home || source == r.Standby) && w.Kept == log.Last && !log.Unconfirmed
}

// Outdone says why a forced plan should give way: a store has come up with more than it keeps.
func (v *Salvager) Outdone(r cell.Record) meta.Reason {
	if !r.ForcedPlan() {
		return meta.Reason{}
	}
	if way := v.Standing(r); way.Source != facts.Nobody && v.KeepsLess(r, r.Kept, way.Kept) {
		return meta.CauseForced.At(way.Source.ID)
	}
	return meta.Reason{}
}
