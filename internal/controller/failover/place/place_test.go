package place

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
)

var fiveSites = &cell.Topology{SiteNames: []string{"a", "b", "c", "d", "e"}}

// storesAt numbers the stores so that id/100 is one more than the site.
func storesAt(perSite ...int) (stores []cell.Node) {
	for site, n := range perSite {
		for i := range n {
			stores = append(stores, cell.Node{ID: cell.NodeID(100*(site+1) + i), Site: cell.Site(site)})
		}
	}
	return stores
}

func siteOf(id cell.NodeID) int { return int(id)/100 - 1 }

func wantEven[K comparable](t *testing.T, what string, counts map[K]int, keys, slack int) {
	t.Helper()
	values := slices.Collect(maps.Values(counts))
	if len(values) != keys || slices.Max(values)-slices.Min(values) > slack {
		t.Errorf("%s: %v", what, counts)
	}
}

func TestSitesAreEven(t *testing.T) {
	table := Spread(fiveSites, storesAt(1, 1, 1, 1, 1), new(Table))
	for _, roles := range [][2]int{{0, 1}, {0, 2}, {1, 2}} {
		sites, pairs := map[int]int{}, map[[2]int]int{}
		for _, p := range table {
			a, b := siteOf(p.Stores()[roles[0]]), siteOf(p.Stores()[roles[1]])
			sites[b]++
			pairs[[2]int{a, b}]++
		}
		wantEven(t, fmt.Sprint("sites in role ", roles[1]), sites, 5, 1)
		wantEven(t, fmt.Sprint("pairs of sites in roles ", roles), pairs, 20, 1)
	}
}

func checkStores(t *testing.T, stores []cell.Node, table *Table) {
	t.Helper()
	for id, p := range table {
		if a, b, c := siteOf(p.Home), siteOf(p.Standby), siteOf(p.Spare); a == b || b == c || a == c || min(a, b, c) < 0 {
			t.Fatalf("cell %d is not at three sites: %v", id, p)
		}
	}
	for site := range cell.Site(celltest.Sites) {
		for role := range roles {
			counts := map[cell.NodeID]int{}
			for _, n := range stores {
				if n.Site == site {
					counts[n.ID] = 0
				}
			}
			keys := len(counts)
			for _, p := range table {
				if id := p.Stores()[role]; siteOf(id) == int(site) {
					counts[id]++
				}
			}
			if keys > 0 {
				wantEven(t, fmt.Sprintf("site %d, role %d", site, role), counts, keys, 1)
			}
		}
	}
}

func TestStoresAreEven(t *testing.T) {
	for _, perSite := range [][]int{{2, 2, 2, 2, 2}, {4, 4, 4, 4, 4}, {20, 20, 20, 20, 20}, {99, 1, 7, 3, 60}, {1, 0, 2, 1, 1}, {0, 0, 3, 1, 1}} {
		stores := storesAt(perSite...)
		table := Spread(fiveSites, stores, new(Table))
		checkStores(t, stores, &table)
		if Spread(fiveSites, stores, &table) != table {
			t.Errorf("%v: spreading an even table moved cells", perSite)
		}
	}
}

func TestALostStoreIsSpreadOverAllOtherSites(t *testing.T) {
	standbys := map[int]int{}
	for _, p := range Spread(fiveSites, storesAt(4, 4, 4, 4, 4), new(Table)) {
		if p.Home == 100 {
			standbys[siteOf(p.Standby)]++
		}
	}
	wantEven(t, "standby sites of one store's homes", standbys, 4, 1)
}

func TestOnlyTheNewStoreIsCopiedTo(t *testing.T) {
	for n := 1; n <= 20; n++ {
		before := Spread(fiveSites, storesAt(n, n, n, n, n), new(Table))
		stores := storesAt(n+1, n, n, n, n)
		after := Spread(fiveSites, stores, &before)
		checkStores(t, stores, &after)
		for id, p := range after {
			for _, store := range p.Stores() {
				if !before[id].Has(store) && store != cell.NodeID(100+n) {
					t.Errorf("%d stores a site: cell %d went from %v to %v", n, id, before[id], p)
				}
			}
		}
	}
}

func TestTwoSitesHaveNoSpares(t *testing.T) {
	for id, p := range Spread(fiveSites, storesAt(1, 0, 0, 1), new(Table)) {
		if p.Home == 0 || p.Standby == 0 || p.Home == p.Standby || p.Spare != 0 {
			t.Fatalf("cell %d: %v", id, p)
		}
	}
}

func TestAnyNumberOfSitesShareALostOnesWorkEvenly(t *testing.T) {
	for n := cell.MinSites; n <= cell.MaxSites; n++ {
		// Every other id is that of a site which has left.
		stores := storesAt(slices.Repeat([]int{0, 1}, n)...)
		topology := &cell.Topology{SiteNames: slices.Repeat([]string{"", "site"}, n)}
		table := Spread(topology, stores, new(Table))
		checkStores(t, stores, &table)
		for role := 1; role < roles; role++ {
			inRole, withHome := map[cell.NodeID]int{}, map[[2]cell.NodeID]int{}
			for _, p := range table {
				inRole[p.Stores()[role]]++
				withHome[[2]cell.NodeID{p.Home, p.Stores()[role]}]++
			}
			wantEven(t, fmt.Sprintf("%d sites in role %d", n, role), inRole, n, 1)
			wantEven(t, fmt.Sprintf("%d sites as home and in role %d", n, role), withHome, n*(n-1), 1)
		}
		f := newFleet(1)
		f.stores, f.table = nil, table
		for _, s := range stores {
			f.add(s)
		}
		if changed, _ := f.plan(t, func(p *Planner) { p.Balance(cell.Count) }); changed > 0 {
			t.Errorf("on %d sites, the planner moves %d cells of a new cluster", n, changed)
		}
	}
}
