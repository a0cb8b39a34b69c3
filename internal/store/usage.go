package store

import (
	"context"
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/pace"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

const usageInterval = time.Second

// reportUsage leaves a msg.Usage for the next whole beat, once a second. It takes
// the engine's locks, for which a beat must not wait.
func (s *store) reportUsage(ctx context.Context) {
	meter, last := pace.NewMeter(), time.Now()
	for range clock.Every(ctx, usageInterval) {
		now := time.Now()
		s.usage.Store(s.measureUsage(now.Sub(last), meter.Load()))
		last = now
	}
}

func (s *store) measureUsage(span time.Duration, load float64) *msg.Usage {
	states := s.engine.States()
	room, cold := s.engine.Room(), states.Cold()
	u := &msg.Usage{Cores: uint32(threads.Most), FreeBytes: room.ForCopies()}
	u.BusyPercent = uint32(100 * load)
	rate := func(work int64) uint64 { return uint64(math.Round(float64(work) / workUnit / span.Seconds())) }
	for i := range cell.Count {
		id, work := cell.ID(i), &s.meter.cells[i]
		c := msg.CopyUsage{Cell: id, Answers: rate(work.answers.Swap(0)), Entries: rate(work.entries.Swap(0)), Cold: cold[id]}
		c.Received = rate(work.received.Swap(0))
		if applied, bytes := states.Describe(id); applied.Position > 0 {
			c.Bytes = bytes
			u.Copies = append(u.Copies, c)
		}
	}
	return u
}
