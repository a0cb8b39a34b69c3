package facts

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

// Moment is what a member knows at one time. Those who are given one only read it.
type Moment struct {
	*Heard
	State *meta.State
	// Records has those of the cells in use.
	Records []cell.Record
	Now     time.Duration
	Wall    time.Time
}

// At sets what has been heard beside the agreed state.
func (h *Heard) At(now time.Duration, wall time.Time, state *meta.State) *Moment {
	return &Moment{h, state, state.InUse(h.Topology), now, wall}
}

// Fresh returns a store's report if it was made in r's epoch [fresh-reports].
func (m *Moment) Fresh(r cell.Record, store cell.NodeID) (*msg.Report, bool) {
	report := &m.Store(store).reports[r.Cell].Report
	return report, report.Boot != 0 && report.Epoch == r.Epoch
}

// PairSealed reports whether all of a closed cell's members have reported in its epoch.
func (m *Moment) PairSealed(r cell.Record) bool {
	return !slices.ContainsFunc(r.Members(), func(member cell.Proc) bool {
		_, sealed := m.Fresh(r, member.Store)
		return !sealed
	})
}

// FreshFrom is like Fresh, for a report that must come from one life of a store
// [boot-plan, boot-source].
func (m *Moment) FreshFrom(r cell.Record, p cell.Proc) (*msg.Report, bool) {
	report, ok := m.Fresh(r, p.Store)
	return report, ok && report.Boot == p.Boot
}

// HomeReport returns what the record's home says in this epoch, or nil.
func (m *Moment) HomeReport(r cell.Record) *msg.HomeReport {
	if report, ok := m.FreshFrom(r, r.Home); ok {
		return report.Home
	}
	return nil
}

// SlowerStandby returns the standby whose delays the home's report gives.
func (m *Moment) SlowerStandby(r cell.Record) cell.NodeID {
	if h := m.HomeReport(r); h != nil && h.SecondIsSlower {
		return r.Second.Store
	}
	return r.Standby.Store
}

// Unindexed reports whether a store's copy has yet to index volumes that its cell has from a restore. It can then neither make nor
// check a write under a new key. One that was away during the restore may not know of them yet, so the home's count holds too.
func (m *Moment) Unindexed(r cell.Record, s *Store) bool {
	own := s.Report(r.Cell).Inherited
	return own.Told && own.Indexed < max(own.Volumes, m.Store(r.Home.Store).Report(r.Cell).Inherited.Volumes) && s.HasCopy(r.Cell)
}

// WantsSecond reports whether the configuration asks for a cell to have two standbys, and the cluster's version allows it.
func (m *Moment) WantsSecond(id cell.ID) bool {
	return m.Topology.WantsSecond(id) && m.State.Version() >= version.V2
}

// Target is where a cell belongs.
func (m *Moment) Target(id cell.ID) place.Placement { return m.State.Settings().Target(m.Topology, id) }

// Hold returns the strictest hold in force on a cell, or nil.
func (m *Moment) Hold(r cell.Record) *meta.Hold { return m.State.Hold(m.Topology, m.Wall, r) }

// Covers reports whether a scope includes a cell.
func (m *Moment) Covers(s meta.Scope, r cell.Record) bool { return m.State.Covers(m.Topology, s, r) }

// AbsentStores lists the stores that are neither up nor retired.
func (m *Moment) AbsentStores() []cell.NodeID {
	var ids []cell.NodeID
	for _, s := range m.Stores {
		if !s.Up() && m.State.Mode(s.ID) != meta.ModeRetired {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// lacks reports whether a store is missing from this member's configuration because that is too old. One
// that it has as removed may have been restored in a later one.
func (m *Moment) lacks(store cell.NodeID) bool {
	return m.Topology.Predates(store) || store != 0 && store <= m.Topology.LastRemoved && m.Store(store) == Nobody && m.HasOldFile()
}

// Unlisted reports whether a record's pair or plan has a store that this member has not heard of.
func (m *Moment) Unlisted(r *cell.Record) bool {
	return m.lacks(r.Home.Store) || m.lacks(r.Standby.Store) || m.lacks(r.Plan.Home.Store) || m.lacks(r.Plan.Standby.Store) ||
		m.lacks(r.Second.Store) || m.lacks(r.Plan.Second.Store)
}

// LacksStores reports whether the state names any such store.
func (m *Moment) LacksStores() bool {
	last := m.State.Settings().LastAdded()
	for id := range m.Records {
		r := &m.Records[id]
		last = max(last, r.Home.Store, r.Standby.Store, r.Second.Store, r.Spare, r.Plan.Home.Store, r.Plan.Standby.Store, r.Plan.Second.Store)
	}
	return m.Topology.Predates(last) ||
		m.HasOldFile() && slices.ContainsFunc(m.Records, func(r cell.Record) bool { return m.Unlisted(&r) || m.lacks(r.Spare) })
}

// HasOldFile reports whether any store or member has a newer configuration than this one.
func (m *Moment) HasOldFile() bool {
	for member := range cell.AllMembers {
		if m.files[member].Revision > m.Topology.Revision {
			return true
		}
	}
	return slices.ContainsFunc(m.Stores, func(s *Store) bool { return s.Revision() > m.Topology.Revision })
}

// Forked reports whether a store's configuration is from another copy of the operator's folder than this member's.
// Each may then list stores that the other lacks, whatever their numbers.
func (m *Moment) Forked(s *Store) bool { return m.Topology.Forks(s.Revision(), s.revisionID) }

// laterRevision lists the stores whose configuration has had a change that this member's lacks.
func (m *Moment) laterRevision() (stores []cell.NodeID) {
	for _, s := range m.Stores {
		if s.Revision() > m.Topology.Revision || m.Forked(s) {
			stores = append(stores, s.ID)
		}
	}
	return stores
}

// MayLackStores reports whether a store that this member's configuration lacks may have had a copy. If only other nodes have
// told of a later one, that takes a silent store to pair with, retired or not. See spec/founding/newstore.go [rumoured, retiredAreHeard].
func (m *Moment) MayLackStores() bool {
	return m.laterRevision() != nil || m.Topology.Superseded && slices.ContainsFunc(m.Stores, func(s *Store) bool { return !s.Whole() })
}

// NewerFileAt says, for a person to read, where the later configuration is.
func (m *Moment) NewerFileAt() string { return cmp.Or(m.Names(m.laterRevision()...), "another node") }
