package route

import "time"

const (
	// A store's wish to shed holds for shedHold, and then fades to nothing over
	// shedFade. Only replies bring news: one gateway of 2,000 gets about one a
	// second, and a wish that never faded could silence it for good.
	shedHold = time.Second
	shedFade = 2 * time.Second
	// mergeAge is how long a write takes in equal ones. Without it, a client
	// that keeps retrying could keep one job and its attempts alive for ever.
	mergeAge = 5 * time.Second
)

// shedWish is how many of each 256 requests a store asked to have refused, and when.
type shedWish struct {
	share uint8
	at    time.Duration
}

func (w shedWish) left(now time.Duration) int {
	if w.share == 0 {
		return 0
	}
	return int(time.Duration(w.share) * min(max(w.at+shedHold+shedFade-now, 0), shedFade) / shedFade)
}

// admit decides whether a new request for the cell may wait.
func (r *Router) admit(c *cellState) bool {
	if c.waiting >= r.cfg.Limits.PerCell || r.stats.Waiting >= r.cfg.Limits.Total {
		r.stats.Full++
		return false
	}
	if !c.route.State.Active() {
		return true
	}
	share := max(c.shed.left(r.now), r.link(c.route.Home).shed.left(r.now))
	if share > 0 && r.rand.IntN(256) < share {
		r.stats.Shed++
		return false
	}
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
	if !req.Keyed || r.cells[req.Cell].route.State.Active() {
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
