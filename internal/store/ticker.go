package store

import (
	"context"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// tick beats, and wakes the workers for their periodic work and for their end.
//
// Waking is most of what an idle store costs a small machine. So there it ticks
// only with the workers' pulse, unless a cell has lately moved or clients are held back.
func (s *store) tick(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	defer s.pokeAll()
	var quickUntil time.Duration
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.controlPlane.changed:
			quickUntil = clock.Now() + hurryTime
			timer.Reset(untilNext(replica.TickInterval))
			continue
		case <-timer.C:
		}
		slowly := s.controlPlane.follow(s.node.Config().Topology())
		s.controlPlane.tick()
		s.holdBackground()
		now := clock.Now()
		if s.pacer.tickDue(now) {
			s.pokeAll()
		}
		interval := replica.TickInterval
		if slowly && fewCores() && now >= quickUntil && s.pressure() < admission.Full {
			interval = replica.CalmTickInterval
		}
		timer.Reset(untilNext(interval))
	}
}

// untilNext returns the time to the clock's next multiple of interval.
func untilNext(interval time.Duration) time.Duration { return interval - clock.Now()%interval }
