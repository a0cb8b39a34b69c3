package operator

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// takesCells reports whether a store is up and, under the new settings, welcome.
func (d *draft) takesCells(s *facts.Store) bool {
	return !d.health.Of(s).Has(health.Absent|health.Leaving) && d.next.Limit(s.Node) == place.AnyRole
}

// needTwoSites refuses settings under which a cell could not have a pair.
func (d *draft) needTwoSites() error {
	var sites cell.SiteSet
	for _, s := range d.Stores {
		if d.takesCells(s) {
			sites.Add(s.Site)
		}
	}
	switch sites.Count() {
	case 0, 1:
		return refuse(CodeUnsafe, "every cell needs two sites, and this would leave %d with a store that is up and takes cells", sites.Count())
	case 2:
		d.warn("only two sites will be left to take cells")
	}
	for _, region := range d.Topology.Regions.Named() {
		l := d.Topology.Locality(region.First)
		// A region that a fault has closed must not stop changes elsewhere.
		if left := (sites & l.Sites).Count(); left < 2 && d.takesAwayFrom(l.Sites) {
			return refuse(CodeUnsafe, "every cell needs two sites, and this would leave %s %d with a store that is up and takes cells", d.placement.DescribeRegion(region.First), left)
		}
		if sites&l.Home == 0 && d.takesAwayFrom(l.Home) {
			d.warn("region %s will have no home site that takes cells, so its callers will cross to another", region.Name)
		}
	}
	return nil
}

// takesAwayFrom reports whether the change keeps a store at one of some sites from taking cells, as it could until now.
func (d *draft) takesAwayFrom(sites cell.SiteSet) bool {
	return slices.ContainsFunc(d.Stores, func(s *facts.Store) bool {
		return sites.Has(s.Site) && s.Up() && d.State.Settings().Limit(s.Node) == place.AnyRole && d.next.Limit(s.Node) != place.AnyRole
	})
}

func (d *draft) move() error {
	r := d.record()
	if d.Home == "" && d.Standby == "" {
		return refuse(CodeInvalid, "name the new home, the new standby or both")
	}
	if h := d.Hold(r); h != nil {
		return refuse(CodeNotNow, "cell %d is held by %s (%s); release it first", r.Cell, h.By, h.Reason)
	}
	var chosen [3]cell.NodeID
	var taken cell.SiteSet
	for role, name := range [...]string{d.Home, d.Standby} {
		if name == "" {
			continue
		}
		s, err := d.destination(r, name)
		if err != nil {
			return err
		}
		if taken.Has(s.Site) {
			return refuse(CodeUnsafe, "the home and the standby must be at two sites")
		}
		chosen[role] = s.ID
		taken.Add(s.Site)
	}
	// The other roles go to the stores that have copies, in their present order. The spare
	// stays where it belongs, if that store is only away.
	for role := range chosen {
		stores := place.Of(r).Stores()
		if wanted := d.Target(r.Cell); role == 2 && !d.placement.AllUp(wanted) {
			stores = wanted.Stores()
		}
		for _, id := range stores {
			if s := d.store(id); chosen[role] == 0 && s != facts.Nobody && d.placement.InRegion(r.Cell, s) && !taken.Has(s.Site) &&
				(d.takesCells(s) || role == 2 && d.next.Limit(s.Node) != place.NoCopies) {
				chosen[role] = id
				taken.Add(s.Site)
			}
		}
	}
	to := place.From(chosen)
	if to.Home == 0 || to.Standby == 0 {
		return refuse(CodeUnsafe, "no other copy of cell %d is on a store that takes cells; name both a home and a standby", r.Cell)
	}
	if d.health.Between(d.store(to.Home), d.store(to.Standby)).Cut {
		return refuse(CodeUnsafe, "%s do not reach each other", d.Names(to.Home, to.Standby))
	}
	d.next.Wanted[r.Cell], d.next.Pinned[r.Cell] = to, true
	d.placement.Replan(d.next, nil)
	d.say("move cell %d to home %s and standby %s", r.Cell, d.Names(to.Home), d.Names(to.Standby))
	return nil
}

// destination finds the store that a name means: itself, or the best at a site.
func (d *draft) destination(r cell.Record, name string) (*facts.Store, error) {
	site, isSite := d.Topology.SiteNamed(name)
	node, known := d.Topology.Named(name)
	if !known && !isSite {
		return nil, refuse(CodeInvalid, "no site or store is called %q", name)
	}
	if l := d.Topology.Locality(r.Cell); known && !l.Allows(node.Site) || isSite && !l.Allows(site) {
		return nil, refuse(CodeUnsafe, "%s is outside %s, to which cell %d belongs", name, d.placement.DescribeRegion(r.Cell), r.Cell)
	}
	s := d.placement.Pick(r, func(s *facts.Store) bool {
		return (s.Name == name || s.Site == site) && d.takesCells(s)
	})
	if s == facts.Nobody {
		return nil, refuse(CodeUnsafe, "%s cannot take the cell: it needs a store that is up and added, has room, and is not drained or evacuated", name)
	}
	return s, nil
}

func (d *draft) evacuate() error {
	site, err := d.namedSite(d.Site)
	if err != nil {
		return err
	}
	d.next.Evacuated.Add(site)
	d.say("evacuate site %s: its homes and standbys become spares", d.Site)
	return d.needTwoSites()
}

func (d *draft) restore() error {
	site, err := d.namedSite(d.Site)
	if err != nil {
		return err
	}
	if d.health.SiteDead(site) {
		d.warn("site %s is dead, and gets its cells once it is back", d.Site)
	}
	d.next.Evacuated.Set(site, false)
	d.say("restore site %s", d.Site)
	return nil
}

func (d *draft) rebalance() error {
	d.next.Pinned = [cell.Count]bool{}
	d.derive((*place.Planner).Even)
	d.say("spread the cells evenly over the active stores")
	for _, s := range d.Stores {
		switch {
		case d.next.Mode(s.ID) != meta.ModeActive:
		case !d.next.IsAdded(s.ID):
			d.warn("%s gets no cells until `cellgate store add %[1]s` is run", s.Name)
		case !s.Up():
			d.warn("%s is %s, and its cells are left as they are", s.Name, s.Health)
		}
	}
	return d.needTwoSites()
}
