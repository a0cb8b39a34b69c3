package place

import (
	"maps"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// regionalFleet gives all cells but one to a region.
func regionalFleet(l cell.Locality) *fleet {
	f, t := newFleet(2), *fiveSites
	t.Regions, t.Localities = cell.NewRegions(cell.Region{Name: "eu", Cells: cell.Count - 1}), map[string]cell.Locality{"eu": l}
	f.table = Spread(&t, storesAt(2, 2, 2, 2, 2), new(Table))
	f.confine(l)
	return f
}

func (f *fleet) confine(l cell.Locality) {
	for id := range cell.Count - 1 {
		f.cells[id].Locality = l
	}
}

// expectSites checks the set of sites that each role has, over the region's cells, and that none has far less than another.
func (f *fleet) expectSites(t *testing.T, when string, want [roles]cell.SiteSet) {
	t.Helper()
	for role := range roles {
		var got cell.SiteSet
		counts := map[int]int{}
		for _, p := range f.table[:cell.Count-1] {
			got.Add(cell.Site(siteOf(p.Stores()[role])))
			counts[siteOf(p.Stores()[role])]++
		}
		if shares := slices.Collect(maps.Values(counts)); got != want[role] || 2*slices.Min(shares) < slices.Max(shares) {
			t.Errorf("%s, role %d is at sites %v", when, role, counts)
		}
	}
}

func TestARegionsCellsFollowItsSites(t *testing.T) {
	const a, b, c, d, e cell.SiteSet = 1, 2, 4, 8, 16
	f := regionalFleet(cell.Locality{Home: a, Near: b | c, Sites: a | b | c})
	f.expectSites(t, "at first", [roles]cell.SiteSet{a, b | c, b | c})
	f.plan(t, (*Planner).Even)
	f.expectSites(t, "after a rebalance, with two sites idle", [roles]cell.SiteSet{a, b | c, b | c})

	limitHome := func(limit Limit) {
		for i := range f.stores {
			if f.stores[i].Site == 0 {
				f.stores[i].Limit = limit
			}
		}
		f.plan(t, (*Planner).Localize)
	}
	limitHome(SparesOnly)
	f.expectSites(t, "without its home", [roles]cell.SiteSet{b | c, b | c, a})
	limitHome(AnyRole)
	f.expectSites(t, "with its home again", [roles]cell.SiteSet{a, b | c, b | c})

	f.cells[0].Pinned = true
	f.confine(cell.Locality{Home: e, Near: d, Sites: c | d | e})
	f.plan(t, (*Planner).Localize)
	f.expectSites(t, "on other sites", [roles]cell.SiteSet{e, d, c})
}
