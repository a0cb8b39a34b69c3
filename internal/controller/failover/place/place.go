// Package place decides where cells belong.
//
// Spread gives a new cluster a regular placement, in which each store has few partners.
// From then on a Planner changes it, as little as load, disks and operators require.
package place

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Placement names a cell's stores, which are at different sites. Zero is nobody.
type Placement struct {
	Home    cell.NodeID `json:"home"`
	Standby cell.NodeID `json:"standby"`
	Spare   cell.NodeID `json:"spare"`
}

// Table has the placement of every cell.
type Table [cell.Count]Placement

// roles is the number of copies of a cell.
const roles = 3

// Of returns the stores that a record names as its pair and spare. A second standby takes the spare's place.
func Of(r cell.Record) Placement {
	return Placement{r.Home.Store, r.Standby.Store, cmp.Or(r.Second.Store, r.Spare)}
}

// From is the inverse of Placement.Stores.
func From(stores [roles]cell.NodeID) Placement { return Placement{stores[0], stores[1], stores[2]} }

// Stores lists the home, the standby and the spare.
func (p Placement) Stores() [roles]cell.NodeID { return [roles]cell.NodeID{p.Home, p.Standby, p.Spare} }

// Has reports whether the placement names the store.
func (p Placement) Has(store cell.NodeID) bool {
	return store != 0 && (store == p.Home || store == p.Standby || store == p.Spare)
}

// SamePair reports whether two placements have the same home and the same standby.
func (p Placement) SamePair(o Placement) bool { return p.Home == o.Home && p.Standby == o.Standby }

// siteOrder ranks n sites for a cell. Each run of n(n-1) cells has every ordered pair of sites once as home
// and standby, and once as home and spare, so a lost site's work falls evenly on the others. If n is
// prime, the same goes for standby and spare. Otherwise it takes n-2 runs.
func siteOrder(id, n int) []int {
	others := n - 1
	home, standby, round := id%n, id/n%others, id/(n*others)
	order := []int{home, (home + standby + 1) % n}
	prime := big.NewInt(int64(n)).ProbablyPrime(0)
	for i := range others - 1 {
		turn := (round + i) % (others - 1)
		offset := (standby+1+turn)%others + 1
		if prime {
			// The offsets from 1 to n-1, times a constant, are again all of them.
			offset = (standby + 1) * (2 + turn) % n
		}
		order = append(order, (home+offset)%n)
	}
	return order
}

// Spread places every cell on the given stores of a cluster's sites. Where evenness allows, a cell
// keeps the stores that it has in from. Stores at fewer than three sites leave
// the last roles empty.
func Spread(topology *cell.Topology, stores []cell.Node, from *Table) Table {
	sites := make([]site, len(topology.SiteNames))
	var stocked cell.SiteSet
	for _, n := range stores {
		sites[n.Site].stores = append(sites[n.Site].stores, &load{store: n.ID})
		stocked.Add(n.Site)
	}
	for id := range cell.Count {
		for role, s := range sitesFor(topology, cell.ID(id), stocked) {
			sites[s].cells[role] = append(sites[s].cells[role], id)
		}
	}

	var chosen [cell.Count][roles]cell.NodeID
	for _, s := range sites {
		var unplaced [roles][]int
		for role := range roles {
			unplaced[role] = s.keep(role, from, &chosen)
		}
		for role, cells := range unplaced {
			s.fill(role, cells, &chosen)
		}
	}
	var t Table
	for id := range t {
		t[id] = From(chosen[id])
	}
	return t
}

// sitesFor returns the sites of a cell's roles, out of those that have stores.
func sitesFor(t *cell.Topology, id cell.ID, stocked cell.SiteSet) (order []cell.Site) {
	if region := t.Regions.Holding(id); region.Name != "" {
		return regionalOrder(int(id-region.First), t.Locality(id), stocked)
	}
	all := slices.Collect(t.Sites().All)
	for _, i := range siteOrder(int(id), len(all)) {
		if len(order) < roles && stocked.Has(all[i]) {
			order = append(order, all[i])
		}
	}
	return order
}

// site is one site's share of the cells, by role.
type site struct {
	stores []*load
	cells  [roles][]int
}

type load struct {
	store  cell.NodeID
	inRole [roles]int
	total  int
}

func (l *load) take(role int) cell.NodeID {
	l.inRole[role]++
	l.total++
	return l.store
}

// keep leaves cells on stores that already hold them, up to an even share, and
// returns the rest.
func (s *site) keep(role int, from *Table, chosen *[cell.Count][roles]cell.NodeID) (rest []int) {
	if len(s.stores) == 0 {
		return nil
	}
	share, extra := len(s.cells[role])/len(s.stores), len(s.cells[role])%len(s.stores)
	for _, id := range s.cells[role] {
		i := slices.IndexFunc(s.stores, func(l *load) bool { return from[id].Has(l.store) })
		if i < 0 || s.stores[i].inRole[role] >= share+min(extra, 1) {
			rest = append(rest, id)
			continue
		}
		if s.stores[i].inRole[role] == share {
			extra--
		}
		chosen[id][role] = s.stores[i].take(role)
	}
	return rest
}

// fill gives each cell to the store with the fewest in this role, and then the
// fewest in all. Neighbouring cells have different partners, so a store takes a
// run of them, and its own loss too is spread over all other sites.
func (s *site) fill(role int, cells []int, chosen *[cell.Count][roles]cell.NodeID) {
	takers := make([]cell.NodeID, len(cells))
	for i := range takers {
		takers[i] = slices.MinFunc(s.stores, func(a, b *load) int {
			if d := a.inRole[role] - b.inRole[role]; d != 0 {
				return d
			}
			return a.total - b.total
		}).take(role)
	}
	slices.Sort(takers)
	for i, id := range cells {
		chosen[id][role] = takers[i]
	}
}
