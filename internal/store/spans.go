package store

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"github.com/ferrowise/cellgate/internal/node/tracing"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// spansPerSecond bounds a store's spans, however many gateways sample.
	spansPerSecond = 1000
	// A span whose answer has not come ends at its cell's first message after maxSpanAge, or to make room for another.
	maxOpenSpans, maxSpanAge = 64, time.Minute
)

// spans times each message that has a msg.Trace, from its arrival to its answer: a Request to its Reply, an Append
// to the Ack that follows its sync, and an OutboxBatch to its OutboxAck. It sees only what goes in and out of the core.
type spans struct {
	tracer trace.Tracer
	budget tracing.Budget
	cells  [cell.Count]openSpans
}

// openSpans are a cell's. A worker may still refuse requests for a cell that has left it, so they have a lock.
type openSpans struct {
	any  atomic.Bool
	mu   sync.Mutex
	list []*openSpan
}

type openSpan struct {
	trace.Span
	began time.Time
	// endsAt reports whether a message that is sent is its answer.
	endsAt func(to cell.NodeID, m msg.Message) bool
	// id is its own. These are for a write at its home: its entry, and the standbys that have not yet synced that.
	id       uint64
	position cell.Position
	standbys []cell.NodeID
}

// newSpans returns nil if tracing is off.
func newSpans(tracer trace.Tracer) *spans {
	if tracer == nil {
		return nil
	}
	return &spans{tracer: tracer, budget: tracing.Budget{PerSecond: spansPerSecond}}
}

// took is told of a message that the core is about to get.
func (s *spans) took(now time.Duration, a arrival) {
	switch m := a.m.(type) {
	case *msg.Request:
		if m.Trace != nil {
			s.tookRequest(now, a, m)
		}
	case *msg.Append:
		for _, t := range m.Traces {
			s.start(now, a, "standby", m.Cell, m.Epoch, t, func(answer msg.Message) bool {
				ack, ok := answer.(*msg.Ack)
				return ok && ack.Durable >= t.Position
			})
		}
	case *msg.OutboxBatch:
		for _, t := range m.Traces {
			from, seq := m.From, m.Seq
			s.start(now, a, "credit", m.Cell, m.Epoch, t, func(answer msg.Message) bool {
				ack, ok := answer.(*msg.OutboxAck)
				return ok && ack.Cell == from && ack.Seq == seq
			})
		}
	case *msg.Ack:
		s.cells[m.Cell].review(func(o *openSpan) (ends bool) {
			if i := slices.Index(o.standbys, a.from.Node); i >= 0 && m.Durable >= o.position {
				o.standbys = slices.Delete(o.standbys, i, i+1)
				o.AddEvent("standby synced")
			}
			return false
		})
	}
}

func (s *spans) tookRequest(now time.Duration, a arrival, m *msg.Request) {
	name, id := "home", m.ID
	if m.AtStandby {
		name = "standby read"
	}
	span := s.start(now, a, name, m.Cell, m.Epoch, *m.Trace, func(answer msg.Message) bool {
		r, ok := answer.(*msg.Reply)
		return ok && r.ID == id && r.Status != msg.Queued
	})
	if span != nil {
		m.Trace = tracing.Carry(span) // The core passes this on.
	}
}

// start returns nil if the budget is spent.
func (s *spans) start(now time.Duration, a arrival, name string, id cell.ID, epoch cell.Epoch, parent msg.Trace, answers func(msg.Message) bool) trace.Span {
	if !s.budget.Take(now) {
		return nil
	}
	queued := clock.Now() - a.at
	began, from := time.Now().Add(-queued), a.from.Node
	_, span := s.tracer.Start(tracing.Beneath(parent), name, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(began),
		trace.WithAttributes(attribute.Int("cellgate.cell", int(id)), attribute.Int64("cellgate.epoch", int64(epoch))))
	span.AddEvent("left the queue")
	s.cells[id].add(&openSpan{Span: span, began: began, id: tracing.Carry(span).Parent, endsAt: func(to cell.NodeID, m msg.Message) bool { return to == from && answers(m) }})
	return span
}

// sent is told of a message that the core sends.
func (s *spans) sent(to msg.Addr, m msg.Message) {
	ends := func(o *openSpan) bool { return o.endsAt(to.Node, m) }
	switch m := m.(type) {
	case *msg.Reply:
		s.cells[m.Cell].review(func(o *openSpan) bool {
			answered := ends(o)
			if answered {
				o.SetAttributes(attribute.String("cellgate.status", statusNames[m.Status]))
			}
			return answered
		})
	case *msg.Ack:
		s.cells[m.Cell].review(ends)
	case *msg.OutboxAck:
		s.cells[m.From].review(ends)
	case *msg.Append:
		for _, t := range m.Traces {
			s.cells[m.Cell].review(func(o *openSpan) (ends bool) {
				if o.id == t.Parent && !slices.Contains(o.standbys, to.Node) {
					o.position, o.standbys = t.Position, append(o.standbys, to.Node)
					o.AddEvent("sent to standby")
				}
				return false
			})
		}
	}
}

func (c *openSpans) add(o *openSpan) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.list) == maxOpenSpans {
		c.list[0].giveUp()
		c.list = slices.Delete(c.list, 0, 1)
	}
	c.list = append(c.list, o)
	c.any.Store(true)
}

// review ends the spans for which ends is true, and those that are too old.
func (c *openSpans) review(ends func(*openSpan) bool) {
	if !c.any.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.list = slices.DeleteFunc(c.list, func(o *openSpan) bool {
		switch {
		case ends(o):
			o.End()
		case now.Sub(o.began) > maxSpanAge:
			o.giveUp()
		default:
			return false
		}
		return true
	})
	c.any.Store(len(c.list) > 0)
}

func (o *openSpan) giveUp() {
	o.SetStatus(codes.Error, "not answered")
	o.End()
}
