package rules

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// AwaitsDisputant reports whether a fault has taken away one of a disputed pair. The cell then stays as it is:
// a failover would copy the other's state, right or wrong. One that restarts is compared again.
func AwaitsDisputant(m *facts.Moment, r cell.Record, why meta.Reason) bool {
	h := m.HomeReport(r)
	return h != nil && h.Disputed && why.Cause != "" && why.Cause != meta.CauseRestarted && m.State.Mode(why.Store) != meta.ModeRetired
}

// Undecided reports whether a cell's pair, which may have sealed, still has a dispute to settle. The next pair must
// then be the same two, since any other store would copy one side. It is settled once either is outvoted, emptied or retired.
func Undecided(m *facts.Moment, r cell.Record) bool {
	disputed := false
	for _, s := range [...]*facts.Store{m.Store(r.Home.Store), m.Store(r.Standby.Store)} {
		c := s.Report(r.Cell)
		if emptied := c.Boot != 0 && !s.HasCopy(r.Cell) && !c.Unsound; emptied || m.State.Mode(s.ID) == meta.ModeRetired {
			return false
		}
		disputed = disputed || c.Disputant && c.Epoch >= r.Marker.Epoch && s.Up()
	}
	return disputed
}

// DisputeBars reports whether an undecided dispute rules out a next pair.
func DisputeBars(m *facts.Moment, r cell.Record, home, standby *facts.Store) bool {
	inPair := func(s *facts.Store) bool { return s.ID == r.Home.Store || s.ID == r.Standby.Store }
	return Undecided(m, r) && (!inPair(home) || !inPair(standby))
}
