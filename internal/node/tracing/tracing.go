// Package tracing sends a node's OpenTelemetry spans, by OTLP over HTTP, as the standard OTEL_ variables say.
//
// It is off unless they name a collector, since there is nowhere else to send spans. Turn it on to see
// where a slow payment waited. journal/tracing.md has what that costs.
package tracing

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/go-logr/logr"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// patience is how long a node that is stopping waits for the collector to take its last spans.
const patience = time.Second

// Start returns a node's tracer, which is nil if tracing is off, and what ends it. Spans wait in the library's
// queue, which drops them when it is full. Bad settings are logged, and leave tracing off: they must not stop payments.
func Start(self config.Node, log *slog.Logger, options ...sdk.TracerProviderOption) (_ trace.Tracer, stop func()) {
	provider, err := newProvider(self, log, options)
	if err != nil {
		log.Error("tracing is off", "error", err)
	}
	if provider == nil {
		return nil, func() {}
	}
	log.Info("tracing is on")
	return provider.Tracer("github.com/ferrowise/cellgate"), func() {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		if err := provider.Shutdown(ctx); err != nil {
			log.Warn("the last spans were not sent", "error", err)
		}
	}
}

func newProvider(self config.Node, log *slog.Logger, options []sdk.TracerProviderOption) (*sdk.TracerProvider, error) {
	if on, err := wanted(); !on {
		return nil, err
	}
	complaints := &rate.Sometimes{Interval: time.Minute}
	otel.SetLogger(logr.FromSlogHandler(log.Handler()))
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) {
		complaints.Do(func() { log.Warn("tracing has met an error", "error", err) })
	}))
	ctx := context.Background()
	origin, err := resource.New(ctx, resource.WithTelemetrySDK(), resource.WithAttributes(
		attribute.String("service.name", fmt.Sprint("cellgate-", self.Role)),
		attribute.String("service.instance.id", self.Name),
		attribute.String("cellgate.site", self.SiteName),
	), resource.WithFromEnv())
	if err != nil {
		return nil, fmt.Errorf("OTEL_RESOURCE_ATTRIBUTES: %w", err)
	}
	exporter, err := otlptracehttp.New(ctx)
	if err != nil {
		return nil, err
	}
	return sdk.NewTracerProvider(append(options, sdk.WithResource(origin), sdk.WithBatcher(exporter))...), nil
}

// wanted reads the variables that the library leaves to its user. It checks the endpoint, since the library would replace a bad one with its default.
func wanted() (bool, error) {
	exporter := func(name string) string {
		return strings.TrimSpace(cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+name), os.Getenv("OTEL_EXPORTER_OTLP_"+name)))
	}
	endpoint, kind := exporter("ENDPOINT"), cmp.Or(os.Getenv("OTEL_TRACES_EXPORTER"), "otlp")
	u, err := url.Parse(endpoint)
	switch {
	case endpoint == "" || kind == "none" || strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true"):
		return false, nil
	case kind != "otlp":
		return false, errors.New("OTEL_TRACES_EXPORTER must be otlp or none")
	case err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "":
		return false, errors.New("the OTLP endpoint must be a URL such as http://collector:4318")
	case exporter("PROTOCOL") == "grpc":
		return false, errors.New("the OTLP protocol must be http/protobuf or http/json")
	}
	return true, nil
}

// Carry returns a span's identity, as messages carry it.
func Carry(span trace.Span) *msg.Trace {
	id, parent := span.SpanContext().TraceID(), span.SpanContext().SpanID()
	return &msg.Trace{High: binary.BigEndian.Uint64(id[:8]), Low: binary.BigEndian.Uint64(id[8:]), Parent: binary.BigEndian.Uint64(parent[:])}
}

// Beneath returns the context in which to start a child of the span that a message carries.
func Beneath(t msg.Trace) context.Context {
	parent := trace.SpanContextConfig{TraceFlags: trace.FlagsSampled, Remote: true}
	binary.BigEndian.PutUint64(parent.TraceID[:8], t.High)
	binary.BigEndian.PutUint64(parent.TraceID[8:], t.Low)
	binary.BigEndian.PutUint64(parent.SpanID[:], t.Parent)
	return trace.ContextWithRemoteSpanContext(context.Background(), trace.NewSpanContext(parent))
}
