package place

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// misfitPrice outweighs a copy and a switch: those are paid for once, and a home away from its callers at every request.
const misfitPrice = 2 * (copyPrice + switchPrice)

// regionalOrder ranks the sites that may hold a region's nth cell. Homes go round the home sites, each
// home's standbys round the near ones, and each pair's spares round the rest.
func regionalOrder(n int, l cell.Locality, sites cell.SiteSet) (order []cell.Site) {
	left := sites & cmp.Or(l.Sites, sites)
	for _, preferred := range [roles]cell.SiteSet{l.Home, l.Near, 0} {
		if among := slices.Collect(cmp.Or(preferred&left, left).All); among != nil {
			site := among[n%len(among)]
			order, left, n = append(order, site), left.Without(site), n/len(among)
		}
	}
	return order
}

// outside reports whether a trio has a store that the cell's region does not allow.
func (p *Planner) outside(id cell.ID, t trio) bool {
	return slices.ContainsFunc(t[:], func(i int) bool { return i != 0 && !p.cells[id].Allows(p.stores[i].Site) })
}

func (p *Planner) misfit(id cell.ID, t trio) int {
	return p.cells[id].Misfit(p.stores[t[0]].Site, p.stores[t[1]].Site)
}

// Localize brings each cell's home and standby to the sites that its region prefers, as far as stores there can take them.
func (p *Planner) Localize() {
	for i := range p.cells {
		for id := cell.ID(i); p.misfit(id, p.table[id]) > 0; {
			from := p.table[id]
			p.put(id, trio{})
			best := p.nearer(id, from)
			p.put(id, cmp.Or(best.to, from))
			if !best.found() {
				break
			}
		}
	}
}

// nearer returns the best trio that fits better than from, and has at most one other store.
func (p *Planner) nearer(id cell.ID, from trio) choice {
	best := noChoice
	try := func(t trio, price float64) {
		for _, order := range orders {
			if to := t.ordered(order); p.misfit(id, to) < p.misfit(id, from) && p.permits(id, from, to) {
				best.offer(id, to, price+p.price(id, to))
			}
		}
	}
	try(from, 0)
	for role := range roles {
		for in := 1; in < len(p.stores); in++ {
			p.tryCopy(id, from, role, in, func(t trio) { try(t, copyPrice) })
		}
	}
	return best
}
