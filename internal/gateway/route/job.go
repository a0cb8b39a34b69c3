package route

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// goneEvery is how often a slow request's caller is looked for.
	goneEvery = 250 * time.Millisecond
	// verdictWait is how long a refusal waits for the replies that would make
	// it true. After that the caller is told that the outcome is unknown.
	verdictWait = 500 * time.Millisecond
	// replyWait is how long an attempt's reply is awaited for a caller who seems to have gone. One who
	// has only finished sending looks the same, and still reads the answer.
	replyWait = 2 * time.Second
	// maxSpareJobs is several turns' worth.
	maxSpareJobs = 4096
)

// A job is one request, from its arrival to its answer. It is in one of three
// states, each of which ends by due:
//
//   - in flight: current names the attempt whose reply it expects;
//   - concluded: verdict is its answer, once no attempt is in doubt;
//   - waiting: for a route, or for a pause after a refusal.
type job struct {
	Request
	prev, next *job
	waiter
	arrived time.Duration

	// open lists the attempts that no store has refused or answered. For a
	// write these are the ones in doubt: each may have taken effect, or may yet.
	open    []attempt
	current attempt
	verdict *Answer
	// result is that of an attempt which was served, kept while a newer one may yet give a lasting result.
	result *Answer

	due time.Duration
	// since is when the current attempt could first have been served.
	since time.Duration
	// resendFrom is the earliest that the current attempt is repeated, if its store has said that it is queued.
	resendFrom time.Duration
	// lookAt is when to ask next whether the callers have gone.
	lookAt time.Duration
	// setbacks counts time-outs and refusals on the present route.
	setbacks int
	// refusal is the outcome to give if time runs out with nothing in doubt.
	refusal Outcome
	// held says that the job has met a switch, and sent that it has had an attempt.
	held, sent bool
	// atStandby says that its last attempt went to the standby, so that the next is no repeat.
	atStandby bool
	// alone says that it was given a shared result which need not hold for it, and so must be run itself.
	alone bool
	// inReserve says that it came when its cell was at its limit.
	inReserve bool
	sends     sends

	// Most jobs have one attempt.
	firstAttempt [1]attempt
}

// waiter is a job's caller, whose time runs from when it called.
type waiter struct {
	caller           Caller
	called, deadline time.Duration
}

// attempt is one msg.Request. The zero attempt is none.
type attempt struct {
	id uint64
	// epoch is the request's, and known the route's when it was sent. They differ if it was sent early.
	epoch, known cell.Epoch
	// hop is where it was sent: to the store, or to a router.
	store, hop cell.NodeID
	// home is the cell's, if store is its standby, and otherwise zero.
	home cell.NodeID
	// sealed says that the attempt was answered with Unknown: the home appended it and then sealed, or a
	// router lost its next hop. It may yet be applied, and only the result of a later attempt can tell.
	sealed bool
	// inMove says that the cell was not known to be open in its epoch.
	inMove bool
	// kept says that its home has answered Awaiting.
	kept bool
}

func (j *job) inFlight() bool { return j.current.id != 0 }

// inquires reports whether an attempt only asks for the result of the earlier ones. A write that its
// caller tied to an epoch must not run in a later one.
func (j *job) inquires(a attempt) bool { return j.Stamped && a.epoch > j.Stamp }

// doubted returns an attempt that may have taken effect, or may yet.
func (j *job) doubted() (attempt, bool) {
	for _, a := range j.open {
		if j.Write && !j.OnlyRepeat && !j.inquires(a) {
			return a, true
		}
	}
	return attempt{}, false
}

func (j *job) inDoubt() bool {
	_, ok := j.doubted()
	return ok
}

// awaitedFor returns how much longer the job is kept for a reply, even if its caller seems to have gone.
func (j *job) awaitedFor(now time.Duration) time.Duration {
	if !slices.ContainsFunc(j.open, func(a attempt) bool { return !a.sealed && !a.kept }) {
		return 0
	}
	return max(j.sends.last+replyWait-now, 0)
}

// jobList keeps a cell's jobs in order of arrival, which is the order of release.
type jobList struct{ first, last *job }

func (l *jobList) push(j *job) {
	j.prev = l.last
	if j.prev == nil {
		l.first = j
	} else {
		j.prev.next = j
	}
	l.last = j
}

