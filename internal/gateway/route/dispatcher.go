package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Request is what a caller asks of a cell.
type Request struct {
	Cell  cell.ID
	Write bool
	// Keyed says that the write has an idempotency key, so that callers with
	// equal bodies may share one result.
	Keyed bool
	// OnlyRepeat says that a keyed write is not to be run, but only given the result that it has already had.
	OnlyRepeat bool
	// Urgent says that it is not to be shed.
	Urgent bool
	// Await says that a read is to be answered only once its result is not empty.
	Await bool
	// Permit says that it is an ask for a token's permits, and not for the cell's machine.
	Permit bool
	// Events says that Body is an event.Query. It goes first to the cell's standby or spare, unless it is AtHome.
	Events, AtHome bool
	// AtStandby lets a read go to the cell's standby. Subject is then a hash of what it is about, as it is of what a write changes.
	AtStandby bool
	Subject   uint32
	Party     msg.Party
	// Stamp, if Stamped, is the only epoch in which the caller wants it served.
	Stamped bool
	Stamp   cell.Epoch
	// Timeout is how long the caller will wait. Unless it is Declared, the caller may hang up sooner.
	Timeout  time.Duration
	Declared bool
	// Waited is the part of Timeout that passed before Submit.
	Waited time.Duration
	// Cost is the work that it asks of a store, in the application's cheapest requests.
	Cost uint32
	// Body must not change afterwards.
	Body []byte
	// Trace goes with each attempt.
	Trace *msg.Trace
}

// Outcome is how a request ended.
type Outcome uint8

// Every outcome but Served and Unknown is a refusal: no attempt made for the
// request has taken effect, and none will.
const (
	// Served means that a home answered.
	Served Outcome = iota
	// Unknown means that a write may have been applied, or may yet be.
	Unknown
	// StaleEpoch means that the caller's stamp is older than the cell's epoch.
	StaleEpoch
	// UnknownEpoch means that neither member of the pair has reached the stamp.
	UnknownEpoch
	// Overloaded means that a store or this gateway is past a limit.
	Overloaded
	// Unavailable means that the cell is stuck, or did not answer in time.
	Unavailable
	// CutOff means that this gateway's site reaches no other.
	CutOff
	// TooLarge means that the request's entry or its result would not fit in a message.
	TooLarge
	// DiskFull means that the cell takes no writes, because one of its stores is out of disk.
	DiskFull
	// NoHistory means that the request needs a row of cold history, and that no place has given it.
	NoHistory
	// Quarantined means that the request, or others like it, hung or killed a store.
	Quarantined
	// Denied means that the caller has lost its right to the request since it was submitted.
	Denied
	// NoRepeat means that a write which may only be a repeat is not one.
	NoRepeat
)

func (o Outcome) String() string {
	return [...]string{"served", "outcome_unknown", "stale_epoch", "unknown_epoch", "overloaded", "cell_unavailable", "cut_off", "too_large", "disk_full", "history_unavailable", "quarantined", "denied", "no_repeat"}[o]
}

// Answer ends a request.
type Answer struct {
	Outcome Outcome
	// Epoch is that of the attempt served, or else the newest one known.
	Epoch cell.Epoch
	// Store, SiteNumber and Body are the home that served the request, and what it said in its msg.Reply.
	Store      cell.NodeID
	SiteNumber uint8
	Body       []byte
	// Standby, unless it is zero, has answered in the home's place.
	Standby cell.NodeID
	// Shared says that the result is that of an earlier, equal write, so to this caller it is a replay.
	Shared bool
	Trace  Trace
}

// Caller waits for a request. Its methods must not block or call the Dispatcher.
type Caller interface {
	// Answer is called exactly once, possibly before Submit returns.
	Answer(Answer)
	// Gone reports whether nobody is waiting any more. It is asked a few times
	// a second, and only about slow requests.
	Gone() bool
}

// Limits bounds the callers that wait at once, whether held or in flight.
type Limits struct{ PerCell, Total int }

// DefaultLimits lets a gateway at 15,000 requests/s hold everything for a
// whole default timeout, and keeps one cell from taking all the room.
var DefaultLimits = Limits{PerCell: 1 << 14, Total: 1 << 17}

// Config is what a Dispatcher needs from its driver.
type Config struct {
	Layout
	Network
	Limits Limits
	// Lasting reports whether a write's result makes all its other attempts
	// harmless, as one recorded under its key does. "No such account" does
	// not: another attempt may arrive after the account has been opened.
	Lasting func(result []byte) bool
	// Inquiry turns a keyed write into one that changes nothing, and whose result
	// is lasting only if it is the one recorded under the key. It returns nil if it cannot.
	Inquiry func(write []byte) []byte
	// Vet, if set, is asked before each attempt, and a few times a second while a request is held. untried says
	// that no attempt has taken effect, or can. It must not block or call the Dispatcher.
	Vet func(caller Caller, untried bool) Clearance
}

// Clearance says whether a request may still be sent, and how.
type Clearance struct {
	Denied bool
	// Roster goes with the attempt.
	Roster cell.RosterTag
	// Body, unless it is nil, replaces that of a request which is untried.
	Body []byte
}

