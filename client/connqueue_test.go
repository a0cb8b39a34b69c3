package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// distant returns a client whose dials take some time, and fail while down is set.
func distant(t *testing.T, s *httptest.Server, down *atomic.Bool) (c *Client, dials *atomic.Int32) {
	s.StartTLS()
	c, _ = New(Config{Gateways: []string{s.URL}, Token: "secret", TLS: &tls.Config{InsecureSkipVerify: true}, RetryFor: -1})
	t.Cleanup(c.Close)
	dials = new(atomic.Int32)
	c.config.Transport.(*transport).usual.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		time.Sleep(200 * time.Millisecond)
		if down.Load() {
			return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return c, dials
}

const burst = 60

func together(call func()) {
	var all sync.WaitGroup
	for range burst {
		all.Go(call)
	}
	all.Wait()
}

func TestCallsShareADialAndItsFailure(t *testing.T) {
	var down atomic.Bool
	s := protocolServer(t)
	s.EnableHTTP2 = true
	c, dials := distant(t, s, &down)
	down.Store(true)
	together(func() {
		if _, err := c.Deposit(t.Context(), "ann", 1); !errors.Is(err, ErrNotApplied) {
			t.Errorf("a call that found no connection got %v", err)
		}
	})
	down.Store(false)
	failed := dials.Swap(0)
	together(func() { protocolOf(t, c) })
	if failed > burst/4 || dials.Load() != 1 {
		t.Errorf("%d calls made %d dials that failed, and then %d", burst, failed, dials.Load())
	}
}

func TestCallsInHTTP1DoNotWaitForEachOther(t *testing.T) {
	var arrived sync.WaitGroup
	arrived.Add(burst)
	s, all := protocolServer(t), make(chan struct{})
	go func() { arrived.Wait(); close(all) }()
	s.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		arrived.Done()
		select {
		case <-all:
			_, _ = io.WriteString(w, "{}")
		case <-t.Context().Done():
		}
	})
	c, _ := distant(t, s, new(atomic.Bool))
	together(func() { protocolOf(t, c) }) // One after another, their dials would outlast an attempt.
}

func TestAKeyIsSentWithoutTheBlanksAtItsEnds(t *testing.T) {
	s := protocolServer(t)
	s.EnableHTTP2 = true
	s.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if got := r.Header.Get("Idempotency-Key"); got != "order 7" {
			t.Errorf("the key came as %q", got)
		}
		_, _ = io.WriteString(w, "{}")
	})
	c, _ := distant(t, s, new(atomic.Bool))
	if _, err := c.Deposit(t.Context(), "ann", 1, WithKey(" order 7  ")); err != nil {
		t.Error(err)
	}
}
