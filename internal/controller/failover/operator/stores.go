package operator

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file adds, drains and retires a store, or all of a site's in one step.

// names reports whether the request names a store, or its site.
func (d *draft) names(store cell.NodeID) bool {
	n, listed := d.Topology.Node(store)
	return listed && (n.Name == d.Store || d.Topology.SiteNames[n.Site] == d.Site)
}

// namesAny reports whether it names any store of a placement.
func (d *draft) namesAny(p place.Placement) bool {
	stores := p.Stores()
	return slices.ContainsFunc(stores[:], d.names)
}

// setMode gives the named stores a mode, unless check refuses one of them.
func (d *draft) setMode(mode meta.Mode, check func(*facts.Store) error) (err error) {
	switch {
	case d.Site == "":
		_, err = d.namedStore(d.Store)
		d.say("%s store %s", d.Op, d.Store)
	case d.Store == "":
		_, err = d.namedSite(d.Site)
		d.say("%s the stores of site %s", d.Op, d.Site)
	default:
		return refuse(CodeInvalid, "name a store or a site, not both")
	}
	for _, s := range d.Stores {
		// A site's command passes over a store that was retired, unless it is to be added and runs again.
		gone := d.Site != "" && d.State.Mode(s.ID) == meta.ModeRetired && (mode == meta.ModeDraining || mode == meta.ModeActive && !s.Up())
		if err == nil && d.names(s.ID) && !gone {
			d.next.SetMode(s.ID, mode)
			err = check(s)
		}
	}
	return err
}

func (d *draft) add() error {
	var added []cell.NodeID
	err := d.setMode(meta.ModeActive, func(s *facts.Store) error {
		d.next.Add(s.ID)
		added = append(added, s.ID)
		switch {
		case !s.Up():
			return refuse(CodeNotNow, "%s is %s; start it first", s.Name, s.Health)
		case !rules.Admitted(d.Moment, s.ID) || d.State.Mode(s.ID) == meta.ModeRetired: // It may have been removed and restored since.
			return d.needRollout()
		}
		return nil
	})
	if err == nil {
		if added != nil {
			d.beginIfNew(d.store(added[0]).Site)
		}
		d.derive(func(p *place.Planner) { p.Fill(added...) })
	}
	return err
}

func (d *draft) drain() error {
	err := d.setMode(meta.ModeDraining, func(s *facts.Store) error {
		if d.State.Mode(s.ID) == meta.ModeRetired {
			return refuse(CodeNotNow, "%s is retired", s.Name)
		}
		return nil
	})
	if err := cmp.Or(err, d.needThirdSite()); err != nil {
		return err
	}
	d.derive(nil)
	return d.needTwoSites()
}

// needThirdSite refuses to drain a site whose copies have nowhere to go.
func (d *draft) needThirdSite() error {
	site, named := d.Topology.SiteNamed(d.Site)
	if !named {
		return nil
	}
	var left cell.SiteSet
	for _, s := range d.Stores {
		if d.next.Limit(s.Node) != place.NoCopies {
			left.Add(s.Site)
		}
	}
	if left.Count() < cell.MinSites {
		return refuse(CodeUnsafe, "every cell has copies at three sites, and this would leave %d; add another site first", left.Count())
	}
	for _, region := range d.Topology.Regions.Named() {
		if sites := d.Topology.Locality(region.First).Sites; sites.Has(site) && (left&sites).Count() < cell.MinSites {
			return refuse(CodeUnsafe, "every cell has copies at three sites, and this would leave %s fewer; give it another with `cellgate apply SITES.yaml` first", d.placement.DescribeRegion(region.First))
		}
	}
	return nil
}

func (d *draft) retire() error {
	if err := d.setMode(meta.ModeRetired, d.mayRetire); err != nil {
		return err
	}
	d.derive(nil)
	if err := d.needTwoSites(); err != nil && !d.givesWayToNewStores() {
		return err
	}
	return nil
}

// givesWayToNewStores reports whether a change takes away no store that is up, and two sites have one if those
// count that are not added yet. To recover may have to wait for just this retirement.
func (d *draft) givesWayToNewStores() bool {
	var sites cell.SiteSet
	for _, s := range d.Stores {
		if s.Up() && d.next.Mode(s.ID) == meta.ModeActive {
			sites.Add(s.Site)
		}
	}
	return sites.Count() >= 2 && !d.takesAwayFrom(d.Topology.Sites())
}

func (d *draft) mayRetire(s *facts.Store) error {
	var copies, paired int
	for _, r := range d.Records {
		if r.Names(s.ID) || s.HasCopy(r.Cell) && d.Behind(r) {
			copies++
		}
		if r.HasStore(s.ID) {
			paired++
		}
	}
	if copies > 0 && s.Health != facts.HealthDead {
		return refuse(CodeUnsafe, "%s holds %d copies and is not dead; drain it first", s.Name, copies)
	}
	if !s.Up() && !d.ConfirmStopped {
		// It would go on without word of its successors, and could pass for a witness once the members are on old folders.
		return refuse(CodeUnsafe, "%s is silent, and may only be cut off: stop its process or its machine, and then give --confirm-stopped", s.Name)
	}
	if paired > 0 {
		d.warn("%d cells still have %s in their pair, and may need its data folder: keep it until they serve", paired, s.Name)
	}
	if !s.Up() {
		d.warn("never start %s again on its present cluster.yaml: new stores will be used without its knowing", s.Name)
	}
	return nil
}

// forgetRemovedSites ends the evacuations and holds of sites that have left, which no command could name.
func (d *draft) forgetRemovedSites() {
	for id, name := range d.Topology.SiteNames {
		if name == "" && !d.HasOldFile() {
			d.forgetSite(cell.Site(id))
		}
	}
}

// beginIfNew does so for a site that gets its first store. It may have the name, and so the id, of one that has left.
func (d *draft) beginIfNew(site cell.Site) {
	if d.Topology.LastRemoved == 0 || slices.ContainsFunc(d.Stores, func(s *facts.Store) bool { return s.Site == site && d.State.Added(s.ID) }) {
		return
	}
	holds := len(d.next.Holds)
	d.forgetSite(site)
	if d.State.Evacuated(site) || len(d.next.Holds) < holds {
		d.warn("site %s is new, so the evacuation or hold under its name ends", d.Topology.SiteName(site))
	}
}

func (d *draft) forgetSite(site cell.Site) {
	d.next.Evacuated.Set(site, false)
	d.next.Holds = slices.DeleteFunc(d.next.Holds, func(h meta.Hold) bool { return h.Equal(meta.Scope{Site: &site}) })
}
