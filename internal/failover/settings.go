package failover

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/failover/place"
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

// settings is what operators have asked for. A change replaces all of it.
type settings struct {
	// revision is to the settings what an epoch is to a record.
	revision uint64
	wanted   place.Table
	// modes is sorted by store, and leaves out the active ones.
	modes     []storeMode
	evacuated [cell.Sites]bool
	holds     []Hold
}

type storeMode struct {
	store cell.NodeID
	mode  Mode
}

// next returns a copy to change.
func (s *settings) next() *settings {
	n := *s
	n.revision++
	n.modes, n.holds = slices.Clone(s.modes), slices.Clone(s.holds)
	return &n
}

func (s *settings) findMode(store cell.NodeID) (int, bool) {
	return slices.BinarySearchFunc(s.modes, store, func(m storeMode, id cell.NodeID) int { return cmp.Compare(m.store, id) })
}

func (s *settings) mode(store cell.NodeID) Mode {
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

// target is the wanted placement with stores at evacuated sites put last. An
// evacuated site thus keeps its copies as spares, and restoring it copies nothing.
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

// respread evens out the wanted placement over the active stores.
func (s *settings) respread(t *cell.Topology) {
	active := slices.DeleteFunc(slices.Clone(t.Stores()), func(n cell.Node) bool { return s.mode(n.ID) != ModeActive })
	s.wanted = place.Spread(active, &s.wanted)
}
