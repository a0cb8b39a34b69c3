package store

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/throttle"
)

const (
	// targetWait is the queue that an overloaded store settles at.
	targetWait = 7 * time.Millisecond
	// Patient callers may at first make it burstWait longer, and by burstLife no
	// longer at all. What a reopening or a pause leaves behind has gone by then.
	burstWait, burstLife = 350 * time.Millisecond, 5 * time.Second
	// They are never held back for the first farWait before the inbox, which
	// may be a busy gateway's or the network's.
	farWait = 75 * time.Millisecond
	// Each drainTime of queue past the target cuts what is let in by a factor of e.
	drainTime = 150 * time.Millisecond
	// Each calm interval tries for trimStep more than the last, in case capacity has grown. While
	// a queue lasts each tries for less, since chance errors in the cells' demand let too many in.
	trimStep, maxTrim = 0.005, 0.5
	// leastRate is always let in. So is lightRate from patient callers, unless the kernel shows a
	// queue of packets: so few requests wait for a core that something else has, not for each other.
	leastRate, lightRate = 50, 640
	// Those in the inbox do wait for each other, so nothing is left of lightRate once it has lightQueue.
	lightQueue = 64
	// sparedCost is that of a request which is refused or dropped, beside an answer.
	sparedCost = 0.3
	// Each estimate goes this much of the way to what an interval showed.
	demandStep, capacityStep = 0.5, 0.1
)

// demand is the requests offered to one cell, by class.
type demand [throttle.Classes]float64

// at returns how many of them a level lets through.
func (d *demand) at(level throttle.Level) (sum float64) {
	for class, n := range d {
		if n > 0 {
			sum += n / level.Against(throttle.Class(class)).Weight()
		}
	}
	return sum
}

// levelFor returns the lowest level that lets no more than so many through.
func (d *demand) levelFor(most float64) throttle.Level {
	return throttle.Level(sort.Search(int(throttle.MaxLevel), func(l int) bool { return d.at(throttle.Level(l)) <= most }))
}

// follow takes an interval's count, which is scale times a rate. That none of a class
// came says little if the level would have stopped them, so then the estimate stays.
func (d *demand) follow(count *demand, scale float64, level throttle.Level) {
	for class, n := range count {
		step := demandStep
		if odds := level.Against(throttle.Class(class)); n == 0 && odds > 0 {
			step *= min(d[class]*scale/odds.Weight(), 1)
		}
		if d[class] += step * (n/scale - d[class]); d[class] < 1.0/leastRate {
			d[class] = 0
		}
	}
}

// tally is what an inbox saw in one interval.
type tally struct {
	offered       [cell.Count]demand
	taken, spared int
	// ebb is the fewest that waited. A store works in batches, so requests wait even when
	// it keeps up. Only what is still there at the ebb shows that more come than it can serve.
	ebb int
	// At the end, round requests were to be taken at their cell's next turn, and backedUp cells had more.
	round    int
	backedUp [cell.Count]bool
}

// offer counts a request for all those that lost the same draw. So the store knows
// what gateways are offered, however old the levels that they went by.
func (t *tally) offer(r *msg.Request) {
	t.offered[r.Cell][min(r.Class, throttle.Classes-1)] += r.Odds.Weight()
}

// valve sets the levels of one worker's cells, so that the requests which come are
// just enough to keep a short queue. Its rates are in requests a second.
type valve struct {
	levels [cell.Count]throttle.Level
	demand [cell.Count]demand
	// capacity is what has lately been served.
	capacity float64
	// queued says that the last interval's queue was past the target.
	queued bool
	// full says that it was more than stops account for, so that serving less lowers the capacity.
	full bool
	// trim corrects the rate that is let in. It is a logarithm.
	trim float64
	// highest is the highest level.
	highest throttle.Level
	// strain runs up to burstLife while patient callers meet a queue, and down while they do not.
	strain time.Duration
}

