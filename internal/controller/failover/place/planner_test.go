package place

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
)

// fleet is a problem, with arithmetic of its own by which to judge the answers.
type fleet struct {
	stores []Store
	cells  []Cell
	table  Table
}

func newFleet(perSite int) *fleet {
	nodes := storesAt(perSite, perSite, perSite, perSite, perSite)
	f := &fleet{table: Spread(fiveSites, nodes, new(Table)), cells: make([]Cell, cell.Count)}
	for _, n := range nodes {
		f.add(n)
	}
	for id := range f.cells {
		f.cells[id] = Cell{Load: UsualLoad, Bytes: 1}
	}
	return f
}

func (f *fleet) add(n cell.Node) {
	f.stores = append(f.stores, Store{Node: n, Limit: AnyRole, Capacity: 1, Receives: true, FreeBytes: 1000})
}

// plan returns how many cells changed, and how many copies that takes.
func (f *fleet) plan(t testing.TB, work func(*Planner)) (changed, copies int) {
	for id := range f.cells {
		f.cells[id].Held = f.table[id]
	}
	p := NewPlanner(f.stores, f.cells, &f.table)
	p.Repair()
	work(p)
	for id, from := range f.table {
		to := p.Placement(cell.ID(id))
		if a, b, c := siteOf(to.Home), siteOf(to.Standby), siteOf(to.Spare); a == b || b == c || a == c || min(a, b) < 0 {
			t.Fatalf("cell %d is at %v", id, to)
		}
		if to != from {
			changed++
		}
		for _, s := range to.Stores() {
			if s != 0 && !from.Has(s) {
				copies++
			}
		}
		f.table[id] = to
	}
	return changed, copies
}

// worst returns the fullest store's load over the median's with a site lost, or none for -1.
// It leaves out a store that one cell would fill that much by itself.
func (f *fleet) worst(lost int) float64 {
	sum, largest := map[cell.NodeID]float64{}, map[cell.NodeID]float64{}
	for id, p := range f.table {
		stores := p.Stores()
		for role, s := range slices.DeleteFunc(stores[:], func(s cell.NodeID) bool { return s == 0 || siteOf(s) == lost }) {
			sum[s], largest[s] = sum[s]+f.cells[id].Load[role], max(largest[s], f.cells[id].Load[role])
		}
	}
	var loads []float64
	stores := slices.DeleteFunc(slices.Clone(f.stores), func(s Store) bool { return int(s.Site) == lost || s.Limit != AnyRole })
	for _, s := range stores {
		loads = append(loads, sum[s.ID]/s.Capacity)
	}
	median, most := Median(loads), 0.0
	for _, s := range stores {
		if largest[s.ID] < 1.2*median || sum[s.ID] > 1.1*largest[s.ID] || s.Capacity < 1 {
			most = max(most, sum[s.ID]/s.Capacity/median)
		}
	}
	return most
}

func (f *fleet) worstLoss() (most float64) {
	for site := range celltest.Sites {
		most = max(most, f.worst(site))
	}
	return most
}

func (f *fleet) partners() (mean float64) {
	pairs := map[[2]cell.NodeID]bool{}
	for _, p := range f.table {
		for _, s := range [...]cell.NodeID{p.Standby, p.Spare} {
			pairs[[2]cell.NodeID{min(p.Home, s), max(p.Home, s)}] = true
		}
	}
	return 2 * float64(len(pairs)) / float64(len(f.stores))
}

func balance(p *Planner) { p.Balance(128) }

func TestSlowMachinesAndAHotCellAreEvenedOut(t *testing.T) {
	for _, perSite := range []int{2, 4, 6, 8, 10, 20} {
		var before, after, loss, partners float64
		var mostChanged, mostCopies int
		for seed := range uint64(10) {
			f, random := newFleet(perSite), rand.New(rand.NewPCG(seed, 0))
			for _, i := range random.Perm(len(f.stores))[:len(f.stores)/10] {
				f.stores[i].Capacity = 0.5
			}
			hot := random.IntN(cell.Count)
			for role := range roles {
				f.cells[hot].Load[role] *= 5
			}
			before = max(before, f.worst(-1))
			// Every measurement is up to 3% out, each time anew.
			exact, levels := slices.Clone(f.stores), make([]Level, len(f.stores))
			var changed, copies, late int
			for round := range 30 {
				for i := range f.stores {
					levels[i].Add(exact[i].Capacity * (0.97 + 0.06*random.Float64()))
					f.stores[i].Capacity = levels[i].Value()
				}
				n, c := f.plan(t, balance)
				if changed, copies = changed+n, copies+c; round >= 20 {
					late += n
				}
			}
			f.stores = exact
			if f.worst(-1) > 1.2 || late > 0 {
				t.Errorf("%d stores, seed %d: the fullest has %.2f times the median's load, and %d cells moved late", len(f.stores), seed, f.worst(-1), late)
			}
			after, loss, partners = max(after, f.worst(-1)), max(loss, f.worstLoss()), max(partners, f.partners())
			mostChanged, mostCopies = max(mostChanged, changed), max(mostCopies, copies)
		}
		t.Logf("%3d stores: %.2f to %.2f, %.2f with a site lost; %d cells changed, %d copies; partners %.1f to %.1f",
			5*perSite, before, after, loss, mostChanged, mostCopies, newFleet(perSite).partners(), partners)
	}
}

