package route

import (
	"cmp"
	"time"
)

const (
	// A paced request may go ahead of its turn by 1/leadShare of its timeout,
	// within these bounds. So a caller that can afford to queue at the store is
	// not crowded out by a storm of those that cannot.
	leadShare        = 25
	minLead, maxLead = 25 * time.Millisecond, 200 * time.Millisecond
	// Once a cell's reads, or its writes, have all been refused for starveTime, the
	// next may go further ahead than any other. So busy cells cannot take every turn.
	starveTime  = 500 * time.Millisecond
	starvedLead = 2 * maxLead
	// mergeAge is how long a write takes in equal ones. Without it, a client
	// that keeps retrying could keep one job and its attempts alive for ever.
	mergeAge = 5 * time.Second
)

// pace is a store's limit on how often requests may be sent. It needs no end:
// some always pass, and their replies bring the news.
type pace struct {
	// gap is the mean time between requests, or zero for no limit.
	gap time.Duration
	// turn is when the next request is due.
	turn time.Duration
}

// set charges the last request at the new gap, so that it counts at once even
// for a gateway that seldom sends.
func (p *pace) set(now, gap time.Duration) {
	if p.gap == 0 {
		p.turn = now // The request just answered has had the first turn.
	}
	gap = max(gap, 0)
	p.gap, p.turn = gap, min(p.turn+gap-p.gap, now+2*gap+starvedLead)
}

// allows lets a request go one gap early, or a gateway that seldom sends could
// never make up for the turns that it missed by chance.
func (p *pace) allows(now, lead time.Duration) bool { return p.gap == 0 || p.turn-p.gap-lead <= now }

func (p *pace) take(now time.Duration) { p.turn = max(p.turn, now) + p.gap }

// reserve takes the next turn, and returns how long it is until then.
func (p *pace) reserve(now time.Duration) time.Duration {
	wait := p.turn - p.gap - maxLead - now
	p.take(now)
	return wait
}

// admit decides whether a new request for the cell may wait.
func (r *Router) admit(c *cellState, req Request) bool {
	if c.waiting >= r.cfg.Limits.PerCell || r.stats.Waiting >= r.cfg.Limits.Total {
		r.stats.Full++
		return false
	}
	if !c.route.State.Active() {
		return true
	}
	store, lead := &r.link(c.route.Home).pace, min(max(req.Timeout/leadShare, minLead), maxLead)
	starvesAt := &c.readsStarveAt
	if req.Write {
		starvesAt = &c.writesStarveAt
	}
	if *starvesAt != 0 && r.now >= *starvesAt {
		lead = starvedLead
	}
	if !c.pace.allows(r.now, lead) || !store.allows(r.now, lead) {
		*starvesAt = cmp.Or(*starvesAt, r.now+starveTime)
		r.stats.Shed++
		return false
	}
	*starvesAt = 0
	c.pace.take(r.now)
	store.take(r.now)
	return true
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
