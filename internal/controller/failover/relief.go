package failover

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file says what a cell may do about a store that is slow or strained. Any whole copy that
// keeps up is better than a snapshot, which loads two more stores and leaves the cell one whole copy meanwhile.

const (
	// copyAfter is how much longer a store must ail before a cell is copied to relieve it. That
	// loads two other stores for many seconds, and losing its other cells is often enough.
	copyAfter = 10 * time.Second
)

// relieves reports whether a plan is worth starting for the sake of a slow store.
func (d *round) relieves(r cell.Record, slow *store, plan cell.Plan) bool {
	home, standby := d.store(plan.Home.Store), d.store(plan.Standby.Store)
	same := home.ID == r.Home.Store && standby.ID == r.Standby.Store
	return !same && !burdens(r, home, standby) && (standby.hasCopy(r.Cell) || slow.ailingFor >= copyAfter)
}

// burdens reports whether a next pair would give more to do to a store that is
// slow or strained. A home that becomes the standby has less.
func burdens(r cell.Record, home, standby *store) bool {
	weak := func(s *store) bool { return s.ID != r.Home.Store && (s.slow || s.strained) }
	return weak(home) || standby.ID != r.Standby.Store && weak(standby)
}
