package rules

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// CaughtUp returns the marker of a cell that may be promoted. The lease is
// waited out here and not before open [wait-at-promoted]: a second failover
// could otherwise forget that the first old home may still be serving reads.
func CaughtUp(m *facts.Moment, r cell.Record) (marker cell.Mark, ok bool) {
	home, homeOK := m.FreshFrom(r, r.Plan.Home)
	unmarked := func(p cell.Proc) bool {
		standby, ok := m.FreshFrom(r, p)
		return !ok || !standby.Marked
	}
	source, sourceOK := m.FreshFrom(r, r.Plan.Source)
	homeMarked := homeOK && home.Marked                                   // [home-marker]
	standbyMarked := !slices.ContainsFunc(r.Plan.Members()[1:], unmarked) // [standby-marker, each-marker]
	leaseOver := sourceOK && source.LeaseOver                             // [lease-wait]
	return home.Last, homeMarked && standbyMarked && (leaseOver || sourceOK && givenBack(m, r))
}

// givenBack reports whether every member has sealed, and so reads no more [all-give-back]. A report
// from another process under the same name says nothing of the one that held a lease [give-back-boot].
func givenBack(m *facts.Moment, r cell.Record) bool {
	return !slices.ContainsFunc(r.Members(), func(member cell.Proc) bool {
		_, sealed := m.FreshFrom(r, member)
		return !sealed
	})
}

// Ready reports whether an open cell's standby is complete [serving-complete].
func Ready(m *facts.Moment, r cell.Record) bool {
	h := m.HomeReport(r)
	return h != nil && h.Ready
}
