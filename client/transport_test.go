package client

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// protocolServer answers with the major version of HTTP as the balance, and repeats the offer as a gateway does.
func protocolServer(t *testing.T) *httptest.Server {
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header()["Connection"] = r.Header["Connection"]
		_, _ = io.WriteString(w, `{"balance":`+r.Proto[len("HTTP/"):][:1]+`}`)
	}))
	t.Cleanup(s.Close)
	return s
}

func protocolOf(t *testing.T, c *Client) int64 {
	t.Helper()
	entry, err := c.Deposit(t.Context(), "ann", 1)
	if err != nil {
		t.Fatal(err)
	}
	return entry.Balance
}

func TestTLSChoosesHTTP2WhereItIsOffered(t *testing.T) {
	for offered, want := range map[bool]int64{false: 1, true: 2} {
		s, trust := protocolServer(t), &tls.Config{InsecureSkipVerify: true}
		s.EnableHTTP2 = offered
		s.StartTLS()
		c, _ := New(Config{Gateways: []string{s.URL}, Token: "secret", TLS: trust, RetryFor: -1})
		if got := protocolOf(t, c); got != want || trust.NextProtos != nil {
			t.Errorf("spoke HTTP/%d, want %d; the caller's TLS settings now offer %q", got, want, trust.NextProtos)
		}
		c.Close()
	}
}

func TestAFalseOfferOfPlainHTTP2FailsNoCall(t *testing.T) {
	s := protocolServer(t)
	s.Start()
	c, _ := New(Config{Gateways: []string{s.URL}, Token: "secret", RetryFor: -1})
	defer c.Close()
	for range 200 {
		if got := protocolOf(t, c); got != 1 {
			t.Fatalf("spoke HTTP/%d", got)
		}
	}
}

// plainServer is a protocolServer without TLS that speaks HTTP/2 too.
func plainServer(t *testing.T) *httptest.Server {
	s := protocolServer(t)
	s.Config.Protocols = new(http.Protocols)
	s.Config.Protocols.SetHTTP1(true)
	s.Config.Protocols.SetUnencryptedHTTP2(true)
	return s
}

func awaitProtocol(t *testing.T, c *Client, want int64) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		entry, err := c.Deposit(t.Context(), "ann", 1)
		if err == nil && entry.Balance == want {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("HTTP/%d, not %d: %v", entry.Balance, want, err)
		}
	}
}

func TestPlainHTTP2OutlastsAFailedCallAndAFailedCheck(t *testing.T) {
	s := plainServer(t)
	var failing atomic.Bool
	var failedChecks atomic.Int32
	serve := s.Config.Handler
	s.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if failing.Load() || r.Method == http.MethodHead && failedChecks.Add(1) <= 2 {
			panic(http.ErrAbortHandler)
		}
		serve.ServeHTTP(w, r)
	})
	s.Start()
	c, _ := New(Config{Gateways: []string{s.URL}, Token: "secret", RetryFor: -1})
	defer c.Close()
	awaitProtocol(t, c, 2)
	failing.Store(true)
	if _, err := c.Deposit(t.Context(), "ann", 1); err == nil {
		t.Fatal("the call did not fail")
	}
	host, _ := c.config.Transport.(*transport).plain.Load(s.Listener.Addr().String())
	for host != nil && host.(*plainHost).checking.Load() {
		time.Sleep(time.Millisecond)
	}
	failing.Store(false)
	if got := protocolOf(t, c); got != 2 {
		t.Errorf("spoke HTTP/%d after one failure", got)
	}
}

func TestPlainHTTP2EndsWhenAnotherServerTakesTheAddress(t *testing.T) {
	gateway, proxy := plainServer(t), protocolServer(t)
	gateway.Start()
	proxy.Start()
	c, _ := New(Config{Gateways: []string{gateway.URL}, Token: "secret", RetryFor: -1})
	defer c.Close()
	var server atomic.Pointer[httptest.Server]
	dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.Load().Listener.Addr().String())
	}
	own := c.config.Transport.(*transport)
	own.usual.DialContext, own.plainHTTP2.DialContext = dial, dial
	server.Store(gateway)
	awaitProtocol(t, c, 2)
	server.Store(proxy)
	gateway.CloseClientConnections()
	gateway.Close()
	awaitProtocol(t, c, 1)
}

// severed is a connection whose packets are lost once it is cut, for good.
type severed struct {
	net.Conn
	cut *atomic.Bool
}

func (s severed) Write(p []byte) (int, error) {
	if s.cut.Load() {
		return len(p), nil
	}
	return s.Conn.Write(p)
}

func TestADeadConnectionIsReplacedWithinOneAttemptsTime(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := protocolServer(t)
	s.EnableHTTP2 = true
	s.StartTLS()
	c, _ := New(Config{Gateways: []string{s.URL}, Token: "secret", TLS: &tls.Config{InsecureSkipVerify: true}, RetryFor: defaultAttemptTimeout - time.Millisecond})
	defer c.Close()
	var dialled, cut atomic.Bool
	c.config.Transport.(*transport).usual.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil && !dialled.Swap(true) {
			conn = severed{conn, &cut}
		}
		return conn, err
	}
	protocolOf(t, c)
	cut.Store(true)
	if got := protocolOf(t, c); got != 2 {
		t.Errorf("spoke HTTP/%d", got)
	}
}
