package route

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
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

// target says which store will next serve a cell, and in which epoch. During a move that is a prediction,
// and a wrong one is safe: the store checks the epoch. A right one has the request waiting at the new home
// when it opens, which takes the route push and one trip out of the outage.
func target(route cell.Route) (store cell.NodeID, epoch cell.Epoch) {
	switch route.State {
	case cell.Serving, cell.Open:
		return route.Home, route.Epoch
	case cell.CatchingUp:
		return route.NextHome, route.Epoch.Opening()
	case cell.Promoted:
		return route.Home, route.Epoch + 1
	default:
		return 0, 0
	}
}

// targetOf is target for one job. A stamped request is sent in no later epoch while its own lasts.
func (d *Dispatcher) targetOf(j *job) (store cell.NodeID, epoch cell.Epoch) {
	route := &d.routes[j.Cell]
	store, epoch = target(*route)
	if j.Stamped && j.Stamp == route.Epoch && store != 0 {
		epoch = j.Stamp // A plan takes it once it serves jointly.
	}
	return store, epoch
}

// dispatch starts a job afresh on the present route: it is sent, held or refused.
// An attempt that was in flight stays open, and its reply still counts.
func (d *Dispatcher) dispatch(j *job) {
	route := &d.routes[j.Cell]
	j.current, j.verdict = attempt{}, nil
	store, epoch := d.targetOf(j)
	// A write whose epoch has ended cannot be sent again. But rather than leave
	// its caller in doubt, the next home is asked whether it took effect.
	inquire := d.outlived(j.Request) && j.Keyed && j.inDoubt()
	cleared := d.vet(j)
	switch {
	case cleared.Denied:
		d.conclude(j, d.refuse(j, Denied))
	case d.outlived(j.Request) && !inquire:
		d.conclude(j, d.refuse(j, StaleEpoch))
	case j.Stamped && j.Stamp > max(route.Epoch, epoch): // The next home may have opened before the pair knows of it.
		d.checkStamp(j)
	case route.Stuck:
		// The news that it is free again may be what this gateway lacks.
		d.way.ask(j.Cell)
		d.conclude(j, d.refuse(j, Unavailable))
	case store == 0 || j.Stamped && j.Stamp > route.Epoch:
		d.markHeld(j)
		d.way.ask(j.Cell)
		d.sleep(j, askEvery)
	case d.link(store).addr.Node == 0:
		d.sleep(j, sweepGap) // No router answers.
	default:
		d.send(j, store, epoch, cleared.Roster)
	}
}

// vet asks whether a job may still be sent, and gives it its new body, if it has one.
func (d *Dispatcher) vet(j *job) (c Clearance) {
	if d.cfg.Vet != nil {
		c = d.cfg.Vet(j.caller, len(j.open) == 0 && j.result == nil)
	}
	if c.Body != nil {
		j.Body = c.Body
	}
	return c
}

// outlived reports whether a request is stamped with an epoch that has ended.
func (d *Dispatcher) outlived(req Request) bool {
	return req.Stamped && req.Stamp < d.routes[req.Cell].Epoch
}

// checkStamp handles a caller's epoch that is above the one known here, which may be out of date. No later
// epoch can serve unless the home or a standby knows of it. So the request is refused only after all
// have answered a question asked since it arrived, with nothing newer.
func (d *Dispatcher) checkStamp(j *job) {
	c := &d.cells[j.Cell]
	said := min(c.homeSaid, c.standbySaid)
	if d.routes[j.Cell].Second != 0 {
		said = min(said, c.secondSaid)
	}
	if said > j.arrived+stampCheck {
		d.conclude(j, d.refuse(j, UnknownEpoch))
		return
	}
	d.askPair(j.Cell)
	d.sleep(j, stampCheck)
}

// askPair asks a cell's home and standby for their routes. A question's id names the store and the
// time, since an answer may be long delayed.
func (d *Dispatcher) askPair(id cell.ID) {
	c := &d.cells[id]
	if d.now < c.pairAskAt {
		return
	}
	c.pairAskAt = d.now + stampCheck
	for _, store := range [...]cell.NodeID{d.routes[id].Home, d.routes[id].Standby, d.routes[id].Second} {
		if store != 0 && d.link(store).addr.Node != 0 {
			d.stats.Queries++
			d.net.Send(d.link(store).addr, &msg.EpochQuery{ID: questionID(store, d.now), Cell: id, Store: store})
		}
	}
}

// questionID lies above the ids of attempts. It has the time in milliseconds, modulo 2^31.
func questionID(store cell.NodeID, at time.Duration) uint64 {
	return 1<<63 | uint64(at.Milliseconds())<<32 | uint64(store)
}

// questionOf undoes questionID. ok is false for the id of an attempt.
func questionOf(id uint64, now time.Duration) (store cell.NodeID, asked time.Duration, ok bool) {
	age := (questionID(0, now)>>32 - id>>32) % (1 << 31)
	return cell.NodeID(id), now.Truncate(time.Millisecond) - time.Duration(age)*time.Millisecond, id>>63 != 0
}

// hearPair takes a reply that belongs to no attempt.
func (d *Dispatcher) hearPair(m *msg.Reply) {
	store, asked, ok := questionOf(m.ID, d.now)
	if m.Route == nil || !ok {
		return // Only a store adds the route to its refusal of a question.
	}
	switch c, route := &d.cells[m.Cell], &d.routes[m.Cell]; store {
	case route.Home:
		c.homeSaid = max(c.homeSaid, asked)
	case route.Standby:
		c.standbySaid = max(c.standbySaid, asked)
	case route.Second:
		c.secondSaid = max(c.secondSaid, asked)
	}
}

