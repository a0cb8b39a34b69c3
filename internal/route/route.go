// Package route is a gateway's pure core. It keeps the newest route of each
// cell, sends requests to their homes, holds them through a switch, and knows
// what may be said about each one when it ends. Bodies are opaque to it.
//
// Safety never rests on the routes: a store fences every attempt by its epoch.
// What does rest on this package is the meaning of a refusal. A write is
// refused only when none of its attempts can still take effect. For that the
// network must deliver each msg.Request at most once; it may lose, delay and
// reorder them, and may repeat any other message.
//
// Holding has a cost: a caller's connection and memory stay in use for the
// length of a switch. Limits bounds that.
package route

import (
	"math/rand/v2"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/throttle"
)

// sweepGap is the least time between two ticks, so that a busy gateway looks
// over its requests some tens of times a second and needs no timer for each.
const sweepGap = 20 * time.Millisecond

// Request is what a caller asks of a cell.
type Request struct {
	Cell  cell.ID
	Write bool
	// Keyed says that the write has an idempotency key, so that callers with
	// equal bodies may share one result.
	Keyed bool
	// Stamp, if Stamped, is the only epoch in which the caller wants it served.
	Stamped bool
	Stamp   cell.Epoch
	// Timeout is how long the caller will wait.
	Timeout time.Duration
	// Body must not change afterwards.
	Body []byte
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
)

func (o Outcome) String() string {
	return [...]string{"served", "outcome_unknown", "stale_epoch", "unknown_epoch", "overloaded", "cell_unavailable"}[o]
}

// Answer ends a request.
type Answer struct {
	Outcome Outcome
	// Epoch is that of the attempt served, or else the newest one known.
	Epoch cell.Epoch
	// Store and Body are the home that served the request, and what it said.
	Store cell.NodeID
	Body  []byte
	// Merged says that an earlier caller is given the same result, so to this
	// one it is a replay.
	Merged bool
}

// Caller waits for a request. Its methods must not block or call the Router.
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

// Config is what a Router needs from its driver.
type Config struct {
	Topology *cell.Topology
	// Site is the gateway's own.
	Site cell.Site
	// Callers is how many nodes of the site, this one included, send to the stores.
	// The fewer they are, the more often each can afford to look for a cut.
	Callers int
	Limits  Limits
	// Seed must differ between the lives of a gateway: attempts are numbered
	// from it, and a late reply must not meet a new attempt of the same number.
	Seed uint64
	// Send sends a message, or loses it. It must not call the Router.
	Send func(to msg.Addr, m msg.Message)
	// Connected, if set, reports whether there is a connection to a store.
	Connected func(store cell.NodeID) bool
	// Lasting reports whether a write's result makes all its other attempts
	// harmless, as one recorded under its key does. "No such account" does
	// not: another attempt may arrive after the account has been opened.
	Lasting func(result []byte) bool
	// Inquiry turns a keyed write into one that changes nothing, and whose result
	// is lasting only if it is the one recorded under the key.
	Inquiry func(write []byte) []byte
	// Learned, if set, is given the sum of the cells' epochs after each message
	// that raises it. It must not call the Router.
	Learned func(epochSum uint64)
}

// Stats counts what a Router has done.
type Stats struct {
	// Waiting is the number of callers at present.
	Waiting int
	// Attempts were sent: Resent of them after a first, and Early of them to a
	// home whose epoch had not yet opened.
	Attempts, Resent, Early uint64
	// Held requests waited for a switch, and Merged ones joined such a request.
	Held, Merged uint64
	// Shed counts the draws that throttled requests lost, and Full the refusals by Limits.
	Shed, Full uint64
	// Queries is the RouteQuery messages sent.
	Queries uint64
	// Detours is how often a store had to be reached through another.
	Detours uint64
}

