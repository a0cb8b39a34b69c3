package lab

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
)

// nearEnough is the longest round trip to a site that takes a region's standbys. Each of the lab's sites has
// at least two others so near, so a lost home's load is shared.
const nearEnough = 60 * time.Millisecond

// regionSpecs returns a new lab's regions. Each has as many cells as are left for other ids, or nearly.
func (o Options) regionSpecs() (regions []config.Region) {
	if !o.Regions {
		return nil
	}
	names := o.SiteNames()
	for home, name := range names {
		trip := func(to string) time.Duration {
			return geography.RoundTrip(cell.Site(home), cell.Site(slices.Index(names, to)))
		}
		nearest := slices.SortedStableFunc(slices.Values(names), func(a, b string) int { return cmp.Compare(trip(a), trip(b)) })
		r := config.Region{Name: name, Cells: cell.Count / (len(names) + 1), Home: []string{name}}
		if o.RegionSites != 0 {
			nearest = nearest[:o.RegionSites]
			r.Sites = slices.Clone(nearest)
		}
		r.Near = slices.DeleteFunc(nearest[1:], func(site string) bool { return trip(site) > nearEnough })
		regions = append(regions, r)
	}
	return regions
}
