package gateway

import (
	"bytes"
	"errors"
	"net"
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
	*fasthttp.RequestCtx
	conn *conn
	path path
	// endpoint is nil if the request fits none.
	endpoint *endpoint
	// failure is what to answer if the gateway itself fails.
	failure *problem
}

func (g *gateway) handle(ctx *fasthttp.RequestCtx) {
	x := exchange{RequestCtx: ctx, conn: connOf(ctx), path: splitPath(ctx.URI().PathOriginal()), failure: errInternal}
	x.endpoint = x.path.find(ctx.Method())
	p := g.respondSafely(&x)
	if p != nil {
		p.write(ctx)
	}
	if g.draining.Load() {
		ctx.SetConnectionClose()
	}
	ctx.Request.ReleaseBody(smallBodyBytes)
	g.meters.count(x.endpoint, p, time.Since(ctx.Time()))
}

// respondSafely turns a panic into the refusal of one request. Every gateway
// has the same bugs, so a request that ended one could end them all.
func (g *gateway) respondSafely(x *exchange) (p *problem) {
	defer func() {
		if cause := recover(); cause != nil {
			g.log.Error("a request caused a panic", "panic", cause, "stack", string(debug.Stack()))
			x.Response.Reset()
			// The router may yet answer, and no later request must take that for its own.
			x.SetConnectionClose()
			p = x.failure
		}
	}()
	return g.respond(x)
}

// respond writes a successful answer, or returns the problem to write instead.
func (g *gateway) respond(x *exchange) *problem {
	if x.conn.surplus {
		x.SetConnectionClose()
		return errOverloaded.because("this gateway has too many connections")
	}
	if x.endpoint == nil {
		methods := x.path.methods()
		if methods == "" {
			return errNoRoute
		}
		x.Response.Header.Set("Allow", methods)
		return errMethod
	}
	if p := g.authorize(&x.Request.Header, x.endpoint.token); p != nil {
		return p
	}
	switch {
	case x.endpoint.op != 0:
		return g.forward(x)
	case x.endpoint.name == "cells":
		g.writeCells(x.RequestCtx)
	case x.endpoint.name == "readyz" && (g.draining.Load() || !g.driver.ready()):
		return errNotReady
	default:
		writeJSON(x.RequestCtx, func(b jsonText) jsonText { return b.raw(`{"status":"ok"}`) })
	}
	return nil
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
	cmd := wallet.Command{Op: x.endpoint.op}
	req, p := parse(&x.Request, &x.path, &cmd)
	if p != nil {
		return p
	}
	if req.Write {
		x.failure = errUnknown
	}
	a := g.driver.call(req, x.conn)

	h := &x.Response.Header
	setNumber(h, headerCell, uint64(req.Cell))
	if a.Outcome == route.Served || a.Outcome == route.StaleEpoch || a.Outcome == route.UnknownEpoch {
		setNumber(h, headerEpoch, uint64(a.Epoch))
	}
	if a.Outcome != route.Served {
		return refusals[a.Outcome]
	}
	h.Add(headerSite, siteOf(g.config().Topology(), a.Store))

	var result wallet.Result
	if err := result.Decode(a.Body); err != nil {
		g.log.Error("a store's result cannot be read", "store", a.Store, "error", err)
		return x.failure
	}
	result.Replayed = result.Replayed || a.Merged && recorded(result.Code)
	return writeResult(x, &cmd, &result)
}

// recorded reports whether a keyed write with this code left its result under its key.
func recorded(c wallet.Code) bool {
	return c == wallet.OK || c == wallet.InsufficientFunds || c == wallet.BalanceLimit
}

func writeResult(x *exchange, cmd *wallet.Command, r *wallet.Result) *problem {
	if r.Replayed {
		x.Response.Header.Add(headerReplayed, "true")
	}
	switch {
	case r.Code == wallet.OK:
		if r.Created {
			x.SetStatusCode(fasthttp.StatusCreated)
		}
		writeJSON(x.RequestCtx, func(b jsonText) jsonText { return renderResult(b, cmd, r) })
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

func (g *gateway) writeCells(ctx *fasthttp.RequestCtx) {
	routes := g.driver.routes()
	t := g.config().Topology()
	writeJSON(ctx, func(b jsonText) jsonText {
		b = b.text(`{"site":`, t.SiteNames[g.site]).raw(`,"cells":`)
		return list(b, routes[:], func(b jsonText, r *cell.Route) jsonText {
			return b.number(`{"cell":`, int64(r.Cell)).number(`,"epoch":`, int64(r.Epoch)).text(`,"state":`, r.State.String()).
				text(`,"home":`, siteOf(t, r.Home)).text(`,"standby":`, siteOf(t, r.Standby)).raw("}")
		}).raw("}")
	})
}

// limitBody keeps callers without a token from taking the room for large requests.
func (g *gateway) limitBody(h *fasthttp.RequestHeader) (limits fasthttp.RequestConfig) {
	const chunked = -1
	if n := h.ContentLength(); (n > smallBodyBytes || n == chunked) && g.authorize(h, anyToken) != nil {
		limits.MaxRequestBodySize = smallBodyBytes
	}
	return limits
}

// handleUnreadable answers a request that was not read to its end. The
// connection is closed afterwards.
func (g *gateway) handleUnreadable(ctx *fasthttp.RequestCtx, err error) {
	c := connOf(ctx)
	c.linger.Store(true)
	p := whyUnreadable(c, ctx.Request.Header.ContentLength(), err)
	p.write(ctx)
	g.meters.count(nil, p, 0)
}

func whyUnreadable(c *conn, bodyBytes int, err error) *problem {
	_, longHeader := errors.AsType[*fasthttp.ErrSmallBuffer](err)
	netErr, fromNet := errors.AsType[net.Error](err)
	switch {
	case c.turnedAway:
		return errOverloaded.because(errTooManyLarge.Error())
	case longHeader:
		return errLongHeader
	case fromNet && netErr.Timeout():
		return errSlow
	case !errors.Is(err, fasthttp.ErrBodyTooLarge):
		// fasthttp does not say which header is at fault, so name the one that holds callers' text.
		return invalid("the request is not valid HTTP/1.1, in which %s and other headers hold no control character: %v", headerKey, err)
	case bodyBytes > 0 && bodyBytes <= maxBodyBytes:
		// It was too large only by limitBody.
		return errUnauthorized
	default:
		return errTooLarge
	}
}
