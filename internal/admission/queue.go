package admission

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// SweepGap is how often the waits of queued requests are looked over.
	SweepGap = 25 * time.Millisecond
	// bandTurn is how long the band takes to go round, in which each key is let in once. A wide band lets it in so briefly that its retries may miss that.
	bandTurn = 25600 * time.Millisecond
	// answerTime is how long before its timeout a request is refused, so that the refusal still finds its caller.
	answerTime = 100 * time.Millisecond
	// LongWait is the wait after which a sender is told that its request is queued. It would otherwise send it again.
	LongWait = 400 * time.Millisecond

	// A sweep refuses only so much of a lane's surplus, so that refusing never stops the serving.
	leastRefusals, refusalsPerCost = 24, 2

	// A Queue holds maxLineRequests in one line, and maxBytes in all.
	maxLineRequests, maxBytes = 1 << 16, 64 << 20
	// The last 1/reserveShare of its bytes is a reserve, which also serves a full line. An account may have reserveRequests there.
	// So one that floods its cell leaves room for the others, even before it is known to be hot.
	reserveShare, reserveRequests = 4, 256
	// overheadBytes is what a queued request takes beyond its body.
	overheadBytes = 192
)

// While others like it are shed, a request may wait shortWait. What waits is the reserve that keeps the store from running
// dry, so it is served in order.
const shortWait = 70 * time.Millisecond

// While writes are shed, that of a cell which has had none for longestNeglect passes the band, and goes ahead of all.
const longestNeglect = 5 * time.Second

// weights has each class's share of a full store.
var weights = byClass{msg.ClassPage: 0.05, msg.ClassRead: 0.2, msg.ClassWrite: 0.75, msg.ClassPatientWrite: 0.75}

// lanes is how many a Queue has: one for each class, and as many again for the hot accounts and cells.
const lanes = 2 * int(msg.Classes)

func laneOf(class msg.Class, hot bool) int {
	if hot {
		return int(class)
	}
	return int(msg.Classes + class)
}

func forWrites(lane int) bool { return msg.Class(lane)%msg.Classes >= msg.ClassWrite }

// Deadline returns when to refuse a request that came at a time, and is still waiting.
func Deadline(at, timeout time.Duration) time.Duration {
	timeout = min(max(timeout, 0), time.Hour)
	return at + max(timeout-answerTime, timeout/2)
}

// Arrival is a request, with its sender and the time at which it reached the store.
type Arrival struct {
	From    msg.Addr
	Request *msg.Request
	At      time.Duration
}

func (a Arrival) bytes() int { return len(a.Request.Body) + overheadBytes }

func (a Arrival) entry() entry[Arrival] { return entry[Arrival]{a, charge(a.Request.Cost), a.At} }

func (a Arrival) reply(status msg.Status) *msg.Reply {
	return &msg.Reply{ID: a.Request.ID, Cell: a.Request.Cell, Status: status}
}

// Queue holds the requests for one of a store's workers. Through a burst it serves each cell's in order, and refuses none.
// In an overload it keeps them only briefly.
//
// In each turn its worker calls Push for what has come, then Shedder.Consult and Sweep, and then Pop for as long as it
// has time. Every reply goes through Stamp. The zero Queue is ready for use.
type Queue struct {
	// MaxBytes bounds the requests that it holds. Zero means maxBytes.
	MaxBytes int
	// Cores is how many the store has. Zero means one.
	Cores int
	// HasRun, if set, reports whether a write is the retry of one that has sent its messages.
	HasRun func(*msg.Request) bool

	lanes [lanes]lane
	bytes int
	// clock is the virtual time of the lane that was last served.
	clock   float64
	sweptAt time.Duration
	retries retries
	// turnedAway has the requests for the next Sweep to refuse.
	turnedAway []Arrival
	// wroteAt is when each cell last had a write taken. neglected has those that are to go first, one for a cell at most.
	wroteAt   [cell.Count]time.Duration
	neglected []Arrival

	// These are counted for the next Consult.
	pushed        []Arrival
	sending       []sending
	writes, reads int
	overflowed    bool
	// returned is the cost of the writes that have come back.
	returned int

	// These are set by Consult. room is how many writes may be taken, and readRoom how many reads.
	// longTurns says that requests wait long for one to begin.
	now            time.Duration
	room, readRoom int
	longTurns      bool
	blamesStandbys bool
	plan           *plan
	standing       *standing
	// fanOut is the whole store's, with a guess for the writes that have been taken since.
	fanOut  FanOut
	senders sendersBySize
}

