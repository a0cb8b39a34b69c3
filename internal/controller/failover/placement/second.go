package placement

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file has the choices for a cell that is to have two standbys. The third store of its placement is then the second standby.
//
// A failover always plans a pair, which is quickest and needs no tail if two members survive. The cell widens again by a planned
// move, once its spare is complete and current. A cell that has three members never narrows to move: the new store comes in
// as a fourth copy, its spare, and then takes one member's place. See journal/two-standbys.md.

// wantsSecond reports whether a cell should have a second standby in a placement. Writes do not wait for an evacuated site.
func (d *Round) wantsSecond(r cell.Record, p place.Placement) bool {
	// A later configuration than this member's may be what has widened the cell.
	asked := d.WantsSecond(r.Cell) || r.HasSecond() && d.HasOldFile()
	return asked && p.Spare != 0 && d.limit(d.Store(p.Spare)) != place.SparesOnly
}

// wrongSize reports whether a cell has a standby too many or too few for where it is, or a fourth copy.
func (d *Round) wrongSize(r cell.Record) bool {
	return r.HasSecond() != d.wantsSecond(r, place.Of(r)) || r.HasSecond() && r.Spare != 0
}

// firstSecond returns the second standby for a new cell's first plan, or zero.
func (d *Round) firstSecond(r cell.Record, plan cell.Plan) cell.Proc {
	s, home := d.Store(r.Spare), d.Store(plan.Home.Store)
	thirdSite := s.Site != home.Site && s.Site != d.Store(plan.Standby.Store).Site
	isFirst := r.Marker.Epoch == 0 && !d.health.Replanned(r.Cell) && d.wantsSecond(r, place.Of(r))
	if !isFirst || !thirdSite || !d.Usable(s) || !d.InRegion(r.Cell, s) || d.linkCost(home, s) > 0 || rules.Undecided(d.Moment, r) {
		return cell.Proc{}
	}
	return s.Proc(r.Cell)
}

// secondObstacle says why one of a cell's stores should not be a next home's second standby now.
func (d *Round) secondObstacle(c *chore, home, second *facts.Store) obstacle {
	if rules.Undecided(d.Moment, c.record) { // A third copy would seem to bear one side out [same-size].
		return obstacle{kind: behind, store: second}
	}
	if d.linkCost(home, second) > 0 {
		return obstacle{kind: linkDown, store: home, other: second}
	}
	return d.memberObstacle(c.record, second, home, second, c.why.Cause)
}

// switchToThree is like switchTo, for a home and two standbys.
func (d *Round) switchToThree(c *chore, to place.Placement) obstacle {
	home, standby, second := d.Store(to.Home), d.Store(to.Standby), d.Store(to.Spare)
	o := d.secondObstacle(c, home, second)
	if o == (obstacle{}) {
		o = d.switchTo(c, home, standby)
	}
	if o == (obstacle{}) {
		c.second = second
	}
	return o
}

// widen is step, for a pair that should have a second standby. Nothing else that the cell has to do comes before that.
func (d *Round) widen(c *chore, to place.Placement) obstacle {
	r, at := c.record, place.Of(c.record)
	next := *c
	o := d.step(&next, to)
	wide, three := chore{record: r, why: meta.Reason{Cause: meta.CauseStandbys}}, at
	// One move does for both, unless loaded stores would have to take the cell over. They take one at a time.
	loaded := func(s *facts.Store) bool { return d.health.Of(s).Has(health.Loaded) }
	if next.home != nil && (!c.why.Cause.Routine() || c.lightens || !loaded(next.home) && !loaded(next.standby)) {
		wide, three = *c, place.Placement{Home: next.home.ID, Standby: next.standby.ID}
		three.Spare = firstOf(at, func(id cell.NodeID) bool { return !three.Has(id) })
	}
	third := d.Store(three.Spare)
	blocked := cmp.Or(d.barred(third), d.untrusted(d.Store(three.Home), third))
	if blocked == (obstacle{}) && !d.InRegion(r.Cell, third) {
		blocked = obstacle{kind: outsideRegion, store: third}
	} else if blocked == (obstacle{}) {
		blocked = d.switchToThree(&wide, three)
	}
	if blocked == (obstacle{}) {
		*c = wide
		return blocked
	}
	*c = next
	if c.empty() {
		return cmp.Or(o, blocked)
	}
	return o
}

// stepThree is step, for a cell with two standbys.
func (d *Round) stepThree(c *chore, to place.Placement) obstacle {
	r, at := c.record, place.Of(c.record)
	in := d.Store(firstOf(to, func(id cell.NodeID) bool { return !at.Has(id) }))
	switch {
	case !d.wantsSecond(r, to):
		return d.narrow(c, to)
	case r.Spare != 0 && (at == to || d.health.SpareStalled(r)):
		c.spare = facts.Nobody
		return obstacle{}
	case at == to:
		return obstacle{}
	case in == facts.Nobody:
		return d.switchToThree(c, to)
	case r.Spare == 0 || !to.Has(r.Spare):
		return d.build(c, in)
	}
	return d.switchToThree(c, d.withSpareIn(r, to))
}

// narrow takes a cell down to a pair: the one that it belongs on, if it has both.
func (d *Round) narrow(c *chore, to place.Placement) obstacle {
	at := place.Of(c.record)
	if !at.Has(to.Home) || !at.Has(to.Standby) {
		to = at
	}
	if to.SamePair(at) && c.why.Cause != meta.CauseOperator {
		c.why = meta.Reason{Cause: meta.CauseStandbys}
	}
	return d.switchTo(c, d.Store(to.Home), d.Store(to.Standby))
}

// withSpareIn returns a cell's members with the fourth copy in the place of one that is not in a placement.
func (d *Round) withSpareIn(r cell.Record, to place.Placement) place.Placement {
	at, in := place.Of(r), d.Store(r.Spare)
	out := cmp.Or(
		firstOf(at, func(id cell.NodeID) bool { return d.Store(id).Site == in.Site }),
		firstOf(at, func(id cell.NodeID) bool { return !to.Has(id) && !d.welcome(d.Store(id)) }),
		firstOf(at, func(id cell.NodeID) bool { return !to.Has(id) }))
	stores := at.Stores()
	stores[slices.Index(stores[:], out)] = in.ID
	if next := place.From(stores); firstOf(to, func(id cell.NodeID) bool { return !next.Has(id) }) != 0 {
		return next
	}
	return to
}

// firstOf returns the first store of a placement that matches, or zero.
func firstOf(p place.Placement, matches func(cell.NodeID) bool) cell.NodeID {
	for _, id := range p.Stores() {
		if id != 0 && matches(id) {
			return id
		}
	}
	return 0
}

// handOverThree is handOver, for a cell with two standbys. Those that stay are a pair.
func (d *Round) handOverThree(r cell.Record) (chore, obstacle) {
	var stay []*facts.Store
	var out *facts.Store
	for _, p := range r.Members() {
		if s := d.Store(p.Store); d.leaving(s) {
			out = s
		} else {
			stay = append(stay, s)
		}
	}
	c := chore{record: r, why: meta.CauseLeaving.At(out.ID)}
	if len(stay) < 2 {
		return c, unfitFor(health.Leaving, out)
	}
	return c, d.switchTo(&c, stay[0], stay[1])
}
