package failover

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A member's list of stores comes from its own configuration, which may be older than the
// cluster's: it missed a rollout, or its machine came back from a backup. Three rules cover that.
//
//  1. A store gets its first copy only once three members, and stores at two sites, have a
//     configuration that lists it.
//  2. So any quorum has a member that lists every store in the state. A leader that does not
//     leaves those stores' cells and the placement alone, and yields to one that does.
//  3. And members on a backup hear of the later configuration from the stores outside any one
//     site. They make no leap until they have it.

const copyConfiguration = "copy the newest cluster.yaml to every member"

// unlisted reports whether a record's pair or plan has a store that this member has not heard of.
func (b *Coordinator) unlisted(r *cell.Record) bool {
	return b.topology.Predates(max(r.Home.Store, r.Standby.Store, r.Plan.Home.Store, r.Plan.Standby.Store))
}

// lacksStores reports whether the state names any such store.
func (b *Coordinator) lacksStores(state *State) bool {
	var last cell.NodeID
	if added := state.settings.added; added != nil {
		last = added[len(added)-1]
	}
	for id := range b.records(state) {
		r := &state.records[id]
		last = max(last, r.Home.Store, r.Standby.Store, r.Spare, r.Plan.Home.Store, r.Plan.Standby.Store)
	}
	return b.topology.Predates(last)
}

// laterRevision lists the stores whose configuration is newer than this member's.
func (b *Coordinator) laterRevision() (stores []cell.NodeID) {
	for _, s := range b.stores {
		if s.revision > b.topology.Revision {
			stores = append(stores, s.ID)
		}
	}
	return stores
}

// Outdated reports whether rule 2 or 3 would keep this member from a leader's work.
func (b *Coordinator) Outdated(state *State) bool {
	leaps := !state.Started() || slices.Contains(state.unconfirmed[:], true)
	return b.lacksStores(state) || leaps && b.laterRevision() != nil
}

// rolledOut is rule 1. The stores that count are those which an older configuration lists too.
func (d *round) rolledOut() bool {
	var members, current, lagging siteSet
	for site, revision := range d.revisions {
		if revision >= d.topology.Revision || cell.Site(site) == d.self {
			members.add(cell.Site(site))
		}
	}
	for _, s := range d.stores {
		if s.revision < d.topology.Revision && s.up() {
			lagging.add(s.Site)
		} else if s.revision >= d.topology.Revision && d.state.Added(s.ID) {
			current.add(s.Site)
		}
	}
	for site, lags := range lagging {
		current[site] = current[site] && !lags
	}
	return members.count() > cell.Sites/2 && current.count() >= 2
}

// needRollout refuses a change that gives stores their first copies, until rule 1 allows it.
func (d *draft) needRollout() error {
	if d.rolledOut() {
		return nil
	}
	return refuse(CodeNotNow, "revision %d of cluster.yaml must first reach three members, and the stores of two sites; copy it to every machine", d.topology.Revision)
}

func (d *round) explainUnlisted() Wait {
	return Wait{WaitOldConfig, "the cell is on a store that this member's cluster.yaml lacks, so it can neither judge nor move it", copyConfiguration}
}
