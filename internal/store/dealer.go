package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// dealPeriod is how soon a burst gets more workers.
	dealPeriod = 50 * time.Millisecond
	// Cells are spread over enough workers that each is busy for usualShare of its time. Once one is busy
	// for fullShare, they are spread over all.
	usualShare, fullShare = 1.0 / workersPerCore, 0.7
	// calmTime must pass without need of a worker before it is given up.
	calmTime = time.Second
	// A cell's weight is its work in about the last weightPeriods.
	weightPeriods = 8
	// A worker may have unevenShare more than the lightest, so that chance moves no cell.
	unevenShare = 0.25
)

// dealer decides which worker is to have each cell (journal/store-costs.md).
//
// A turn has a fixed cost, and overlaps its waits for memory better the more messages it has. So a store with
// little to do keeps its cells on few workers. A full one spreads them by their work, so that two hot cells get two cores.
type dealer struct {
	// deal has each cell's worker, which its present one hands it to. active counts the workers that have any.
	deal   [cell.Count]atomic.Int32
	active atomic.Int32

	// The rest belongs to the caller of redeal. needed is the most workers that any period since calmSince has called for.
	weights [cell.Count]float64
	// needless is how many workers would find no core.
	needless int
	// cores is how many all workers have lately kept busy.
	cores              float64
	needed             int
	dealtAt, calmSince time.Duration
}

// workerIndex is the first deal, by Fibonacci hashing. A store's homes are often every n-th cell, and a
// remainder could give them all to one worker.
func workerIndex(id cell.ID, workers int) int {
	const goldenRatio = 0x9e37 // of 1 << 16
	return int(uint16(id)*goldenRatio) * workers >> 16
}

func (d *dealer) start(now time.Duration, workers int) {
	for id := range d.deal {
		d.deal[id].Store(int32(workerIndex(cell.ID(id), workers)))
	}
	d.active.Store(int32(workers))
	d.dealtAt, d.calmSince = now, now
}

// redeal ends a period, in which each worker was busy for some time, and each cell did some work.
func (d *dealer) redeal(now time.Duration, busy []time.Duration, work *[cell.Count]int64) {
	active := d.workersFor(now, busy)
	d.dealtAt = now
	d.active.Store(int32(active))
	for id := range d.weights {
		// Idle cells count a little, so that they are spread too.
		d.weights[id] += (float64(work[id]+1) - d.weights[id]) / weightPeriods
	}
	loads := make([]float64, active)
	for id, weight := range &d.weights {
		if w := int(d.deal[id].Load()); w < active {
			loads[w] += weight
		}
	}
	for id, weight := range &d.weights {
		if int(d.deal[id].Load()) >= active {
			lightest := slices.Index(loads, slices.Min(loads))
			d.deal[id].Store(int32(lightest))
			loads[lightest] += weight
		}
	}
	for moves := 0; moves < cell.Count && d.even(loads); {
		moves++
	}
}

func (d *dealer) workersFor(now time.Duration, busy []time.Duration) int {
	var sum time.Duration
	for _, b := range busy {
		sum += b
	}
	period := float64(now - d.dealtAt)
	d.cores += (float64(sum)/period - d.cores) / weightPeriods
	need := min(1+int(d.cores/usualShare), len(busy))
	if float64(slices.Max(busy)) > fullShare*period {
		need = len(busy)
	}
	need = max(min(need, len(busy)-d.needless), 1)
	active := int(d.active.Load())
	d.needed = max(d.needed, need)
	if need >= active || now-d.calmSince >= calmTime {
		active, d.needed, d.calmSince = d.needed, 0, now
	}
	return active
}

// even gives the lightest worker the cell that evens the loads most, and reports whether there was one.
func (d *dealer) even(loads []float64) bool {
	lightest := slices.Index(loads, slices.Min(loads))
	best, bestGain := 0, 0.0
	for id, weight := range &d.weights {
		load := loads[d.deal[id].Load()]
		gap := load - loads[lightest]
		// The sum of the loads' squares falls by twice the gain. A cell that is most of the gap would only carry that along.
		if gain := weight * (gap - weight); gain > bestGain && gap > unevenShare*load && weight < (1-unevenShare)*gap {
			best, bestGain = id, gain
		}
	}
	if bestGain == 0 {
		return false
	}
	loads[d.deal[best].Swap(int32(lightest))] -= d.weights[best]
	loads[lightest] += d.weights[best]
	return true
}
