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
	// trailsAt is the standby's lag, or the wait of a write, at which a slow standby holds its cell back.
	trailsAt = 500 * time.Millisecond
)

// slowCost is what a store's slowness adds to its cost as a cell's next standby. A standby does little
// more than a spare, and much less than a home, so one that has kept up so far is taken before a snapshot.
func (d *round) slowCost(r cell.Record, s *store) cost {
	switch {
	case !s.slow:
		return 0
	case s.hasCopy(r.Cell) && d.keepsUp(r, s):
		return costSlow
	}
	return costUnsound
}

// keepsUp reports whether a store kept up with a cell's log, by the home's last word in any epoch.
func (d *round) keepsUp(r cell.Record, s *store) bool {
	switch h := d.store(r.Home.Store).reports[r.Cell].Home; {
	case s.ID == r.Home.Store:
		return true
	case h == nil:
		return !s.ailing
	case s.ID == r.Standby.Store:
		return max(pairDelay(h), h.Standby.LagTime) < trailsAt
	default:
		return s.ID == r.Spare && h.Spare.Current
	}
}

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
