package placement

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A region's sites bind every choice of a store that is to be given a copy, the last resorts included: the cell
// waits instead. A copy is outside them only if they have been changed since it was made. It is then moved
// like one on a drained store, and until then it may still serve, since that places nothing.

// InRegion reports whether a store is known to be at a site that may be given a copy of a cell.
func (d *Round) InRegion(id cell.ID, s *facts.Store) bool {
	if !d.Topology.Locality(id).Allows(s.Site) {
		return false
	}
	return !d.mayHaveLeft(id, s.Site) || d.Records[id].Names(s.ID)
}

// mayHaveLeft reports whether a later configuration than this member's may bar a cell's region from a site.
func (d *Round) mayHaveLeft(id cell.ID, site cell.Site) bool {
	return slices.ContainsFunc(d.laterRegions, func(f facts.File) bool {
		name := d.Topology.Regions.Holding(id).Name
		return name != "" && !f.Allows(d.Topology.Regions.Index(name), site)
	})
}

// RegionInDoubt reports whether that is so of any of the region's sites.
func (d *Round) RegionInDoubt(id cell.ID) bool {
	return d.laterRegions != nil && slices.ContainsFunc(d.Stores, func(s *facts.Store) bool {
		return d.Topology.Locality(id).Allows(s.Site) && d.mayHaveLeft(id, s.Site)
	})
}

// mayServe reports whether a cell's region lets a store be its next standby or spare.
func (d *Round) mayServe(r cell.Record, s *facts.Store) bool {
	return d.InRegion(r.Cell, s) || r.Names(s.ID) && s.HasCopy(r.Cell)
}

// mayBeHome lets any copy that is left be the next home, as it may be the only one that can open the cell.
func (d *Round) mayBeHome(id cell.ID, s *facts.Store) bool { return d.InRegion(id, s) || s.HasCopy(id) }

// outsider returns a store of a placement that is outside the cell's region, or nil.
func (d *Round) outsider(id cell.ID, p place.Placement) *facts.Store {
	for _, store := range p.Stores() {
		if s := d.Store(store); s != facts.Nobody && !d.Topology.Locality(id).Allows(s.Site) {
			return s
		}
	}
	return nil
}

// misplaced reports whether a cell's wanted placement is outside its region, or could be nearer to its callers.
func (d *Round) misplaced(r cell.Record) bool {
	wanted := d.State.Settings().Wanted[r.Cell]
	misfit := d.Topology.Locality(r.Cell).Misfit(d.Store(wanted.Home).Site, d.Store(wanted.Standby).Site)
	return d.outsider(r.Cell, wanted) != nil || misfit > 0 && !d.State.Pinned(r.Cell) && !d.State.Paused()
}

// DescribeRegion names a cell's region and the sites that it allows.
func (d *Round) DescribeRegion(id cell.ID) string {
	return fmt.Sprintf("region %s (sites %s)", d.Topology.Regions.Holding(id).Name, strings.Join(d.Topology.NamesOf(d.Topology.Locality(id).Sites), ", "))
}

func (d *Round) explainOutsider(id cell.ID, s *facts.Store) wait.Wait {
	return wait.For(wait.Store, s.Name+" is outside "+d.DescribeRegion(id)+", and keeps its copy until a store there can take it",
		"if this lasts, see that each of those sites has a store that is up, added and has room")
}

// ExplainRegionInDoubt says why such a cell gets no new copy.
func (*Round) ExplainRegionInDoubt() wait.Wait {
	return wait.For(wait.OldConfig, "the cell gets no new copy at a site that a later cluster.yaml than this member's may take from its region", wait.CopyConfiguration)
}
