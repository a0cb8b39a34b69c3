package placement

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Only a home can fill a spare, so across a cut link the order of a cell's steps matters: it may have to
// swap its pair, or borrow a store, merely to have a home that reaches the next one. This file searches for
// that order. A cell sets out only if the whole route is open, and each step shortens it, so none goes in circles.

// crossesCut reports whether any two of the stores that are up in two placements do not reach each other.
func (d *Round) crossesCut(at, to place.Placement) bool {
	from, onto := at.Stores(), to.Stores()
	ids := append(from[:], onto[:]...)
	for i, id := range ids {
		for _, other := range ids[:i] {
			if a, b := d.Store(id), d.Store(other); a != b && a.Up() && b.Up() && !d.trusted(a, b) {
				return true
			}
		}
	}
	return false
}

// route returns the first placement on a shortest way to another pair, and whether there is a way.
func (d *Round) route(r cell.Record, to place.Placement) (first place.Placement, found bool) {
	type stop struct{ at, first place.Placement }
	takers, start := d.takers(r, to), place.Of(r)
	stops, seen := []stop{{at: start}}, map[place.Placement]bool{start: true}
	for i := 0; i < len(stops); i++ {
		from := stops[i]
		if from.at.SamePair(to) {
			return from.first, true
		}
		for _, next := range d.stepsFrom(from.at, takers) {
			if i == 0 {
				from.first = next
			}
			if !seen[next] {
				seen[next], stops = true, append(stops, stop{next, from.first})
			}
		}
	}
	return place.Placement{}, false
}

// takers lists the stores that a route may use: those of either placement, and one to borrow at each other site.
func (d *Round) takers(r cell.Record, to place.Placement) (takers []*facts.Store) {
	var sites cell.SiteSet
	take := func(s *facts.Store) {
		if !slices.Contains(takers, s) && d.barred(s) == (obstacle{}) && d.InRegion(r.Cell, s) && d.fits(r, s) {
			takers = append(takers, s)
			sites.Add(s.Site)
		}
	}
	for _, p := range [...]place.Placement{to, place.Of(r)} {
		for _, id := range p.Stores() {
			take(d.Store(id))
		}
	}
	for i := range d.Stores {
		if s := d.Stores[(i+int(r.Cell))%len(d.Stores)]; !sites.Has(s.Site) {
			take(s)
		}
	}
	return takers
}

// stepsFrom lists the placements that one switch or one copy leads to.
func (d *Round) stepsFrom(at place.Placement, takers []*facts.Store) (next []place.Placement) {
	add := func(ids ...cell.NodeID) { next = append(next, place.From([3]cell.NodeID(ids))) }
	home, standby, spare := d.Store(at.Home), d.Store(at.Standby), d.Store(at.Spare)
	if slices.Contains(takers, spare) && d.trusted(home, spare) {
		for _, pair := range [...][2]*facts.Store{{home, standby}, {standby, home}} {
			if stay, out := pair[0], pair[1]; d.trusted(stay, spare) {
				add(stay.ID, spare.ID, out.ID)
				add(spare.ID, stay.ID, out.ID)
			}
		}
	}
	add(at.Standby, at.Home, at.Spare)
	for _, s := range takers {
		if s.Site != home.Site && s.Site != standby.Site && d.trusted(home, s) {
			add(at.Home, at.Standby, s.ID)
		}
	}
	return next
}

// routeObstacle says which link keeps a cell from another pair, if any does.
func (d *Round) routeObstacle(r cell.Record, to place.Placement) obstacle {
	at := place.Of(r)
	if at.SamePair(to) || !d.crossesCut(at, to) {
		return obstacle{}
	}
	if _, found := d.route(r, to); found {
		return obstacle{}
	}
	for _, from := range at.Stores() {
		for _, in := range [...]cell.NodeID{to.Home, to.Standby} {
			if a, b := d.Store(from), d.Store(in); a != b && a.Up() && !d.trusted(a, b) {
				return d.untrusted(a, b)
			}
		}
	}
	return obstacle{kind: noThirdSite, store: d.Store(to.Home)}
}

// stepAround is step, for a move across a cut link.
func (d *Round) stepAround(c *chore, to place.Placement) obstacle {
	next, found := d.route(c.record, to)
	switch {
	case !found:
		return d.routeObstacle(c.record, to)
	case next.SamePair(place.Of(c.record)):
		return d.build(c, d.Store(next.Spare))
	}
	return d.switchTo(c, d.Store(next.Home), d.Store(next.Standby))
}

// reachesSpare reports whether some store could be the spare of a pair.
func (d *Round) reachesSpare(id cell.ID, home, standby *facts.Store) bool {
	return slices.ContainsFunc(d.Stores, func(s *facts.Store) bool {
		return s.Up() && d.InRegion(id, s) && s.Site != home.Site && s.Site != standby.Site && d.State.Settings().Limit(s.Node) != place.NoCopies && d.trusted(home, s)
	})
}

// facingSpare swaps a pair if only its standby could fill a spare, unless an operator chose its roles.
func (d *Round) facingSpare(id cell.ID, p place.Placement) place.Placement {
	home, standby := d.Store(p.Home), d.Store(p.Standby)
	if !d.State.Pinned(id) && home.Up() && !d.reachesSpare(id, home, standby) && d.reachesSpare(id, standby, home) {
		p.Home, p.Standby = p.Standby, p.Home
	}
	return p
}
