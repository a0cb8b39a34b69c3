package load

import (
	"cmp"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load/caller"
)

const (
	// beat is the rest after a turn that leaves nothing undone, so that requests share a wake-up
	// and a packet. The busier the loop, the more share them. The wait counts in their latency.
	beat = 500 * time.Microsecond
	// longestWait bounds how long the loop takes to notice that the run has stopped.
	longestWait = 8 * time.Millisecond
	// turnRequests bounds what one schedule sends in a turn, so that a loop that
	// has fallen behind still reads answers.
	turnRequests = 256
	// probesEvery is how many answers and requests of traffic may pass before the
	// probes are tended again.
	probesEvery = 32
	// answerTimeout outlasts a gateway's longest default hold. Deadlines are
	// looked at every sweepEvery.
	answerTimeout, sweepEvery = 8 * time.Second, 10 * time.Millisecond
	// lastRetries is how long retries go on after the schedules have ended.
	lastRetries = 3 * time.Second

	never = time.Duration(math.MaxInt64)
)

// loop makes every attempt of a run, on one goroutine. A goroutine for each
// connection cost a failed read and two trips through the scheduler a request,
// each on memory that had gone cold during the round trip.
type loop struct {
	*Run
	poller poll.Poller
	events []poll.Event
	// probePoller also watches the probes' connections, so that their answers need
	// not queue behind a storm's. probesTended is when it was last asked, and
	// sinceProbes counts the other work since.
	probePoller  poll.Poller
	probeEvents  []poll.Event
	probesTended time.Duration
	sinceProbes  int

	recorder *recorder
	requests *generator
	// homes has the gateways of the site that last served each cell, in the Regional workload.
	homes [cell.Count][]*gateway
	schedule
	later       queue
	stormBudget *rate.Limiter

	// conns and deadlines are indexed by descriptor. The deadlines lie apart so
	// that a sweep is quick; one is zero unless an answer is awaited.
	conns     []*conn
	deadlines []time.Duration
	nextSweep time.Duration
	// attempts counts those that wait for a connection or an answer.
	attempts int
	dialler
	multiplexing

	// request and response serve every connection in turn.
	request  []byte
	response caller.Response
}

func newLoop(r *Run, home []*gateway) (*loop, error) {
	poller, err := poll.NewParking()
	if err != nil {
		return nil, err
	}
	probePoller, err := poll.New()
	if err != nil {
		poller.Close()
		return nil, err
	}
	l := &loop{
		Run: r, poller: poller, probePoller: probePoller, recorder: newRecorder(), requests: newGenerator(&r.opts),
		stormBudget: rate.NewLimiter(rate.Limit((r.opts.Storm-1)*r.rate()), int(math.Ceil((r.opts.Storm-1)*r.rate()/10))),
	}
	l.initDials()
	l.sizePools()
	l.plan(home)
	return l, nil
}

// run turns until the schedules, their retries and every attempt have ended.
func (l *loop) run() {
	for ended := never; ended == never || l.attempts+len(l.later) > 0; {
		now := l.Elapsed()
		if now-lastRetries > ended {
			l.stop()
		}
		if l.stopping.Err() != nil {
			l.trafficDue, l.probeDue = never, never
		}
		next := l.turn(now)
		if ended == never && l.exhausted(now) {
			ended = now
		}
		l.wait(now, next)
	}
	l.stop()
	l.closeAll()
	l.dialling.Wait()
	l.poller.Close()
	l.probePoller.Close()
	l.recorder.close()
}

// turn takes the answers that have come and sends what is due. It returns when
// there is next something to send.
func (l *loop) turn(now time.Duration) (next time.Duration) {
	l.tendProbes(len(l.events) >= probesEvery)
	for _, event := range l.events {
		l.receive(l.conns[event.FD])
		l.worked()
	}
	l.tendDials()
	if now >= l.nextSweep {
		l.sweep(now)
	}
	next = min(l.sendTraffic(now), l.sendLater(l.Elapsed()))
	l.flush(&l.probeLane)
	l.flush(&l.trafficLane)
	l.turns++
	return min(next, l.probeDue)
}

// worked follows each piece of work that is not the probes'.
func (l *loop) worked() {
	l.sinceProbes++
	if l.sinceProbes >= probesEvery {
		l.tendProbes(true)
	}
}

// tendProbes sends the probes that are due. If their answers may be far down the
// loop's list, or not on it, it first takes those.
func (l *loop) tendProbes(listen bool) {
	if listen && len(l.probed) > 0 {
		l.probeEvents = l.probePoller.Wait(0, l.probeEvents[:0])
		for _, event := range l.probeEvents {
			l.receive(l.conns[event.FD])
		}
	}
	now := l.Elapsed()
	if deaf := int64(now - max(l.probesTended, 0)); deaf > l.deaf.Load() && len(l.probed) > 0 {
		l.deaf.Store(deaf)
	}
	l.probesTended, l.sinceProbes = now, 0
	l.sendProbes(now)
	l.flush(&l.probeLane)
}

