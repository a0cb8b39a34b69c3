package rules

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// AwaitsDisputant reports whether a fault has taken away one of a pair whose digests differ. The cell then stays
// as it is, since no other pair would do. One that restarts is compared again.
func AwaitsDisputant(m *facts.Moment, r cell.Record, why meta.Reason) bool {
	h := m.HomeReport(r)
	return h != nil && h.Disputed && why.Cause != "" && why.Cause != meta.CauseRestarted && Undecided(m, r)
}

// Undecided reports whether a cell's pair, which may have sealed, have yet to agree on their digests, as after a migration.
// The next pair must then be the same two: any other store would copy one side, and no audit could tell if that is wrong.
// It ends once either has digests from the log, or the operator has emptied or retired one, or forces the cell.
func Undecided(m *facts.Moment, r cell.Record) bool {
	unconfirmed := false
	for _, member := range r.Members() {
		s := m.Store(member.Store)
		c := s.Report(r.Cell)
		if c.Boot != 0 && !c.Unsound && (!s.HasCopy(r.Cell) || !c.Unconfirmed) || m.State.Mode(s.ID) == meta.ModeRetired {
			return false
		}
		unconfirmed = unconfirmed || c.Unconfirmed && !c.Unsound && c.Epoch >= r.Marker.Epoch && s.Up()
	}
	return unconfirmed && !r.Forcing()
}

// DisputeBars reports whether an undecided dispute rules out a next pair.
func DisputeBars(m *facts.Moment, r cell.Record, home, standby *facts.Store) bool {
	return Undecided(m, r) && (!r.HasStore(home.ID) || !r.HasStore(standby.ID))
}
