package placement

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// Load is sampled each sampleEvery, and known after windowSamples in which no cell moved or was copied.
	// Moves and copies cost CPU time that says nothing of a store's speed.
	sampleEvery   = time.Second
	windowSamples = int(health.LoadWindow / sampleEvery)
	// leastLoad is the mean store's load, in units of work, under which balance gains nothing.
	leastLoad = 200
	// While the median store uses under leastBusy of its cores, that is mostly fixed costs, and no store is short of time.
	leastBusy = 0.05
	// A store whose work waits, or whose machine is nearly full, counts as strainFactor
	// times as busy as the median, at least. Its host may be keeping the processor from it.
	strainFactor = 1.3
	// A store's capacity is between these times the median store's. See weighCapacities.
	// One at half speed seems slower than that, as it keeps its spares and its fixed costs.
	leastCapacity, mostCapacity = 0.375, 1.15
	// idleShare of the mean cell's load is added to each, so that idle cells are spread too.
	idleShare = 0.05
)

// loads is what a leader has measured. Until it has, all cells and all stores count alike.
type loads struct {
	measured bool
	cells    [cell.Count][3]place.Estimate
	// capacities has each store's, over the median store's.
	capacities map[cell.NodeID]place.Level

	// The window began when the epochs added up to epochSum. sums adds up its samples of
	// the cells, and busy has each store's samples of the share of its cores that it used.
	// strained counts the samples in which a store's work waited.
	epochSum uint64
	samples  int
	sums     [cell.Count][3]float64
	busy     map[cell.NodeID][]float64
	strained map[cell.NodeID]int
}

func (l *loads) of(id cell.ID) [3]float64 {
	if !l.measured {
		return place.UsualLoad
	}
	c := &l.cells[id]
	return [3]float64{c[0].Mean, c[1].Mean, c[2].Mean}
}

func (l *loads) capacity(store cell.NodeID) float64 { return l.capacities[store].Value() }

// carried adds up each store's load.
func (l *loads) carried(records []cell.Record) map[cell.NodeID]float64 {
	carried := make(map[cell.NodeID]float64)
	for _, r := range records {
		for role, id := range place.Of(r).Stores() {
			carried[id] += l.cells[r.Cell][role].Mean
		}
	}
	return carried
}

// lower bounds a store's capacity, until measurements say otherwise.
func (l *loads) lower(store cell.NodeID, most float64) {
	if l.capacities == nil {
		l.capacities = make(map[cell.NodeID]place.Level)
	}
	var level place.Level
	level.Set(most)
	l.capacities[store] = level
}

func (l *loads) restart(epochSum uint64) {
	l.epochSum, l.samples, l.sums = epochSum, 0, [cell.Count][3]float64{}
	l.busy, l.strained = make(map[cell.NodeID][]float64), make(map[cell.NodeID]int)
}

// sample takes one second's usage, and reports whether that ended a window with load in it.
func (d *Round) sample() bool {
	l := &d.loads
	if sum := d.State.EpochSum(); sum != l.epochSum || slices.ContainsFunc(d.Records, d.copying) {
		l.restart(sum)
	}
	for _, r := range d.Records {
		// A home also sends each entry twice. A spare takes them in batches, and checks none.
		used, sum := d.Store(r.Home.Store).Usage(r.Cell), &l.sums[r.Cell]
		entries := float64(used.Entries)
		sum[0], sum[1], sum[2] = sum[0]+float64(used.Answers)+1.5*entries, sum[1]+entries+float64(d.Store(r.Standby.Store).Usage(r.Cell).Answers), sum[2]+entries/2
		if r.HasSecond() {
			sum[2] += entries/2 + float64(d.Store(r.Second.Store).Usage(r.Cell).Answers)
		}
	}
	d.sampleStores()
	l.samples++
	if l.samples < windowSamples {
		return false
	}
	defer l.restart(l.epochSum)
	loaded := d.weighCells()
	if loaded {
		d.weighCapacities()
	}
	return loaded
}

// sampleStores notes how busy each store is. Its own CPU time leaves out what the kernel spends on its
// packets and what other tenants take, so a full machine counts like strain, once it lasts.
func (d *Round) sampleStores() {
	l := &d.loads
	stores := slices.DeleteFunc(slices.Clone(d.Stores), func(s *facts.Store) bool { return !s.Up() || !s.Measured() || d.health.Of(s).Has(health.Slow) })
	var all []float64
	for _, s := range stores {
		all = append(all, d.health.Gauges(s).Busy)
	}
	usual := place.Median(all)
	for _, s := range stores {
		busy, strained := d.health.Gauges(s).Busy, d.health.Of(s).Has(health.Strained)
		if strained || d.health.Gauges(s).NearFull {
			busy = max(busy, strainFactor*usual)
		}
		if strained {
			l.strained[s.ID]++
		}
		l.busy[s.ID] = append(l.busy[s.ID], busy)
	}
}

// copying reports whether a cell's standby or spare is getting its first whole copy.
func (d *Round) copying(r cell.Record) bool {
	return r.State == cell.Open || r.State == cell.Serving && d.building(r) && !d.Store(r.Spare).HasCopy(r.Cell)
}

func (d *Round) weighCells() bool {
	l, cells := &d.loads, len(d.Records)
	var total float64
	for _, sum := range l.sums[:cells] {
		total += (sum[0] + sum[1] + sum[2]) / float64(windowSamples)
	}
	if total < leastLoad*float64(len(d.Stores)) {
		return false
	}
	usual := &place.UsualLoad
	idle := idleShare * total / float64(cells) / (usual[0] + usual[1] + usual[2])
	for id := range cells {
		for role, sum := range l.sums[id] {
			l.cells[id][role].Add(sum/float64(windowSamples) + idle*usual[role])
		}
	}
	l.measured = true
	return true
}

// weighCapacities divides the load that each store carries by how busy that makes it. Where
// CPU time is mostly fixed costs, a store looks faster the more it is given, and slower the
// less. So the quotient is believed only within narrow bounds, and only once it has lasted,
// unless the store's callers are already waiting. Among idle stores it can only make capacities more alike.
func (d *Round) weighCapacities() {
	l := &d.loads
	carried := l.carried(d.Records)
	found := make(map[cell.NodeID]float64)
	var all, shares []float64
	for _, s := range d.Stores {
		if busy := place.Median(l.busy[s.ID]); busy > 0 && d.health.Gauges(s).Paired {
			found[s.ID] = carried[s.ID] / busy
			all, shares = append(all, found[s.ID]), append(shares, busy)
		}
	}
	median, idle := place.Median(all), place.Median(shares) < leastBusy
	earlier := l.capacities
	l.capacities = make(map[cell.NodeID]place.Level)
	for _, s := range d.Stores {
		level, c := earlier[s.ID], min(max(found[s.ID]/median, leastCapacity), mostCapacity)
		switch {
		case d.health.Of(s).Repeats(health.Slow):
			level.Set(0.5) // It could not keep its share for long enough to be measured.
		case found[s.ID] == 0:
		case l.strained[s.ID] > windowSamples/2:
			level.Set(min(c, level.Value()))
		case idle:
			level.Add(min(max(c, min(level.Value(), 1)), max(level.Value(), 1)))
		default:
			level.Add(c)
		}
		l.capacities[s.ID] = level
	}
}
