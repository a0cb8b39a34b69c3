package controller

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/admin"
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
