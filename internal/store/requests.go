package store

import (
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

// The turns that one loop gives in a round take requests for batchTime in all, so that replication never waits long. On a shared core most of that may be a
// wait for the core, so it goes on to leastBatchCost, for up to longestBatch.
const batchTime, leastBatchCost, longestBatch = 5 * time.Millisecond, 4096, 50 * time.Millisecond

// They also end once their workers have started batchMisses reads of the disk since their last batches. Most of the cost of
// a request that misses comes in later turns, here and at other stores. So a batch that went by time alone would empty the
// queue into work that can no longer be refused. For the same reason a run that follows a miss has only coldRunMessages.
const batchMisses, coldRunMessages = 96, 4

// shedder is the admission.Shedder that the workers share. Each consults it once in a turn.
type shedder struct {
	mu   sync.Mutex
	core admission.Shedder
}

func (s *shedder) consult(now time.Duration, q *admission.Queue, open admission.Unanswered) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.core.Consult(now, q, open)
}

func (s *shedder) answer(now time.Duration, m *msg.Ping) *msg.Pong {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.core.Answer(now, m)
}

func (s *shedder) pace() admission.Pace {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.core.Pace()
}

func (s *shedder) admitted() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.core.Admitted()
}

func (w *worker) consult(now time.Duration) {
	w.shedder.consult(now, &w.queue, w.group.Unanswered(now, w.queue.BlamesStandbys()))
}

// serveRequests queues the requests that have come, and serves a batch. It returns the time at its end.
func (w *worker) serveRequests() time.Duration {
	w.batch, _ = w.inbox.take(&w.inbox.requests, w.batch[:0], maxMessages)
	now := w.adopt() // A lease must cover a time after each request arrived.
	w.queue.MaxBytes, w.queue.Cores = w.queueBytes(), threads.Most
	if w.queue.HasRun == nil {
		w.queue.HasRun = func(r *msg.Request) bool { return w.group.HasFannedOut(r) }
	}
	for _, a := range w.batch {
		w.group.Expect(now, a.m)
	}
	w.group.Prefetch()
	for _, a := range w.batch {
		w.group.PrefetchRepeat(a.m.(*msg.Request))
	}
	for _, a := range w.batch {
		if r := a.m.(*msg.Request); w.group.Repeats(r) {
			w.step(now, a)
		} else if !w.queue.Push(a.at, a.from, r) {
			w.turnAway(a)
		}
	}
	clear(w.batch)
	w.consult(now)
	w.spent = w.group.Empty() && w.queue.Len() == 0
	w.queue.Sweep(w.Send)
	began := time.Now() // This clock needs no system call.
	w.serveBatch(func(run []arrival) time.Duration {
		w.stepRun(now, slices.DeleteFunc(run, func(a arrival) bool {
			if w.group.Holds(a.m.(*msg.Request).Cell) {
				return false
			}
			w.forward(a)
			return true
		}))
		return time.Since(began)
	})
	return w.noteProgress()
}

// serveBatch gives runs of requests to serve, which returns how long the batch has taken so far.
func (w *worker) serveBatch(serve func(run []arrival) time.Duration) {
	turns := max(int(w.dealer.active.Load())/threads.Most, 1)
	for cost, took, limit := 0, time.Duration(0), longestBatch; took < limit && (cost == 0 || w.misses*turns < batchMisses); {
		runCost := w.popRun()
		if runCost == 0 {
			break
		}
		took = serve(w.batch)
		clear(w.batch)
		cost += runCost
		if cost*turns >= leastBatchCost {
			limit = batchTime / time.Duration(turns)
		}
	}
	w.misses = 0
}

// popRun takes the next few requests into batch, and returns their cost.
func (w *worker) popRun() (cost int) {
	most := runMessages
	if w.misses > 0 {
		most = coldRunMessages
	}
	for w.batch = w.batch[:0]; len(w.batch) < most && cost < 10*runMessages; {
		a, ok := w.queue.Pop()
		if !ok {
			break
		}
		w.batch, cost = append(w.batch, arrival{a.From, a.Request, a.At}), cost+int(max(a.Request.Cost, 1))
	}
	return cost
}
