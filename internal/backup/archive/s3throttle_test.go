package archive

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// grudging refuses every call until a time, and then stores one object.
type grudging struct {
	status int
	code   string
	until  time.Time
	calls  int
	stored []byte
}

func (g *grudging) RoundTrip(req *http.Request) (*http.Response, error) {
	out := httptest.NewRecorder()
	g.calls++
	body := must(io.ReadAll(req.Body))
	if time.Now().Before(g.until) {
		http.Error(out, "<Error><Code>"+g.code+"</Code></Error>", g.status)
	} else {
		g.stored = body
		out.Header().Set("ETag", `"opaque"`)
	}
	return out.Result(), req.Body.Close()
}

func TestAThrottledCallWaitsAndOtherFaultsDoNot(t *testing.T) {
	for name, c := range map[string]struct {
		grudging
		lasts     time.Duration
		throttled bool
		fails     bool
		maxCalls  int
	}{
		"SlowDown":     {grudging{status: 503, code: "SlowDown"}, 30 * time.Second, true, false, 26},
		"any 429":      {grudging{status: 429, code: "<"}, 30 * time.Second, true, false, 26},
		"for too long": {grudging{status: 503, code: "SlowDown"}, time.Hour, true, true, 46},
		"an outage":    {grudging{status: 503, code: "ServiceUnavailable"}, 30 * time.Second, false, true, 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c.until = time.Now().Add(c.lasts)
				place := must(url.Parse("s3://bucket/prefix?endpoint=http://127.0.0.1:1&region=us-east-1"))
				a := &Archive{bucket: must(newS3(place, credentials.NewStaticV4("key", "secret", ""), &c.grudging))}
				err := a.put(t.Context(), "name", []byte("body"))
				if (err != nil) != c.fails || Unusable(err) || a.Throttled() != c.throttled || c.calls > c.maxCalls {
					t.Errorf("after %d calls it gives %v, and is throttled: %t", c.calls, err, a.Throttled())
				}
				if !c.fails && checkSeal("name", c.stored) != nil {
					t.Errorf("it has stored %q", c.stored)
				}
				if errors.Is(err, context.DeadlineExceeded) && !strings.Contains(err.Error(), "slow down") {
					t.Errorf("the error hides its cause: %v", err)
				}
			})
		})
	}
}