func (d *Dispatcher) send(j *job, store cell.NodeID, epoch cell.Epoch, roster cell.RosterTag) {
	left := max(j.deadline-d.now, 0)
	if left == 0 || d.deserted(j) {
		d.sleep(j, min(j.awaitedFor(d.now), goneEvery))
		return // Its caller is about to be dropped, and must not be left in doubt.
	}
	l, home := d.link(store), cell.NodeID(0)
	if standby := d.nearerStandby(j, l); standby != nil {
		l, store, home = standby, standby.store, store
	} else if follower := d.followerForEvents(j); follower != nil {
		l, store, home = follower, follower.store, store
	}
	m := d.newRequest()
	*m = msg.Request{Cell: j.Cell, Epoch: epoch, Store: store, Write: j.Write, Await: j.Await, Permit: j.Permit, Timeout: left, Body: j.Body, Cost: j.Cost, Party: j.Party}
	m.AtStandby, m.Events, m.Trace, m.Roster = home != 0, j.Events, j.Trace, roster
	if j.Declared {
		m.Patience = j.Timeout
	}
	if d.sheds(j, l, m) {
		d.stats.Shed++
		d.conclude(j, d.refuse(j, Overloaded))
		return
	}
	m.Opened = d.routes[j.Cell].State.Active() && d.routes[j.Cell].Epoch == epoch
	j.current = attempt{epoch: epoch, known: d.routes[j.Cell].Epoch, store: store, hop: l.addr.Node, home: home, inMove: !m.Opened}
	refusal := NoRepeat
	switch {
	case j.inquires(j.current):
		m.Body, m.AsOf, refusal = d.cfg.Inquiry(j.Body), j.Stamp, StaleEpoch
	case j.OnlyRepeat:
		m.Body = d.cfg.Inquiry(j.Body)
	default:
		m.MayShare = j.Keyed && !j.alone
	}
	if m.Body == nil && j.Body != nil { // The application could make no inquiry.
		j.current = attempt{}
		d.conclude(j, d.refuse(j, refusal))
		return
	}
	j.current.id = d.forward(l, m, !j.sent)
	j.open = append(j.open, j.current)
	j.sends.note(d.now, j.current)
	j.since, j.resendFrom = d.now, 0
	d.attempts.add(j.current.id, j)

	if j.sent && !j.atStandby {
		d.stats.Resent++
	}
	if m.AtStandby && !j.Events {
		d.stats.AtStandby++
	}
	j.sent, j.atStandby = true, m.AtStandby
	if d.early(j) {
		d.stats.Early++
		d.markHeld(j)
	}
	d.sleep(j, d.patience(l))
}

func (d *Dispatcher) early(j *job) bool { return j.current.epoch > d.routes[j.Cell].Epoch }

// chase handles an attempt that is overdue: it asks for a newer route, and in time sends another attempt.
func (d *Dispatcher) chase(j *job) {
	l := d.link(j.current.store)
	if j.current.home != 0 && j.Events {
		d.way.overdue(l, j.since)
		d.onFollowerSetback(j, l.store, msg.Unavailable)
		return
	} else if j.current.home != 0 {
		d.giveUpOnStandby(j, l)
		return
	}
	resendAt := max(j.since+backoff(d.resendAfter(l), j.setbacks, maxResendAfter), j.resendFrom)
	if d.early(j) {
		d.way.ask(j.Cell)
		resendAt += earlyKeep
	}
	switch {
	case d.way.overdue(l, j.since):
		// Another attempt down a dead path would only add doubt.
		d.way.ask(j.Cell)
		d.sleep(j, firstProbeGap)
	case d.now >= resendAt && d.pathOf(l).LateFor(d.now) > 0 && d.now-j.since < d.pathOf(l).RoundTrip()+minResendAfter:
		d.sleep(j, firstProbeGap) // It is queued in the path.
	case d.now >= resendAt:
		j.setbacks++
		d.way.ask(j.Cell)
		d.retry(j)
	default:
		d.sleep(j, min(resendAt-d.now, d.patience(l)))
	}
}

// retry dispatches a job again, unless its caller's time has run out since the
// last tick: it must not be left in doubt by an attempt that nobody awaits.
func (d *Dispatcher) retry(j *job) {
	if d.now < j.deadline {
		d.dispatch(j)
	}
}

// rerouted brings a cell's jobs in line with its new route.
func (d *Dispatcher) rerouted(id cell.ID) {
	c, route := &d.cells[id], &d.routes[id]
	c.homeSaid, c.standbySaid, c.secondSaid = 0, 0, 0
	for j := range c.jobs.all {
		store, epoch := d.targetOf(j)
		switch a := j.current; {
		case !j.inFlight():
		case a.store == store && a.epoch == epoch:
			// Forwarded early, and it is there already.
			j.since = d.now
			continue
		case cmp.Or(a.home, a.store) == store && route.State.Active() && epoch-a.epoch < switchEpochs:
			// The pair has not sealed, so it will answer.
			continue
		default:
			d.markHeld(j)
		}
		j.setbacks = 0
		d.retry(j)
	}
}
