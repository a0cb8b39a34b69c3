package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node/tracing/tracingtest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func parentHeader(trace int, flags string) string {
	return fmt.Sprintf("traceparent: 00-%032x-00f067aa0ba902b7-%s", trace, flags)
}

// sampled has the traces of the requests that were sampled. It ends the rig's tracing, which sends them all.
func (r *rig) sampled(c *tracingtest.Collector) map[string]tracingtest.Span {
	r.stopTracing()
	all := map[string]tracingtest.Span{}
	for _, s := range c.Spans() {
		if s.Attributes["http.route"] != nil {
			all[s.Trace] = s
		}
	}
	return all
}

func (r *rig) lastTrace() *msg.Trace {
	r.cluster.mu.Lock()
	defer r.cluster.mu.Unlock()
	return r.cluster.trace
}

func TestACallersTraceparentIsHonouredAndStaysAtTheGatewayBeforeVersion2(t *testing.T) {
	c := tracingtest.Start(t)
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "", parentHeader(1, "00")).is(201)
	if got := r.lastTrace(); got != nil {
		t.Errorf("a request that is not sampled carries %+v", got)
	}
	r.do(t, "GET /v1/accounts/ada", "", parentHeader(2, "01"), "Authorization: Bearer stranger").is(401)
	r.do(t, "GET /v1/accounts/ada", "", parentHeader(3, "01")).is(200)
	carried := r.lastTrace()
	r.do(t, "GET /v1/accounts/ada", "", "traceparent: nonsense").is(200)
	r.finalized.Store(uint32(cellgate.V1))
	r.do(t, "GET /v1/accounts/bob", "", parentHeader(4, "01")).is(404)
	if got := r.lastTrace(); got != nil {
		t.Errorf("at version 1 a request carries %+v", got)
	}

	last := c.Await(t, "the last request", func(s tracingtest.Span) bool { return s.Attributes["http.response.status_code"] == 404 })
	all := r.sampled(c)
	joined := all[fmt.Sprintf("%032x", 3)]
	if len(all) != 3 || last.Trace != fmt.Sprintf("%032x", 4) || joined.Parent != "00f067aa0ba902b7" || joined.Name != "GET /v1/accounts/{id}" {
		t.Errorf("want the traces 3 and 4 and a new one, and got %+v", all)
	}
	if carried == nil || carried.Low != 3 || fmt.Sprintf("%016x", carried.Parent) != joined.ID {
		t.Errorf("the request of %+v carries %+v", joined, carried)
	}
}

func TestCallersCannotHaveMoreRequestsSampledThanTheBound(t *testing.T) {
	c := tracingtest.Start(t)
	r := newRig(t, Options{})
	began := time.Now()
	for i := range 6 * tracesPerSecond {
		r.do(t, "GET /v1/accounts/ada", "", parentHeader(i+1, "01")).is(404)
	}
	most := tracesPerSecond + int(tracesPerSecond*time.Since(began).Seconds())
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	c.Await(t, "another caller's request", func(s tracingtest.Span) bool { return strings.HasPrefix(s.Name, "PUT") })
	if n := len(r.sampled(c)) - 1; n < tracesPerSecond || n > most {
		t.Errorf("%d were sampled, want %d to %d", n, tracesPerSecond, most)
	}
}

func TestACollectorThatHangsHoldsUpNoRequest(t *testing.T) {
	c := tracingtest.Start(t)
	t.Setenv("OTEL_BSP_MAX_QUEUE_SIZE", "2")
	t.Setenv("OTEL_BSP_EXPORT_TIMEOUT", "3600000")
	t.Setenv("OTEL_EXPORTER_OTLP_TIMEOUT", "3600000")
	r := newRig(t, Options{})
	c.Hang(t)
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	eventually(t, "an export hangs", c.Hangs)
	for range 20 {
		r.do(t, "GET /v1/accounts/ada", "").is(200)
	}
	r.stopTracing()
	if len(r.logged.with("the last spans were not sent")) != 1 {
		t.Error("the end did not give up on the collector")
	}
}
