package drill

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"

	"github.com/ferrowise/cellgate/internal/load"
)

// balancer stands for what lies between callers and gateways in production: it
// follows /readyz, and holds the token. Any failure of a request is passed on.
type balancer struct {
	token    atomic.Pointer[string]
	backends []*backend
}

type backend struct {
	url   *url.URL
	ready atomic.Bool
}

// balance starts a balancer with one front for each gateway, and returns those.
func (r *run) balance(direct load.Target) load.Target {
	r.front = new(balancer)
	r.front.token.Store(&direct.Token)
	ctx, stop := context.WithCancel(r.ctx)
	var watchers sync.WaitGroup
	r.atEnd(watchers.Wait)
	r.atEnd(stop)
	fronts := load.Target{Token: direct.Token}
	for i, g := range direct.Gateways {
		address, err := url.Parse(g.URL)
		r.must(err)
		b := &backend{url: address}
		b.ready.Store(true)
		r.front.backends = append(r.front.backends, b)
		watchers.Go(func() {
			for load.Sleep(ctx, pollEvery) {
				b.ready.Store(r.call(http.MethodGet, g.URL+"/readyz", "", "").ok())
			}
		})
		server := httptest.NewServer(&httputil.ReverseProxy{
			Rewrite:   func(request *httputil.ProxyRequest) { r.front.route(i, request) },
			Transport: r.http.Transport,
			ErrorLog:  log.New(io.Discard, "", 0), // The record has each failure.
		})
		r.atEnd(server.Close)
		fronts.Gateways = append(fronts.Gateways, load.Gateway{URL: server.URL, Site: g.Site})
	}
	return fronts
}

// route prefers a front's own gateway, and then the next that is ready.
func (b *balancer) route(own int, request *httputil.ProxyRequest) {
	chosen := b.backends[own]
	for i := 1; i <= len(b.backends) && !chosen.ready.Load(); i++ {
		chosen = b.backends[(own+i)%len(b.backends)]
	}
	request.SetURL(chosen.url)
	request.Out.Header.Set("Authorization", "Bearer "+*b.token.Load())
}
