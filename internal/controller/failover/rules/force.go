package rules

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A force is an operator's leave to reopen a cell on a log that the log source rule does not accept. It is one plan, which keeps
// exactly the record's Kept (salvage.go). If that fails the cell stays closed, and only an operator makes another.
// A force may lose writes. It never allows a second home.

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

// KeepsAll reports whether a way takes the whole log of a verified member, and so loses no acknowledged write. An operator
// who names a store has not asked to do without that, unless the member is one side of a dispute.
func (v *Salvager) KeepsAll(r cell.Record, w Salvage) bool {
	source, log := w.Source.Proc(r.Cell), w.Source.Report(r.Cell)
	return source.Boot != 0 && r.Has(source) && w.Kept == DataEnd(v.Moment, r, log) && !log.Unconfirmed
}

// Needless says why a forced plan should be given up: a verified member is back, and the cell can reopen without the loss.
func (v *Salvager) Needless(r cell.Record) meta.Reason {
	if !r.ForcedPlan() {
		return meta.Reason{}
	}
	for _, id := range cell.StoresOf(r.Members()) {
		s := v.Store(id)
		log := s.Report(r.Cell)
		if whole := (Salvage{s, s, DataEnd(v.Moment, r, log)}); s.Up() && log.Complete && v.KeepsAll(r, whole) && r.Kept.Less(whole.Kept) {
			return meta.CauseForced.At(id)
		}
	}
	return meta.Reason{}
}
