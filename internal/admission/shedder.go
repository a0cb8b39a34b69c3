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

// Shedder decides, for all of a store's queues, whether there is an overload and what to shed. The zero value is ready for use.
//
// It does not divide the store's capacity. The queues do that, by their lanes' weights, and each lane's valve follows what it is served.
type Shedder struct {
	demand        demand
	valves        [lanes]valve
	writes, reads gate
	standbys      Standbys
	fanOut        FanOut
	// freshSenders has those of this step.
	senders, freshSenders sendersBySize
	// Writes have a backlog of their own too, since cheap reads would hide how long they wait.
	backlog, writeBacklog backlog
	queues                []*standing
	// excess is the part of the demand that lies in the band.
	excess float64
	plan   *plan
	echo   Echo
	// wroteAt is when each cell had last had a write taken, as its latest arrived.
	wroteAt [cell.Count]time.Duration
	// busyUntil is a while after a request last waited long for any turn to begin.
	busyUntil time.Duration
	// An overload is over at overloadedUntil if no more is shed.
	overloadedUntil, steppedAt time.Duration
}

// standing is a Shedder's record of one Queue.
type standing struct {
	// at is when it last consulted.
	at   time.Duration
	open Unanswered
	// busyUntil is a step after a request last waited long for a turn to begin.
	busyUntil time.Duration
	lanes     [lanes]struct {
		// left is the cost that the last turn did not serve. emptied says that a turn in this step has left none.
		left    int
		emptied bool
		// waiting is the time in this step that followed turns which left some.
		waiting time.Duration
	}
}

// Consult takes what a queue has counted since its last turn, and tells it what to do in this one.
func (s *Shedder) Consult(now time.Duration, q *Queue, open Unanswered) {
	if q.standing == nil {
		q.standing = new(standing)
		s.queues = append(s.queues, q.standing)
	}
	known := q.standing
	for _, a := range q.pushed {
		s.demand.add(a.Request, s.plan)
		s.backlog.arrived(a.Request)
		if a.Request.Write {
			s.writeBacklog.arrived(a.Request)
			s.wroteAt[a.Request.Cell] = q.wroteAt[a.Request.Cell]
		}
	}
	if len(q.pushed) > 0 && now-q.pushed[0].At > BusyWait {
		known.busyUntil, s.busyUntil = now+step, now+calmTime
	}
	for i := range q.lanes {
		l, seen := &q.lanes[i], &known.lanes[i]
		s.valves[i].served.count += float64(l.served)
		s.backlog.served.count += float64(l.served)
		if forWrites(i) {
			s.writeBacklog.served.count += float64(l.served)
		}
		seen.left = l.cost - l.fresh
		if seen.left == 0 {
			seen.emptied = true
		} else {
			seen.waiting += now - q.now
		}
		l.fresh, l.served = 0, 0
	}
	s.backlog.overflowed = s.backlog.overflowed || q.overflowed
	s.writeBacklog.returned += float64(q.returned)
	q.returned = 0
	least := leastUnanswered * (len(s.queues) + 1)
	s.writes.least, s.reads.least = least*calmFactor, least*calmFactor
	if now < s.busyUntil {
		s.writes.least, s.reads.least = min(least, leastUnanswered*(max(s.writes.queues, idleQueues)+1)), least
	}
	s.writes.repeats += open.Repeats - known.open.Repeats
	q.room = s.writes.update(known.open.Writes, q.writes, open.Writes)
	q.readRoom = s.reads.update(known.open.Reads, q.reads, open.Reads)
	if open.Reads == 0 {
		q.readRoom = math.MaxInt // They are answered as they are taken.
	}
	q.blamesStandbys = s.standbys.update(known.open.Standbys, open.Standbys)
	for size := range s.fanOut {
		s.fanOut[size] += open.FanOut[size] - known.open.FanOut[size]
	}
	for _, taken := range q.sending {
		s.freshSenders.add(taken)
	}
	q.fanOut, known.open = s.fanOut, open
	known.at = now
	if s.stepDue(now) {
		s.step(now)
	}
	clear(q.pushed)
	q.follow(s.plan)
	q.senders, q.sending = s.senders, q.sending[:0]
	q.now, q.longTurns = now, now < known.busyUntil
	q.pushed, q.writes, q.reads, q.overflowed = q.pushed[:0], 0, 0, false
}

// stepDue waits for each queue to have had a turn, unless one is stuck.
func (s *Shedder) stepDue(now time.Duration) bool {
	since := now - s.steppedAt
	return since >= LongWait || since >= step && !slices.ContainsFunc(s.queues, func(q *standing) bool { return q.at <= s.steppedAt })
}

