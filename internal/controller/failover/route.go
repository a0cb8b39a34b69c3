package failover

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Only a home can fill a spare, so across a cut link the order of a cell's steps matters: it may have to
// swap its pair, or borrow a store, merely to have a home that reaches the next one. This file searches for
// that order. A cell sets out only if the whole route is open, and each step shortens it, so none goes in circles.

// crossesCut reports whether any two of the stores that are up in two placements do not reach each other.
func (d *round) crossesCut(at, to Placement) bool {
	from, onto := at.Stores(), to.Stores()
	ids := append(from[:], onto[:]...)
	for i, id := range ids {
		for _, other := range ids[:i] {
			if a, b := d.store(id), d.store(other); a != b && a.up() && b.up() && !d.trusted(a, b) {
				return true
			}
		}
	}
	return false
}

// route returns the first placement on a shortest way to another pair, and whether there is a way.
func (d *round) route(r cell.Record, to Placement) (first Placement, found bool) {
	type stop struct{ at, first Placement }
	takers, start := d.takers(r, to), place.Of(r)
	stops, seen := []stop{{at: start}}, map[Placement]bool{start: true}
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
	return Placement{}, false
}

// takers lists the stores that a route may use: those of either placement, and one to borrow at each other site.
func (d *round) takers(r cell.Record, to Placement) (takers []*store) {
	var sites siteSet
	take := func(s *store) {
		if !slices.Contains(takers, s) && d.barred(s) == (obstacle{}) && d.fits(r, s) {
			takers = append(takers, s)
			sites.add(s.Site)
		}
	}
	for _, p := range [...]Placement{to, place.Of(r)} {
		for _, id := range p.Stores() {
			take(d.store(id))
		}
	}
	for i := range d.stores {
		if s := d.stores[(i+int(r.Cell))%len(d.stores)]; !sites[s.Site] {
			take(s)
		}
	}
	return takers
}

// stepsFrom lists the placements that one switch or one copy leads to.
func (d *round) stepsFrom(at Placement, takers []*store) (next []Placement) {
	add := func(ids ...cell.NodeID) { next = append(next, place.From([3]cell.NodeID(ids))) }
	home, standby, spare := d.store(at.Home), d.store(at.Standby), d.store(at.Spare)
	if slices.Contains(takers, spare) && d.trusted(home, spare) {
		for _, pair := range [...][2]*store{{home, standby}, {standby, home}} {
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
func (d *round) routeObstacle(r cell.Record, to Placement) obstacle {
	at := place.Of(r)
	if at.SamePair(to) || !d.crossesCut(at, to) {
		return obstacle{}
	}
	if _, found := d.route(r, to); found {
		return obstacle{}
	}
	for _, from := range at.Stores() {
		for _, in := range [...]cell.NodeID{to.Home, to.Standby} {
			if a, b := d.store(from), d.store(in); a != b && a.up() && !d.trusted(a, b) {
				return d.untrusted(a, b)
			}
		}
	}
	return obstacle{noThirdSite, d.store(to.Home), nil}
}

// stepAround is step, for a move across a cut link.
func (d *round) stepAround(c *chore, to Placement) obstacle {
	next, found := d.route(c.record, to)
	switch {
	case !found:
		return d.routeObstacle(c.record, to)
	case next.SamePair(place.Of(c.record)):
		return d.build(c, d.store(next.Spare))
	}
	return d.switchTo(c, d.store(next.Home), d.store(next.Standby))
}

// reachesSpare reports whether some store could be the spare of a pair.
func (d *round) reachesSpare(home, standby *store) bool {
	return slices.ContainsFunc(d.stores, func(s *store) bool {
		return s.up() && s.Site != home.Site && s.Site != standby.Site && d.state.settings.limit(s.Node) != place.NoCopies && d.trusted(home, s)
	})
}

// facingSpare swaps a pair if only its standby could fill a spare, unless an operator chose its roles.
func (d *round) facingSpare(id cell.ID, p Placement) Placement {
	home, standby := d.store(p.Home), d.store(p.Standby)
	if !d.state.Pinned(id) && home.up() && !d.reachesSpare(home, standby) && d.reachesSpare(standby, home) {
		p.Home, p.Standby = p.Standby, p.Home
	}
	return p
}
