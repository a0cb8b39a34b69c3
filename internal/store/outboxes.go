package store

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

const outboxSampleInterval = time.Second

// outboxSample is a worker's latest count of its outboxes, which any goroutine may read.
type outboxSample struct {
	latest atomic.Pointer[replica.Outboxes]
	stalls atomic.Pointer[[]msg.Stall]
	due    time.Duration
}

func (s *outboxSample) maybeSample(now time.Duration, g *replica.Group) {
	if now >= s.due {
		o := g.Outboxes(now)
		s.latest.Store(&o)
		s.stalls.Store(new(g.Stalls(now)))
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

// tellHealth adds the longest stalls to the store's Health, and sends that to the members.
func (s *store) tellHealth(m msg.Message) {
	var stalls []msg.Stall
	for _, w := range s.workers {
		if own := w.outboxes.stalls.Load(); own != nil {
			stalls = append(stalls, *own...)
		}
	}
	slices.SortFunc(stalls, func(a, b msg.Stall) int { return cmp.Compare(b.For, a.For) })
	m.(*msg.Health).Stalls = stalls[:min(len(stalls), msg.MaxStalls)]
	s.controlPlane.tell(m)
}
