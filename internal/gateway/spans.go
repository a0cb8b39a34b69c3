package gateway

import (
	"context"
	"net/http"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node/tracing"
)

// tracesPerSecond bounds the sampled requests that have a traceparent, whatever that says, and again those that have none.
const tracesPerSecond = 50

// leastWait is the shortest that gets a span of its own.
const leastWait = time.Millisecond

// spans makes the gateway's part of a sampled request's trace. Like the log, it has neither path nor key.
type spans struct {
	tracer        trace.Tracer
	origin        time.Time
	joined, roots tracing.Budget
}

// newSpans returns nil if tracing is off.
func newSpans(tracer trace.Tracer) *spans {
	if tracer == nil {
		return nil
	}
	s := &spans{tracer: tracer, origin: time.Now()}
	s.joined.PerSecond, s.roots.PerSecond = tracesPerSecond, tracesPerSecond
	return s
}

// maybeStart samples a request for a cell. It has passed every check, so a stranger can spend none of the budget.
func (s *spans) maybeStart(x *exchange) {
	ctx, budget, now := context.Background(), &s.roots, x.began.Sub(s.origin)
	if len(x.ids.trace) > 0 {
		budget = &s.joined
	}
	if budget.Spent(now) {
		return
	}
	if len(x.ids.trace) > 0 {
		ctx = propagation.TraceContext{}.Extract(ctx, propagation.MapCarrier{"traceparent": string(x.ids.trace)})
	}
	_, span := s.tracer.Start(ctx, x.endpoint.Name, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(x.began))
	if !span.IsRecording() || !budget.Take(now) {
		return // A span that is not ended is never sent.
	}
	x.span = span
	if x.gateway.version() >= cellgate.V2 {
		x.request.Trace = tracing.Carry(span)
	}
}

// end follows the answer to a sampled request.
func (s *spans) end(now time.Time, x *exchange, status int, p *problem) {
	span, t := x.span, x.trace
	store, _ := x.gateway.config().Node(t.Store)
	span.SetName(x.endpoint.Method + " " + x.endpoint.Path)
	span.SetAttributes(
		attribute.String("http.request.method", x.endpoint.Method), attribute.String("http.route", x.endpoint.Path),
		attribute.Int("http.response.status_code", status), attribute.String("cellgate.caller", string(x.caller)),
		attribute.Int("cellgate.cell", int(x.request.Cell)), attribute.String("cellgate.store", store.Name),
		attribute.Int("cellgate.attempts", int(t.Attempts)), attribute.Bool("cellgate.held", t.Held),
	)
	if p != nil {
		span.SetAttributes(attribute.String("cellgate.code", p.Code))
	}
	if status >= http.StatusInternalServerError {
		span.SetStatus(codes.Error, "")
	}

	ctx := trace.ContextWithSpan(context.Background(), span)
	wait := func(name string, from, to time.Time) {
		if to.Sub(from) >= leastWait {
			_, child := s.tracer.Start(ctx, name, trace.WithTimestamp(from))
			child.End(trace.WithTimestamp(to))
		}
	}
	answered := now
	if x.wait != nil {
		answered = x.wait.began
	}
	lastSent := answered.Add(-t.Last)
	firstSent := lastSent.Add(-t.Earlier)
	wait("unsent", firstSent.Add(-t.Unsent), firstSent)
	wait("earlier attempts", firstSent, lastSent)
	wait("awaiting settlement", answered, now)
	span.End(trace.WithTimestamp(now))
}
