package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	// switchEpochs is the fewest epochs between the last of one pair and the
	// first in which the next one serves.
	switchEpochs = 4
	// earlyKeep is how long a store keeps a request of an epoch that it has not reached.
	earlyKeep = time.Second
	// stampCheck is how often the pair is asked about a stamp from the future,
	// and how long after its arrival their word counts as news.
	stampCheck = 100 * time.Millisecond
	// maxResendAfter caps the backoff between attempts that get no reply.
	maxResendAfter = 8 * time.Second
)

// target says which store will next serve a cell, and in which epoch. During a
// switch that is a guess, and a safe one: the store's fence checks it. A right
// guess has the request waiting at the new home when it opens, which takes the
// push and the trip there out of the outage.
func target(route cell.Route) (store cell.NodeID, epoch cell.Epoch) {
	switch route.State {
	case cell.Serving, cell.Open:
		return route.Home, route.Epoch
	case cell.CatchingUp:
		return route.NextHome, route.Epoch + 2
	case cell.Promoted:
		return route.Home, route.Epoch + 1
	default:
		return 0, 0
	}
}

// dispatch starts a job afresh on the present route: it is sent, held or refused.
// An attempt that was in flight stays open, and its reply still counts.
func (r *Router) dispatch(j *job) {
	c := &r.cells[j.Cell]
	j.current, j.verdict = attempt{}, nil
	store, epoch := target(c.route)
	// A write whose epoch has ended cannot be sent again. But rather than leave
	// its caller in doubt, the next home is asked whether it took effect.
	inquire := r.outlived(j.Request) && j.Keyed && j.inDoubt()
	switch {
	case r.outlived(j.Request) && !inquire:
		r.conclude(j, r.refuse(j, StaleEpoch))
	case j.Stamped && j.Stamp > c.route.Epoch:
		r.checkStamp(j)
	case c.route.Stuck:
		// The news that it is free again may be what this gateway lacks.
		r.ask(j.Cell)
		r.conclude(j, r.refuse(j, Unavailable))
	case store == 0 || j.Stamped && j.Stamp != epoch && !inquire:
		r.markHeld(j)
		r.ask(j.Cell)
		r.sleep(j, askEvery)
	default:
		r.send(j, store, epoch)
	}
}

// outlived reports whether a request is stamped with an epoch that has ended.
func (r *Router) outlived(req Request) bool {
	return req.Stamped && req.Stamp < r.cells[req.Cell].route.Epoch
}

// checkStamp handles a stamp above the known epoch, where this gateway may be
// the one behind. No later epoch serves unless a member of the pair has learnt
// of it, so the stamp is refused only on the word of both.
func (r *Router) checkStamp(j *job) {
	c := &r.cells[j.Cell]
	if min(c.homeSaid, c.standbySaid) > j.arrived+stampCheck {
		r.conclude(j, r.refuse(j, UnknownEpoch))
		return
	}
	r.askPair(j.Cell)
	r.sleep(j, stampCheck)
}

func (r *Router) send(j *job, store cell.NodeID, epoch cell.Epoch) {
	var left time.Duration
	for _, w := range j.waiters {
		left = max(left, w.deadline-r.now)
	}
	if r.sitsOut(j, left) {
		r.markHeld(j)
		r.sleep(j, left)
		return
	}
	class, odds, won := r.draw(j, store, left)
	if !won {
		return
	}
	r.lastAttempt++
	j.current = attempt{id: r.lastAttempt, epoch: epoch, store: store}
	j.open = append(j.open, j.current)
	j.since = r.now
	r.attempts[j.current.id] = j

	r.stats.Attempts++
	if j.sent {
		r.stats.Resent++
	}
	j.sent = true
	if r.early(j) {
		r.stats.Early++
		r.markHeld(j)
	}

	l, body := r.link(store), j.Body
	if j.inquires(j.current) {
		body = r.cfg.Inquiry(body)
	}
	r.cfg.Send(l.addr, &msg.Request{
		ID: j.current.id, Cell: j.Cell, Epoch: epoch, Write: j.Write, Timeout: left, Body: body,
		Sent: r.origin + uint32(r.now.Milliseconds()), Class: class, Odds: odds, Bulletins: r.board.Tell(r.now, &l.told),
	})
	r.sleep(j, r.patience(l))
}

func (r *Router) early(j *job) bool { return j.current.epoch > r.cells[j.Cell].route.Epoch }

// chase looks after an attempt that is overdue.
func (r *Router) chase(j *job) {
	l := r.link(j.current.store)
	resendAt := j.since + backoff(r.resendAfter(l), j.setbacks, maxResendAfter)
	if r.early(j) {
		r.ask(j.Cell)
		resendAt += earlyKeep
	}
	switch {
	case r.now-max(l.heard, j.since) >= r.patience(l):
		// Another attempt down a dead path would only add doubt.
		r.ask(j.Cell)
		r.probe(l, max(l.heard, j.since))
		r.sleep(j, firstProbeGap)
	case r.now >= resendAt:
		j.setbacks++
		r.ask(j.Cell)
		r.retry(j)
	default:
		r.sleep(j, min(resendAt-r.now, r.patience(l)))
	}
}

// retry dispatches a job again, unless its callers' time has run out since the
// last tick: they must not be left in doubt by an attempt that nobody awaits.
func (r *Router) retry(j *job) {
	for _, w := range j.waiters {
		if r.now < w.deadline {
			r.dispatch(j)
			return
		}
	}
}

// reroute brings a cell's jobs in line with its new route.
func (r *Router) reroute(c *cellState) {
	store, epoch := target(c.route)
	for j := range c.jobs.all {
		switch a := j.current; {
		case !j.inFlight():
		case a.store == store && a.epoch == epoch:
			// Forwarded early, and it is there already.
			j.since = r.now
			continue
		case a.store == store && c.route.State.Active() && epoch-a.epoch < switchEpochs:
			// The home has not sealed, so it will answer.
			continue
		default:
			r.markHeld(j)
		}
		j.setbacks = 0
		r.retry(j)
	}
}
