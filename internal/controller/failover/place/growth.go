package place

import "github.com/ferrowise/cellgate/internal/protocol/cell"

// Growth returns how many times its load each store would carry after a site's loss, in the order given
// to NewPlanner. Copies move up a role, and the new spares are taken to spread in proportion.
func (p *Planner) Growth(lost cell.Site) []float64 {
	stores, loss := p.stores[1:], allUp
	for i := range stores {
		if stores[i].Site == lost {
			loss = stores[i].loss
		}
	}
	var before, after float64
	for i := range stores {
		before, after = before+stores[i].full[allUp]*stores[i].Capacity, after+stores[i].full[loss]*stores[i].Capacity
	}
	growth := make([]float64, len(stores))
	for i := range stores {
		growth[i] = 1
		if s := &stores[i]; s.full[allUp] > 0 && after > 0 {
			growth[i] = s.full[loss] / s.full[allUp] * before / after
		}
	}
	return growth
}
