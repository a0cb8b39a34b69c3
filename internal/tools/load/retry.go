package load

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrowise/cellgate/internal/tools/history"
)

const (
	// A polite caller makes up to politeTries attempts. It waits as long as the
	// gateway asks, plus a random part of a backoff that doubles.
	politeTries  = 6
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = 5 * time.Second
	// giveUpAfter is the promised bound on an outage.
	giveUpAfter = 30 * time.Second
)

// advice is what a failed answer says about trying again.
type advice struct {
	retryAfter time.Duration
	unready    bool
}

// followUp arranges whatever follows from an attempt's outcome.
func (l *loop) followUp(g *gateway, j job, code history.Code, now time.Duration, told advice) {
	j.try++
	switch storming := l.opts.storming(now); {
	case l.opts.Workload == Hot && j.Purpose != history.Probe:
		if code.Failed() {
			now += firstBackoff
		}
		l.callHot(g, now)
	case j.Op.Writes() && j.ask.OfKey() && !j.race:
		l.later.add(pending{job: j.question(), at: now})
	case code.Failed() && l.mayRetry(&j, now, storming):
		var next *gateway
		if told.unready {
			next = l.readyElsewhere(g)
		}
		if !storming && next == nil {
			now += min(told.retryAfter+rand.N(firstBackoff<<j.try), maxBackoff)
		}
		l.later.add(pending{j, next, now})
	case code.Decided() && j.Op.Writes() && j.then != history.Traffic:
		if j.then == history.Reuse {
			j.Amount++
		}
		j.Purpose, j.then = j.then, history.Traffic
		l.later.add(pending{job: j, at: now})
	}
}

func (l *loop) mayRetry(j *job, now time.Duration, storming bool) bool {
	if j.Purpose == history.Probe || now-j.Due > giveUpAfter {
		return false
	}
	if storming {
		l.stormBudget.SetLimit(rate.Limit((l.opts.Storm - 1) * l.rate() * l.opts.multiple(now)))
		return l.stormBudget.Allow()
	}
	return j.try < politeTries
}

// sendLater sends the pending jobs whose time has come, and returns the next one's.
func (l *loop) sendLater(now time.Duration) time.Duration {
	if l.stopping.Err() != nil {
		l.later = nil
	}
	for n := 0; len(l.later) > 0; n++ {
		if l.later[0].at > now || n == turnRequests {
			return l.later[0].at
		}
		p := l.later.take()
		if p.gateway == nil {
			p.gateway = l.pick(l.gateways)
		}
		l.dispatch(p.gateway, &p.job, now)
		l.worked()
	}
	return never
}

// pending is a job that waits for a time. Its gateway is nil if any will do.
type pending struct {
	job
	gateway *gateway
	at      time.Duration
}

// queue is a heap of pending jobs, soonest first. It does without heap.Push and
// heap.Pop, whose interface values would allocate.
type queue []pending

func (q *queue) add(p pending) {
	*q = append(*q, p)
	heap.Fix(q, len(*q)-1)
}

func (q *queue) take() pending {
	first, last := (*q)[0], len(*q)-1
	(*q)[0], *q = (*q)[last], (*q)[:last]
	heap.Fix(q, 0)
	return first
}

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (*queue) Push(any)            { panic("use add") }
func (*queue) Pop() any            { panic("use take") }
