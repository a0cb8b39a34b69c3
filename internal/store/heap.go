package store

import (
	"context"
	"runtime"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/hugepage"
)

// tendHeap keeps the loops from being the first to touch a huge page, until ctx ends. An idle store takes no memory for that.
//
// A store under pressure may not get its pages as fast as it allocates. It then collects early, which costs as
// much as two or three such pages. That also leaves a failover room enough to need neither (journal/postponing.md).
func (s *store) tendHeap(ctx context.Context) {
	const period, restFactor = 100 * time.Millisecond, 2
	region := hugepage.Advised()
	if region.Empty() {
		return
	}
	var restUntil time.Duration
	for pause := period; clock.Sleep(ctx, pause); {
		now := clock.Now()
		pause = period
		switch {
		case s.meter.workRate() < idleWork:
			pause = 3 * period
		case s.postponer.all.Load():
		case s.pressure() != admission.Calm && region.NearlyFull():
			runtime.GC()
		case now >= restUntil && region.PopulateNext():
			rest := restFactor * s.slowdown() * (clock.Now() - now)
			restUntil, pause = clock.Now()+rest, min(rest, period)
		}
	}
}
