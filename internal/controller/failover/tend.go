package failover

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// spareGrace is how long a lost spare is waited for. A store that returns
	// in time catches up from the log instead of copying the cell again.
	spareGrace = time.Minute
	// maxBuilds bounds the spares that one store is catching up or feeding.
	maxBuilds = 4
	// MaxSwitches bounds the cells between pairs when a planned move starts, and so
	// those that are left to serve jointly if the controller is lost in the middle of a failback.
	MaxSwitches = 4
	// A planned move holds one cell's requests for a few hundred milliseconds.
	// At one each failbackEvery that is about 0.5% of all requests, which stays
	// out of the 99th percentile. An operator who is waiting gets a faster pace.
	// Moves start MaxSwitches at a time, since each entry is pushed to every gateway.
	failbackEvery = 250 * time.Millisecond
	askedEvery    = 100 * time.Millisecond
)

// urgency puts leaving stores first, and then the least protected cells.
func (c *chore) urgency() int {
	switch {
	case c.why.cause == CauseLeaving:
		return 3
	case c.record.State == cell.Open, c.why.cause == CauseSpareLost && c.record.Spare == 0:
		return 2
	case c.why.cause == CauseSpareLost:
		return 1
	}
	return 0
}

// path is the same for moves to the same two sites. Those take about as long as each
// other, and so tend to end in one entry.
func (c *chore) path() int {
	if c.home == nil {
		return cell.Sites * cell.Sites
	}
	return int(c.home.Site)*cell.Sites + int(c.standby.Site)
}

// underWay counts the moves in progress.
type underWay struct {
	switches int
	// builds counts the spares that each store is catching up or feeding.
	builds map[cell.NodeID]int
	// joining has the stores that are in some cell's next pair.
	joining map[cell.NodeID]bool
}

// admits reports whether a switch may start. On a loaded store it would take longer
// beside another, and its callers would wait for both.
func (u *underWay) admits(c chore) bool {
	waits := func(s *store) bool { return s.loaded() && u.joining[s.ID] }
	return u.switches < MaxSwitches && !waits(c.home) && !waits(c.standby)
}

func (u *underWay) addSwitch(home, standby cell.NodeID) {
	u.switches++
	u.joining[home], u.joining[standby] = true, true
}

// tend takes each cell a step towards its destination, as far as the pace allows.
func (d *round) tend() {
	// A failover that this round has proposed does not wait for the planner.
	if d.clock >= d.nextInterim && d.steps == nil {
		d.nextInterim = d.clock + interimEvery
		d.planInterim()
	}
	var chores []chore
	lacksStores := d.lacksStores(d.state)
	u := underWay{builds: make(map[cell.NodeID]int), joining: make(map[cell.NodeID]bool)}
	for id := range d.records(d.state) {
		r, w := &d.state.records[id], &d.watches[id]
		if r.State == cell.Serving {
			d.watchSpare(*r)
		}
		switch {
		case d.unlisted(r) || d.mayBeOutdated(*r):
			// It is not moving, however long it waits.
		case !r.State.Active():
			if !r.Stuck {
				u.addSwitch(r.Plan.Home.Store, r.Plan.Standby.Store)
			}
		case r.State == cell.Open && d.free(r):
			d.tendOpen(*r)
			if c := d.backToSpare(*r); !c.empty() && d.free(r) {
				chores = append(chores, c)
			}
		case r.State == cell.Open:
			if w.proposedPair != (Placement{}) {
				u.addSwitch(w.proposedPair.Home, w.proposedPair.Standby)
			}
		case !d.free(r) && w.proposedSpare == 0:
			u.addSwitch(w.proposedPair.Home, w.proposedPair.Standby)
		case !d.free(r) || d.building(*r):
			u.builds[r.Home.Store]++
			u.builds[cmp.Or(w.proposedSpare, r.Spare)]++
		}
		if r.State != cell.Serving || !d.free(r) {
			continue
		}
		if c, _ := d.chore(*r); !c.empty() && (c.why.cause == CauseLeaving || d.hold(*r) == nil && !lacksStores) {
			chores = append(chores, c)
		}
	}
	slices.SortStableFunc(chores, func(a, b chore) int { return cmp.Or(b.urgency()-a.urgency(), a.path()-b.path()) })
	due := d.clock >= d.nextMove
	for _, c := range chores {
		if c.spare != nil {
			d.maybeBuild(c, u.builds)
		} else if c.why.cause == CauseLeaving || due && u.admits(c) {
			d.startMove(c)
			u.addSwitch(c.home.ID, c.standby.ID)
		}
	}
}

