package demo

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/controller/web"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

const pageTimeout = 10 * time.Second

// page serves the members' web page, with buttons that cut and heal the lab. They
// are here and not in a member, so that no real cluster can have them.
type page struct {
	lab *lab.Lab
	cfg *config.Cluster
	// address includes the admin token, which dies with the lab.
	address string
	// free says that the buttons work. Until then a cut would spoil the check.
	free atomic.Bool

	server  http.Server
	serving sync.WaitGroup
}

func servePage(ctx context.Context, l *lab.Lab) (*page, error) {
	cfg, err := l.Config()
	if err != nil {
		return nil, err
	}
	token, err := cfg.Token(config.AdminToken)
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &page{lab: l, cfg: cfg, address: "http://" + listener.Addr().String() + "/#token=" + url.QueryEscape(token)}
	mux := http.NewServeMux()
	web.Mount(mux)
	mux.Handle("GET /v1/members", p.guard(p.members))
	mux.Handle("POST /v1/demo/cut/{site}", p.button(func(r *http.Request) error { return l.Cut(r.PathValue("site")) }))
	mux.Handle("POST /v1/demo/heal", p.button(func(*http.Request) error { return l.Heal() }))
	p.server.Handler, p.server.ReadTimeout = mux, pageTimeout
	p.serving.Go(func() { _ = p.server.Serve(listener) }) // It ends at close.
	return p, nil
}

// close waits for a button that is being pressed, which writes in the lab's folder.
func (p *page) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, _ = p.server.Shutdown(ctx), p.server.Close()
	p.serving.Wait()
}

func (p *page) guard(answer func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !p.cfg.AcceptsHeader(config.AdminToken, r.Header.Get("Authorization")) {
			http.Error(w, "this call needs the admin token", http.StatusUnauthorized)
		} else if v, err := answer(r); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		} else {
			_ = json.NewEncoder(w).Encode(v) // The browser may have gone.
		}
	}
}

func (p *page) members(*http.Request) (any, error) {
	controls := "scripted"
	if p.free.Load() {
		controls = "free"
	}
	return struct {
		admin.Members
		Controls string `json:"controls"`
	}{admin.MembersOf(p.cfg, p.lab.ConfigPath()), controls}, nil
}

func (p *page) button(press func(*http.Request) error) http.HandlerFunc {
	return p.guard(func(r *http.Request) (any, error) {
		if !p.free.Load() {
			return nil, errors.New("the demo has the controls")
		}
		return struct{}{}, press(r)
	})
}
