package failover

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Placement names a cell's home, standby and spare stores.
type Placement = place.Placement

// Place returns the placement with which a new cluster starts.
func Place(t *cell.Topology) place.Table { return place.Spread(t.Stores(), new(place.Table)) }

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

// Scope is a cell, or the cells with a copy at a site, or with neither set, all.
type Scope struct {
	Cell *cell.ID   `json:"cell,omitempty"`
	Site *cell.Site `json:"site,omitempty"`
}

func (s Scope) equal(o Scope) bool { return sameValue(s.Cell, o.Cell) && sameValue(s.Site, o.Site) }

func sameValue[T comparable](a, b *T) bool { return a == b || a != nil && b != nil && *a == *b }

// Hold keeps the controller from starting moves that can wait: failback,
// rebalancing and new spares. A move that has begun always finishes.
type Hold struct {
	Scope
	// Failover also holds the moves that answer a fault, so that a held cell
	// which loses its home or standby takes no writes until the hold ends.
	Failover bool      `json:"failover"`
	Reason   string    `json:"reason"`
	By       string    `json:"by"`
	Until    time.Time `json:"until"`
}

// settings is what operators have asked for, and the placement that the planner has derived
// from that. An operator's change replaces all of it.
type settings struct {
	// revision is to the settings what an epoch is to a record.
	revision uint64
	wanted   place.Table
	// modes is sorted by store, and leaves out the active ones.
	modes     []storeMode
	evacuated [cell.Sites]bool
	holds     []Hold
	// added has the stores that a new cluster started with, and those added since. It is sorted.
	added []cell.NodeID
	// pinned marks the cells whose wanted pair an operator has chosen.
	pinned [cell.Count]bool
	// paused says that an operator has stopped the work under way, so nothing moves for balance.
	paused bool
}

type storeMode struct {
	store cell.NodeID
	mode  Mode
}

// next returns a copy to change.
func (s *settings) next() *settings {
	n := *s
	n.revision++
	n.modes, n.holds, n.added = slices.Clone(s.modes), slices.Clone(s.holds), slices.Clone(s.added)
	return &n
}

func (s *settings) findMode(store cell.NodeID) (int, bool) {
	return slices.BinarySearchFunc(s.modes, store, func(m storeMode, id cell.NodeID) int { return cmp.Compare(m.store, id) })
}

func (s *settings) mode(store cell.NodeID) Mode {
	if mode := s.savedMode(store); mode != modeOnceRetired {
		return mode
	}
	return ModeRetired
}

func (s *settings) savedMode(store cell.NodeID) Mode {
	if i, ok := s.findMode(store); ok {
		return s.modes[i].mode
	}
	return ModeActive
}

func (s *settings) setMode(store cell.NodeID, mode Mode) {
	i, ok := s.findMode(store)
	if ok {
		s.modes = slices.Delete(s.modes, i, i+1)
	}
	if mode != ModeActive {
		s.modes = slices.Insert(s.modes, i, storeMode{store, mode})
	}
}

func (s *settings) add(store cell.NodeID) {
	if i, ok := slices.BinarySearch(s.added, store); !ok {
		s.added = slices.Insert(s.added, i, store)
	}
}

func (s *settings) isAdded(store cell.NodeID) bool {
	_, ok := slices.BinarySearch(s.added, store)
	return ok || s.added == nil && store != 0 // Before the first records, any store will do.
}

// addWanted counts every store in the wanted placement as added.
func (s *settings) addWanted() {
	for _, p := range s.wanted {
		for _, id := range p.Stores() {
			if id != 0 {
				s.add(id)
			}
		}
	}
}

// limit is the most that operators let a store do. An evacuated site keeps its copies as spares.
func (s *settings) limit(store cell.Node) place.Limit {
	switch {
	case !s.isAdded(store.ID) || s.mode(store.ID) != ModeActive:
		return place.NoCopies
	case s.evacuated[store.Site]:
		return place.SparesOnly
	}
	return place.AnyRole
}

// target is the wanted placement with stores at evacuated sites put last. An evacuation
// leaves the wanted placement as it is, so that restoring the site undoes it exactly.
func (s *settings) target(t *cell.Topology, id cell.ID) Placement {
	stores := s.wanted[id].Stores()
	if s.evacuated == [cell.Sites]bool{} {
		return place.From(stores)
	}
	rank := func(store cell.NodeID) int {
		n, ok := t.Node(store)
		switch {
		case !ok:
			return 2
		case s.evacuated[n.Site]:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(stores[:], func(a, b cell.NodeID) int { return rank(a) - rank(b) })
	return place.From(stores)
}

// respread starts the wanted placement afresh, on all the active stores.
func (s *settings) respread(t *cell.Topology) {
	active := slices.DeleteFunc(slices.Clone(t.Stores()), func(n cell.Node) bool { return s.mode(n.ID) != ModeActive })
	s.wanted, s.pinned = place.Spread(active, &s.wanted), [cell.Count]bool{}
	for _, n := range active {
		s.add(n.ID)
	}
}