// Router routes one gateway's requests. It is not safe for concurrent use.
// After any call the driver arranges for Tick to be called at Due.
type Router struct {
	cfg   Config
	rand  *rand.Rand
	stats Stats
	// now is the time of the call in progress.
	now time.Duration
	// due is no later than any work that waits for a time, but for sweepGap.
	due, lastTick time.Duration

	cells [cell.Count]cellState
	// epochSum adds up the cells' epochs. It tells a source how current the table is.
	epochSum uint64
	// attempts finds the job of each attempt that has had no reply.
	attempts    map[uint64]*job
	lastAttempt uint64
	// mergeable finds held writes by what they ask.
	mergeable map[mergeKey]*job

	links map[cell.NodeID]*link
	// latency is smoothed over all the links.
	latency time.Duration
	// trips is by the home's site and, for writes, the standby's. The last of each is for unlisted stores.
	trips    [cell.Sites + 1][cell.Sites + 1]time.Duration
	inquirer inquirer
	sites    [cell.Sites]siteState
	// detourOver has, for each site, the one through which it was last tried. The last is for unlisted stores.
	detourOver [cell.Sites + 1]cell.Site
	watch      watch
	pulse      pulse
	// warmBy is when the gateway is ready even without its connections, or never while it is out of reach.
	warmBy time.Duration
	board  throttle.Board
	// lapsesUntil is lapseMemory after a caller last ran out of time.
	lapsesUntil time.Duration
	// origin starts the clock that requests carry. It is random, so that a store can tell a restart from a delay.
	origin uint32
}

// New returns a Router that knows no routes. Its first Tick is due at once.
func New(now time.Duration, cfg Config) *Router {
	r := &Router{
		cfg:       cfg,
		rand:      rand.New(rand.NewPCG(cfg.Seed, 0)),
		now:       now,
		due:       now,
		lastTick:  now - sweepGap,
		warmBy:    never,
		attempts:  map[uint64]*job{},
		mergeable: map[mergeKey]*job{},
		links:     map[cell.NodeID]*link{},
		inquirer:  inquirer{asks: allowance{gap: askGap}, probes: allowance{gap: probeGap}},
		pulse:     pulse{next: now, confirmAt: never, period: firstPulse},
	}
	r.lastAttempt = r.rand.Uint64() >> 16
	r.origin = uint32(r.lastAttempt)
	r.SetTopology(cfg.Topology, cfg.Callers)
	return r
}

// Submit takes a request.
func (r *Router) Submit(now time.Duration, req Request, caller Caller) {
	r.now = now
	c := &r.cells[req.Cell]
	if !r.admit(c) {
		caller.Answer(Answer{Outcome: Overloaded, Epoch: c.route.Epoch})
		return
	}
	r.inquirer.asks.earn()
	r.inquirer.probes.earn()
	c.waiting++
	r.stats.Waiting++
	w := waiter{caller, now + req.Timeout}
	if !r.maybeMerge(req, w) {
		r.dispatch(r.newJob(req, w))
	}
}

// Receive takes a message from a store or a controller member.
func (r *Router) Receive(now time.Duration, from msg.Addr, m msg.Message) {
	r.now = now
	known := r.epochSum
	switch m := m.(type) {
	case *msg.Routes:
		r.onRoutes(from.Node, m.Routes)
	case *msg.Reply:
		r.onReply(from.Node, m)
	}
	r.wakeAt(r.pulse.confirmAt)
	if r.epochSum != known && r.cfg.Learned != nil {
		r.cfg.Learned(r.epochSum)
	}
	// Last, so that a change of path does not resend what was just answered.
	if from.Node.Role() == cell.RoleStore {
		r.heard(from)
	}
}

// Due is when Tick should next be called. It may have passed.
func (r *Router) Due() time.Duration { return max(r.due, r.lastTick+sweepGap) }

// Tick does the work that waits for a time. Calling it early is harmless.
func (r *Router) Tick(now time.Duration) {
	r.now, r.lastTick, r.due = now, now, never
	for i := range r.cells {
		for j := range r.cells[i].jobs.all {
			r.review(j)
		}
	}
	r.tickPulse()
	r.tickWatch()
	r.tickAsks()
	r.tickProbes()
}

// Route returns the newest route known for a cell. Its Epoch is zero if none is.
func (r *Router) Route(id cell.ID) cell.Route { return r.cells[id].route }

// Stats returns the counts so far.
func (r *Router) Stats() Stats { return r.stats }

// never is later than any time.
const never = time.Duration(1<<63 - 1)

func (r *Router) wakeAt(t time.Duration) { r.due = min(r.due, t) }

// jitter spreads d by a quarter each way, so that gateways fall out of step.
func (r *Router) jitter(d time.Duration) time.Duration {
	return d - d/4 + time.Duration(r.rand.Int64N(int64(d/2)))
}

// backoff doubles first n times, up to limit.
func backoff(first time.Duration, n int, limit time.Duration) time.Duration {
	return min(first<<min(n, 16), limit)
}
