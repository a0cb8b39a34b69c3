package route

import (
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
func (r *Router) admit(c *cellState) bool {
	if c.waiting >= r.cfg.Limits.PerCell || r.stats.Waiting >= r.cfg.Limits.Total {
		r.stats.Full++
		return false
	}
	return true
}

// draw decides whether a job may be sent now, and at what odds. One that loses waits,
// for another draw or for its deadline. Were it refused at once, a caller that retries at
// once would draw until it won, and no level could hold a storm back.
func (r *Router) draw(j *job, store cell.NodeID, left time.Duration) (_ throttle.Class, _ throttle.Odds, won bool) {
	level := r.board.Level(r.now, store, j.Cell)
	if route := r.cells[j.Cell].route; j.Write && route.State.Active() {
		level = max(level, r.board.Level(r.now, route.Standby, j.Cell))
	}
	class := throttle.ClassOf(left-*r.tripOf(j, store), j.Write)
	odds := level.Against(class)
	if odds == 0 || r.rand.Float64()*odds.Weight() < 1 {
		return class, odds, true
	}
	r.stats.Shed++
	j.refusal = Overloaded
	pause := r.jitter(min(max(r.now-j.arrived, minDrawGap), maxDrawGap))
	switch {
	case left-pause >= lastDraw:
		r.sleep(j, pause)
	case r.now-j.arrived >= leastHold && !j.inDoubt():
		r.conclude(j, r.refuse(j, Overloaded))
	default:
		r.sleep(j, left)
	}
	return 0, 0, false
}

// liftIfIdle drops the old levels of stores that are home to nothing. A store that is healed reads
// a backlog, sets the top level, and then has no reply on which to withdraw it.
func (r *Router) liftIfIdle(stores ...cell.NodeID) {
	for _, store := range stores {
		if r.board.Stale(r.now, store) && !r.isHome(store) {
			r.board.Lift(store)
		}
	}
}

func (r *Router) isHome(store cell.NodeID) bool {
	for i := range r.cells {
		if route := &r.cells[i].route; route.Home == store && route.State.Active() {
			return true
		}
	}
	return false
}

// tripOf is about the least time that such a job takes, which depends on the sites that it visits.
// Only the rest of its time can be spent in queues, so that is what ranks it.
func (r *Router) tripOf(j *job, home cell.NodeID) *time.Duration {
	site := r.link(home).site
	if standby := r.cells[j.Cell].route.Standby; j.Write && standby != 0 {
		return &r.trips[site][r.link(standby).site]
	}
	return &r.trips[site][site]
}

// sitsOut reports whether a job that has met a switch is better not sent. While callers are
// timing out, those with little time left are mostly retries. Released together, they would
// make each other late, and everyone else. Their next tries come spread out, with all their time.
func (r *Router) sitsOut(j *job, left time.Duration) bool {
	return left < lastDraw && r.now < r.lapsesUntil && (j.held || !r.cells[j.Cell].route.State.Active())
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
func (r *Router) maybeMerge(req Request, w waiter) bool {
	if !req.Keyed || r.cells[req.Cell].route.State.Active() || r.outlived(req) {
		return false
	}
	j := r.mergeable[keyOf(req)]
	if j == nil || j.Cell != req.Cell || j.verdict != nil || r.now-j.arrived > mergeAge {
		return false
	}
	j.waiters = append(j.waiters, w)
	j.mergedAfter = r.lastAttempt
	r.wakeAt(w.deadline)
	r.stats.Merged++
	return true
}

// markHeld notes that a job has met a switch.
func (r *Router) markHeld(j *job) {
	if j.held {
		return
	}
	j.held = true
	r.stats.Held++
	if j.Keyed {
		r.mergeable[keyOf(j.Request)] = j
	}
}
