package gateway

import (
	"strings"
	"testing"
)

func TestNoAnswerMayBeCached(t *testing.T) {
	r := newRig(t, Options{})
	for _, answer := range []response{
		r.do(t, "GET /v1/accounts/ada", "").is(404),
		r.do(t, "PUT /v1/accounts/ada", "").is(201),
		r.do(t, "GET /v1/accounts/ada", "").is(200),
		r.do(t, "HEAD /v1/accounts/ada", "").is(200),
		r.do(t, "GET /v1/accounts/ada", "", "Authorization: none").is(401),
		r.do(t, "DELETE /v1/accounts/ada", "").is(405),
		r.do(t, "GET /v1/cells", "").is(200),
		r.do(t, "GET /readyz", "").is(200),
		r.do(t, "GET /none", "").is(404),
	} {
		answer.has("Cache-Control", "no-store")
	}
}

func TestTheLargestTracingHeadersAreTaken(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "", "Baggage: "+strings.Repeat("x", 8192), "Tracestate: "+strings.Repeat("x", 512)).is(201)
}
