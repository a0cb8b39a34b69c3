package placement

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file has failback and balance give way to callers. Nobody waits for such a move, so it is made only onto a store
// that is ready for more work, and it is watched: if callers suffer, that store gets no more for a while.
// See journal/return.md.

const (
	// A move is watched for watchMoveFor, in which its cell opens and a few beats tell of the result.
	// One that keeps its cell closed for slowMove has made the least patient callers hang up.
	watchMoveFor, slowMove = 2 * time.Second, time.Second
	// After a move that hurt, its pair get no work for firstPause, doubling up to maxPause. Each move that does not halves that again.
	firstPause, maxPause = 2 * time.Second, 32 * time.Second
	// maxStall is the longest that soft obstacles keep every cell from moving. A noisy host may never clear them.
	maxStall = maxPause
	// fullShare is the share of its cores from which a store has no room for the bursts of another cell.
	fullShare = 0.8
	// Nor has one whose replication usually waits for fullWait, and waitFactor times as long as another's. Its host may be taking its cores.
	fullWait, waitFactor = 25 * time.Millisecond, 2
	// A spare that trails the standby by farBehind is catching up, and not merely late.
	farBehind = 2 * time.Second
)

// watchedMove is a move for failback or balance, as it bears on one store of its next pair.
type watchedMove struct {
	cell  cell.ID
	store cell.NodeID
	began time.Duration
	// shed says that the store was refusing requests already.
	shed bool
	// lightens says that the cell is leaving an overtaxed store, which is slow to let it go.
	lightens bool
}

// pause keeps work from a store until a time. length is that of the latest.
type pause struct{ until, length time.Duration }

func (d *Round) watchMove(c chore) {
	for _, s := range [...]*facts.Store{c.home, c.standby} {
		d.watched = append(d.watched, watchedMove{c.record.Cell, s.ID, d.clock, d.health.Of(s).Has(health.Shedding), c.lightens})
	}
}

// judgeMoves pauses the stores that have begun to refuse requests since they took part in a move, or that are slow to finish one.
func (d *Round) judgeMoves() {
	if d.pauses == nil {
		d.pauses = make(map[cell.NodeID]pause)
	}
	d.watched = slices.DeleteFunc(d.watched, func(m watchedMove) bool {
		age, p := d.clock-m.began, d.pauses[m.store]
		hurt := !m.shed && d.health.Of(d.Store(m.store)).Has(health.Shedding) || age >= slowMove && !m.lightens && d.closedSince(m)
		switch {
		case !hurt && age < watchMoveFor:
			return false
		case d.clock < p.until: // Moves that were under way together count once.
		case hurt:
			p.length = min(max(2*p.length, firstPause), maxPause)
			p.until = d.clock + p.length
		default:
			p.length /= 2
		}
		d.pauses[m.store] = p
		return true
	})
}

// closedSince reports whether a cell has yet to open after a move. It may also be closed for its next.
func (d *Round) closedSince(m watchedMove) bool {
	return !d.Records[m.cell].State.Active() && d.openedAt[m.cell] < m.began
}

// loadObstacle says why a next pair should not be given a cell's work by choice. A home that becomes the standby has less.
func (d *Round) loadObstacle(r cell.Record, home, standby *facts.Store) obstacle {
	// A store that is found slow would only have the cell failed over again.
	slow := d.health.Of(home).Has(health.Slow) || d.health.Of(standby).Has(health.Slow)
	if d.burdens(r, home, standby) && (slow || !d.insisting) {
		return obstacle{kind: strained, store: home, other: standby, soft: !slow}
	}
	if d.insisting {
		return obstacle{}
	}
	for _, role := range [...][2]*facts.Store{{d.Store(r.Home.Store), home}, {d.Store(r.Standby.Store), standby}} {
		switch from, to := role[0], role[1]; {
		case to == from || to.ID == r.Home.Store || r.State == cell.Open: // An open cell gains a second whole copy by it.
		case d.clock < d.pauses[to.ID].until || d.health.Of(to).Has(health.Shedding):
			return obstacle{kind: strained, store: home, other: standby, soft: true}
		case d.overtaxed(to.ID) || d.hasLessRoom(to, from):
			return obstacle{kind: noTime, store: to, soft: true}
		case d.catchingUp(to):
			return obstacle{kind: behind, store: to, soft: true}
		}
	}
	return obstacle{}
}

// maybeInsist moves one of the cells that wait for soft obstacles, if no planned move has begun for maxStall.
func (d *Round) maybeInsist(waiting []cell.ID, u *underWay) {
	if len(waiting) == 0 || d.clock < d.nextMove || d.insistAt == 0 {
		d.insistAt = d.clock + maxStall
	}
	if d.clock < d.insistAt {
		return
	}
	d.insisting = true
	defer func() { d.insisting = false }()
	for _, id := range waiting {
		if c, _ := d.chore(d.Records[id]); c.home != nil && d.admits(u, c) {
			d.startMove(c)
			d.insistAt = d.clock + maxStall
			return
		}
	}
}

// hasLessRoom reports whether a store is nearly full, and fuller than the one that it would relieve.
func (d *Round) hasLessRoom(s, relieved *facts.Store) bool {
	own, other := d.health.Gauges(s), d.health.Gauges(relieved)
	return (own.Busy >= max(fullShare, other.Busy) || own.Wait >= max(fullWait, waitFactor*other.Wait)) && !d.health.Of(relieved).Has(health.Shedding)
}

// catchingUp reports whether a store is still taking the log that it has missed, of any cell. That competes with a pair's
// writes, and ends in a time that does not depend on the cells' size. A spare that gets nowhere is left out.
func (d *Round) catchingUp(s *facts.Store) bool {
	if d.trailing == nil {
		d.trailing = make(map[cell.NodeID]bool)
		for id := range d.Records {
			r := &d.Records[id]
			if h := d.HomeReport(*r); h != nil && h.Spare.LagTime >= h.Standby.LagTime+farBehind && d.building(*r) && d.Store(r.Spare).HasCopy(r.Cell) {
				d.trailing[r.Spare] = true
			}
		}
	}
	return d.trailing[s.ID]
}

// noteUnrest looks for a storm, or a lost site that is expected back.
func (d *Round) noteUnrest() {
	lost := func(s *facts.Store) bool { return d.health.SiteDead(s.Site) && d.State.Mode(s.ID) == meta.ModeActive }
	if d.health.Storm() {
		d.stormUntil = d.clock + health.LoadWindow
	}
	if slices.ContainsFunc(d.Stores, lost) {
		d.lossUntil = d.clock + swapAfter
	}
}

// inUnrest reports whether nothing should move for balance. Callers have enough to bear, and the load says little of what it will be.
func (d *Round) inUnrest() bool { return d.clock < max(d.stormUntil, d.lossUntil) }

// pilesUp reports whether homes should be spread even while a site is lost. The placement spreads those of any one
// site evenly. But those of several can gather at a site that has not failed, until it has twice its share of one.
func (d *Round) pilesUp() bool {
	var left cell.SiteSet
	var gained cell.BySite[int]
	for i := range d.Topology.Cells() {
		id := cell.ID(i)
		home, wanted := d.Store(d.Records[id].Home.Store), d.Store(d.Target(id).Home)
		if d.State.Displaced(id) && home != facts.Nobody && wanted != facts.Nobody && home.Site != wanted.Site {
			left.Add(wanted.Site)
			gained[home.Site]++
		}
	}
	sites := d.Topology.Sites().Count()
	return d.clock >= d.stormUntil && left.Count() > 1 && slices.Max(gained[:])*sites*(sites-1) > 2*d.Topology.Cells()
}
