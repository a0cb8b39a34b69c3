package rules

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A member's list of stores may be older than the cluster's: the roster has yet to reach it, or its machine came back
// from a backup, or the CA has signed no roster yet, as before `upgrade finalize`. Four rules cover that.
//
//  1. A store gets its first copy only once three members, and every store outside one site that is not
//     gone for good, have a configuration that lists it.
//  2. So any quorum has a member that lists every store in the state. A leader that does not
//     leaves those stores' cells and the placement alone, and yields to one that does.
//  3. And members on a backup, which leap only on the word of two sites, hear of the later configuration
//     whichever stores are retired meanwhile. They make no leap until they have it, nor on a fork of it.
//  4. A later configuration may have taken a site from a region. A leader that has heard of one gives
//     no region's cell a copy on another store, and yields to a member that has it.

// Outdated reports whether rule 2, 3 or 4 would keep this member from a leader's work.
func Outdated(m *facts.Moment) bool {
	leaps := !m.State.Started() || slices.ContainsFunc(m.Records, func(r cell.Record) bool { return m.State.Unconfirmed(r.Cell) })
	return m.LacksStores() || m.DoubtsRegions() || leaps && m.MayLackStores()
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

// RolledOut is rule 1. Two sites must also have the configuration, or the store could pair with no other.
// The names in brackets are those of spec/founding/newstore.go.
func RolledOut(m *facts.Moment) bool {
	var current, lagging cell.SiteSet
	for _, s := range m.Stores {
		if lags(m, s) {
			lagging.Add(s.Site)
		} else if informed(m, s) {
			current.Add(s.Site)
		}
	}
	return 1+m.PeersUpToDate() >= cell.Quorum && lagging.Count() <= 1 && current.Count() >= 2 // [twoMayLag, twoWitnesses]
}

// informed reports whether a store has this member's configuration. A later one will not do until
// the member has it too, since it may be of a longer fork. See spec/founding/fork.go [forkIsBehind, laterIsBehind].
func informed(m *facts.Moment, s *facts.Store) bool {
	return s.Revision() == m.Topology.Revision && !m.Forked(s)
}

// lags reports whether a store may run, now or later, on another configuration than this member's.
func lags(m *facts.Moment, s *facts.Store) bool {
	return !informed(m, s) && (s.Up() || !m.State.Excused(s.ID))
}

// RolloutAwaits lists the stores that lag, if none of them is up and the members have the configuration.
// Otherwise it returns nil: there are running nodes to copy it to.
func RolloutAwaits(m *facts.Moment) (down []cell.NodeID) {
	for _, s := range m.Stores {
		switch {
		case !lags(m, s):
		case s.Up() || 1+m.PeersUpToDate() < cell.Quorum:
			return nil
		default:
			down = append(down, s.ID)
		}
	}
	return down
}
