package archive

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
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

	mu     sync.Mutex
	calls  int
	stored []byte
}

func (g *grudging) RoundTrip(req *http.Request) (*http.Response, error) {
	out := httptest.NewRecorder()
	g.mu.Lock()
	defer g.mu.Unlock()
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

func (g *grudging) archive() *Archive {
	place := must(url.Parse("s3://bucket/prefix?endpoint=http://127.0.0.1:1&region=us-east-1"))
	return &Archive{bucket: must(newS3(place, credentials.NewStaticV4("key", "secret", ""), g))}
}

func TestALeadersManyCallsQueueWhileTheStorageThrottles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &grudging{status: 503, code: "SlowDown", until: time.Now().Add(30 * time.Second)}
		ctx, a := Paced(t.Context(), 1), g.archive()
		var wg sync.WaitGroup
		for range findsAtOnce {
			wg.Go(func() { must(0, a.put(ctx, "name", nil)) })
		}
		wg.Wait()
		// Each may be refused once and then stored, and only a few try meanwhile.
		if most := 2*findsAtOnce + 26*throttledCalls; g.calls > most {
			t.Errorf("there were %d calls, and the most is %d", g.calls, most)
		}
	})
}

func TestAThrottledCallWaitsAndOtherFaultsDoNot(t *testing.T) {
	for name, c := range map[string]struct {
		*grudging
		lasts     time.Duration
		throttled bool
		fails     bool
		maxCalls  int
	}{
		"SlowDown":     {&grudging{status: 503, code: "SlowDown"}, 30 * time.Second, true, false, 26},
		"any 429":      {&grudging{status: 429, code: "<"}, 30 * time.Second, true, false, 26},
		"for too long": {&grudging{status: 503, code: "SlowDown"}, time.Hour, true, true, 46},
		"an outage":    {&grudging{status: 503, code: "ServiceUnavailable"}, 30 * time.Second, false, true, 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c.until = time.Now().Add(c.lasts)
				a := c.archive()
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
