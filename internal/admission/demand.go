package admission

import (
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A cell is hot if it is asked for hotFactor times as much as the median one, and hotMargin of the budget more.
const hotFactor, hotMargin = 2, 0.05

// A count that is further than sigmas standard deviations from what was expected is a change.
const sigmas = 3

// byClass has a cost, or a cost a second, for each class.
type byClass [msg.Classes]float64

func (b byClass) sum() float64 { return b[msg.ClassPage] + b[msg.ClassRead] + b[msg.ClassWrite] }

// within cuts a demand down to a budget. Each class keeps its floor, and the higher ones have the rest.
func (b byClass) within(budget float64) (kept byClass) {
	if b.sum() <= budget {
		return b
	}
	for class := range b {
		kept[class] = min(b[class], floors[class]*budget)
	}
	for class := range slices.Backward(b[:]) {
		kept[class] = min(b[class], kept[class]+budget-kept.sum())
	}
	return kept
}

// demand is the cost that callers ask of each cell in a second.
//
// Each request says how wide a band it has passed, and so how many others it stands for. A store therefore knows the
// whole demand though it sees only a part, and however late each gateway hears of the band.
type demand struct {
	rates, counts [cell.Count]byClass
	// total is the sum of rates. count is that of counts, and variance is its variance.
	total, count, variance float64
}

func (d *demand) add(r *msg.Request) {
	cost := float64(charge(r.Cost)) / r.Shed.Passed()
	d.counts[r.Cell][r.Class()] += cost
	d.count, d.variance = d.count+cost, d.variance+cost*cost
}

// step smooths the rates, since a steady band lets repeats through. But it is quick to follow a change that is beyond chance.
func (d *demand) step(length time.Duration) {
	memory := servedTime
	if math.Abs(d.count-d.total*length.Seconds()) > sigmas*math.Sqrt(d.variance) {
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

// mostForACell returns the max-min fair share of a budget, if only hot cells are over that. Otherwise it returns the
// least demand that makes a cell hot, and enough is false.
func (d *demand) mostForACell(budget float64) (_ float64, enough bool) {
	rates := make([]float64, 1, cell.Count+1) // The first stands for the idle cells.
	for id := range d.rates {
		if rate := d.rates[id].sum(); rate > 0 {
			rates = append(rates, rate)
		}
	}
	slices.Sort(rates)
	hot := hotFactor*rates[(len(rates)-1)/2] + hotMargin*budget
	for len(rates) > 1 && rates[0] < budget/float64(len(rates)) {
		budget, rates = budget-rates[0], rates[1:]
	}
	fair := budget / float64(len(rates))
	return max(fair, hot), fair >= hot && rates[0] > hot
}