func (l *jobList) remove(j *job) {
	if j.prev == nil {
		l.first = j.next
	} else {
		j.prev.next = j.next
	}
	if j.next == nil {
		l.last = j.prev
	} else {
		j.next.prev = j.prev
	}
}

// all visits each job. The visitor may remove the one that it is given.
func (l *jobList) all(yield func(*job) bool) {
	for j := l.first; j != nil; {
		next := j.next
		if !yield(j) {
			return
		}
		j = next
	}
}

func (d *Dispatcher) newJob(req Request, w waiter) *job {
	j := d.spareJob()
	*j = job{Request: req, waiter: w, arrived: d.now, lookAt: w.called + goneEvery, refusal: Unavailable}
	j.open = j.firstAttempt[:0]
	d.cells[req.Cell].jobs.push(j)
	d.reviewBy(j, w.deadline)
	return j
}

func (d *Dispatcher) spareJob() *job {
	last := len(d.spare) - 1
	if last < 0 {
		return new(job)
	}
	j := d.spare[last]
	d.spare[last], d.spare = nil, d.spare[:last]
	return j
}

func (d *Dispatcher) reviewBy(j *job, t time.Duration) {
	c := &d.cells[j.Cell]
	c.reviewAt = min(c.reviewAt, t)
	d.wakeAt(t)
}

func (d *Dispatcher) sleep(j *job, pause time.Duration) {
	j.due = d.now + pause
	d.reviewBy(j, j.due)
}

// review is a job's share of a tick.
func (d *Dispatcher) review(j *job) {
	if d.maybeDrop(j) {
		return
	}
	switch {
	case d.now < j.due:
		d.reviewBy(j, j.due)
	case j.verdict != nil:
		d.finish(j, d.refuse(j, Unknown))
	case j.current.kept:
		d.renew(j)
	case j.inFlight():
		d.chase(j)
	default:
		d.dispatch(j)
	}
}

// maybeDrop ends a job whose caller is past its deadline or has gone.
func (d *Dispatcher) maybeDrop(j *job) bool {
	look := d.now >= j.lookAt && j.awaitedFor(d.now) == 0
	if look {
		j.lookAt = d.now + goneEvery
	}
	if d.now < j.deadline && (!look || !j.caller.Gone()) {
		d.reviewBy(j, j.deadline)
		return false
	}
	if j.current.home != 0 && !j.Events {
		d.noteDropAtStandby(j)
	}
	outcome := j.refusal
	if j.inDoubt() {
		outcome = Unknown
	}
	d.finish(j, d.refuse(j, outcome))
	return true
}

// deserted reports whether a look for a job's caller is due, and would not find it. After a pause or
// a long tick, a route can come before the review that drops it.
func (d *Dispatcher) deserted(j *job) bool {
	if d.now < j.lookAt || !j.caller.Gone() {
		return false
	}
	j.lookAt = d.now
	return true
}

func (d *Dispatcher) refuse(j *job, o Outcome) Answer {
	return Answer{Outcome: o, Epoch: d.routes[j.Cell].Epoch}
}

// conclude ends a job with an answer that means "not applied". While an earlier attempt may still be
// applied, it waits for that attempt's reply, or answers Unknown instead. Timeouts make the same check in
// maybeDrop.
func (d *Dispatcher) conclude(j *job, a Answer) {
	switch {
	case !j.inDoubt():
		d.finish(j, a)
	case !slices.ContainsFunc(j.open, func(a attempt) bool { return !a.sealed }):
		d.finish(j, d.refuse(j, Unknown))
	case j.verdict == nil:
		d.sleep(j, verdictWait)
		fallthrough
	default:
		j.verdict = new(a)
	}
}

func (d *Dispatcher) finish(j *job, a Answer) {
	if j.result != nil && a.Outcome != Served && a.Outcome != Unknown {
		a = *j.result // It has been run, so no refusal would be true.
	}
	d.release(j)
	a.Trace = d.trace(j)
	j.caller.Answer(a)
	d.cells[j.Cell].jobs.remove(j)
	for _, a := range j.open {
		d.attempts.remove(a.id)
	}
	if len(d.spare) < maxSpareJobs {
		j.Body, j.caller, j.verdict, j.result, j.prev, j.next = nil, nil, nil, nil, nil, nil
		d.spare = append(d.spare, j)
	}
}
