package client

import (
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"

	"github.com/ferrowise/cellgate/internal/transport/dial"
)

// connQueue has a host's calls take their connections one at a time. Otherwise net/http would dial
// for each call that finds no HTTP/2 connection ready, though all could share the first.
type connQueue struct {
	turn chan struct{}
	// unshared says that the host's last new connection was HTTP/1, so that each call needs its own.
	unshared atomic.Bool
	// failure is the latest to connect. It also ends the calls that were waiting then.
	failure atomic.Pointer[error]
}

func (t *transport) queueOf(host string) *connQueue {
	q, known := t.queues.Load(host)
	if !known {
		q, _ = t.queues.LoadOrStore(host, &connQueue{turn: make(chan struct{}, 1)})
	}
	return q.(*connQueue)
}

func (q *connQueue) roundTrip(next http.RoundTripper, req *http.Request) (*http.Response, error) {
	ctx, earlier := req.Context(), q.failure.Load()
	select {
	case q.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	endTurn := sync.OnceFunc(func() { <-q.turn })
	defer endTurn()
	if failure := q.failure.Load(); failure != earlier {
		return nil, *failure
	}
	if q.unshared.Load() {
		endTurn()
	}
	var connected atomic.Bool
	traced := dial.OnConn(ctx, func(got httptrace.GotConnInfo) {
		if secure, ok := got.Conn.(*tls.Conn); ok && !got.Reused {
			q.unshared.Store(secure.ConnectionState().NegotiatedProtocol != "h2")
		}
		connected.Store(true)
		endTurn()
	})
	resp, err := next.RoundTrip(req.WithContext(traced))
	if err != nil && !connected.Load() && ctx.Err() == nil {
		q.failure.Store(&err)
	}
	return resp, err
}
