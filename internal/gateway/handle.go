package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
)

// exchange is one request on its way to its answer.
type exchange struct {
	// began is when its reading did. Its time-out counts from arrived, which is earlier if it lay unread.
	began, arrived time.Time
	// parsed is borrowed while the request is read, and hasHeader says how far that is.
	parsed    *fasthttp.Request
	hasHeader bool
	// large says that it counts among the large requests.
	large bool
	// head says that the answer has no body, and last that the connection then closes.
	head, last, oldHTTP bool
	// endpoint is nil if the request fits none.
	endpoint *endpoint
	// failure is what to answer if the gateway itself fails.
	failure *problem
	made    *answer
	// sentAhead is how many bytes of the answer have gone as a probe.
	sentAhead int
	// request is what it asks of a cell, if anything, and items the most that the result may list.
	request route.Request
	items   int
	// awaits is its Command.Await, and wait is set once it waits for that.
	awaits []byte
	wait   *wait
	// pageBytes is its part in the pageWindow.
	pageBytes int
	// These are for the log: how long the request took to arrive, who sent it, and what the dispatcher did.
	reading time.Duration
	caller  config.TokenKind
	trace   route.Trace
}

// errIncomplete is no answer: the rest of the request is still to be read.
var errIncomplete = new(problem)

// answer borrows the answer's memory, as late as it can.
func (x *exchange) answer() *answer {
	if x.made == nil {
		x.made = newAnswer()
	}
	return x.made
}

// begin takes a request of which something has come. Nearly always all of it has.
func (c *conn) begin(inTurn bool) {
	c.exchange = exchange{began: time.Now(), parsed: fasthttp.AcquireRequest(), failure: errInternal}
	c.ids.reset()
	c.BeginRequest(c.reader.Buffered())
	if p := c.safely(c.accept); p != errIncomplete {
		c.proceed(p, inTurn)
		return
	}
	c.Go(func() {
		var p *problem
		c.Patiently(func() { p = c.safely(c.accept) })
		c.reading = time.Since(c.began)
		c.proceed(p, false)
	})
}

// safely turns a panic into the refusal of one request.
func (c *conn) safely(step func() *problem) (p *problem) {
	defer node.Survive(c.gateway.log, "a request caused a panic", func() {
		// The dispatcher may yet answer, and no later request must take that for its own.
		c.made, c.last, p = nil, true, c.failure
	})
	return step()
}

// accept reads and checks a request, and keeps all that is needed of it.
func (c *conn) accept() (p *problem) {
	h := &c.parsed.Header
	err := c.read()
	if errors.Is(err, eventloop.ErrWouldBlock) {
		return errIncomplete
	}
	c.head, c.last, c.oldHTTP = h.IsHead(), err != nil || c.Surplus(), !h.IsHTTP11()
	if err != nil {
		return whyUnreadable(h.ContentLength(), err)
	}
	r := newRequest(c.gateway.api, h.RequestURI(), c.parsed.Body())
	defer r.release()
	if p := r.headers.read(h, &c.ids); p != nil {
		c.last = true
		return p
	}
	c.last = c.last || h.ConnectionClose()
	c.endpoint = c.gateway.api.find(&r.path, h.Method())
	if c.Surplus() {
		return errOverloaded.because("this gateway has too many connections")
	}
	if c.endpoint == nil {
		methods := c.gateway.api.methods(&r.path)
		if methods == "" {
			return errNoRoute
		}
		c.answer().header("Allow", methods)
		return errMethod
	}
	c.caller, p = c.gateway.authorize(h, c.endpoint.need)
	if p != nil {
		return p
	}
	c.request, c.items, p = r.parse(c.endpoint)
	c.awaits = r.command.Await
	switch {
	case p != nil:
	case !c.endpoint.needsCell():
		p = c.gateway.answerAlone(c.endpoint, c.answer())
	case r.command.Scope != "":
		_, p = c.gateway.authorize(h, newNeed(c.endpoint.token, []string{r.command.Scope}))
	}
	return p
}

// proceed answers a request that has been read, or has a home run it.
func (c *conn) proceed(p *problem, inTurn bool) {
	c.parsed.ReleaseBody(smallBodyBytes)
	fasthttp.ReleaseRequest(c.parsed)
	c.parsed = nil
	c.keepsInput()
	if p == nil && c.endpoint.Name == "readyz" && c.gateway.driver.unsure() {
		c.Go(c.respondWhenSure)
		return
	}
	if p != nil || !c.endpoint.needsCell() {
		c.respond(p)
		return
	}
	c.maybeSubmit(inTurn)
}

