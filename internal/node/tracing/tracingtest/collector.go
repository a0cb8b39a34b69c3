// Package tracingtest gives tests a collector, which decodes OTLP's protobuf.
package tracingtest

import (
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	collector "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	"google.golang.org/protobuf/proto"
)

// Span is one that has been received. Its ids are in hex, and its attributes include its node's.
type Span struct {
	Name, Trace, ID, Parent string
	Start, End              time.Time
	Failed                  bool
	Attributes              map[string]any
	Events                  []string
}

// Collector keeps all that it is sent.
type Collector struct {
	mu    sync.Mutex
	spans []Span
	bytes []byte
	// hung is made by Hang, and closed at the test's end.
	hung    chan struct{}
	waiting int
}

// Start sets the variables with which this process and its children send to a new collector.
func Start(t testing.TB) *Collector {
	c := new(Collector)
	server := httptest.NewServer(c)
	t.Cleanup(server.Close)
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", server.URL)
	t.Setenv("OTEL_BSP_SCHEDULE_DELAY", "20")
	return c
}

// ServeHTTP takes an export.
func (c *Collector) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var export collector.ExportTraceServiceRequest
	body, err := io.ReadAll(r.Body)
	if err != nil || r.URL.Path != "/v1/traces" || proto.Unmarshal(body, &export) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	if hung := c.take(&export, body); hung != nil {
		<-hung
	}
}

func (c *Collector) take(export *collector.ExportTraceServiceRequest, body []byte) (hung chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hung != nil {
		c.waiting++
		return c.hung
	}
	c.bytes = append(c.bytes, body...)
	for _, node := range export.GetResourceSpans() {
		for _, scope := range node.GetScopeSpans() {
			for _, s := range scope.GetSpans() {
				span := Span{
					Name: s.GetName(), Trace: hex.EncodeToString(s.GetTraceId()), ID: hex.EncodeToString(s.GetSpanId()), Parent: hex.EncodeToString(s.GetParentSpanId()),
					Start: time.Unix(0, int64(s.GetStartTimeUnixNano())), End: time.Unix(0, int64(s.GetEndTimeUnixNano())),
					Failed: s.GetStatus().GetCode() != 0, Attributes: values(slices.Concat(node.GetResource().GetAttributes(), s.GetAttributes())),
				}
				for _, e := range s.GetEvents() {
					span.Events = append(span.Events, e.GetName())
				}
				c.spans = append(c.spans, span)
			}
		}
	}
	return nil
}

func values(attributes []*common.KeyValue) map[string]any {
	all := map[string]any{}
	for _, a := range attributes {
		switch v := a.GetValue().GetValue().(type) {
		case *common.AnyValue_IntValue:
			all[a.GetKey()] = int(v.IntValue)
		case *common.AnyValue_BoolValue:
			all[a.GetKey()] = v.BoolValue
		default:
			all[a.GetKey()] = a.GetValue().GetStringValue()
		}
	}
	return all
}

// Spans returns those that have come.
func (c *Collector) Spans() []Span {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.spans)
}

// Bytes returns them as they came.
func (c *Collector) Bytes() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return string(c.bytes)
}

// Await returns the first span that matches.
func (c *Collector) Await(t testing.TB, what string, matches func(Span) bool) Span {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		spans := c.Spans()
		if i := slices.IndexFunc(spans, matches); i >= 0 {
			return spans[i]
		}
	}
	t.Fatalf("no span for %s has come, among %+v", what, c.Spans())
	return Span{}
}

// Hang leaves every later export unanswered, until the test ends.
func (c *Collector) Hang(t testing.TB) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hung = make(chan struct{})
	t.Cleanup(func() { close(c.hung) })
}

// Hangs reports whether an export has been left unanswered.
func (c *Collector) Hangs() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.waiting > 0
}
