package gateway

import (
	"fmt"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/tracing/tracingtest"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

func TestTheChoiceOfPropagatorsIsHonouredOrRefused(t *testing.T) {
	if knownbug.Shows(t, `joined the caller's trace, and said nothing`) {
		return
	}
	c := tracingtest.Start(t)
	t.Setenv("OTEL_PROPAGATORS", "none")
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "", parentHeader(1, "01")).is(201)
	span := c.Await(t, "the request", func(s tracingtest.Span) bool { return s.Attributes["http.route"] != nil })
	if span.Trace == fmt.Sprintf("%032x", 1) && len(r.logged.with("OTEL_PROPAGATORS")) == 0 {
		t.Error("with no propagator the gateway joined the caller's trace, and said nothing")
	}
}
