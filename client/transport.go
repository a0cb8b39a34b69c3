package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/transport/dial"
)

const (
	dialTimeout  = 2 * time.Second
	maxIdleConns = 256
	// An HTTP/2 connection carries every call to its gateway, so a dead one must not be kept. After
	// pingAfter of silence it is pinged, and it is closed by the time that its gateway is tried again.
	pingAfter, pingTimeout = 2 * time.Second, avoidFor - 2*time.Second
	// plainOffer is the connection option that a gateway repeats if it would take HTTP/2 without TLS.
	plainOffer = "cellgate-h2c"
	// recheckAfter is how long an offer that has proved false is ignored.
	recheckAfter = time.Second
)

// transport uses HTTP/2 wherever the next hop speaks it. With TLS the handshake tells. Without,
// the first requests ask in HTTP/1.1, by a header that a proxy does not pass on.
type transport struct {
	usual, plainHTTP2 *http.Transport
	// plain has a *plainHost for each host that is reached without TLS.
	plain sync.Map
	// queues has a *connQueue for each host that may speak HTTP/2.
	queues sync.Map
}

type plainHost struct {
	// speaks says that it is sent HTTP/2. checking is set during a check of that, and for a while after one that says no.
	speaks, checking atomic.Bool
}

// NewTransport returns the transport that a client with this configuration would use, for a
// [Config.Transport] that wraps it to trace or count attempts. It has a method CloseIdleConnections.
func NewTransport(config Config) http.RoundTripper {
	dialer := newDialer()
	with := func(plainHTTP2 bool) *http.Transport {
		var protocols http.Protocols
		protocols.SetHTTP1(!plainHTTP2)
		protocols.SetHTTP2(!plainHTTP2)
		protocols.SetUnencryptedHTTP2(plainHTTP2)
		return &http.Transport{
			Protocols:           &protocols,
			HTTP2:               &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
			DialContext:         dialer,
			TLSClientConfig:     config.TLS.Clone(),                                   // net/http changes it.
			TLSHandshakeTimeout: cmp.Or(config.AttemptTimeout, defaultAttemptTimeout), // A handshake outlives the request that began it.
			MaxIdleConnsPerHost: maxIdleConns,
			IdleConnTimeout:     time.Minute,
		}
	}
	return &transport{usual: with(false), plainHTTP2: with(true)}
}

// newDialer's dials outlast a silent name server, which a lost site may take along.
func newDialer() func(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := &dial.Dialer{Dialer: net.Dialer{Timeout: dialTimeout}}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if _, lookup := errors.AsType[*net.DNSError](err); lookup {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		return conn, err
	}
}

// RoundTrip may change the request, which only this package makes.
func (t *transport) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Scheme != "http" {
		return t.queueOf(req.URL.Host).roundTrip(t.usual, req)
	}
	known, _ := t.plain.LoadOrStore(req.URL.Host, new(plainHost))
	host := known.(*plainHost)
	if host.speaks.Load() {
		resp, err := t.queueOf(req.URL.Host).roundTrip(t.plainHTTP2, req)
		if err != nil && req.Context().Err() == nil {
			t.maybeCheck(req.URL.Host, host) // Another server may have taken the address.
		}
		return resp, err
	}
	req.Header.Set("Connection", plainOffer)
	resp, err := t.usual.RoundTrip(req)
	if err == nil && resp.Header.Get("Connection") == plainOffer {
		t.maybeCheck(req.URL.Host, host)
	}
	return resp, err
}

// maybeCheck finds out whether a host speaks HTTP/2. It risks a health check, and not a payment, on a proxy that does pass
// the offer on. A host that answers in neither protocol keeps the one that it had: a gateway that is down or
// full must not be met with a connection for each call.
func (t *transport) maybeCheck(address string, host *plainHost) {
	if host.checking.Swap(true) {
		return
	}
	go func() {
		defer host.checking.Store(false)
		if answers(t.plainHTTP2, address) {
			host.speaks.Store(true)
		} else if answers(t.usual, address) {
			host.speaks.Store(false)
			time.Sleep(recheckAfter)
		}
	}()
}

func answers(by http.RoundTripper, address string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), defaultAttemptTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, "http://"+address+"/healthz", nil)
	if err != nil {
		return false
	}
	resp, err := by.RoundTrip(req)
	return err == nil && resp.Body.Close() == nil
}

func (t *transport) CloseIdleConnections() {
	t.usual.CloseIdleConnections()
	t.plainHTTP2.CloseIdleConnections()
}
