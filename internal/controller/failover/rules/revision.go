package rules

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A member's list of stores comes from its own configuration, which may be older than the
// cluster's: it missed a rollout, or its machine came back from a backup. Four rules cover that.
//
//  1. A store gets its first copy only once three members, and stores at two sites, have a
//     configuration that lists it.
//  2. So any quorum has a member that lists every store in the state. A leader that does not
//     leaves those stores' cells and the placement alone, and yields to one that does.
//  3. And members on a backup hear of the later configuration from the stores outside any one
//     site. They make no leap until they have it.
//  4. A later configuration may have taken a site from a region. A leader that has heard of one gives
//     no region's cell a copy on another store, and yields to a member that has it.

// Outdated reports whether rule 2, 3 or 4 would keep this member from a leader's work.
func Outdated(m *facts.Moment) bool {
	leaps := !m.State.Started() || slices.ContainsFunc(m.Records, func(r cell.Record) bool { return m.State.Unconfirmed(r.Cell) })
	return m.LacksStores() || m.DoubtsRegions() || leaps && m.LaterRevision() != nil
}

// Admitted reports whether a store has passed rule 1. A record that names it shows that as well as
// the settings do, which lack it if they are a backup's, or if a failover took it unasked.
func Admitted(m *facts.Moment, store cell.NodeID) bool {
	if m.State.Added(store) {
		return true
	}
	for id := range m.Records {
		if r := &m.Records[id]; r.Names(store) || m.News(r.Cell).Record.Names(store) {
			return true
		}
	}
	return false
}

// RolledOut is rule 1. The stores that count are those which an older configuration lists too [newStoreCounts].
// Members on a backup can be told not to wait for a retired one, so it counts only if it is being added
// again [retiredStoreCounts, retiredSiteCounts]. The names in brackets are those of spec/founding/newstore.go.
func RolledOut(m *facts.Moment, adding ...cell.NodeID) bool {
	var current, lagging cell.SiteSet
	for _, s := range m.Stores {
		switch hasFile := s.Revision() >= m.Topology.Revision; {
		case !hasFile && s.Up():
			lagging.Add(s.Site)
		case hasFile && Admitted(m, s.ID) && (!m.State.Excused(s.ID) || slices.Contains(adding, s.ID)):
			current.Add(s.Site)
		}
	}
	return 1+m.PeersUpToDate() >= cell.Quorum && (current&^lagging).Count() >= 2
}
