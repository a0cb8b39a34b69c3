package place

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// These prices outweigh any load: a repair copies a cell, or pauses it, only if it must.
const copyPrice, switchPrice = 2e4, 1e4

// Repair gives every cell three stores that may have their roles, and changes no cell
// that has them. One for which no spare can be found is left without, and one for which
// no pair can be found is left as it is.
func (p *Planner) Repair() {
	was := p.table
	var broken []cell.ID
	for i := range p.cells {
		if id := cell.ID(i); was[id].has(0) || !p.withinLimits(was[id]) || p.outside(id, was[id]) {
			broken = append(broken, id)
			p.put(id, trio{})
		}
	}
	// The heaviest choose first, while there is most room.
	slices.SortStableFunc(broken, func(a, b cell.ID) int { return cmp.Compare(p.cells[b].Load[0], p.cells[a].Load[0]) })
	for _, id := range broken {
		p.put(id, p.repaired(id, was[id]))
	}
}

func (p *Planner) repaired(id cell.ID, was trio) trio {
	// kept has the stores that can be in a pair first, and then at most one that cannot.
	var kept trio
	n := 0
	for _, i := range was {
		switch limit := p.stores[i].Limit; {
		case !p.cells[id].Allows(p.stores[i].Site):
		case limit == AnyRole:
			kept[n], n = i, n+1
		case limit == SparesOnly && kept[2] == 0:
			kept[2] = i
		}
	}
	if n == 0 {
		kept[0] = p.emptiest(id, kept)
	}
	best := noChoice
	for more := true; more; more = kept.has(0) && best.found() {
		best = p.extend(id, was, kept)
		if best.found() {
			kept = best.to
		}
	}
	if p.withinLimits(kept) {
		return kept
	}
	return was
}

// extend returns the best order of kept, with its first gap filled.
func (p *Planner) extend(id cell.ID, was, kept trio) choice {
	best := noChoice
	try := func(t trio, price float64) {
		for _, order := range orders {
			to := t.ordered(order)
			switch {
			case !p.permits(id, was, to):
			case p.placement(to).SamePair(p.cells[id].Held):
				best.offer(id, to, price+p.price(id, to)-switchPrice)
			default:
				best.offer(id, to, price+p.price(id, to))
			}
		}
	}
	gap := slices.Index(kept[:], 0)
	if gap < 0 {
		try(kept, 0)
		return best
	}
	for i := 1; i < len(p.stores); i++ {
		if t := kept; p.joins(id, kept, i) {
			t[gap] = i
			if p.cells[id].Held.Has(p.stores[i].ID) {
				try(t, -copyPrice)
			} else {
				try(t, 0)
			}
		}
	}
	return best
}

// emptiest returns a first store for a cell that has none left to be in its pair.
func (p *Planner) emptiest(id cell.ID, kept trio) (best int) {
	for i := 1; i < len(p.stores); i++ {
		if s := &p.stores[i]; s.Limit == AnyRole && p.joins(id, kept, i) && (best == 0 || s.full[allUp] < p.stores[best].full[allUp]) {
			best = i
		}
	}
	return best
}