func (s *Shedder) step(now time.Duration) {
	length := now - s.steppedAt
	overload, stood := s.measure(length)
	s.senders.step(length, &s.freshSenders)
	s.steppedAt, s.excess = now, 0
	if overload {
		s.overloadedUntil = now + calmTime
	}
	s.plan = s.demand.divide()
	s.plan.standing = stood || now < s.overloadedUntil
	if now >= s.overloadedUntil {
		for i := range s.valves {
			s.valves[i].budget = 0
		}
		return
	}
	s.setBand(s.plan)
	if slices.Contains(s.plan.full[:], true) {
		s.overloadedUntil = now + calmTime
	}
}

// measure ends a step's counting. It reports whether there is an overload, and whether some lane never ran dry.
func (s *Shedder) measure(length time.Duration) (overload, anyStood bool) {
	queued, writesQueued, writesStood := 0, 0, false
	s.demand.step(length, s.excess > 0)
	s.writes.step(length)
	s.reads.step(length)
	for i := range s.valves {
		left, stood, waiting := 0, false, time.Duration(0)
		for _, q := range s.queues {
			l := &q.lanes[i]
			left, stood, waiting = left+l.left, stood || !l.emptied && l.left > 0, max(waiting, l.waiting)
			l.emptied, l.waiting = false, max(l.waiting-length, 0)
		}
		s.valves[i].step(length, waiting, left, stood)
		queued, anyStood = queued+left, anyStood || stood
		if forWrites(i) {
			writesQueued, writesStood = writesQueued+left, writesStood || stood
		}
	}
	overload = s.backlog.step(length, queued, 0, anyStood)
	return s.writeBacklog.step(length, writesQueued, s.writes.latency(), writesStood) || overload, anyStood
}

// setBand cuts the demand of each lane to its budget.
func (s *Shedder) setBand(p *plan) {
	asked := s.demand.asked
	var passed [lanes]float64
	for i := range s.valves {
		passed[i], p.full[i] = s.valves[i].steer(asked[i])
	}
	if s.steppedAt < s.busyUntil {
		yieldToWrites(&asked, &passed)
	}
	for i := range asked {
		s.excess += asked[i] * (1 - passed[i])
	}
	for class := range msg.Classes {
		p.all[class] = widthFor(passed[laneOf(class, false)])
		if i := laneOf(class, true); passed[i] < 1 {
			p.shedsHot = true
			shareAmong(s.demand.hot, class, passed[i])
		}
	}
	p.tenants = s.demand.shareAmongTenants(&passed)
	if band := (msg.Band{All: p.all}); band.ShedsWrites() {
		for id, at := range &s.wroteAt {
			p.neglected.Put(cell.ID(id), s.steppedAt-at >= longestNeglect)
		}
	}
}

// yieldToWrites has reads give up as much cost as is being shed of writes, down to their weights' share.
//
// While turns are long, the queues cannot do that. Writes wait at their gate, reads take the rest of each turn, and
// the longer turns slow the commits that would open the gate. Reads never queue, so their own valves see nothing.
func yieldToWrites(asked, passed *[lanes]float64) {
	var admitted, lacking float64
	for _, class := range [...]msg.Class{msg.ClassWrite, msg.ClassPatientWrite} {
		i := laneOf(class, false)
		admitted, lacking = admitted+asked[i]*passed[i], lacking+asked[i]*(1-passed[i])
	}
	for _, class := range [...]msg.Class{msg.ClassPage, msg.ClassRead} {
		i, share := laneOf(class, false), admitted*weights[class]/weights[msg.ClassWrite]
		if given := min(asked[i]*passed[i]-share, lacking); given > 0 {
			passed[i], lacking = passed[i]-given/asked[i], lacking-given
		}
	}
}

// Answer returns the pong for a ping.
func (s *Shedder) Answer(now time.Duration, m *msg.Ping) *msg.Pong {
	pong := s.echo.Answer(now, m)
	pong.Busy = now < s.busyUntil
	return pong
}

// Pace says how a store is getting on with its writes.
type Pace struct {
	// AnswerTime is about how long one takes from its queue to its answer.
	AnswerTime time.Duration
	// Rush is their present rate over that of the last several seconds.
	Rush float64
	// Overloaded says that requests are being shed, or just were, and not only those of hot accounts and cells.
	Overloaded bool
}

// Pace returns the present one.
func (s *Shedder) Pace() Pace {
	g, open := &s.writes, 0
	for _, q := range s.queues {
		open += q.open.AllWrites
	}
	overloaded := s.steppedAt < s.overloadedUntil && (len(s.demand.hot) == 0 || slices.Contains(s.plan.full[laneOf(0, false):], true))
	return Pace{g.timeFor(max(open, g.open)), g.answered.rate / max(g.usual.rate, 1), overloaded}
}

// Admitted is the part of the work that callers ask for which is let in.
func (s *Shedder) Admitted() float64 { return 1 - s.excess/max(s.demand.total, 1) }
