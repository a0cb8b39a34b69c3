package gateway

import (
	"bytes"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/config"
	"github.com/ferrowise/cellgate/internal/route"
	"github.com/ferrowise/cellgate/internal/wallet"
)

// exchange is one request on its way to its answer.
type exchange struct {
	conn *conn
	// endpoint is nil if the request fits none.
	endpoint *endpoint
	// command and request are what it asks of a cell, if anything.
	command wallet.Command
	request route.Request
	// head says that the answer has no body, and last that the connection then
	// closes. farewell says that the client asked for that, and has sent all it will.
	head, last, farewell, oldHTTP bool
	// failure is what to answer if the gateway itself fails.
	failure *problem
	made    *answer
}

// answer borrows the answer's memory, as late as it can.
func (x *exchange) answer() *answer {
	if x.made == nil {
		x.made = newAnswer()
	}
	return x.made
}

// handle reads and answers one request, and reports whether another may follow.
func (g *gateway) handle(c *conn, began time.Time) bool {
	x := exchange{conn: c, failure: errInternal}
	p := g.respondSafely(&x)
	c.endLarge()
	a := x.answer()
	defer a.release()
	if p != nil {
		p.write(a)
	}
	if x.last = x.last || x.farewell || g.draining.Load(); x.last {
		c.linger = !x.farewell
		a.header("Connection", "close")
	} else if x.oldHTTP {
		a.header("Connection", "keep-alive")
	}
	now := time.Now()
	g.meters.count(x.endpoint, p, now.Sub(began))
	return c.send(now, a.encode(now, !x.head)) == nil && !x.last
}

// respondSafely turns a panic into the refusal of one request. Every gateway
// has the same bugs, so a request that ended one could end them all.
func (g *gateway) respondSafely(x *exchange) (p *problem) {
	defer func() {
		if cause := recover(); cause != nil {
			g.log.Error("a request caused a panic", "panic", cause, "stack", string(debug.Stack()))
			// The router may yet answer, and no later request must take that for its own.
			x.made, x.last, p = nil, true, x.failure
		}
	}()
	return g.respond(x)
}

// respond makes a successful answer, or returns the problem to write instead.
func (g *gateway) respond(x *exchange) *problem {
	if p := g.accept(x); p != nil {
		return p
	}
	switch {
	case x.endpoint.op != 0:
		return g.forward(x)
	case x.endpoint.name == "cells":
		g.writeCells(x.answer())
	case x.endpoint.name == "readyz" && (g.draining.Load() || !g.driver.ready()):
		return errNotReady
	default:
		x.answer().setJSON(x.answer().body.raw(`{"status":"ok"}`))
	}
	return nil
}

// accept reads and checks a request, and keeps in x all that is needed of it.
func (g *gateway) accept(x *exchange) (p *problem) {
	req := fasthttp.AcquireRequest()
	defer fasthttp.ReleaseRequest(req)
	defer req.ReleaseBody(smallBodyBytes)
	h := &req.Header
	err := g.read(x.conn, req)
	x.head, x.last, x.oldHTTP = h.IsHead(), err != nil || x.conn.surplus, !h.IsHTTP11()
	if err != nil {
		return whyUnreadable(h.ContentLength(), err)
	}
	x.farewell = h.ConnectionClose()
	path := splitPath(h.RequestURI())
	if x.endpoint = path.find(h.Method()); x.conn.surplus {
		return errOverloaded.because("this gateway has too many connections")
	}
	if x.endpoint == nil {
		methods := path.methods()
		if methods == "" {
			return errNoRoute
		}
		x.answer().header("Allow", methods)
		return errMethod
	}
	if p := g.authorize(h, x.endpoint.token); p != nil || x.endpoint.op == 0 {
		return p
	}
	x.command.Op = x.endpoint.op
	x.request, p = parse(req, &path, &x.command)
	return p
}

func (g *gateway) authorize(h *fasthttp.RequestHeader, need config.TokenKind) *problem {
	if need == "" {
		return nil
	}
	scheme, token, _ := bytes.Cut(h.Peek("Authorization"), []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) {
		return errUnauthorized
	}
	token = bytes.TrimLeft(token, " ")
	cluster := g.config()
	for _, kind := range [...]config.TokenKind{config.WalletToken, config.AdminToken} {
		switch {
		case !cluster.Accepts(kind, token):
		case need == kind || need == anyToken:
			return nil
		default:
			return errForbidden
		}
	}
	return errUnauthorized
}

// forward has a home run the request.
func (g *gateway) forward(x *exchange) *problem {
	if x.request.Write {
		x.failure = errUnknown
	}
	a := g.driver.call(x.request, x.conn)

	h := x.answer()
	h.numberHeader(headerCell, uint64(x.request.Cell))
	if a.Outcome == route.Served || a.Outcome == route.StaleEpoch || a.Outcome == route.UnknownEpoch {
		h.numberHeader(headerEpoch, uint64(a.Epoch))
	}
	if a.Outcome != route.Served {
		return refusals[a.Outcome]
	}
	h.header(headerSite, siteOf(g.config().Topology(), a.Store))

	var result wallet.Result
	if err := result.Decode(a.Body); err != nil {
		g.log.Error("a store's result cannot be read", "store", a.Store, "error", err)
		return x.failure
	}
	result.Replayed = result.Replayed || a.Merged && recorded(result.Code)
	return writeResult(x, &result)
}

// recorded reports whether a keyed write with this code left its result under its key.
func recorded(c wallet.Code) bool {
	return c == wallet.OK || c == wallet.InsufficientFunds || c == wallet.BalanceLimit
}

func writeResult(x *exchange, r *wallet.Result) *problem {
	a := x.answer()
	if r.Replayed {
		a.header(headerReplayed, "true")
	}
	switch {
	case r.Code == wallet.OK:
		if r.Created {
			a.status = http.StatusCreated
		}
		a.setJSON(renderResult(a.body, &x.command, r))
		return nil
	case r.Code == wallet.Invalid:
		return errInvalid.because(r.Detail)
	case declines[r.Code] != nil:
		return declines[r.Code]
	default:
		return x.failure
	}
}

// siteOf names a store's site, or returns "" for a store that is not listed.
func siteOf(t *cell.Topology, store cell.NodeID) string {
	if n, ok := t.Node(store); ok {
		return t.SiteNames[n.Site]
	}
	return ""
}

func (g *gateway) writeCells(a *answer) {
	routes := g.driver.routes()
	t := g.config().Topology()
	b := a.body.text(`{"site":`, t.SiteNames[g.site]).raw(`,"cells":`)
	a.setJSON(list(b, routes[:], func(b jsonText, r *cell.Route) jsonText {
		return b.number(`{"cell":`, int64(r.Cell)).number(`,"epoch":`, int64(r.Epoch)).text(`,"state":`, r.State.String()).
			text(`,"home":`, siteOf(t, r.Home)).text(`,"standby":`, siteOf(t, r.Standby)).raw("}")
	}).raw("}"))
}
