package gateway

import (
	"bytes"
	"net/http"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node/config"
)

// An endpoint is one of the application's, or one with no Kind, which the gateway answers by itself.
type endpoint struct {
	cellgate.Endpoint
	// segments is Path split at its slashes.
	segments []string
	need
	// index is its place in api.endpoints.
	index int
	// readsEvents marks GET /v1/events, which asks many cells.
	readsEvents bool
}

func (e *endpoint) needsCell() bool { return e.Kind != 0 }

// maxSegments is one more than in the longest path, so that a longer one matches none.
const maxSegments = cellgate.MaxPathSegments + 2

// api is all that a gateway serves.
type api struct {
	endpoints []endpoint
	// headers names the slots of type headers.
	headers []string
}

func newAPI(app cellgate.App) *api {
	a := &api{headers: slices.Concat(ownHeaders[:], app.Headers)}
	add := func(e cellgate.Endpoint, token config.TokenKind) {
		a.endpoints = append(a.endpoints, endpoint{e, strings.Split(e.Path, "/"), newNeed(token, e.Scopes), len(a.endpoints), false})
	}
	for _, e := range app.Endpoints {
		if e.Admin {
			add(e, config.AdminToken)
		} else {
			add(e, config.WalletToken)
		}
	}
	if app.Schema.Events != nil {
		add(cellgate.Endpoint{Name: "events", Method: "GET", Path: "/v1/events", Scopes: []string{cellgate.ScopeEvents}}, config.WalletToken)
		a.endpoints[len(a.endpoints)-1].readsEvents = true
	}
	add(cellgate.Endpoint{Name: "cells", Method: "GET", Path: "/v1/cells"}, anyToken)
	add(cellgate.Endpoint{Name: "healthz", Method: "GET", Path: "/healthz"}, "")
	add(cellgate.Endpoint{Name: "readyz", Method: "GET", Path: "/readyz"}, "")
	return a
}

func isWildcard(segment string) bool { return strings.HasPrefix(segment, "{") }

// path is a request's path, split before it is decoded and never cleaned, so
// that "/", "." and ".." are ids like any other.
type path struct {
	segments [maxSegments][]byte
	n        int
	query    []byte
	// fragment says that the target has a "#", which no client should send.
	fragment bool
}

// splitPath takes a request's target, which may name a scheme and a host.
func splitPath(target []byte) (p path) {
	raw, _, fragment := bytes.Cut(target, []byte("#"))
	p.fragment = fragment
	raw, p.query, _ = bytes.Cut(raw, []byte("?"))
	if !bytes.HasPrefix(raw, []byte("/")) {
		_, raw, _ = bytes.Cut(raw, []byte("://"))
		raw = raw[max(bytes.IndexByte(raw, '/'), 0):]
	}
	for more := true; more && p.n < maxSegments; p.n++ {
		p.segments[p.n], raw, more = bytes.Cut(raw, []byte("/"))
	}
	return p
}

func (p *path) fits(e *endpoint) bool {
	if p.n != len(e.segments) {
		return false
	}
	for i, want := range e.segments {
		if want != string(p.segments[i]) && !isWildcard(want) {
			return false
		}
	}
	return true
}

// find returns the endpoint for a method on the path, or nil.
func (a *api) find(p *path, method []byte) *endpoint {
	head := string(method) == "HEAD"
	for i := range a.endpoints {
		if e := &a.endpoints[i]; (e.Method == string(method) || head && e.Method == http.MethodGet) && p.fits(e) {
			return e
		}
	}
	return nil
}

// methods lists the methods that the path has.
func (a *api) methods(p *path) string {
	var methods []string
	for i := range a.endpoints {
		if e := &a.endpoints[i]; p.fits(e) {
			methods = append(methods, e.Method)
		}
	}
	return strings.Join(methods, ", ")
}
