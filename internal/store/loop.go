package store

import (
	"context"
	"sync"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/poll"
)

const (
	// inlineTime is how much of the workers' work the loop does itself in a round. On another thread
	// a turn costs more, as it finds its copies in another core's cache.
	inlineTime = minRound
	// After lullRounds with nothing to do, a round is unlikely to have a successor worth sleeping for.
	lullRounds = 2
	// With minThreadsToKeepOne threads the loop can keep one to itself. That leaves one for the log's sync and
	// one for everything else.
	minThreadsToKeepOne = 3
)

func newPoller() (poll.Poller, error) {
	if fewCores() {
		return poll.NewParking()
	}
	return poll.New()
}

// loop reads the connections, gives each worker that has work a turn, and sends
// and syncs what they produced. After a round it sleeps out the round's time, so a
// message that finds the store idle does not wait. After a lull it spares itself that wake-up.
func (s *store) loop(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { s.pacer.follow(ctx) })
	idle := func() bool {
		return ctx.Err() == nil && s.working.Load() == 0 && !s.anyDue() && !s.pacer.syncOwed.Load()
	}
	for ctx.Err() == nil {
		asked := clock.Now()
		began := s.pump.Read(idle)
		if s.working.Add(1) > 1 {
			s.passOn() // A worker is still at it, and the others must not wait for that.
		}
		s.giveTurns()
		s.leave()
		now := clock.Now()
		if round := s.pacer.round(now); began-asked < lullRounds*round {
			s.pump.Sleep(began + round - now)
		}
	}
	wg.Wait()
	for _, w := range s.workers {
		close(w.start)
	}
}

// leave ends a goroutine's part in a round. The last to finish starts the sync and the sending for all.
func (s *store) leave() {
	if s.working.Add(-1) == 0 {
		s.passOn()
	}
}

// passOn starts the sync and the sending of what the workers have produced.
func (s *store) passOn() {
	began := clock.Now()
	if s.pacer.takeSync(began) {
		s.engine.Submit()
	} else if s.pacer.syncOwed.Load() {
		s.pump.Wake()
	}
	s.pump.Flush()
}

// small reports whether the store has one worker, and so no core to spare for sending.
func (s *store) small() bool { return len(s.workers) == 1 }

func (s *store) anyDue() bool {
	for _, w := range s.workers {
		if w.due.Load() {
			return true
		}
	}
	return false
}

// giveTurns runs light turns itself, since waking another thread would cost more
// than they do. It starts the others first, so that they run meanwhile.
func (s *store) giveTurns() {
	var room [maxWorkers]*worker
	inline, left := room[:0], inlineTime
	for _, w := range s.workers {
		switch {
		case !w.due.Load() || w.apart.Load():
		case w.usual <= left:
			inline, left = append(inline, w), left-w.usual
		default:
			w.runApart()
		}
	}
	for _, w := range inline {
		if w.turn() {
			w.runApart()
		}
	}
}

// runApart has the worker's own goroutine take its turns, until it has no more to do.
func (w *worker) runApart() {
	w.apart.Store(true)
	w.working.Add(1)
	w.start <- struct{}{}
}

// run is the worker's own goroutine.
func (w *worker) run(ctx context.Context) {
	for range w.start {
		for more := true; more && ctx.Err() == nil; {
			more = w.turn()
			if more && w.small() {
				w.passOn()
			}
		}
		w.apart.Store(false)
		w.leave()
	}
}
