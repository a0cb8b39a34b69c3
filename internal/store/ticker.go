package store

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// tick beats, apart from the loops, so that a store which is only busy does not look dead.
//
// Waking is most of what an idle store costs. So it ticks only with the workers' pulse, unless a cell has
// lately moved, clients are held back, or there is enough work for a loop to need relief.
func (s *store) tick(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var quickUntil time.Duration
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.controlPlane.changed:
			quickUntil = clock.Now() + hurryTime
			timer.Reset(untilNext(clock.Now(), replica.TickInterval))
			continue
		case <-timer.C:
		}
		slowly := s.controlPlane.follow(s.node.Config().Topology())
		s.controlPlane.tick()
		s.holdBackground()
		now := clock.Now()
		s.agenda.relieve(now, s.loopsToRest(now))
		s.maybeRedeal(now)
		s.postponer.step(now, s.pressure(), s.pacer.moves(now), s.shedder.pace())
		s.pacer.noteWork(s.meter.workRate())
		s.grid.follow(s.node.Config().Topology(), s.self.Store, s.meter.workRate())
		interval := replica.TickInterval
		mayRelieve := !s.hasOneLoop() && s.dealer.active.Load() > 1 && s.meter.workRate() >= busyWork
		if slowly && !mayRelieve && now >= quickUntil && s.pressure() < admission.Full {
			interval = replica.CalmTickInterval
		}
		timer.Reset(untilNext(now, interval))
	}
}

// untilNext returns the time to the clock's next multiple of interval.
func untilNext(now, interval time.Duration) time.Duration { return interval - now%interval }

// tickWorkers has a round include the periodic work that is due. All workers pulse in one round, so that they
// share packets. Only a move, or a worker that is waiting for something, needs the ticks in between.
func (s *store) tickWorkers(now time.Duration) {
	if s.tickedAt >= now.Truncate(replica.TickInterval) {
		return
	}
	s.sets.due.Or(s.sets.waiting.Load())
	if s.tickedAt < now.Truncate(replica.CalmTickInterval) || s.pacer.hurries(now) {
		s.sets.due.Or(s.sets.inUse.Load())
	}
	s.tickedAt = now
}

// untilTick is how long it is until tickWorkers has something to do.
func (s *store) untilTick(now time.Duration) time.Duration {
	interval := replica.CalmTickInterval
	if s.pacer.hurries(now) || s.sets.waiting.Load() != 0 {
		interval = replica.TickInterval
	}
	return max(s.tickedAt.Truncate(interval)+interval-now, 0)
}