type cellState struct {
	jobs jobList
	// waiting counts the callers of jobs.
	waiting int
	// reviewAt is no later than the first time at which one of them is due, or has a caller's deadline.
	reviewAt time.Duration
	// pairAskAt is when its pair may next be asked about a stamp. homeSaid,
	// standbySaid and secondSaid are when the latest question that each has answered was asked.
	pairAskAt, homeSaid, standbySaid, secondSaid time.Duration
	// standbyFrom is when its standby may next be given reads.
	standbyFrom time.Duration
	// eventsFrom is when its standby, and its spare, may next be asked for events.
	eventsFrom [2]time.Duration
}

// Dispatcher routes one gateway's requests. It is not safe for concurrent use.
// After any call the driver arranges for Tick to be called at Due.
type Dispatcher struct {
	uplink
	cfg Config

	cells [cell.Count]cellState
	// attempts finds the job of each attempt that has had no reply.
	attempts attemptTable[*job]
	// spare has jobs that have ended. The last is the likeliest to be in the cache.
	spare    []*job
	nearness nearness
	// inReserve counts each account's jobs that are.
	inReserve map[uint32]int
}

// NewDispatcher returns a Dispatcher that knows no routes. Its first Tick is due at once.
func NewDispatcher(now time.Duration, cfg Config) *Dispatcher {
	d := &Dispatcher{cfg: cfg, inReserve: map[uint32]int{}}
	d.start(now, cfg.Layout, cfg.Network, d)
	return d
}

// Submit takes a request.
func (d *Dispatcher) Submit(now time.Duration, req Request, caller Caller) {
	d.now = now
	c := &d.cells[req.Cell]
	var admitted, inReserve bool
	refusal := Overloaded
	if d.way.cutOff() {
		refusal = CutOff
	} else if req.Waited == 0 || req.Waited < req.Timeout {
		admitted, inReserve = d.admit(c, req.Party.Account)
	}
	if !admitted {
		caller.Answer(Answer{Outcome: refusal, Epoch: d.routes[req.Cell].Epoch})
		return
	}
	if req.Write {
		d.nearness.noteWrite(now, req.Subject)
	}
	c.waiting++
	d.stats.Waiting++
	w := waiter{caller: caller, called: now - req.Waited, deadline: now - req.Waited + req.Timeout}
	j := d.newJob(req, w)
	j.inReserve = inReserve
	d.dispatch(j)
}

// Receive takes a message from a router, a store or a controller member.
func (d *Dispatcher) Receive(now time.Duration, from msg.Addr, m msg.Message) {
	d.hear(now, from, m, d.onReply)
	d.letGoIfCutOff()
}

// Due is when Tick should next be called. A tick may look over every request, so with thousands waiting
// ticks are further apart. They would otherwise take the time that is needed to serve them.
func (d *Dispatcher) Due() time.Duration {
	const each, longest = 8 * time.Microsecond, 5 * sweepGap
	return max(d.uplink.Due(), d.lastTick+min(time.Duration(d.stats.Waiting)*each, longest))
}

// Tick does the work that waits for a time. Calling it early is harmless.
func (d *Dispatcher) Tick(now time.Duration) {
	d.tick(now, d.reviewCells)
	d.letGoIfCutOff()
}

// reviewCells passes over most jobs, which are answered before anything is due in their cell.
func (d *Dispatcher) reviewCells() {
	for i := range d.cells {
		c := &d.cells[i]
		if d.now >= c.reviewAt || c.jobs.first == nil {
			c.reviewAt = never
			for j := range c.jobs.all {
				d.review(j)
			}
		}
		d.wakeAt(c.reviewAt)
	}
	d.attempts.trim()
}

// letGoIfCutOff answers every caller once the site is cut off. They can do better at another.
func (d *Dispatcher) letGoIfCutOff() {
	if d.stats.Waiting > 0 && d.way.cutOff() {
		d.letGo(CutOff)
	}
}

// Reincarnate answers every caller and forgets every route, when the gateway moves on to a later incarnation of its cluster.
func (d *Dispatcher) Reincarnate(now time.Duration) {
	d.now, d.vouched = now, false
	for id := range d.routes {
		d.forget(cell.ID(id))
	}
	d.letGo(Unavailable)
}

func (d *Dispatcher) letGo(refusal Outcome) {
	d.eachJob(func(j *job) {
		outcome := refusal
		if j.inDoubt() {
			outcome = Unknown
		}
		d.finish(j, d.refuse(j, outcome))
	})
}

func (d *Dispatcher) eachJob(visit func(*job)) {
	for i := range d.cells {
		for j := range d.cells[i].jobs.all {
			visit(j)
		}
	}
}

// abandon tries again what was sent by a path that has been given up.
func (d *Dispatcher) abandon(hop cell.NodeID) {
	d.eachJob(func(j *job) {
		if j.current.hop == hop {
			d.retry(j)
		}
	})
}

func (d *Dispatcher) gateways() msg.RouteCoverage { return msg.RouteCoverage{Count: 1, Current: 1} }
