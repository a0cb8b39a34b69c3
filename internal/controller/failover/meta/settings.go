package meta

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Mode is what an operator has said of a store.
type Mode string

// The modes.
const (
	// ModeActive stores take cells. It is the mode of a store never mentioned.
	ModeActive Mode = "active"
	// ModeDraining stores give up their copies, and take a cell only when no
	// other store can.
	ModeDraining Mode = "draining"
	// ModeRetired stores are gone for good. They take nothing, and a recovery
	// does not wait for them.
	ModeRetired Mode = "retired"
	// modeOnceRetired is how an earlier history's ModeRetired is saved. It reads as that, but the store is waited for.
	modeOnceRetired Mode = "once_retired"
)

// Settings is what operators have asked for, and the placement that the planner has derived
// from that. An operator's change replaces all of it.
type Settings struct {
	// Revision is to the settings what an epoch is to a record.
	Revision uint64
	Wanted   place.Table
	// modes is sorted by store, and leaves out the active ones.
	modes     []storeMode
	Evacuated cell.SiteSet
	Holds     []Hold
	// added has the stores that a new cluster started with, and those added since. It is sorted.
	added []cell.NodeID
	// Pinned marks the cells whose wanted pair an operator has chosen.
	Pinned [cell.Count]bool
	// Paused says that an operator has stopped the work under way, so nothing moves for balance.
	Paused bool
}

type storeMode struct {
	store cell.NodeID
	mode  Mode
}

// Next returns a copy to change.
func (s *Settings) Next() *Settings {
	n := *s
	n.Revision++
	n.modes, n.Holds, n.added = slices.Clone(s.modes), slices.Clone(s.Holds), slices.Clone(s.added)
	return &n
}

func (s *Settings) findMode(store cell.NodeID) (int, bool) {
	return slices.BinarySearchFunc(s.modes, store, func(m storeMode, id cell.NodeID) int { return cmp.Compare(m.store, id) })
}

// Mode returns what operators have said of a store.
func (s *Settings) Mode(store cell.NodeID) Mode {
	if mode := s.savedMode(store); mode != modeOnceRetired {
		return mode
	}
	return ModeRetired
}

func (s *Settings) savedMode(store cell.NodeID) Mode {
	if i, ok := s.findMode(store); ok {
		return s.modes[i].mode
	}
	return ModeActive
}

// SetMode gives a store a mode.
func (s *Settings) SetMode(store cell.NodeID, mode Mode) {
	i, ok := s.findMode(store)
	if ok {
		s.modes = slices.Delete(s.modes, i, i+1)
	}
	if mode != ModeActive {
		s.modes = slices.Insert(s.modes, i, storeMode{store, mode})
	}
}

// Add lets a store take cells.
func (s *Settings) Add(store cell.NodeID) {
	if i, ok := slices.BinarySearch(s.added, store); !ok {
		s.added = slices.Insert(s.added, i, store)
	}
}

// IsAdded reports whether a store has been let take cells.
func (s *Settings) IsAdded(store cell.NodeID) bool {
	_, ok := slices.BinarySearch(s.added, store)
	return ok || s.added == nil && store != 0 // Before the first records, any store will do.
}

// Limit is the most that operators let a store do. An evacuated site keeps its copies as spares.
func (s *Settings) Limit(store cell.Node) place.Limit {
	switch {
	case !s.IsAdded(store.ID) || s.Mode(store.ID) != ModeActive:
		return place.NoCopies
	case s.Evacuated.Has(store.Site):
		return place.SparesOnly
	}
	return place.AnyRole
}

// Target is the wanted placement with stores at evacuated sites put last. An evacuation
// leaves the wanted placement as it is, so that restoring the site undoes it exactly.
func (s *Settings) Target(t *cell.Topology, id cell.ID) place.Placement {
	stores := s.Wanted[id].Stores()
	if s.Evacuated == 0 {
		return place.From(stores)
	}
	rank := func(store cell.NodeID) int {
		n, ok := t.Node(store)
		switch {
		case !ok:
			return 2
		case s.Evacuated.Has(n.Site):
			return 1
		}
		return 0
	}
	slices.SortStableFunc(stores[:], func(a, b cell.NodeID) int { return rank(a) - rank(b) })
	return place.From(stores)
}

// Respread starts the wanted placement afresh, on all the active stores.
func (s *Settings) Respread(t *cell.Topology) {
	active := slices.DeleteFunc(slices.Clone(t.Stores()), func(n cell.Node) bool { return s.Mode(n.ID) != ModeActive })
	s.Wanted, s.Pinned = place.Spread(t, active, &s.Wanted), [cell.Count]bool{}
	for _, n := range active {
		s.Add(n.ID)
	}
}

// LastAdded returns the highest id of a store that has been added, or zero.
func (s *Settings) LastAdded() cell.NodeID {
	if s.added == nil {
		return 0
	}
	return s.added[len(s.added)-1]
}
