package admission

import (
	"maps"
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A count that is further than sigmas standard deviations from what was expected is a change.
const sigmas = 3

// The rates look demandTime back, unless a change has gone on for changeTime.
const demandTime, changeTime = 700 * time.Millisecond, 300 * time.Millisecond

// byClass has a cost, or a cost a second, for each class.
type byClass [msg.Classes]float64

func (b byClass) sum() float64 {
	return b[msg.ClassPage] + b[msg.ClassRead] + b[msg.ClassWrite] + b[msg.ClassPatientWrite]
}

// rates is a meter for each class.
type rates struct{ rate, count byClass }

func (r *rates) step(last interval) {
	for class, count := range r.count {
		r.rate[class] = last.smooth(r.rate[class], count)
	}
	r.count = byClass{}
}

// ratesIn finds or adds those of a key.
func ratesIn[K comparable](all *map[K]*rates, key K) *rates {
	r := (*all)[key]
	if r == nil {
		if *all == nil {
			*all = map[K]*rates{}
		}
		r = new(rates)
		(*all)[key] = r
	}
	return r
}

// demand is the cost that callers ask in a second: of each cell, of each hot account, and for each tenant.
//
// Each request says how wide a band it has passed, and so how many others it stands for. A store therefore knows the
// whole demand though it sees only a part, and however late each gateway hears of the band.
type demand struct {
	cells [cell.Count]rates
	// accounts has the hot ones, and those that have been asked for in this step, of the crowded cells.
	accounts map[lineKey]*rates
	// mainTenant and tenants leave out what is asked of hot accounts and cells.
	mainTenant rates
	tenants    map[uint32]*rates
	// asked is each lane's part, and hot has the claims on the hot lanes. Both are as of the latest plan.
	asked [lanes]float64
	hot   []claim
	// total is the sum of the cells' rates. count is that of their counts, and variance is its variance.
	total, count, variance float64
	// The demand has been rising, or else falling, for changedFor.
	rising     bool
	changedFor time.Duration
}

// add counts a request that has come under a plan.
func (d *demand) add(r *msg.Request, p *plan) {
	class, cost := r.Class(), float64(charge(r.Cost))/r.Shed.Passed()
	d.cells[r.Cell].count[class] += cost
	d.count, d.variance = d.count+cost, d.variance+cost*cost
	if p != nil && p.crowded[r.Cell] && r.Party.Account != 0 {
		ratesIn(&d.accounts, lineKey{r.Cell, r.Party.Account}).count[class] += cost
	}
	switch {
	case p.isHot(r):
	case r.Party.Tenant == 0:
		d.mainTenant.count[class] += cost
	default:
		ratesIn(&d.tenants, r.Party.Tenant).count[class] += cost
	}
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
	for key, account := range d.accounts {
		if account.rate.sum() == 0 {
			account.assumeShareOf(&d.cells[key.cell])
		}
		account.step(last)
	}
	for id := range d.cells {
		d.cells[id].step(last)
		d.total += d.cells[id].rate.sum()
	}
	d.mainTenant.step(last)
	maps.DeleteFunc(d.tenants, func(_ uint32, tenant *rates) bool {
		tenant.step(last)
		return tenant.rate.sum() == 0
	})
}

// assumeShareOf gives an account that has been counted for one step the same part of its cell's past.
// Its cell-mates would otherwise be charged with what it asked before it was found.
func (r *rates) assumeShareOf(itsCell *rates) {
	for class, count := range r.count {
		if count > 0 {
			r.rate[class] = itsCell.rate[class] * count / itsCell.count[class]
		}
	}
}
