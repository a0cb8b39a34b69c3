package place

import (
	"math"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Limit is the most that an operator lets a store do.
type Limit int

// The limits.
const (
	NoCopies Limit = iota
	SparesOnly
	AnyRole
)

// Store is what a Planner knows of a store.
type Store struct {
	cell.Node
	Limit Limit
	// Capacity is in proportion to the load that the store can carry.
	Capacity float64
	// Receives says that it may be given new copies, of FreeBytes in all.
	Receives  bool
	FreeBytes uint64
	// Away says that it carries no load, whatever it is named for.
	Away bool
}

// Cell is what a Planner knows of a cell.
type Cell struct {
	// Load is what it costs its home, its standby and its spare.
	Load  [roles]float64
	Bytes uint64
	// Pinned says that it keeps its pair, for as long as their limits allow.
	Pinned bool
	// Held names the stores that have a copy already, in their present roles.
	Held Placement
	// Locality is that of its region.
	cell.Locality
}

// UsualLoad stands in for a Cell's Load until that has been measured.
var UsualLoad = [roles]float64{4, 1, 0.5}

// The cases that a placement must serve are the loss of each site, and allUp.
const allUp, cases = cell.MaxSites, cell.MaxSites + 1

const (
	// allUpWeight makes the usual case count about as much as all the losses, in which loads are higher.
	allUpWeight = 10
	// partnerLoad is what a store pays for each other store that it exchanges logs with,
	// as a share of the mean store's load. Their packets come however little they carry.
	partnerLoad = 0.02
	// partnerPrice is that in units of cost, for both ends.
	partnerPrice = 2 * partnerLoad * 4 * 2 * allUpWeight
)

// Planner improves a placement, one cell at a time. It lowers the sum, over all stores and
// cases, of the fourth power of their fullness. So it works on the fullest store first, and
// unlike the maximum alone, still tells good moves from bad when one cell sets that.
type Planner struct {
	// Allows, if set, has the last word on each change.
	Allows func(id cell.ID, to Placement) bool
	// MostCopies, if set, bounds the moves for balance that give a cell to another store.
	MostCopies int
	copies     int

	cells  []Cell
	stores []planned
	index  map[cell.NodeID]int
	table  [cell.Count]trio
	// losses is the number of sites. The cases from there to allUp stay zero.
	losses int
	// shared counts the cells whose logs pass between two stores.
	shared []int16
	// homeShare is the fullness that the mean cell adds to its home.
	homeShare float64
}

// trio is a Placement by index in Planner.stores, in which 0 is nobody.
type trio [roles]int

func (t trio) has(s int) bool { return t[0] == s || t[1] == s || t[2] == s }

// role returns -1 for a store that has none.
func (t trio) role(s int) int { return slices.Index(t[:], s) }

type planned struct {
	Store
	// loss is the case in which its site is lost.
	loss int
	// full is the load in each case, over capacity. The mean store's is 1 with all sites up.
	full [cases]float64
	// scale turns a load into fullness.
	scale float64
	// owed is the bytes of the copies that it is named for, and has yet to get.
	owed uint64
	// inRole counts its cells.
	inRole [roles]int
}

// NewPlanner starts from a placement of the cells. A store that is not listed is nobody.
func NewPlanner(stores []Store, cells []Cell, from *Table) *Planner {
	p := &Planner{cells: cells, stores: make([]planned, 1, len(stores)+1), index: make(map[cell.NodeID]int, len(stores))}
	p.stores[0].Site = cell.NoSite
	var sites cell.SiteSet
	for _, s := range stores {
		sites.Add(s.Site)
	}
	ids := slices.Collect(sites.All)
	p.losses = len(ids)
	var load, homes, capacity, working float64
	for _, c := range cells {
		load, homes = load+c.Load[0]+c.Load[1]+c.Load[2], homes+c.Load[0]
	}
	for _, s := range stores {
		p.index[s.ID] = len(p.stores)
		p.stores = append(p.stores, planned{Store: s, loss: slices.Index(ids, s.Site)})
		if s.works() {
			capacity, working = capacity+s.Capacity, working+1
		}
	}
	for i := range stores {
		if s := &p.stores[i+1]; !s.Away {
			s.scale = capacity / load / s.Capacity
		}
	}
	p.homeShare = homes / load * working / float64(len(cells))
	p.shared = make([]int16, len(p.stores)*len(p.stores))
	for id := range cells {
		p.put(cell.ID(id), p.trioOf(from[id]))
	}
	return p
}

func (s *Store) works() bool { return s.Limit == AnyRole && !s.Away }

// Placement returns where a cell is planned to be.
func (p *Planner) Placement(id cell.ID) Placement { return p.placement(p.table[id]) }

func (p *Planner) placement(t trio) Placement {
	return Placement{p.stores[t[0]].ID, p.stores[t[1]].ID, p.stores[t[2]].ID}
}

func (p *Planner) trioOf(at Placement) trio {
	return trio{p.index[at.Home], p.index[at.Standby], p.index[at.Spare]}
}

// put moves a cell. The zero trio takes it off every store.
func (p *Planner) put(id cell.ID, to trio) {
	p.count(id, p.table[id], -1)
	p.count(id, to, 1)
	p.table[id] = to
}

func (p *Planner) count(id cell.ID, t trio, sign int) {
	for role, i := range t {
		s, added := &p.stores[i], p.adds(id, t, role)
		for k := range cases {
			s.full[k] += float64(sign) * added[k]
		}
		s.inRole[role] += sign
		if !p.cells[id].Held.Has(s.ID) {
			s.owed += uint64(sign) * p.cells[id].Bytes
		}
		if role > 0 {
			*p.between(t[0], i) += int16(sign)
		}
	}
}

func (p *Planner) between(a, b int) *int16 { return &p.shared[min(a, b)*len(p.stores)+max(a, b)] }

// adds returns the fullness that a role brings in each case. When a site is lost, the
// copies after the one there each move up a role.
func (p *Planner) adds(id cell.ID, t trio, role int) (added [cases]float64) {
	s, load := &p.stores[t[role]], &p.cells[id].Load
	added[allUp] = s.scale * load[role]
	for k := range p.losses {
		added[k] = added[allUp]
	}
	for before, i := range t[:role+1] {
		if loss := p.stores[i].loss; i != 0 && before < role {
			added[loss] = s.scale * load[role-1]
		} else if i != 0 {
			added[loss] = 0
		}
	}
	return added
}

func cost(full *[cases]float64) (sum float64) {
	for _, f := range full {
		sum += f * f * f * f
	}
	usual := full[allUp] * full[allUp]
	return sum + (allUpWeight-1)*usual*usual
}

// burden is the cost that a cell, which must be on no store, would add at t.
func (p *Planner) burden(id cell.ID, t trio) (sum float64) {
	for role, i := range t {
		before, after := &p.stores[i].full, p.adds(id, t, role)
		for k := range cases {
			after[k] += before[k]
		}
		sum += cost(&after) - cost(before)
	}
	return sum
}

// price ranks the places for a cell that is on no store.
func (p *Planner) price(id cell.ID, t trio) float64 {
	return p.burden(id, t) + p.newPartners(t) + misfitPrice*float64(p.misfit(id, t))
}

// newPartners prices the pairs of stores that only this cell would join.
func (p *Planner) newPartners(t trio) (price float64) {
	for _, i := range t[1:] {
		if i != 0 && *p.between(t[0], i) == 0 {
			price += partnerPrice
		}
	}
	return price
}

// orders lists the ways to give three stores their roles, the smallest change first.
var orders = [...][roles]int{{0, 1, 2}, {1, 0, 2}, {0, 2, 1}, {1, 2, 0}, {2, 1, 0}, {2, 0, 1}}

func (t trio) ordered(order [roles]int) trio { return trio{t[order[0]], t[order[1]], t[order[2]]} }

// withinLimits reports whether each store may have its role. Only the spare may be missing.
func (p *Planner) withinLimits(t trio) bool {
	return p.stores[t[0]].Limit == AnyRole && p.stores[t[1]].Limit == AnyRole && (t[2] == 0 || p.stores[t[2]].Limit != NoCopies)
}

// permits reports whether a cell may go from one trio to another.
func (p *Planner) permits(id cell.ID, from, to trio) bool {
	pinned := p.cells[id].Pinned && p.withinLimits(trio{from[0], from[1]}) && !p.outside(id, trio{from[0], from[1]})
	return p.withinLimits(to) && !p.outside(id, to) && (!pinned || from[0] == to[0] && from[1] == to[1]) && (p.Allows == nil || p.Allows(id, p.placement(to)))
}

// joins reports whether a store can take a copy of a cell, beside those in t.
func (p *Planner) joins(id cell.ID, t trio, i int) bool {
	s, c := &p.stores[i], &p.cells[id]
	for _, other := range t {
		if p.stores[other].Site == s.Site {
			return false
		}
	}
	return s.Receives && c.Allows(s.Site) && (c.Held.Has(s.ID) || s.owed+c.Bytes <= s.FreeBytes)
}

// choice keeps the cheapest of the trios that it is offered.
type choice struct {
	id    cell.ID
	to    trio
	price float64
}

var noChoice = choice{price: math.Inf(1)}

func (c *choice) found() bool { return c.to != trio{} }

// offer leaves a tie to the earlier, whatever the rounding.
func (c *choice) offer(id cell.ID, to trio, price float64) {
	if price < c.price-1e-9 {
		*c = choice{id, to, price}
	}
}
