package failover

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/failover/place"
)

const (
	// spareGrace is how long a lost spare is waited for. A store that returns
	// in time catches up from the log instead of copying the cell again.
	spareGrace = time.Minute
	// maxBuilds bounds the spares that one store is catching up or feeding.
	maxBuilds = 4
	// MaxSwitches bounds the cells between pairs when a planned move starts, and so
	// those that stay closed if the controller is lost in the middle of a failback.
	MaxSwitches = 4
	// A planned move holds one cell's requests for a few hundred milliseconds.
	// At one each failbackEvery that is about 0.5% of all requests, which stays
	// out of the 99th percentile. An operator who is waiting gets a faster pace.
	// Moves start MaxSwitches at a time, since each entry is pushed to every gateway.
	failbackEvery = 250 * time.Millisecond
	askedEvery    = 100 * time.Millisecond
	// unevenBy is how many more homes than another a site may have. One lost
	// site's cells fall more evenly than that, so they move only to go back.
	unevenBy = 4
	// levelAfter outlasts a first probation, after which a cell simply goes back.
	levelAfter = 5 * time.Second
)

// chore is the next thing that a serving cell could do, with no fault to force
// it: take another spare, or else move to another pair.
type chore struct {
	record cell.Record
	why    reason
	spare  *store
	// home and standby are the next pair.
	home, standby *store
}

// urgency puts leaving stores first, and then the least protected cells.
func (c *chore) urgency() int {
	switch {
	case c.why.cause == CauseLeaving:
		return 3
	case c.why.cause == CauseSpareLost && c.record.Spare == 0:
		return 2
	case c.why.cause == CauseSpareLost:
		return 1
	}
	return 0
}

// path is the same for moves to the same two sites. Those take about as long as each
// other, and so tend to end in one entry.
func (c *chore) path() int {
	if c.home == nil || c.why.cause == CauseUneven {
		return cell.Sites * cell.Sites
	}
	return int(c.home.Site)*cell.Sites + int(c.standby.Site)
}

// tend makes the moves that can wait, as far as the pace allows.
func (d *round) tend() {
	var chores []chore
	switching, builds, homes := 0, make(map[cell.NodeID]int), d.countHomes()
	moving := make(map[cell.NodeID]bool)
	for id := range d.records(d.state) {
		r := &d.state.records[id]
		moving[r.Plan.Home.Store], moving[r.Plan.Standby.Store] = true, true
		switch {
		case !r.State.Active():
			if !r.Stuck {
				switching++
			}
		case r.State == cell.Open:
			if d.free(r) {
				d.tendOpen(*r)
			}
		case !d.free(r) && d.watch(r.Cell).proposedSpare == 0:
			switching++
		case !d.free(r) || d.building(*r):
			builds[r.Home.Store]++
			builds[cmp.Or(d.watch(r.Cell).proposedSpare, r.Spare)]++
		}
		if r.State != cell.Serving || !d.free(r) {
			continue
		}
		if c, ok := d.chore(*r, &homes); ok && (c.why.cause == CauseLeaving || d.hold(*r) == nil) {
			chores = append(chores, c)
		}
	}
	slices.SortStableFunc(chores, func(a, b chore) int { return cmp.Or(b.urgency()-a.urgency(), a.path()-b.path()) })
	due := d.clock >= d.nextMove
	for _, c := range chores {
		if c.spare != nil {
			d.maybeBuild(c, builds)
		} else if c.why.cause == CauseLeaving || due && switching < MaxSwitches && !(c.home.loaded() && moving[c.home.ID] || c.standby.loaded() && moving[c.standby.ID]) {
			d.startMove(c)
			moving[c.home.ID], moving[c.standby.ID] = true, true
			// Evening out goes by counts that each move changes.
			switching, due = switching+1, due && c.why.cause != CauseUneven
		}
	}
}

// tendOpen ends a move, or tries another standby if this one cannot end it. Cells
// that opened at about the same time end together.
func (d *round) tendOpen(r cell.Record) {
	switch opened := d.watch(r.Cell).since; {
	case d.ready(r) && d.clock >= min(d.lastOpened, opened+openFor)+openFor:
		d.propose(r, reason{cause: CauseReady}, serving(r))
	case d.fillStalled(r) && d.hold(r) == nil:
		d.noteSetback(r.Home.Store, r.Standby.Store)
		d.maybeReplace(r, reason{CauseNoProgress, r.Standby.Store})
	}
}

