package route

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/throttle"
)

const (
	// Between draws a throttled job waits as long as it has so far, within these bounds.
	minDrawGap, maxDrawGap = 200 * time.Millisecond, 2 * time.Second
	// One that loses its last draw is refused at once if it has waited for leastHold, and else at its deadline.
	leastHold = time.Second
	// lastDraw is the least time that a caller must have left for another: that of the slowest write.
	lastDraw = minResendAfter / 2
	// lapseMemory is how long one caller's timing out counts.
	lapseMemory = time.Second
	// mergeAge is how long a write takes in equal ones. Without it, a client
	// that keeps retrying could keep one job and its attempts alive for ever.
	mergeAge = 5 * time.Second
)

// admit decides whether a new request for the cell may wait.
func (d *Dispatcher) admit(c *cellState) bool {
	if c.waiting >= d.cfg.Limits.PerCell || d.stats.Waiting >= d.cfg.Limits.Total {
		d.stats.Full++
		return false
	}
	return true
}

// draw decides whether a job may be sent now, and at what odds. One that loses waits,
// for another draw or for its deadline. Were it refused at once, a caller that retries at
// once would draw until it won, and no level could hold a storm back.
func (d *Dispatcher) draw(j *job, store cell.NodeID, left time.Duration) (_ throttle.Class, _ throttle.Odds, won bool) {
	level := d.board.Level(d.now, store, j.Cell)
	if route := d.routes[j.Cell]; j.Write && route.State.Active() {
		level = max(level, d.board.Level(d.now, route.Standby, j.Cell))
	}
	class := throttle.ClassOf(left-*d.tripOf(j, store), j.Write)
	odds := level.Against(class)
	if odds == 0 || d.rand.Float64()*odds.Weight() < 1 {
		return class, odds, true
	}
	d.stats.Shed++
	j.refusal = Overloaded
	pause := d.jitter(min(max(d.now-j.arrived, minDrawGap), maxDrawGap))
	switch {
	case left-pause >= lastDraw:
		d.sleep(j, pause)
	case d.now-j.arrived >= leastHold && !j.inDoubt():
		d.conclude(j, d.refuse(j, Overloaded))
	default:
		d.sleep(j, left)
	}
	return 0, 0, false
}

// liftIfIdle drops the old levels of stores that are home to nothing. A store that is healed reads
// a backlog, sets the top level, and then has no reply on which to withdraw it.
func (u *uplink) liftIfIdle(stores ...cell.NodeID) {
	for _, store := range stores {
		if u.board.Stale(u.now, store) && !u.isHome(store) {
			u.board.Lift(store)
		}
	}
}

func (u *uplink) isHome(store cell.NodeID) bool {
	for i := range u.routes {
		if route := &u.routes[i]; route.Home == store && route.State.Active() {
			return true
		}
	}
	return false
}

func (d *Dispatcher) sample(j *job, store cell.NodeID) {
	trip, latency := d.tripOf(j, store), d.now-j.since
	// It creeps up, in case the way has become longer.
	*trip = min(latency, cmp.Or(*trip, latency)+latency/1024)
	d.noteLatency(d.link(store), latency)
}

// tripOf is about the least time that such a job takes, which depends on the sites that it visits.
// Only the rest of its time can be spent in queues, so that is what ranks it.
func (d *Dispatcher) tripOf(j *job, home cell.NodeID) *time.Duration {
	site := d.link(home).site
	if standby := d.routes[j.Cell].Standby; j.Write && standby != 0 {
		return &d.trips[site][d.link(standby).site]
	}
	return &d.trips[site][site]
}

// sitsOut reports whether a job that has met a switch is better not sent. While callers are
// timing out, those with little time left are mostly retries. Released together, they would
// make each other late, and everyone else. Their next tries come spread out, with all their time.
func (d *Dispatcher) sitsOut(j *job, left time.Duration) bool {
	return left < lastDraw && d.now < d.lapsesUntil && (j.held || !d.routes[j.Cell].State.Active())
}

// mergeKey is a Request without the caller's patience. The body names the account.
type mergeKey struct {
	body    string
	stamped bool
	stamp   uint64
}

func keyOf(req Request) mergeKey { return mergeKey{string(req.Body), req.Stamped, uint64(req.Stamp)} }

// maybeMerge adds the waiter to an equal write that is held for a switch, so
// that clients' retries do not multiply the work that meets the new home.
func (d *Dispatcher) maybeMerge(req Request, w waiter) bool {
	if !req.Keyed || d.routes[req.Cell].State.Active() || d.outlived(req) {
		return false
	}
	j := d.mergeable[keyOf(req)]
	if j == nil || j.Cell != req.Cell || j.verdict != nil || d.now-j.arrived > mergeAge {
		return false
	}
	j.waiters = append(j.waiters, w)
	j.mergedAfter = d.lastAttempt
	d.wakeAt(w.deadline)
	d.stats.Merged++
	return true
}

// markHeld notes that a job has met a switch.
func (d *Dispatcher) markHeld(j *job) {
	if j.held {
		return
	}
	j.held = true
	d.stats.Held++
	if j.Keyed {
		d.mergeable[keyOf(j.Request)] = j
	}
}
