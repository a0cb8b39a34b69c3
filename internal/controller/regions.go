package controller

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func (v view) regions() []admin.Region {
	regions := []admin.Region{}
	for _, named := range v.Regions.Named() {
		l := v.Locality(named.First)
		region := admin.Region{Region: named, Home: v.NamesOf(l.Home), Near: v.NamesOf(l.Near), Sites: v.NamesOf(l.Sites)}
		for i := range named.Cells {
			r := v.member.State().Record(named.First + cell.ID(i))
			if home, listed := v.Node(r.Home.Store); listed && l.Home.Has(home.Site) {
				region.AtHome++
			}
			if slices.ContainsFunc(v.Stores(), func(n cell.Node) bool { return !l.Allows(n.Site) && r.Names(n.ID) }) {
				region.Outside++
			}
		}
		regions = append(regions, region)
	}
	return regions
}

// describeRemains adds the stores outside each region whose disks have its rows, or may have.
func (c *controller) describeRemains(v view, regions []admin.Region) {
	for i := range regions {
		region := &regions[i]
		for _, n := range v.Stores() {
			down := v.down(n.ID)
			// In its first revision a region has never had other sites.
			if v.Revision <= 1 || v.Locality(region.First).Allows(n.Site) || down && v.member.State().Mode(n.ID) == failover.ModeRetired {
				continue
			}
			noteRemains(region, n.Name, c.health.traces(n.ID), down || c.health.of(n.ID, v.local).Processes == 0)
		}
	}
}

// noteRemains names a store unless it has said that it has none of the region's rows.
func noteRemains(region *admin.Region, store string, traces *cell.Set, silent bool) {
	remains := traces == nil && silent
	for j := 0; traces != nil && j < region.Cells; j++ {
		remains = remains || traces.Has(region.First+cell.ID(j))
	}
	if remains {
		region.Remains = append(region.Remains, store)
	} else if traces == nil {
		region.Unchecked = append(region.Unchecked, store)
	}
}