// building reports whether a cell's spare is at work catching up.
func (d *round) building(r cell.Record) bool {
	h := d.homeReport(r)
	return d.store(r.Spare).up() && (h == nil || !h.Spare.Current && h.Spare.Quiet < quietAlone)
}

func (d *round) maybeBuild(c chore, builds map[cell.NodeID]int) {
	r := c.record
	if builds[r.Home.Store] >= maxBuilds || builds[c.spare.ID] >= maxBuilds {
		return
	}
	builds[r.Home.Store]++
	builds[c.spare.ID]++
	if h := d.homeReport(r); h.Spare.Quiet >= spareGrace && d.store(r.Spare).up() {
		d.noteSetback(r.Home.Store, r.Spare)
	}
	next := serving(r)
	next.Spare = c.spare.ID
	d.propose(r, c.why, next)
	d.watch(r.Cell).proposedSpare = next.Spare
}

// startMove begins a planned move. The old home is the witness: its log is the
// longest, and sealing ends its lease, so there is no promise to wait out.
func (d *round) startMove(c chore) {
	r := c.record
	sealed := d.isolate(r)
	d.propose(r, c.why, sealed, catchingUp(sealed, cell.Plan{Witness: r.Home, Home: c.home.proc(r.Cell), Standby: c.standby.proc(r.Cell)}))
	switch start := max(d.nextMove, d.clock); c.why.cause {
	case CauseLeaving:
		d.nextMove = max(start, d.clock+failbackEvery)
	case CauseOperator:
		d.nextMove = start + askedEvery
	default:
		d.nextMove = start + failbackEvery
	}
}

// chore returns what a serving cell should do next, if its pair is in good order.
func (d *round) chore(r cell.Record, homes *homeCount) (chore, bool) {
	home, standby := d.store(r.Home.Store), d.store(r.Standby.Store)
	h := d.homeReport(r)
	if h == nil || h.Disputed || h.Standby.Quiet >= quietWithCut || !home.calm() || !standby.calm() {
		return chore{}, false
	}
	c := chore{record: r, why: reason{cause: CauseFailback}}
	if d.state.asked[r.Cell] != "" || !d.welcome(home) || !d.welcome(standby) {
		c.why.cause = CauseOperator
	}
	if d.vacate(&c, home, standby) || d.converge(&c) {
		return c, true
	}
	if d.spareLost(r) {
		if c.why = (reason{CauseSpareLost, r.Spare}); d.replaceSpare(&c) {
			return c, true
		}
	}
	c.why = reason{cause: CauseUneven}
	return c, d.level(&c, homes)
}

// homeCount has each site's homes, with room for the site of Brain.nobody.
type homeCount [cell.Sites + 1]int

// countHomes counts a cell that is switching at its next home.
func (d *round) countHomes() (homes homeCount) {
	for id := range d.records(d.state) {
		r := &d.state.records[id]
		homes[d.store(cmp.Or(r.Plan.Home.Store, r.Home.Store)).Site]++
	}
	return homes
}

// level moves a home that cannot go back yet to a site with fewer, so that
// failovers do not pile up on whichever site stays up. It copies nothing.
//
// The standby may become the home even on probation: a write needs both, so
// the cell depends on it already. The spare must be trusted, as in a failback.
func (d *round) level(c *chore, homes *homeCount) bool {
	r := c.record
	home, standby, spare := d.store(r.Home.Store), d.store(r.Standby.Store), d.store(r.Spare)
	target := d.target(r.Cell)
	if home.ID == target.Home || d.clock-d.watch(r.Cell).since < levelAfter || d.available(target) {
		return false
	}
	lighter := func(s *store) bool { return d.welcome(s) && homes[s.Site]+unevenBy < homes[home.Site] }
	if lighter(spare) && d.invited(spare) && d.trusted(spare, standby) && d.moveTo(c, spare, standby) {
		return true
	}
	return lighter(standby) && !standby.remote && !d.atFault(standby) && d.moveTo(c, standby, home)
}

// available reports whether a cell may be brought to a placement now.
func (d *round) available(p Placement) bool {
	home, standby, spare := d.store(p.Home), d.store(p.Standby), d.store(p.Spare)
	return d.invited(home) && d.invited(standby) && d.trusted(home, standby) && (p.Spare == 0 || d.invited(spare))
}

