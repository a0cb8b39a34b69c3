package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// dealing plays a dealer's periods. Each cell asks for some cores, and a worker has one at most.
type dealing struct {
	dealer
	workers int
	asked   [cell.Count]float64
	dice    *rand.Rand
	moves   int
}

func newDealing(workers int, cores float64) *dealing {
	d := &dealing{workers: workers, dice: rand.New(rand.NewPCG(1, 2))}
	d.start(0, workers)
	for id := 0; id < cell.Count; id += 4 {
		d.asked[id] = cores * 4 / cell.Count
	}
	return d
}

func (d *dealing) run(span time.Duration) {
	for range span / dealPeriod {
		var work [cell.Count]int64
		var before [cell.Count]int32
		busy := make([]time.Duration, d.workers)
		for id, cores := range &d.asked {
			before[id] = d.deal[id].Load()
			work[id] = int64(cores * 10_000 * (0.75 + d.dice.Float64()/2))
			busy[before[id]] = min(busy[before[id]]+time.Duration(cores*float64(dealPeriod)), dealPeriod)
		}
		d.redeal(d.dealtAt+dealPeriod, busy, &work)
		for id := range before {
			if d.deal[id].Load() != before[id] {
				d.moves++
			}
		}
	}
}

func (d *dealing) mostAsked() (cores float64) {
	loads := make([]float64, d.workers)
	for id, asked := range &d.asked {
		loads[d.deal[id].Load()] += asked
		cores = max(cores, loads[d.deal[id].Load()])
	}
	return cores
}

func TestHotCellsGetAWorkerEach(t *testing.T) {
	for _, hot := range []int{2, 3, 4} {
		d := newDealing(4*workersPerCore, 0.1)
		d.run(3 * calmTime)
		for id := range hot {
			d.asked[id] = 0.9
		}
		d.run(2 * dealPeriod)
		if cores := d.mostAsked(); cores > 1 {
			t.Errorf("with %d hot cells, one worker is asked for %.1f cores", hot, cores)
		}
	}
}

func TestALightStoreUsesOneWorkerUntilABurst(t *testing.T) {
	const cores = 8
	d := newDealing(cores*workersPerCore, 0.2)
	d.run(3 * calmTime)
	if active := d.active.Load(); active != 1 {
		t.Errorf("a fifth of a core keeps %d workers active", active)
	}
	d.asked = newDealing(d.workers, cores).asked
	d.run(dealPeriod)
	if cores := d.mostAsked(); cores > 0.6 {
		t.Errorf("a period into the burst, one worker is asked for %.1f cores", cores)
	}
}

func TestASteadyLoadMovesFewCells(t *testing.T) {
	for _, cores := range []float64{0, 0.5, 2, 7} {
		d := newDealing(8*workersPerCore, cores)
		d.run(3 * calmTime)
		d.moves = 0
		d.run(time.Minute)
		if d.moves > 60 {
			t.Errorf("at %v cores, %d cells moved in a minute", cores, d.moves)
		}
	}
}
