package admission

import (
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A cell is hot if it is asked for hotFactor times as much as the median one, and hotMargin of the total more.
const hotFactor, hotMargin = 2, 0.05

// A count that is further than sigmas standard deviations from what was expected is a change.
const sigmas = 3

// The rates look demandTime back, unless a change has gone on for changeTime.
const demandTime, changeTime = 700 * time.Millisecond, 300 * time.Millisecond

// byClass has a cost, or a cost a second, for each class.
type byClass [msg.Classes]float64

func (b byClass) sum() float64 {
	return b[msg.ClassPage] + b[msg.ClassRead] + b[msg.ClassWrite] + b[msg.ClassPatientWrite]
}

// demand is the cost that callers ask of each cell in a second.
//
// Each request says how wide a band it has passed, and so how many others it stands for. A store therefore knows the
// whole demand though it sees only a part, and however late each gateway hears of the band.
type demand struct {
	rates, counts [cell.Count]byClass
	// total is the sum of rates. count is that of counts, and variance is its variance.
	total, count, variance float64
	// The demand has been rising, or else falling, for changedFor.
	rising     bool
	changedFor time.Duration
}

func (d *demand) add(r *msg.Request) {
	cost := float64(charge(r.Cost)) / r.Shed.Passed()
	d.counts[r.Cell][r.Class()] += cost
	d.count, d.variance = d.count+cost, d.variance+cost*cost
}

// step smooths the rates, but is quick to follow a change that is beyond chance. With a band, a change must also have
// lasted: a full store reads its requests in bunches, and only a steady band lets repeats through.
func (d *demand) step(length time.Duration, banded bool) {
	surprise := d.count - d.total*length.Seconds()
	changed := math.Abs(surprise) > sigmas*math.Sqrt(d.variance)
	if !changed || d.rising != (surprise > 0) {
		d.changedFor, d.rising = 0, surprise > 0
	} else {
		d.changedFor += length
	}
	memory := demandTime
	if changed && (!banded || d.changedFor >= changeTime) {
		memory = quickTime
	}
	last := intervalOf(length, memory)
	d.total, d.count, d.variance = 0, 0, 0
	for id := range d.rates {
		for class, count := range d.counts[id] {
			d.rates[id][class] = last.smooth(d.rates[id][class], count)
		}
		d.total, d.counts[id] = d.total+d.rates[id].sum(), byClass{}
	}
}

// hotCells returns those that are hot, and how many others are in use.
func (d *demand) hotCells() (hot []cell.ID, others int) {
	rates := make([]float64, 1, cell.Count+1) // The first stands for the idle cells.
	for id := range d.rates {
		if rate := d.rates[id].sum(); rate > 0 {
			rates = append(rates, rate)
		}
	}
	slices.Sort(rates)
	least := hotFactor*rates[(len(rates)-1)/2] + hotMargin*d.total
	for id := range d.rates {
		if d.rates[id].sum() > least {
			hot = append(hot, cell.ID(id))
		}
	}
	return hot, len(rates) - 1 - len(hot)
}
