package placement

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// chore is the next thing that a serving cell could do, with no fault to force
// it: take another spare, or else move to another pair.
type chore struct {
	record cell.Record
	why    meta.Reason
	// spare is facts.Nobody if the cell is to give its spare up.
	spare *facts.Store
	// home and standby are the next pair, and second is set if there is to be a second standby.
	home, standby, second *facts.Store
	// lightens says that it takes work from an overtaxed store.
	lightens bool
}

func (c *chore) empty() bool { return c.spare == nil && c.home == nil }

// chore returns what a serving cell should do next, or what keeps it from that.
// Both are empty if it is at its destination.
func (d *Round) chore(r cell.Record) (chore, obstacle) {
	home, standby := d.Store(r.Home.Store), d.Store(r.Standby.Store)
	at, wanted := place.Of(r), d.Target(r.Cell)
	leaving := slices.ContainsFunc(r.Members(), func(p cell.Proc) bool { return d.leaving(d.Store(p.Store)) })
	if at == wanted && !leaving && d.detours[r.Cell].to == (place.Placement{}) && !d.spareLost(r) && !d.wrongSize(r) {
		return chore{}, obstacle{}
	}
	if h := d.followers(r); h == nil || h.Disputed || h.Standby.Quiet >= health.QuietWithCut {
		return chore{}, obstacle{kind: behind, store: d.Store(d.SlowerStandby(r))}
	}
	for _, p := range r.Members() {
		if s := d.Store(p.Store); d.health.Of(s).Has(health.Stalled) {
			return chore{}, unfitFor(health.Stalled, s)
		}
	}
	if leaving && r.HasSecond() {
		return d.handOverThree(r)
	} else if leaving {
		return d.handOver(r, home, standby)
	}
	to := d.destination(r)
	c := chore{record: r, why: meta.Reason{Cause: meta.CauseFailback}}
	c.lightens = d.lightens(at, to)
	switch asked := d.State.Asked(r.Cell); {
	case !to.SamePair(at) && (d.overfull(home) || d.overfull(standby)):
		c.why.Cause = meta.CauseUneven
	case asked != "" && asked != meta.ByPlanner || !d.welcome(home) || !d.welcome(standby) || r.HasSecond() && !d.welcome(d.Store(r.Second.Store)):
		c.why.Cause = meta.CauseOperator
	case to.SamePair(at) && !wanted.Has(to.Spare) && d.spareLost(r):
		c.why = meta.CauseSpareLost.At(at.Spare)
	case asked == meta.ByPlanner && d.inUnrest() && !c.lightens && !d.State.Displaced(r.Cell) && !d.spareLost(r) && d.WithinLimits(at):
		if !d.wrongSize(r) {
			return chore{}, obstacle{kind: unrest}
		}
		to = at
	case asked == meta.ByPlanner || !to.SamePair(at) && !to.SamePair(wanted):
		c.why.Cause = meta.CauseUneven
	}
	switch {
	case r.HasSecond():
		return c, d.stepThree(&c, to)
	case d.wantsSecond(r, to):
		return c, d.widen(&c, to)
	}
	return c, d.step(&c, to)
}

// handOver takes a store that is about to stop out of the pair. Any spare that will stay is better.
func (d *Round) handOver(r cell.Record, home, standby *facts.Store) (chore, obstacle) {
	out, stay := home, standby
	if !d.leaving(home) {
		out, stay = standby, home
	}
	c, spare := chore{record: r, why: meta.CauseLeaving.At(out.ID)}, d.Store(r.Spare)
	if d.leaving(stay) || d.leaving(spare) || spare == facts.Nobody {
		return c, unfitFor(health.Leaving, out)
	}
	return c, d.switchTo(&c, stay, spare)
}

// step sets the chore to the next step towards a placement. A record has one spare, and its
// stores are at three sites. So a store with no copy comes in as the spare, and the one that it
// replaces goes out as the spare first. Each copy is then made once.
func (d *Round) step(c *chore, to place.Placement) obstacle {
	r, at := c.record, place.Of(c.record)
	switch {
	case at == to:
		return obstacle{}
	case at.SamePair(to):
		return d.build(c, d.Store(to.Spare))
	case d.crossesCut(at, to):
		return d.stepAround(c, to)
	case at.Has(to.Home) && at.Has(to.Standby):
		return d.switchTo(c, d.Store(to.Home), d.Store(to.Standby))
	}
	in := d.Store(to.Home)
	if at.Has(to.Home) {
		in = d.Store(to.Standby)
	}
	// out is the member of the pair that makes way, and stay the other.
	out, stay, spare := d.Store(at.Home), d.Store(at.Standby), d.Store(at.Spare)
	if in.Site == stay.Site || in.Site != out.Site && to.Has(out.ID) {
		out, stay = stay, out
	}
	blocked := cmp.Or(d.barred(spare), d.untrusted(stay, spare))
	switch {
	case in.Site != out.Site && !to.Has(spare.ID):
		return d.build(c, in)
	case blocked == obstacle{}:
		return cmp.Or(d.copyObstacle(r, in), d.switchTo(c, stay, spare))
	case to.Has(spare.ID) && d.welcome(spare) && d.welcome(out):
		return blocked // It would have to be copied again.
	case in.Site != out.Site:
		return d.build(c, in)
	}
	return d.borrow(c, to, stay, in)
}

// borrow finds a spare that can stand in the pair, while a cell changes stores within a site.
func (d *Round) borrow(c *chore, to place.Placement, stay, in *facts.Store) obstacle {
	r := c.record
	s, least := d.cheapest(r.Cell, func(s *facts.Store) cost {
		if s.ID == r.Spare || s.Site == stay.Site || s.Site == in.Site || cmp.Or(d.barred(s), d.untrusted(stay, s), d.copyObstacle(r, s)) != (obstacle{}) {
			return costImpossible
		}
		return when(!to.Has(s.ID), costUnnamed)
	})
	if least < costImpossible {
		return d.build(c, s)
	}
	// The pair has to wait, but a drain of the spare's store need not.
	spare := d.Store(to.Spare)
	if d.limit(d.Store(r.Spare)) == place.NoCopies && spare.Site != stay.Site && spare.Site != in.Site && d.build(c, spare) == (obstacle{}) {
		return obstacle{}
	}
	return obstacle{kind: noThirdSite, store: in}
}

func (d *Round) build(c *chore, spare *facts.Store) obstacle {
	o := d.copyObstacle(c.record, spare)
	if o == (obstacle{}) {
		c.spare = spare
	}
	return o
}

func (d *Round) switchTo(c *chore, home, standby *facts.Store) obstacle {
	o := d.switchObstacle(c.record, home, standby, c.why.Cause)
	if o == (obstacle{}) {
		c.home, c.standby = home, standby
	}
	return o
}

// spareLost reports whether a serving cell has no spare worth waiting for, or should replace the second standby that it has in place of one.
func (d *Round) spareLost(r cell.Record) bool {
	if r.HasSecond() {
		return d.overfull(d.Store(r.Second.Store))
	}
	s, h := d.Store(r.Spare), d.HomeReport(r)
	// A store that has just come back has not had time to answer the home.
	outOfReach := h != nil && h.Spare.Quiet >= spareGrace && !d.health.Of(s).Has(health.Probation)
	return s == facts.Nobody || d.State.Mode(s.ID) == meta.ModeRetired || d.health.Of(s).AbsentFor >= spareGrace || outOfReach ||
		d.overfull(s) || d.health.SpareStalled(r)
}
