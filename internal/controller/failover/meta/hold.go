package meta

import (
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Scope is a cell, or the cells with a copy at a site, or with neither set, all.
type Scope struct {
	Cell *cell.ID   `json:"cell,omitempty"`
	Site *cell.Site `json:"site,omitempty"`
}

// Equal reports whether two scopes name the same.
func (s Scope) Equal(o Scope) bool { return sameValue(s.Cell, o.Cell) && sameValue(s.Site, o.Site) }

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

// RolloutPrefix begins the name under which a rollout places its holds. No release has a field to mark them with.
const RolloutPrefix = "rollout "

// BarsRepairs reports whether there is a hold, and it stops a lost or stalled copy from being replaced.
// A rollout's does not: it is only to keep cells from a store, and may outlive the rollout.
func (h *Hold) BarsRepairs() bool {
	return h != nil && (h.Failover || !strings.HasPrefix(h.By, RolloutPrefix))
}

// Hold returns the strictest hold in force on a cell, or nil.
func (s *State) Hold(t *cell.Topology, wall time.Time, r cell.Record) *Hold {
	var found *Hold
	for i := range s.settings.Holds {
		h := &s.settings.Holds[i]
		if wall.Before(h.Until) && s.Covers(t, h.Scope, r) && (!found.BarsRepairs() || h.Failover) {
			found = h
		}
	}
	return found
}

// Covers reports whether a scope includes a cell.
func (s *State) Covers(t *cell.Topology, scope Scope, r cell.Record) bool {
	switch {
	case scope.Cell != nil:
		return *scope.Cell == r.Cell
	case scope.Site != nil:
		at, wanted := place.Of(r).Stores(), s.settings.Wanted[r.Cell].Stores()
		return slices.ContainsFunc(append(at[:], wanted[:]...), func(id cell.NodeID) bool {
			n, ok := t.Node(id)
			return ok && n.Site == *scope.Site
		})
	}
	return true
}
