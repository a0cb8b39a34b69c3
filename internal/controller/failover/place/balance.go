package place

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Band is how far a store's fullness may be from the median store's, as a ratio.
type Band struct{ Under, Over float64 }

var (
	// A store that leaves deadBand is brought back within nearBand, so that no small
	// change in what is measured takes it out again.
	deadBand, nearBand = Band{0.7, 1.17}, Band{0.9, 1.08}
	noBand             = Band{1, 1}
)

const (
	// lossSlack widens a band for a store's worst case, in which it takes over whole cells.
	lossSlack = 0.1
	// A move must gain this much for each unit of homeShare. A swap then needs stores
	// that differ by about 2% more than what it shifts, and the copy of a spare by 8%.
	swapGain, copyGain = 1, 2
)

// Balance relieves the stores that are beyond the dead band, and fills those beneath it,
// by at most so many moves. A store stays beyond it if no move would help.
func (p *Planner) Balance(moves int) { p.search(deadBand, nearBand, moves, nil) }

// Even is Balance with no dead band.
func (p *Planner) Even() { p.search(noBand, noBand, roles*cell.Count, nil) }

// Fill gives these stores their share. It moves nothing between other stores.
func (p *Planner) Fill(stores ...cell.NodeID) {
	p.search(noBand, noBand, roles*cell.Count, func(s *planned) bool { return slices.Contains(stores, s.ID) })
}

// search takes the store that is furthest out, and makes the best move for it. Each move
// lowers the cost by a least amount, so it ends. If filled is set, it only adds to those stores.
func (p *Planner) search(outer, inner Band, moves int, filled func(*planned) bool) {
	taken, done := make([]bool, len(p.stores)), make([]bool, len(p.stores))
	for moves > 0 {
		usual, worst := p.medians()
		next, furthest, over := 0, 0.0, false
		for i := range p.stores {
			s := &p.stores[i]
			if !s.works() || done[i] || filled != nil && !filled(s) {
				continue
			}
			ratio := s.full[allUp] / usual
			high := max(ratio, slices.Max(s.full[:])/worst-lossSlack)
			taken[i] = taken[i] || high > outer.Over || ratio < outer.Under
			above, below := high-inner.Over, inner.Under-ratio
			if filled != nil {
				taken[i], above, below = true, 0, 1/(1+ratio)
			}
			if far := max(above, below); taken[i] && far > furthest {
				next, furthest, over = i, far, above > below
			}
		}
		if next == 0 {
			return
		}
		move := p.bestGift
		if over {
			move = p.bestRelief
		}
		if best := move(next); best.found() {
			if from := p.table[best.id]; slices.ContainsFunc(best.to[:], func(s int) bool { return !from.has(s) }) {
				p.copies++
			}
			p.put(best.id, best.to)
			moves--
		} else {
			done[next] = true
		}
	}
}

// medians returns the median store's fullness with all sites up, and in its worst case.
func (p *Planner) medians() (usual, worst float64) {
	usuals, worsts := []float64{}, []float64{}
	for i := range p.stores {
		if s := &p.stores[i]; s.works() {
			usuals, worsts = append(usuals, s.full[allUp]), append(worsts, slices.Max(s.full[:]))
		}
	}
	// Where cells are few, most stores may have none.
	return max(Median(usuals), p.homeShare), max(Median(worsts), p.homeShare)
}

// Median sorts the values, and returns zero if there are none.
func Median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// bestRelief lowers a store's load. It copies a cell only if no swap of roles will do.
func (p *Planner) bestRelief(store int) choice {
	holds := func(t trio) bool { return t.has(store) }
	best := p.bestOf(swapGain, holds, func(_ cell.ID, from trio, try func(trio)) {
		for _, order := range orders[1:] {
			if to := from.ordered(order); to.role(store) > from.role(store) {
				try(to)
			}
		}
	})
	if best.found() {
		return best
	}
	return p.bestOf(copyGain, holds, func(id cell.ID, from trio, try func(trio)) {
		for in := 1; in < len(p.stores); in++ {
			p.tryCopy(id, from, from.role(store), in, try)
		}
	})
}

// bestGift raises a store's load, in the role of which it has least. With only homes
// it would be as loaded, but would stop more cells when it fails, and its disk would stay empty.
func (p *Planner) bestGift(store int) choice {
	byNeed, inRole := orders[0], p.stores[store].inRole
	slices.SortStableFunc(byNeed[:], func(a, b int) int { return inRole[a] - inRole[b] })
	for _, role := range byNeed {
		best := p.bestOf(swapGain, func(t trio) bool { return t.role(store) > role }, func(_ cell.ID, from trio, try func(trio)) {
			to := from
			to[role], to[from.role(store)] = store, from[role]
			try(to)
		})
		if !best.found() {
			best = p.bestOf(copyGain, func(t trio) bool { return !t.has(store) }, func(id cell.ID, from trio, try func(trio)) {
				p.tryCopy(id, from, role, store, try)
			})
		}
		if best.found() {
			return best
		}
	}
	return noChoice
}

func (p *Planner) tryCopy(id cell.ID, from trio, role, in int, try func(trio)) {
	to := from
	to[role] = 0
	if in != from[role] && (p.MostCopies == 0 || p.copies < p.MostCopies) && p.joins(id, to, in) {
		to[role] = in
		try(to)
	}
}

// bestOf ranks moves by their cost and their partners, but only the cost says whether one is
// worth making: a new store has no partners, and would never get its first cell.
func (p *Planner) bestOf(leastGain float64, concerns func(trio) bool, moves func(id cell.ID, from trio, try func(trio))) choice {
	best := noChoice
	for i := range p.cells {
		id, from := cell.ID(i), p.table[i]
		if !concerns(from) {
			continue
		}
		p.put(id, trio{})
		burden, partners := p.burden(id, from), p.newPartners(from)
		moves(id, from, func(to trio) {
			if gain := burden - p.burden(id, to); gain >= leastGain*p.homeShare && p.misfit(id, to) <= p.misfit(id, from) && p.permits(id, from, to) {
				best.offer(id, to, p.newPartners(to)-partners-gain)
			}
		})
		p.put(id, from)
	}
	return best
}
