package operator

import (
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
	return nil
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
			if s := d.store(id); chosen[role] == 0 && s != facts.Nobody && !taken.Has(s.Site) && (d.takesCells(s) || role == 2 && d.next.Limit(s.Node) != place.NoCopies) {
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
	if _, known := d.Topology.Named(name); !known && !isSite {
		return nil, refuse(CodeInvalid, "no site or store is called %q", name)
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

// setMode gives the named store a mode.
func (d *draft) setMode(mode meta.Mode) (*facts.Store, error) {
	s, err := d.namedStore(d.Store)
	if err != nil {
		return nil, err
	}
	d.next.SetMode(s.ID, mode)
	d.say("%s store %s", d.Op, s.Name)
	return s, nil
}

func (d *draft) add() error {
	s, err := d.setMode(meta.ModeActive)
	if err != nil {
		return err
	}
	if !s.Up() {
		return refuse(CodeNotNow, "%s is %s; start it first", s.Name, s.Health)
	}
	if !d.State.Added(s.ID) {
		if err := d.needRollout(); err != nil {
			return err
		}
	}
	d.next.Add(s.ID)
	d.derive(func(p *place.Planner) { p.Fill(s.ID) })
	return nil
}

func (d *draft) drain() error {
	s, err := d.setMode(meta.ModeDraining)
	if err != nil {
		return err
	}
	if d.State.Mode(s.ID) == meta.ModeRetired {
		return refuse(CodeNotNow, "%s is retired", s.Name)
	}
	d.derive(nil)
	return d.needTwoSites()
}

func (d *draft) retire() error {
	s, err := d.setMode(meta.ModeRetired)
	if err != nil {
		return err
	}
	var copies, paired int
	for _, r := range d.Records {
		if r.Names(s.ID) || s.HasCopy(r.Cell) && d.Behind(r) {
			copies++
		}
		if r.Home.Store == s.ID || r.Standby.Store == s.ID {
			paired++
		}
	}
	if copies > 0 && s.Health != facts.HealthDead {
		return refuse(CodeUnsafe, "%s holds %d copies and is not dead; drain it first", s.Name, copies)
	}
	if paired > 0 {
		d.warn("%d cells still have %s in their pair, and may need its data folder: keep it until they serve", paired, s.Name)
	}
	d.derive(nil)
	return d.needTwoSites()
}

func (d *draft) rebalance() error {
	d.next.Pinned = [cell.Count]bool{}
	d.derive((*place.Planner).Even)
	d.say("spread the cells evenly over the active stores")
	for _, s := range d.Stores {
		switch {
		case d.next.Mode(s.ID) != meta.ModeActive:
		case !d.next.IsAdded(s.ID):
			d.warn("%s gets no cells until `cellgate store add` is run", s.Name)
		case !s.Up():
			d.warn("%s is %s, and its cells are left as they are", s.Name, s.Health)
		}
	}
	return d.needTwoSites()
}
