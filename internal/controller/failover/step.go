package failover

import (
	"cmp"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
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

func (c *chore) empty() bool { return c.spare == nil && c.home == nil }

// chore returns what a serving cell should do next, or what keeps it from that.
// Both are empty if it is at its destination.
func (d *round) chore(r cell.Record) (chore, obstacle) {
	home, standby := d.store(r.Home.Store), d.store(r.Standby.Store)
	at, wanted := place.Of(r), d.target(r.Cell)
	leaving := home.beat.Leaving || standby.beat.Leaving
	if at == wanted && !leaving && d.detours[r.Cell].to == (Placement{}) && !d.spareLost(r) {
		return chore{}, obstacle{}
	}
	if h := d.homeReport(r); h == nil || h.Disputed || h.Standby.Quiet >= quietWithCut {
		return chore{}, obstacle{behind, standby, nil}
	}
	for _, s := range [...]*store{home, standby} {
		if !s.calm() {
			return chore{}, obstacle{stalled, s, nil}
		}
	}
	if leaving {
		return d.handOver(r, home, standby)
	}
	to := d.destination(r)
	c := chore{record: r, why: reason{cause: CauseFailback}}
	switch asked := d.state.asked[r.Cell]; {
	case !to.SamePair(at) && (home.overfull || standby.overfull):
		c.why.cause = CauseUneven
	case asked != "" && asked != byPlanner || !d.welcome(home) || !d.welcome(standby):
		c.why.cause = CauseOperator
	case to.SamePair(at) && !wanted.Has(to.Spare) && d.spareLost(r):
		c.why = reason{CauseSpareLost, r.Spare}
	case asked == byPlanner || !to.SamePair(at) && !to.SamePair(wanted):
		c.why.cause = CauseUneven
	}
	return c, d.step(&c, to)
}

// backToSpare makes an open cell's spare its standby, if the spare is whole and current again while
// the standby still waits for its snapshot. The pair is then whole at once, and the copy can take its time.
func (d *round) backToSpare(r cell.Record) chore {
	c, home := chore{record: r, why: reason{cause: CauseFailback}}, d.store(r.Home.Store)
	report, reported := d.freshFrom(r, r.Standby)
	if h := d.homeReport(r); reported && !report.Complete && h != nil && !h.Disputed && d.welcome(home) && d.hold(r) == nil {
		d.switchTo(&c, home, d.store(r.Spare))
	}
	return c
}

// handOver takes a store that is about to stop out of the pair. Any spare that will stay is better.
func (d *round) handOver(r cell.Record, home, standby *store) (chore, obstacle) {
	out, stay := home, standby
	if !home.beat.Leaving {
		out, stay = standby, home
	}
	c, spare := chore{record: r, why: reason{CauseLeaving, out.ID}}, d.store(r.Spare)
	if stay.beat.Leaving || spare.beat.Leaving || spare == d.nobody {
		return c, obstacle{leaving, out, nil}
	}
	return c, d.switchTo(&c, stay, spare)
}

// step sets the chore to the next step towards a placement. A record has one spare, and its
// stores are at three sites. So a store with no copy comes in as the spare, and the one that it
// replaces goes out as the spare first. Each copy is then made once.
func (d *round) step(c *chore, to Placement) obstacle {
	r, at := c.record, place.Of(c.record)
	switch {
	case at == to:
		return obstacle{}
	case at.SamePair(to):
		return d.build(c, d.store(to.Spare))
	case d.crossesCut(at, to):
		return d.stepAround(c, to)
	case at.Has(to.Home) && at.Has(to.Standby):
		return d.switchTo(c, d.store(to.Home), d.store(to.Standby))
	}
	in := d.store(to.Home)
	if at.Has(to.Home) {
		in = d.store(to.Standby)
	}
	// out is the member of the pair that makes way, and stay the other.
	out, stay, spare := d.store(at.Home), d.store(at.Standby), d.store(at.Spare)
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
func (d *round) borrow(c *chore, to Placement, stay, in *store) obstacle {
	r := c.record
	s, least := d.cheapest(r.Cell, func(s *store) cost {
		if s.ID == r.Spare || s.Site == stay.Site || s.Site == in.Site || cmp.Or(d.barred(s), d.untrusted(stay, s), d.copyObstacle(r, s)) != (obstacle{}) {
			return costImpossible
		}
		return when(!to.Has(s.ID), costUnnamed)
	})
	if least == costImpossible {
		return obstacle{noThirdSite, in, nil}
	}
	return d.build(c, s)
}

func (d *round) build(c *chore, spare *store) obstacle {
	o := d.copyObstacle(c.record, spare)
	if o == (obstacle{}) {
		c.spare = spare
	}
	return o
}

func (d *round) switchTo(c *chore, home, standby *store) obstacle {
	o := d.switchObstacle(c.record, home, standby, c.why.cause)
	if o == (obstacle{}) {
		c.home, c.standby = home, standby
	}
	return o
}

// spareLost reports whether a serving cell has no spare worth waiting for.
func (d *round) spareLost(r cell.Record) bool {
	s, h := d.store(r.Spare), d.homeReport(r)
	// A store that has just come back has not had time to answer the home.
	outOfReach := h != nil && h.Spare.Quiet >= spareGrace && !d.penalties.inForce(offenceDown.by(s))
	return s == d.nobody || d.state.Mode(s.ID) == ModeRetired || d.penalties.failingFor(offenceDown.by(s)) >= spareGrace || outOfReach ||
		s.overfull || d.spareStalled(r)
}
