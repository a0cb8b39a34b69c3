package rules

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// CaughtUp returns the marker of a cell that may be promoted. The lease is
// waited out here and not before open [wait-at-promoted]: a second failover
// could otherwise forget that the first old home may still be serving reads.
func CaughtUp(m *facts.Moment, r cell.Record) (marker cell.Mark, ok bool) {
	home, homeOK := m.FreshFrom(r, r.Plan.Home)
	standby, standbyOK := m.FreshFrom(r, r.Plan.Standby)
	source, sourceOK := m.FreshFrom(r, r.Plan.Source)
	homeMarked := homeOK && home.Marked          // [home-marker]
	standbyMarked := standbyOK && standby.Marked // [standby-marker]
	leaseOver := sourceOK && source.LeaseOver    // [lease-wait]
	return home.Last, homeMarked && standbyMarked && (leaseOver || sourceOK && givenBack(m, r))
}

// givenBack reports whether both of the pair have sealed, and so read no more [all-give-back]. A report
// from another process under the same name says nothing of the one that held a lease [give-back-boot].
func givenBack(m *facts.Moment, r cell.Record) bool {
	_, homeSealed := m.FreshFrom(r, r.Home)
	_, standbySealed := m.FreshFrom(r, r.Standby)
	return homeSealed && standbySealed
}

// Ready reports whether an open cell's standby is complete [serving-complete].
func Ready(m *facts.Moment, r cell.Record) bool {
	h := m.HomeReport(r)
	return h != nil && h.Ready
}