// tendOpen ends a move, or tries another standby if this one cannot end it. Cells
// that opened at about the same time end together.
func (d *round) tendOpen(r cell.Record) {
	switch opened := d.watch(r.Cell).since; {
	case d.ready(r) && d.clock >= min(d.lastOpened, opened+openFor)+openFor:
		d.propose(r, reason{cause: CauseReady}, serving(r))
	case d.judgeFill(r):
		d.maybeReplace(r, reason{CauseNoProgress, r.Standby.Store})
	}
}

// judgeFill reports whether an open cell's standby should be given up, and notes the setback.
func (d *round) judgeFill(r cell.Record) bool {
	stalled := d.fillStalled(r) && d.hold(r) == nil
	if stalled {
		d.noteSetback(r.Home.Store, r.Standby.Store)
	}
	return stalled
}

// building reports whether a cell's spare is at work catching up. One that cannot holds up no other.
func (d *round) building(r cell.Record) bool {
	h, spare := d.homeReport(r), d.store(r.Spare)
	return spare.up() && !spare.beat.Unreadable && !d.spareStalled(r) && (h == nil || !h.Spare.Current && h.Spare.Quiet < quietAlone)
}

func (d *round) maybeBuild(c chore, builds map[cell.NodeID]int) {
	r := c.record
	if builds[r.Home.Store] >= maxBuilds || builds[c.spare.ID] >= maxBuilds || !d.fits(r, c.spare) {
		return
	}
	d.promise(r, c.spare)
	builds[r.Home.Store]++
	builds[c.spare.ID]++
	if h := d.homeReport(r); (h.Spare.Quiet >= spareGrace || d.spareStalled(r)) && d.store(r.Spare).up() {
		d.noteSetback(r.Home.Store, r.Spare)
	}
	next := serving(r)
	next.Spare = c.spare.ID
	d.propose(r, c.why, next)
	d.watch(r.Cell).proposedSpare = next.Spare
}

// startMove begins a planned move. The old home is the log source: its log is the
// longest, and sealing ends its lease, so there is no promise to wait out.
func (d *round) startMove(c chore) {
	r := c.record
	sealed := d.isolate(r)
	d.propose(r, c.why, sealed, catchingUp(sealed, cell.Plan{Source: r.Home, Home: c.home.proc(r.Cell), Standby: c.standby.proc(r.Cell)}))
	d.watch(r.Cell).proposedPair = Placement{Home: c.home.ID, Standby: c.standby.ID}
	switch start := max(d.nextMove, d.clock); c.why.cause {
	case CauseLeaving:
		d.nextMove = max(start, d.clock+failbackEvery)
	case CauseOperator:
		d.nextMove = start + askedEvery
	default:
		d.nextMove = start + failbackEvery
	}
}

// hold returns the strictest hold in force on a cell, or nil.
func (d *round) hold(r cell.Record) *Hold {
	var found *Hold
	for i := range d.state.settings.holds {
		h := &d.state.settings.holds[i]
		if d.wall.Before(h.Until) && d.covers(h.Scope, r) && (found == nil || h.Failover) {
			found = h
		}
	}
	return found
}

func (d *round) covers(s Scope, r cell.Record) bool {
	switch {
	case s.Cell != nil:
		return *s.Cell == r.Cell
	case s.Site != nil:
		at, wanted := place.Of(r).Stores(), d.state.settings.wanted[r.Cell].Stores()
		return slices.ContainsFunc(append(at[:], wanted[:]...), func(id cell.NodeID) bool { return d.store(id).Site == *s.Site })
	}
	return true
}
