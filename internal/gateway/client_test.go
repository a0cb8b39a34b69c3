package gateway

import (
	"errors"
	"net/http/httptest"
	"net/http/httputil"
	slashed "path"
	"sync"
	"testing"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func (r *rig) goClient(t *testing.T, url string) *client.Client {
	c := must(client.New(client.Config{Gateways: []string{url}, Token: r.wallet, RetryFor: -1}))
	t.Cleanup(c.Close)
	return c
}

func wantError[T any](t *testing.T, want error) func(T, error) {
	return func(got T, err error) {
		t.Helper()
		if !errors.Is(err, want) {
			t.Errorf("got %+v and %v, want %v", got, err, want)
		}
	}
}

// The proxy decodes and cleans each path, as nginx does if proxy_pass has a path.
func TestGoClientBehindAProxyThatRewritesPaths(t *testing.T) {
	r := newRig(t, Options{})
	proxy := httptest.NewServer(&httputil.ReverseProxy{Transport: r.client.Transport, Rewrite: func(p *httputil.ProxyRequest) {
		u := p.Out.URL
		u.Scheme, u.Host, u.Path, u.RawPath = "http", r.address, slashed.Clean(u.Path), ""
	}})
	defer proxy.Close()
	c, ctx := r.goClient(t, proxy.URL), t.Context()
	must(c.Open(ctx, "bob é%"))
	must(c.Deposit(ctx, "bob é%", 5))

	wantError[client.Entry](t, client.ErrInvalidRequest)(c.Withdraw(ctx, "x/../bob é%", 5))
	for _, id := range []string{"x/../bob é%", "bob é%/entries", "../../healthz", "../cells"} {
		wantError[client.Account](t, client.ErrInvalidRequest)(c.Account(ctx, id))
	}
	for _, key := range []string{"x/../k", "../../ann/keys/k"} {
		wantError[client.KeyResult](t, client.ErrInvalidRequest)(c.Cancel(ctx, "bob é%", key))
	}
	wantError[client.KeyResult](t, client.ErrInvalidRequest)(c.LookUp(ctx, "bob é%", ".."))
	if got := must(c.Withdraw(ctx, "bob é%", 5, client.WithKey("k"))); got.Version != 2 {
		t.Errorf("got %+v", got)
	}
}

func TestGoClientLooksUpAndCancels(t *testing.T) {
	r := newRig(t, Options{})
	c, ctx := r.goClient(t, "http://"+r.address), t.Context()
	must(c.Open(ctx, "ada"))
	paid := must(c.Deposit(ctx, "ada", 5, client.WithKey("a/b"), client.IfVersion(0)))
	wantError[client.Entry](t, client.ErrPreconditionFailed)(c.Deposit(ctx, "ada", 5, client.WithKey(".."), client.IfVersion(0)))
	wantError[client.KeyResult](t, client.ErrKeyNotFound)(c.LookUp(ctx, "ada", "é"))
	for _, want := range []client.KeyResult{
		{Key: "a/b", Status: client.Applied, Entry: paid},
		{Key: "..", Status: client.Declined, Code: client.ErrPreconditionFailed},
		{Key: "é", Status: client.Cancelled},
	} {
		if cancel, lookup := must(c.Cancel(ctx, "ada", want.Key)), must(c.LookUp(ctx, "ada", want.Key)); cancel != want || lookup != want {
			t.Errorf("got %+v and %+v, want %+v", cancel, lookup, want)
		}
	}
	wantError[client.Entry](t, client.ErrKeyCancelled)(c.Deposit(ctx, "ada", 5, client.WithKey("é")))
}

func TestGoClientTakesToHTTP2WithoutTLS(t *testing.T) {
	r := newRig(t, Options{})
	c := must(client.New(client.Config{Gateways: []string{"http://" + r.address}, Token: r.wallet, RetryFor: -1}))
	defer c.Close()
	must(c.Open(t.Context(), "ada"))
	eventually(t, "it has tried HTTP/2", func() bool { return r.multiplexed.Load() == 1 })
	for range 100 {
		must(c.Deposit(t.Context(), "ada", 1))
	}
	r.move(6, cell.Isolated, false)
	var callers sync.WaitGroup
	for range 50 {
		callers.Go(func() { must(c.Deposit(t.Context(), "ada", 1)) })
	}
	r.awaitWaiting(t, 50)
	if n := r.clients.Conns(); n != 2 {
		t.Errorf("50 calls at once took %d connections", n)
	}
	r.move(9, cell.Open, false)
	callers.Wait()
}
