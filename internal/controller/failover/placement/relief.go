package placement

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file says what a cell may do about a store that is slow or strained. Any whole copy that
// keeps up is better than a snapshot, which loads two more stores and leaves the cell one whole copy meanwhile.

const (
	// copyAfter is how much longer a store must ail before a cell is copied to relieve it. That
	// loads two other stores for many seconds, and losing its other cells is often enough.
	copyAfter = 10 * time.Second
	// A store that fills its machine has ownShare of that time at least. Packets and other tenants can take half.
	ownShare = 1.0 / 3
)

// slowCost is what a store's slowness adds to its cost as a cell's next standby. A standby does little
// more than a spare, and much less than a home, so one that has kept up so far is taken before a snapshot.
func (d *Round) slowCost(r cell.Record, s *facts.Store) cost {
	switch {
	case !d.health.Of(s).Has(health.Slow):
		return 0
	case s.HasCopy(r.Cell) && d.health.KeepsUp(r, s):
		return costSlow
	}
	return costUnsound
}

// relieves reports whether a plan is worth starting for the sake of a slow store.
func (d *Round) relieves(r cell.Record, slow *facts.Store, plan cell.Plan) bool {
	home, standby := d.Store(plan.Home.Store), d.Store(plan.Standby.Store)
	same := home.ID == r.Home.Store && standby.ID == r.Standby.Store && !r.HasSecond()
	return !same && !d.burdens(r, home, standby) && (standby.HasCopy(r.Cell) || d.health.Of(slow).SlowFor >= copyAfter)
}

// burdens reports whether a next pair would give more to do to a store that is
// slow or strained. A home that becomes the standby has less.
func (d *Round) burdens(r cell.Record, home, standby *facts.Store) bool {
	weak := func(s *facts.Store) bool { return s.ID != r.Home.Store && d.health.Of(s).Overworked() }
	return weak(home) || !r.HasStore(standby.ID) && weak(standby)
}

// passesOverloadOn reports whether a plan would take a cell from a store that lags because it fills its machine, to one that
// has no room either. That one would lag next. A store that has stopped is another matter: it falls idle, or is found hung.
func (d *Round) passesOverloadOn(r cell.Record, lagging *facts.Store, plan cell.Plan) bool {
	noRoom := func(id cell.NodeID) bool { return id != r.Home.Store && !d.health.Gauges(d.Store(id)).AtEase }
	own := d.health.Gauges(lagging)
	return own.MachineBusy >= fullShare && own.Busy >= ownShare*own.MachineBusy && !d.health.Hung(lagging) &&
		(noRoom(plan.Home.Store) || !r.HasStore(plan.Standby.Store) && noRoom(plan.Standby.Store))
}