// respond sends the answer that has been made, or else the problem, and lets go
// of the connection.
func (c *conn) respond(p *problem) {
	c.endLarge()
	a := c.answer()
	if p != nil {
		p.write(a)
	}
	a.header(headerGatewaySite, c.gateway.self.SiteName)
	if a.status >= http.StatusServiceUnavailable && !c.gateway.ready() {
		a.header(headerReady, "false")
	}
	c.last = c.last || c.gateway.draining.Load()
	if c.last {
		a.header("Connection", "close")
	} else if c.oldHTTP {
		a.header("Connection", "keep-alive")
	}
	now := time.Now()
	c.gateway.meters.count(c.endpoint, p, c.took(now))
	c.Send(a.encode(now, !c.head)[c.sentAhead:])
	if p != nil || c.took(now) >= c.gateway.options.Slow {
		c.gateway.requests.maybeLog(now, c, a.status, p)
	}
	a.release()
	last := c.last
	c.exchange = exchange{} // An idle connection must not keep a large request alive.
	if last {
		c.Close()
	} else {
		c.Release(c.reader != nil)
	}
}

// answerAlone serves the endpoints that need no store.
func (g *gateway) answerAlone(e *endpoint, a *answer) *problem {
	switch {
	case e.Name == "cells":
		g.writeCells(a)
	case e.Name == "readyz" && !g.ready():
		return errNotReady
	default:
		a.setJSON(append(a.body, `{"status":"ok"}`...))
	}
	return nil
}

// report makes a successful answer from the dispatcher's, or returns the problem to write instead.
func (g *gateway) report(x *exchange, a *route.Answer) *problem {
	if x.wait != nil {
		return g.render(x, &x.wait.served, a.Body)
	}
	h := x.answer()
	x.trace = a.Trace
	h.numberHeader(headerCell, uint64(x.request.Cell))
	if a.Outcome == route.Served || a.Outcome == route.StaleEpoch || a.Outcome == route.UnknownEpoch {
		h.numberHeader(headerEpoch, uint64(a.Epoch))
	}
	if a.Outcome != route.Served {
		return refusals[a.Outcome]
	}
	h.header(headerSite, g.config().Topology().SiteNameOf(a.Store))
	return g.render(x, a, nil)
}

// render has the application make the answer to a request that was served.
func (g *gateway) render(x *exchange, a *route.Answer, awaited []byte) *problem {
	h := x.answer()
	r, err := x.endpoint.Render(h.body, cellgate.Reply{Command: x.request.Body, Result: a.Body, Shared: a.Merged, Await: x.awaits, Awaited: awaited})
	if err == nil {
		err = cmp.Or(checkStatus(r), checkHeaders(r.Headers))
	}
	if err != nil {
		g.log.Error("a store's result cannot be read", "store", a.Store, "error", err)
		return x.failure
	}
	if r.Provisional && x.awaits != nil && x.wait == nil {
		return errProvisional
	}
	for _, header := range r.Headers {
		h.header(header.Name, header.Value)
	}
	if r.Replayed {
		h.header(headerReplayed, "true")
	}
	if r.Problem == nil {
		h.status = cmp.Or(r.Status, http.StatusOK)
		// The answer's memory is used again, so it must not become a slice that the application keeps.
		h.setJSON(append(h.body, r.Body...))
		// HTTP gives these no body, and a client would take one for the next answer.
		x.head = x.head || h.status == http.StatusNoContent || h.status == http.StatusNotModified
	}
	h.result = bytes.Clone(r.Result)
	return (*problem)(r.Problem)
}

// checkStatus keeps from the caller a status that HTTP lacks, or that would pass a problem for a success.
func checkStatus(r cellgate.Response) error {
	status, least := cmp.Or(r.Status, http.StatusOK), http.StatusOK
	if r.Problem != nil {
		status, least = r.Problem.Status, http.StatusBadRequest
	}
	if status < least || status > 599 {
		return fmt.Errorf("the application's status, %d, must be from %d to 599", status, least)
	}
	return nil
}

func (g *gateway) writeCells(a *answer) {
	routes := g.driver.routes()
	t := g.config().Topology()
	b := append(appendText(a.body, `{"site":`, t.SiteNames[g.self.Site]), `,"cells":[`...)
	for _, r := range routes {
		b = appendText(fmt.Appendf(b, `{"cell":%d,"epoch":%d`, r.Cell, r.Epoch), `,"state":`, r.State.String())
		b = append(appendText(appendText(b, `,"home":`, t.SiteNameOf(r.Home)), `,"standby":`, t.SiteNameOf(r.Standby)), "},"...)
	}
	a.setJSON(append(bytes.TrimSuffix(b, []byte(",")), "]}"...))
}