// vacate takes a store that is not welcome out of the pair, by way of the spare.
func (d *round) vacate(c *chore, home, standby *store) bool {
	out, stay := home, standby
	if d.welcome(home) || standby.beat.Leaving && !home.beat.Leaving {
		out, stay = standby, home
	}
	spare := d.store(c.record.Spare)
	switch {
	case d.welcome(out):
		return false
	case out.beat.Leaving:
		// The store is about to stop, so any spare that will stay is better.
		c.why = reason{CauseLeaving, out.ID}
		return !spare.beat.Leaving && !stay.beat.Leaving && d.moveTo(c, stay, spare)
	case d.welcome(spare) && !d.spareLost(c.record):
		return !spare.slow && d.trusted(stay, spare) && d.moveTo(c, stay, spare)
	}
	return d.replaceSpare(c)
}

// converge takes one step towards the wanted placement. A store with no copy
// comes in as the spare, and the store that it replaces goes out as the spare
// first, so the cell is at three sites throughout and each copy is made once.
func (d *round) converge(c *chore) bool {
	at, target := place.Of(c.record), d.target(c.record.Cell)
	if at == target {
		return false
	}
	home, standby := d.store(target.Home), d.store(target.Standby)
	samePair := at.Home == target.Home && at.Standby == target.Standby
	if !samePair && at.Has(target.Home) && at.Has(target.Standby) {
		return d.invited(home) && d.invited(standby) && d.trusted(home, standby) && d.moveTo(c, home, standby)
	}

	home, standby = d.store(at.Home), d.store(at.Standby)
	spare := d.store(at.Spare)
	for _, id := range target.Stores() {
		in := d.store(id)
		if at.Has(id) || !d.invited(in) || in.beat.Full {
			continue
		}
		// stay is the member that pairs with the spare while the other goes out.
		var stay *store
		switch {
		case in.Site == home.Site:
			stay = standby
		case in.Site == standby.Site:
			stay = home
		case !target.Has(at.Spare):
			if d.trusted(home, in) {
				c.spare = in
				return true
			}
			continue
		case target.Has(at.Home):
			stay = home
		default:
			stay = standby
		}
		if d.invited(spare) && d.trusted(stay, spare) && d.trusted(stay, in) && d.moveTo(c, stay, spare) {
			return true
		}
	}
	return false
}

// moveTo sets the chore's next pair, if the home measures both as ready.
func (d *round) moveTo(c *chore, home, standby *store) bool {
	r := c.record
	h := d.homeReport(r)
	for _, s := range [...]*store{home, standby} {
		current := s.ID == r.Home.Store ||
			s.ID == r.Standby.Store && h.Standby.Current ||
			s.ID == r.Spare && h.Spare.Current && h.Spare.Quiet < quietWithCut && s.hasCopy(r.Cell)
		if !current || !s.calm() || !d.usable(s) || s.copies[r.Cell].Cold && c.why.cause != CauseLeaving {
			return false
		}
	}
	if home.Site == standby.Site || d.linkCost(home, standby) > 0 || c.why.cause.Routine() && burdens(r, home, standby) {
		return false
	}
	c.home, c.standby = home, standby
	return true
}

// invited reports whether a store may be given a part by choice.
func (d *round) invited(s *store) bool {
	return d.welcome(s) && s.calm() && !s.remote && !s.slow && !s.beat.Crowded && s.trust.Wait(d.now) == 0 && !d.atFault(s)
}

// trusted reports whether two stores have reached each other for long enough.
func (d *round) trusted(a, b *store) bool {
	return a != d.nobody && b != d.nobody && d.link(a.Site, b.Site).Wait(d.clock) == 0 && !d.setBack(a.ID, b.ID)
}

// spareLost reports whether a serving cell has no spare worth waiting for.
func (d *round) spareLost(r cell.Record) bool {
	s, h := d.store(r.Spare), d.homeReport(r)
	// A store that has just come back has not had time to answer the home.
	outOfReach := h != nil && h.Spare.Quiet >= spareGrace && s.trust.Wait(d.now) == 0
	return s == d.nobody || d.state.Mode(s.ID) == ModeRetired || s.trust.FailingFor(d.now) >= spareGrace || outOfReach
}

// replaceSpare sets the chore's spare to another store at a third site.
func (d *round) replaceSpare(c *chore) bool {
	r := c.record
	home, standby, target := d.store(r.Home.Store), d.store(r.Standby.Store), d.target(r.Cell)
	s, least := d.cheapest(r.Cell, func(s *store) cost {
		if s.ID == r.Spare || s.Site == home.Site || s.Site == standby.Site || s.beat.Full || !d.invited(s) || !d.trusted(home, s) {
			return costImpossible
		}
		return when(!target.Has(s.ID), costUnnamed)
	})
	if least == costImpossible {
		return false
	}
	c.spare = s
	return true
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
