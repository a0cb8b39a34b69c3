package admission

import (
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// step is how often a Shedder sets the band.
	step = 100 * time.Millisecond
	// calmTime is how long an overload is remembered once nothing is shed.
	calmTime = time.Second
)

// floors has the part of a full store's work that each class can count on.
var floors = byClass{msg.ClassPage: 0.05, msg.ClassRead: 0.3, msg.ClassWrite: 0.65}

// Shedder decides, for all of a store's queues, whether there is an overload and what to shed. The zero value is ready for use.
type Shedder struct {
	demand demand
	// whole has the budget that hot cells are cut to, and valves those of the classes.
	whole  valve
	valves [msg.Classes]valve
	// excess is the part of the demand that lies in the band.
	excess  float64
	commits commitLimit
	backlog backlog
	queues  []*standing
	// band is nil unless there is an overload, which is over at overloadedUntil if no more is shed. Queues share it, so it is never changed.
	band                       *[msg.Classes]widths
	overloadedUntil, steppedAt time.Duration
}

// standing is a Shedder's record of one Queue.
type standing struct {
	uncommitted int
	// left is the cost that its last turn did not serve. emptied says that a turn in this step has left none.
	left    [msg.Classes]int
	emptied [msg.Classes]bool
}

// Consult takes what a queue has counted since its last turn, and tells it what to do in this one.
// uncommitted is the number of writes that have been taken from it and not answered.
func (s *Shedder) Consult(now time.Duration, q *Queue, uncommitted int) {
	if q.standing == nil {
		q.standing = new(standing)
		s.queues = append(s.queues, q.standing)
	}
	known := q.standing
	for _, r := range q.pushed {
		s.demand.add(r)
		s.backlog.arrived(r)
	}
	for class := range q.lanes {
		l := &q.lanes[class]
		s.valves[class].served.count += float64(l.served)
		s.backlog.served.count += float64(l.served)
		known.left[class] = l.cost - l.fresh
		known.emptied[class] = known.emptied[class] || l.cost == l.fresh
		l.served, l.fresh = 0, 0
	}
	s.backlog.overflowed = s.backlog.overflowed || q.overflowed
	q.room, known.uncommitted = s.commits.update(known.uncommitted, q.writes, uncommitted), uncommitted
	if now-s.steppedAt >= step {
		s.step(now)
	}
	clear(q.pushed)
	q.now, q.band, q.pushed, q.writes, q.overflowed = now, s.band, q.pushed[:0], 0, false
}

func (s *Shedder) step(now time.Duration) {
	length := now - s.steppedAt
	s.steppedAt, s.band, s.excess = now, nil, 0
	s.measure(length)
	if s.backlog.step(length, s.whole.queued, s.whole.drySteps > 0) {
		s.overloadedUntil = now + calmTime
	}
	if now >= s.overloadedUntil {
		s.whole.budget = 0
		for class := range s.valves {
			s.valves[class].budget = 0
		}
	} else {
		s.setBand()
		if s.excess > 0 {
			s.overloadedUntil = now + calmTime
		}
	}
}

// measure ends a step's counting.
func (s *Shedder) measure(length time.Duration) {
	last := intervalOf(length, servedTime)
	s.demand.step(length)
	s.commits.answered.step(last)
	if s.whole.budget == 0 {
		last = intervalOf(length, quickTime) // A first budget must not rest on the lull before the overload.
	}
	s.whole.served.rate = 0
	all, anyStood := 0, false
	for class := range s.valves {
		v, queued, stood := &s.valves[class], 0, false
		for _, q := range s.queues {
			queued, stood = queued+q.left[class], stood || !q.emptied[class] && q.left[class] > 0
			q.emptied[class] = false
		}
		v.served.step(last)
		v.note(queued, stood)
		s.whole.served.rate, all, anyStood = s.whole.served.rate+v.served.rate, all+queued, anyStood || stood
	}
	s.whole.note(all, anyStood)
}

// setBand cuts the hot cells, and if that is not enough, each class in turn.
func (s *Shedder) setBand() {
	s.band = new([msg.Classes]widths)
	most, enough := math.Inf(1), false
	s.whole.steer(s.demand.total)
	if s.whole.budget > 0 {
		most, _ = s.demand.mostForACell(s.whole.budget)
		_, enough = s.demand.mostForACell(max(s.whole.budget, s.backlog.served.rate, s.whole.served.rate))
	}
	var kept [cell.Count]byClass
	for id, asked := range &s.demand.rates {
		kept[id] = asked.within(most)
	}
	yield := false
	for class := range slices.Backward(s.valves[:]) {
		v, band, asked := &s.valves[class], &s.band[class], 0.0
		for id := range kept {
			asked += kept[id][class]
		}
		switch {
		case enough:
			v.budget = 0
		case yield:
			v.budget = max(v.served.rate*yielding, 1)
		default:
			v.steer(asked)
		}
		if v.budget > 0 {
			v.budget = max(v.budget, floors[class]*s.whole.served.rate)
		}
		passed := v.passes(asked)
		band.all, yield = widthFor(passed), yield || v.stoodSteps > slowSpell || passed < 1 && s.whole.stoodSteps > slowSpell
		for id := range kept {
			all := s.demand.rates[id][class]
			s.excess += all - passed*kept[id][class]
			if kept[id][class] < all {
				band.hot[id] = widthFor(passed * kept[id][class] / all)
			}
		}
	}
}

// widths has one class's band: the width for every cell, and that of each cell which has a wider one.
type widths struct {
	all msg.Width
	hot [cell.Count]msg.Width
}

func widthFor(passed float64) msg.Width { return msg.Width(min(math.Round((1-passed)*256), 255)) }

// Admitted is the part of the work that callers ask for which is let in.
func (s *Shedder) Admitted() float64 { return 1 - s.excess/max(s.demand.total, 1) }