// lane has the requests of one class, for the hot accounts and cells or for the others.
type lane struct {
	Lines[Arrival]
	// clock is its virtual time: the cost that it has been served, over its share.
	clock float64
	// fresh is the cost that has been pushed since the last Consult, and served what has been popped.
	fresh, served int
	// popped is the cost served since the last Sweep.
	popped int
}

// Len is the number of requests.
func (q *Queue) Len() (n int) {
	for class := range q.lanes {
		n += q.lanes[class].size
	}
	return n + len(q.neglected) + len(q.turnedAway)
}

// Push adds a request, and reports whether there was room.
func (q *Queue) Push(at time.Duration, from msg.Addr, r *msg.Request) bool {
	a, l := Arrival{from, r, at}, &q.lanes[q.laneFor(r)]
	if q.lacksFanOutRoom(r) { // It is no part of the demand, or others would be shed for it.
		q.turnedAway = append(q.turnedAway, a)
		return true
	}
	if r.Write && q.sheds(r) && at-q.wroteAt[r.Cell] >= longestNeglect {
		q.wroteAt[r.Cell], q.neglected = at, append(q.neglected, a)
		q.pushed, l.served = append(q.pushed, a), l.served+charge(r.Cost)
		return true
	}
	if r.MayShare && q.plan != nil && q.plan.standing && q.retries.cameBack(at, r) {
		if q.sheds(r) {
			q.turnedAway = append(q.turnedAway, a)
			return true
		}
		q.returned += charge(r.Cost)
	}
	q.pushed = append(q.pushed, a)
	most := cmp.Or(q.MaxBytes, maxBytes)
	switch {
	case q.bytes > most:
		q.overflowed = true
		return false
	case len(l.line(q.ownLine(r)).entries) < maxLineRequests && (q.bytes <= most-most/reserveShare || r.Party.Account == 0):
		q.file(a)
	default:
		reserve := l.line(lineKey{r.Cell, r.Party.Account})
		if q.plan.isHot(r) || len(reserve.entries) >= reserveRequests {
			q.overflowed = true
			return false
		}
		q.fileIn(l, reserve, a)
	}
	l.fresh, q.bytes = l.fresh+charge(r.Cost), q.bytes+a.bytes()
	return true
}

// Cells that are being shed alike all use sharedLine, so that the newest of their requests can go first. Tenants stay apart.
const sharedLine cell.ID = 0

// follow takes up a plan.
func (q *Queue) follow(p *plan) {
	if p == q.plan {
		return
	}
	q.plan = p
	for class := range msg.Classes {
		if lane := laneOf(class, false); p.full[lane] {
			q.lanes[lane].join(sharedLine)
		}
	}
}

// file puts a request in its line.
func (q *Queue) file(a Arrival) {
	r, key := a.Request, q.ownLine(a.Request)
	lane := q.laneFor(r)
	if lane == laneOf(r.Class(), false) && q.sheds(r) {
		key.cell = sharedLine
	}
	q.fileIn(&q.lanes[lane], q.lanes[lane].line(key), a)
}

func (q *Queue) fileIn(l *lane, line *line[Arrival], a Arrival) {
	l.push(line, a.entry())
	l.clock = max(l.clock, q.clock)
}

func (q *Queue) ownLine(r *msg.Request) lineKey {
	if q.plan.accountIsHot(r) {
		return lineKey{r.Cell, r.Party.Account}
	}
	return lineKey{r.Cell, r.Party.Tenant}
}

func (q *Queue) laneFor(r *msg.Request) int { return laneOf(r.Class(), q.plan.isHot(r)) }

// sheds reports whether requests like r are being shed. A tenant's are not while it is within its share.
func (q *Queue) sheds(r *msg.Request) bool {
	p, class, lane := q.plan, r.Class(), q.laneFor(r)
	if p == nil || !p.full[lane] {
		return false
	}
	return lane == laneOf(class, true) || p.all[class] == 0 || tenantsWidth(p.tenants, r, p.all[class]) > 0
}

// next returns the lane whose turn it is.
func (q *Queue) next() (next int, ok bool) {
	for i := range q.lanes {
		l := &q.lanes[i]
		if l.size > 0 && (!ok || l.clock <= q.lanes[next].clock) && (q.hasRoom(i) || q.holdsReadsBack(i)) {
			next, ok = i, true
		}
	}
	return next, ok && q.hasRoom(next)
}

func (q *Queue) hasRoom(lane int) bool {
	if forWrites(lane) {
		return q.writes < q.room
	}
	return q.reads < q.readRoom
}

// holdsReadsBack reports whether a lane's writes keep their turn while they wait for room. They do if they are being shed
// while turns are long, since each read then delays the commits that would make room.
func (q *Queue) holdsReadsBack(lane int) bool {
	class := msg.Class(lane) % msg.Classes
	return forWrites(lane) && q.longTurns && q.plan != nil && q.plan.all[class] > 0 && lane == laneOf(class, false)
}