// Hosts of a public cloud lose up to 6% of their core, and in one minute of ten up to 30%. Half of a
// store's CPU time is fixed. A mean that began anew at each jump moved 45 cells in five minutes of this.
func TestWanderingSpeedsMoveFewCells(t *testing.T) {
	const seeds, windowsPerMinute, minutes = 10, 3, 30
	var moved int
	for seed := range uint64(seeds) {
		f, random := newFleet(13), rand.New(rand.NewPCG(seed, 1))
		levels, stolen, partners := make([]Level, len(f.stores)), make([]float64, len(f.stores)), f.partners()
		for window := range minutes * windowsPerMinute {
			carried, speeds := f.carried(), make([]float64, len(f.stores))
			for i, s := range f.stores {
				if (window+i)%windowsPerMinute == 0 {
					stolen[i] = 0.06 * random.Float64()
					if random.IntN(10) == 0 {
						stolen[i] = 0.1 + 0.2*random.Float64()
					}
				}
				share := carried[s.ID] * float64(len(f.stores)) / (5.5 * cell.Count)
				speeds[i] = share / (0.5 + share/2) * (1 - stolen[i]) * (0.97 + 0.06*random.Float64())
			}
			median := Median(slices.Clone(speeds))
			for i := range f.stores {
				levels[i].Add(min(speeds[i]/median, 1.15))
				f.stores[i].Capacity = levels[i].Value()
			}
			changed, _ := f.plan(t, balance)
			moved += changed
		}
		if f.partners() > 1.05*partners {
			t.Errorf("seed %d: a store's partners grew from %.2f to %.2f", seed, partners, f.partners())
		}
	}
	rate := float64(moved) / seeds / minutes * 5
	if t.Logf("%.1f cells moved in five minutes", rate); rate > 3 {
		t.Fail()
	}
}

func (f *fleet) carried() map[cell.NodeID]float64 {
	sum := map[cell.NodeID]float64{}
	for id, p := range f.table {
		for role, s := range p.Stores() {
			sum[s] += f.cells[id].Load[role]
		}
	}
	return sum
}

func TestAnEvenClusterIsLeftAlone(t *testing.T) {
	for _, perSite := range []int{1, 2, 3, 4, 6, 8} {
		f := newFleet(perSite)
		if changed, _ := f.plan(t, balance); changed > 0 {
			t.Errorf("%d stores a site: %d cells changed", perSite, changed)
		}
		t.Logf("%d stores: %.2f, %.2f with a site lost", 5*perSite, f.worst(-1), f.worstLoss())
	}
}

func TestFillCopiesOnlyToTheNewStore(t *testing.T) {
	for _, perSite := range []int{1, 2, 8, 20} {
		f, added := newFleet(perSite), cell.NodeID(100+perSite)
		before := f.table
		f.add(cell.Node{ID: added})
		_, copies := f.plan(t, func(p *Planner) { p.Fill(added) })
		var load float64
		var inRole [roles]int
		for id, p := range f.table {
			for role, s := range p.Stores() {
				if s == added {
					load += UsualLoad[role]
					inRole[role]++
				} else if !before[id].Has(s) {
					t.Errorf("cell %d went from %v to %v", id, before[id], p)
				}
			}
		}
		share := load / (5.5 * cell.Count / float64(len(f.stores)))
		if t.Logf("%d stores: %d copies, roles %v, %.2f of a share", len(f.stores), copies, inRole, share); share < 0.75 || share > 1.15 {
			t.Errorf("%d stores a site: the new one has %.2f of the mean load", perSite, share)
		}
	}
}

func TestRepairKeepsToDisksAndPins(t *testing.T) {
	f := newFleet(2)
	before, drained := f.table, f.stores[0].ID
	f.stores[0].Limit = NoCopies
	for i := range f.stores {
		f.stores[i].FreeBytes = 3
	}
	for id := range f.cells {
		f.cells[id].Pinned = true
	}
	if _, copies := f.plan(t, (*Planner).Even); copies != 3*9 {
		t.Errorf("%d copies on nine disks with room for three each", copies)
	}
	for id, p := range f.table {
		if was := before[id]; p.Has(drained) || was.Home != drained && was.Standby != drained && !p.SamePair(was) {
			t.Errorf("cell %d went from %v to %v", id, was, p)
		}
	}
}

// BenchmarkBalance times the longest plan that a leader makes unasked, with 100 stores.
func BenchmarkBalance(b *testing.B) {
	f := newFleet(20)
	for i := 0; i < len(f.stores); i += 10 {
		f.stores[i].Capacity = 0.5
	}
	for b.Loop() {
		balance(NewPlanner(f.stores, f.cells, &f.table))
	}
}