// wait follows a turn. The loop is deaf for a beat, unless it is behind.
func (l *loop) wait(began, next time.Duration) {
	var timeout time.Duration
	if next > began && len(l.events) < poll.MaxEvents && len(l.dialled) == 0 {
		l.poller.Sleep(beat)
		if !l.dialsPending() && len(l.probeLane.unflushed)+len(l.trafficLane.unflushed) == 0 {
			timeout = max(0, min(next, began+longestWait)-l.Elapsed())
		}
	}
	l.events = l.poller.Wait(timeout, l.events[:0])
}

// send makes an attempt on a free connection. It never resends: the record must
// show every request that may have taken effect.
func (l *loop) send(c *conn, j *job) {
	if l.opts.HTTP2 {
		l.sendCall(c, j)
		return
	}
	c.job, c.sent = *j, l.Elapsed()
	l.request = c.pool.gateway.AppendRequest(l.request[:0], l.client.Run, &j.Request, 0)
	l.deadlines[c.FD()] = cmp.Or(j.hangUp, c.sent+answerTimeout)
	if c.Send(l.request) != nil {
		l.broken(c)
	}
}

// receive reads a connection that the poller has reported.
func (l *loop) receive(c *conn) {
	if c == nil {
		return // It was closed earlier in the turn.
	}
	if l.opts.HTTP2 {
		l.receiveShared(c)
		return
	}
	response := &l.response
	whole, err := c.Receive(response)
	switch awaited := l.deadlines[c.FD()] != 0; {
	case err == nil && !whole: // Or the other poller reported it first.
	case !awaited:
		l.close(c) // The gateway has closed it, or spoken out of turn.
	case err != nil:
		l.broken(c)
	default:
		j, sent, received := c.job, c.sent, l.Elapsed()
		answer := l.outcome(response, &j)
		l.deadlines[c.FD()] = 0
		if response.Last {
			l.close(c)
		} else {
			l.free(c, l.start.Add(received))
		}
		l.finish(c.pool.gateway, &j, answer, sent, received)
	}
}

func (l *loop) broken(c *conn) {
	c.pool.gateway.breaks.Add(1)
	l.abandon(c)
}

// abandon gives up on a connection's answer.
func (l *loop) abandon(c *conn) {
	l.close(c)
	l.finish(c.pool.gateway, &c.job, failure(history.NoAnswer), c.sent, l.Elapsed())
}

func (l *loop) sweep(now time.Duration) {
	l.nextSweep = now + sweepEvery
	for fd, deadline := range l.deadlines {
		if deadline != 0 && deadline < now {
			l.abandon(l.conns[fd])
		}
	}
	l.sweepCalls(now)
	for _, g := range l.gateways {
		l.expire(&g.probes, now)
		l.expire(&g.traffic, now)
	}
}

// outcome is how an attempt ended.
type outcome struct {
	answer history.Answer
	told   advice
}

func failure(code history.Code) outcome { return outcome{answer: history.Answer{Code: code}} }

func (l *loop) outcome(r *caller.Response, j *job) outcome {
	answer := r.Answer(j.Op)
	answer.Site = l.out.Site(r.Site)
	if l.opts.Workload == Regional && answer.Code.Served() {
		l.homes[answer.Cell] = l.bySite[string(r.Site)]
	}
	return outcome{answer, advice{r.RetryAfter, r.Unready}}
}

// finish ends an attempt that dispatch let through.
func (l *loop) finish(g *gateway, j *job, o outcome, sent, received time.Duration) {
	l.attempts--
	g.attempts--
	g.poolFor(j).room++
	answer, told := o.answer, o.told
	if told.unready {
		g.unready.Store(true)
	}
	if epoch := &l.requests.epochs[answer.Cell]; answer.Code.Served() {
		*epoch = max(*epoch, answer.Epoch)
	}
	l.record(g, j, answer, sent, received)
	l.followUp(g, *j, answer.Code, received, told)
}

func (l *loop) record(g *gateway, j *job, answer history.Answer, sent, received time.Duration) {
	a := history.Attempt{Request: j.Request, Answer: answer, Try: j.try, From: g.site, Sent: sent, Received: received}
	l.recorder.add(&a)
	l.count(&a)
	if j.timed && answer.Code == history.OK {
		l.recorder.add(j.notice(received))
	}
}