// Ready reports whether Pop would return a request.
func (q *Queue) Ready() bool {
	_, ok := q.next()
	return ok || len(q.neglected) > 0
}

// Pop takes the next request to serve. Writes wait while too many are uncommitted.
func (q *Queue) Pop() (Arrival, bool) {
	a, ok := q.pop()
	for ; ok && q.lacksFanOutRoom(a.Request); a, ok = q.pop() {
		q.turnedAway, q.writes = append(q.turnedAway, a), q.writes-1
	}
	if ok && FansOut(a.Request) {
		s := sending{a.Request.Party, sizeOf(a.Request), charge(a.Request.Cost) / messageCost}
		q.fanOut[s.size], q.sending = q.fanOut[s.size]+s.messages, append(q.sending, s)
	}
	return a, ok
}

func (q *Queue) pop() (Arrival, bool) {
	if len(q.neglected) > 0 {
		q.writes++
		return shift(&q.neglected, OldestFirst), true
	}
	next, ok := q.next()
	if !ok {
		return Arrival{}, false
	}
	l, class := &q.lanes[next], msg.Class(next)%msg.Classes
	a, _ := l.Pop(func(_ cell.ID, oldest time.Duration) Order {
		if q.plan != nil && q.plan.full[next] && q.now-oldest > shortWait+SweepGap {
			return NewestFirst // The refusals are behind.
		}
		return OldestFirst
	})
	cost, share := charge(a.Request.Cost), weights[class]
	if next == laneOf(class, true) {
		share *= q.plan.hotShare
	}
	q.clock, q.bytes = l.clock, q.bytes-a.bytes()
	l.clock, l.served, l.popped = l.clock+float64(cost)/share, l.served+cost, l.popped+cost
	if a.Request.Write {
		q.writes, q.wroteAt[a.Request.Cell] = q.writes+1, q.now
	} else {
		q.reads++
	}
	return a, true
}

// Sweep refuses what has waited too long.
func (q *Queue) Sweep(send func(msg.Addr, msg.Message)) {
	for _, a := range q.turnedAway {
		send(a.From, a.reply(msg.Overloaded))
	}
	q.turnedAway = nil
	if q.now-q.sweptAt < SweepGap {
		return
	}
	for i := range q.lanes {
		q.sweep(i, send)
	}
	q.sweptAt = q.now
}

// refusalsAllowed gives hot cells twice the ration, since they have few answers, but has it give way to other cells' requests.
func (q *Queue) refusalsAllowed(lane int) int {
	ration := leastRefusals * int((q.now-q.sweptAt)/SweepGap)
	if hot := lane < laneOf(0, false); hot {
		ration *= 2
		for class := range msg.Classes {
			ration -= q.lanes[laneOf(class, false)].size
		}
	}
	return max(ration, 0) + refusalsPerCost*q.lanes[lane].popped
}

func (q *Queue) sweep(lane int, send func(msg.Addr, msg.Message)) {
	l := &q.lanes[lane]
	allowed := q.refusalsAllowed(lane)
	l.popped = 0
	l.Sweep(func(a Arrival, at time.Duration) bool {
		r := a.Request
		surplus := allowed > 0 && q.now-at > shortWait && at < q.sweptAt && q.sheds(r)
		if surplus || q.now >= Deadline(at, r.Timeout) {
			allowed, q.bytes = allowed-1, q.bytes-a.bytes()
			send(a.From, a.reply(msg.Overloaded))
			return true
		}
		if q.sweptAt < at+LongWait && at+LongWait <= q.now {
			send(a.From, a.reply(msg.Queued))
		}
		if q.laneFor(r) != lane && (q.laneFor(r) < lane || q.plan.crowded[r.Cell]) { // It has become hot, or its neighbour has taken the blame.
			q.file(a)
			return true
		}
		return false
	})
}

// Stamp gives a reply the band.
func (q *Queue) Stamp(r *msg.Reply) {
	r.Banded = true
	if q.plan == nil {
		return
	}
	r.Band.All, r.Band.Hot, r.Neglected = q.plan.all, q.plan.own[r.Cell], q.plan.neglected
	r.Tenants = q.plan.tenants
	if q.plan.crowded[r.Cell] && q.plan.shedsHot {
		r.Accounts = q.plan.accounts[r.Cell]
	}
	if r.Band != (msg.Band{}) || len(r.Accounts)+len(r.Tenants) > 0 {
		r.Band.Start = uint8(q.now / (bandTurn / 256))
	}
}
