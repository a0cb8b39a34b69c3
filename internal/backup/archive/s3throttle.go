package archive

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// A service that throttles has not failed: it asks for the same call later. The client's few tries are too few for that, since
// one failure in a thousand calls begins a check or a listing again, and so adds to the load. More would delay the news of true faults.

// The pauses of one call double between these bounds.
const firstBackoff, maxBackoff = 100 * time.Millisecond, 3 * time.Second

// throttledCalls bounds those of one pace that are under way while the storage throttles. A check
// or a listing has dozens otherwise, which take the room from the stores' uploads.
const throttledCalls = 4

const maxErrorBytes = 64 << 10

// slowDownCodes come with status 503. MinIO's SlowDownRead and SlowDownWrite mean that it lacks a quorum of disks, which is an outage.
var slowDownCodes = map[string]bool{"SlowDown": true, "TooManyRequests": true, "RequestLimitExceeded": true, "RequestThrottled": true, "Throttling": true}

var errThrottled = errors.New("the storage keeps asking to slow down")

// backoff repeats a call that is throttled until its context ends. The caller waits meanwhile, and so makes fewer.
type backoff struct {
	http.RoundTripper
	// throttledAt is nil until that has happened.
	throttledAt atomic.Pointer[time.Time]
}

func (t *backoff) RoundTrip(req *http.Request) (*http.Response, error) {
	var body []byte
	if req.Body != nil {
		buffer := bytes.NewBuffer(make([]byte, 0, max(req.ContentLength, 0)+bytes.MinRead))
		_, err := buffer.ReadFrom(req.Body)
		if err := errors.Join(err, req.Body.Close()); err != nil {
			return nil, err
		}
		body = buffer.Bytes()
	}
	ctx, calls := req.Context(), paceOf(req.Context()).calls
	for pause, queued := firstBackoff, false; ; pause = min(2*pause, maxBackoff) {
		if !queued && calls != nil && t.active() {
			select {
			case calls <- struct{}{}:
				defer func() { <-calls }()
				queued = true
			case <-ctx.Done():
				return nil, fmt.Errorf("%w: %w", errThrottled, ctx.Err())
			}
		}
		try := req.Clone(ctx)
		if len(body) > 0 {
			try.Body = io.NopCloser(bytes.NewReader(body))
		}
		resp, err := t.RoundTripper.RoundTrip(try)
		if err != nil || !throttles(resp) {
			return resp, err
		}
		t.throttledAt.Store(new(time.Now()))
		if !clock.Sleep(ctx, pause/2+rand.N(pause/2)) {
			return nil, fmt.Errorf("%w: %w", errThrottled, ctx.Err())
		}
	}
}

// throttles reports whether an answer asks for fewer calls. It has closed the body if so, and leaves it to be read otherwise.
func throttles(resp *http.Response) bool {
	if resp.StatusCode != http.StatusServiceUnavailable && resp.StatusCode != http.StatusTooManyRequests {
		return false
	}
	body, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes)) // What is cut short does not parse.
	_ = resp.Body.Close()
	resp.Body = io.NopCloser(bytes.NewReader(body))
	var answer struct{ Code string }
	_ = xml.Unmarshal(body, &answer)
	return resp.StatusCode == http.StatusTooManyRequests || slowDownCodes[answer.Code]
}

// Throttled reports whether the storage has lately asked this Archive's calls to slow down.
func (a *Archive) Throttled() bool {
	s, ok := a.bucket.(*s3)
	return ok && s.backoff.active()
}

func (t *backoff) active() bool {
	at := t.throttledAt.Load()
	return at != nil && time.Since(*at) < 2*maxBackoff
}