// steer takes an interval's requests, and what they met before the inbox.
func (v *valve) steer(t *tally, span time.Duration, before *approach) {
	if t.taken == 0 && t.ebb > 0 {
		return // A pause says nothing about the load.
	}
	for id := range v.demand {
		if t.offered[id] != (demand{}) || v.demand[id] != (demand{}) {
			v.demand[id].follow(&t.offered[id], span.Seconds()/before.surge(), max(v.levels[id], before.floor))
		}
	}
	served := (float64(t.taken) - (1-sparedCost)*float64(t.spared)) / span.Seconds()
	if v.highest == 0 || v.full || served > v.capacity {
		v.capacity = max(v.capacity+capacityStep*(served-v.capacity), leastRate)
	}
	waitFor := func(requests int) time.Duration {
		return scaled(time.Second, float64(requests)/max(v.capacity, served))
	}
	wait, was := waitFor(t.ebb), v.queued
	v.queued = before.queue()+wait > targetWait
	// A queue must be seen twice, so that a stall alone throttles nobody.
	if v.highest == 0 && (!was || !v.queued) {
		v.trim, v.strain = 0, 0
		return
	}
	v.adapt(span, before.forPatient(wait))
	// Cells take turns, so one that is not backed up waits for a round at most.
	backedUp, others := v.sharesAt(wait, t.ebb, before), v.sharesAt(waitFor(min(t.ebb, t.round)), min(t.ebb, t.round), before)
	v.highest = 0
	for id := range v.levels {
		s := others
		if t.backedUp[id] {
			s = backedUp
		}
		v.levels[id] = max(s.level(&v.demand[id]), v.levels[id].Less(throttle.Halving))
		v.highest = max(v.highest, v.levels[id])
	}
	// Hurried callers cannot wait a stop out, so for them every queue counts.
	v.full = v.queued && (v.highest <= throttle.Patient || !before.onlyStops(wait))
}

// adapt follows the queue that counts for patient callers.
func (v *valve) adapt(span, queue time.Duration) {
	if v.highest > throttle.Patient || queue > farWait {
		v.strain = min(v.strain+span, burstLife)
	} else {
		v.strain = max(v.strain-span, 0)
	}
	switch lasting := v.strain == burstLife; {
	case lasting && queue > targetWait:
		v.trim = max(min(v.trim, 0)-trimStep, -maxTrim)
	case lasting || !v.queued:
		v.trim += trimStep
	default:
		v.trim = 0
	}
}

// sharesAt returns the shares of cells whose requests wait so long in the inbox, behind so many.
func (v *valve) sharesAt(wait time.Duration, queued int, before *approach) shares {
	allowed := scaled(burstWait, 1-v.strain.Seconds()/burstLife.Seconds())
	patient := v.rateAt(before.forPatient(wait) + before.outlook() - allowed)
	if !before.inHost {
		patient = max(patient, lightRate*(1-float64(queued)/lightQueue))
	}
	return shares{v.fairShare(patient), v.fairShare(v.rateAt(before.queue() + wait))}
}

// shares are the most that a cell may be sent: before patient callers are held back, and before any are.
type shares struct{ patient, hurried float64 }

func (s shares) level(d *demand) throttle.Level {
	if level := d.levelFor(s.patient); level > throttle.Patient {
		return level
	}
	return min(d.levelFor(s.hurried), throttle.Patient)
}

// rateAt returns what to let in behind such a queue.
func (v *valve) rateAt(queue time.Duration) float64 {
	return max(v.capacity*math.Exp(float64(targetWait-queue)/float64(drainTime)+v.trim), leastRate)
}

// fairShare returns the most that any cell may have, if all together may have total. Those
// that ask for less get it all, so a hot cell is throttled before the others.
func (v *valve) fairShare(total float64) float64 {
	asked := make([]float64, 0, cell.Count)
	for id := range v.demand {
		if n := v.demand[id].at(0); n > 0 {
			asked = append(asked, n)
		}
	}
	slices.Sort(asked)
	for i, n := range asked {
		if share := total / float64(len(asked)-i); n > share {
			return share
		}
		total -= n
	}
	return math.Inf(1)
}
