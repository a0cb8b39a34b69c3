package load

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/ferrowise/cellgate/internal/history"
	"github.com/ferrowise/cellgate/internal/load/caller"
)

const (
	// A polite caller makes up to politeTries attempts. It waits as long as the
	// gateway asks, plus a random part of a backoff that doubles.
	politeTries  = 6
	firstBackoff = 100 * time.Millisecond
	maxBackoff   = 5 * time.Second
	// stormPatience is how long a storm's caller lets a gateway hold a request.
	// Patient callers would see no error in a failover, and so make no storm.
	stormPatience = 250 * time.Millisecond
	// giveUpAfter is the promised bound on an outage.
	giveUpAfter = 30 * time.Second
)

// serve makes a job's attempt, and arranges whatever follows from the answer.
func (r *Run) serve(ctx context.Context, g *gateway, conn *caller.Conn, j job) {
	code, retryAfter := r.attempt(ctx, g, conn, j)
	j.try++
	storming := code.Failed() && r.opts.storming(r.Elapsed())
	switch {
	case code.Failed() && r.mayRetry(j, storming):
		if !storming {
			r.retryLater(ctx, j, min(retryAfter+rand.N(firstBackoff<<j.try), maxBackoff))
			return
		}
	case code.Decided() && j.Op.Writes() && j.then != history.Traffic:
		if j.then == history.Reuse {
			j.Amount++
		}
		j.Purpose, j.then = j.then, history.Traffic
	default:
		r.requests.Done()
		return
	}
	r.dispatch(ctx, &r.pick(r.gateways).traffic, j)
}

func (r *Run) mayRetry(j job, storming bool) bool {
	if j.Purpose == history.Probe || r.stopping.Err() != nil || r.Elapsed()-j.Due > giveUpAfter {
		return false
	}
	if storming {
		return r.stormBudget.Allow()
	}
	return j.try < politeTries
}

func (r *Run) retryLater(ctx context.Context, j job, wait time.Duration) {
	r.workers.Go(func() {
		if Sleep(r.stopping, wait) {
			r.dispatch(ctx, &r.pick(r.gateways).traffic, j)
		} else {
			r.requests.Done()
		}
	})
}
