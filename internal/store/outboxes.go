package store

import (
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/store/replica"
)

const outboxSampleInterval = time.Second

// outboxSample is a worker's latest count of its outboxes, which any goroutine may read.
type outboxSample struct {
	latest atomic.Pointer[replica.Outboxes]
	due    time.Duration
}

func (s *outboxSample) maybeSample(now time.Duration, g *replica.Group) {
	if now >= s.due {
		o := g.Outboxes(now)
		s.latest.Store(&o)
		s.due = now + outboxSampleInterval
	}
}

func (s *store) outboxTotals() (all replica.Outboxes) {
	for _, w := range s.workers {
		if o := w.outboxes.latest.Load(); o != nil {
			all.Pending += o.Pending
			all.Stalled = max(all.Stalled, o.Stalled)
		}
	}
	return all
}
