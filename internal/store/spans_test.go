package store

import (
	"testing"
	"time"

	"go.opentelemetry.io/otel/codes"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

func recordedSpans() (*spans, *tracetest.SpanRecorder) {
	recorder := tracetest.NewSpanRecorder()
	return newSpans(sdk.NewTracerProvider(sdk.WithSpanProcessor(recorder)).Tracer("")), recorder
}

func TestASpanEndsOnlyAtItsOwnAnswer(t *testing.T) {
	peer, other, trace := msg.To(1), msg.To(2), msg.Trace{Low: 1, Parent: 1, Position: 8}
	for name, c := range map[string]struct {
		asked, answer msg.Message
		others        []msg.Message
	}{
		"home":    {&msg.Request{ID: 5, Cell: 3, Trace: &trace}, &msg.Reply{ID: 5, Cell: 3}, []msg.Message{&msg.Reply{ID: 6, Cell: 3}, &msg.Reply{ID: 5, Cell: 3, Status: msg.Queued}}},
		"standby": {&msg.Append{Cell: 3, Traces: []msg.Trace{trace}}, &msg.Ack{Cell: 3, Durable: 8}, []msg.Message{&msg.Ack{Cell: 3, Durable: 7}, &msg.Ack{Cell: 4, Durable: 8}}},
		"credit":  {&msg.OutboxBatch{Cell: 3, From: 4, Seq: 5, Traces: []msg.Trace{trace}}, &msg.OutboxAck{Cell: 4, From: 3, Seq: 5}, []msg.Message{&msg.OutboxAck{Cell: 4, From: 3, Seq: 6}, &msg.OutboxAck{Cell: 9, From: 3, Seq: 5}}},
	} {
		s, recorder := recordedSpans()
		s.took(0, arrival{peer, c.asked, clock.Now()})
		s.sent(other, c.answer)
		for _, m := range c.others {
			s.sent(peer, m)
		}
		early := len(recorder.Ended())
		s.sent(peer, c.answer)
		if ended := recorder.Ended(); early != 0 || len(ended) != 1 || ended[0].Name() != name {
			t.Errorf("%s: %d spans ended early, and %d in all", name, early, len(ended))
		}
	}
}

func TestSpansThatAreNeverAnsweredAreBounded(t *testing.T) {
	s, recorder := recordedSpans()
	for id := range uint64(2 * spansPerSecond) {
		s.took(0, arrival{msg.To(1), &msg.Request{ID: id, Trace: &msg.Trace{Low: 1, Parent: 1}}, clock.Now()})
	}
	open := s.cells[0].list
	if len(open) != maxOpenSpans || len(recorder.Started()) != spansPerSecond {
		t.Fatalf("%d spans are open, of %d", len(open), len(recorder.Started()))
	}
	for _, o := range open {
		o.began = o.began.Add(-maxSpanAge - time.Second)
	}
	s.sent(msg.To(1), &msg.Ack{})
	if ended := recorder.Ended(); len(ended) != spansPerSecond || ended[len(ended)-1].Status().Code != codes.Error {
		t.Errorf("%d spans have ended, want all to have failed", len(ended))
	}
}
