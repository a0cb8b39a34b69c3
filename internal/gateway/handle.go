package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"go.opentelemetry.io/otel/trace"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/gateway/follow"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
)

// carrier is the protocol that a request came by, and that its answer returns by.
type carrier interface {
	// deserted reports whether the caller has hung up. Only whoever has the exchange may ask.
	deserted() bool
	// maybeSubmit passes the request on, unless it has lain unread for too long.
	maybeSubmit(inTurn bool)
	// fetch starts fetching the memory that send will need.
	fetch()
	// clogged reports whether the caller has left too much unread.
	clogged() bool
	// send passes the answer on. The exchange is then no longer its sender's.
	send(a *answer)
}

// exchange is one request on its way to its answer, and is that request's route.Caller.
type exchange struct {
	gateway *gateway
	socket  *eventloop.Conn
	// driver is that of the loop which read the request.
	driver *driver
	carrier
	// place is its place in dispatcher.owed, counted from 1, or zero. Only a step uses it.
	place int
	ids   requestIDs
	progress
}

// progress is the part of an exchange that the next request does not inherit.
type progress struct {
	// began is when its reading did. Its time-out counts from arrived, which is earlier if it lay unread.
	began, arrived time.Time
	// large says that it counts among the large requests.
	large bool
	// head says that the answer has no body, and last that the connection is to take no further request.
	head, last bool
	// endpoint is nil if the request fits none.
	endpoint *endpoint
	// failure is what to answer if the gateway itself fails.
	failure *problem
	made    *answer
	// request is what it asks of a cell, if anything, and items the most that the result may list.
	request route.Request
	items   int
	// version is the cluster's, as far as the gateway knew when it came.
	version cellgate.Version
	// namedBody replaces its Body if the cluster turns out to be at V2.
	namedBody []byte
	// who sent it, and wanted is what its command asks of that token. denial is set once the token no longer will do.
	who    identity
	wanted rights
	denial *problem
	// awaits is its Command.Await, and wait is set once it waits for that.
	awaits []byte
	wait   *wait
	// reader is set if it is for events.
	reader *follow.Reader
	// rate is its token's, or zero.
	rate int
	// pageBytes is its part in the pageWindow.
	pageBytes int
	// These are for the log: how long the request took to arrive, who sent it, and what the dispatcher did.
	reading time.Duration
	caller  config.TokenKind
	trace   route.Trace
	// span is nil unless it is sampled.
	span trace.Span
}

// answer borrows the answer's memory, as late as it can.
func (x *exchange) answer() *answer {
	if x.made == nil {
		x.made = newAnswer()
	}
	return x.made
}

// begin readies the exchange for a request.
func (x *exchange) begin(now time.Time) {
	x.progress = progress{began: now, failure: errInternal}
	x.driver = driverOf(x.socket)
	x.ids.reset()
}

// safely turns a panic into the refusal of one request.
func (x *exchange) safely(step func() *problem) (p *problem) {
	defer node.Survive(x.gateway.log, "a request caused a panic", func() {
		// The dispatcher may yet answer, and no later request must take that for its own.
		x.made, x.last, p = nil, true, x.failure
	})
	return step()
}

// accept checks a whole request, and keeps all that is needed of it. It takes no step, and so answers no other.
func (x *exchange) accept(r *request, method []byte) (p *problem) {
	g := x.gateway
	x.endpoint = g.api.find(&r.path, method)
	if x.socket.Surplus() {
		x.last = true
		return errSurplus
	}
	if x.endpoint == nil {
		methods := g.api.methods(&r.path)
		if methods == "" {
			return errNoRoute
		}
		x.answer().header("Allow", methods)
		return errMethod
	}
	x.who, x.version = g.identify(r.headers.authorization), g.version()
	who := &x.who
	x.caller, x.rate = who.kind, who.rate()
	p = who.meets(x.endpoint.need, x.began)
	if p == nil && x.endpoint.readsEvents {
		return x.acceptEvents(r)
	}
	if p == nil && x.endpoint.needsCell() {
		r.caller, p = who.callerAt(x.version)
	}
	if p != nil {
		return p
	}
	r.watch, r.firstNote = g.watch, x.driver.firstNote
	if x.version < cellgate.V2 && x.endpoint.needsCell() && x.endpoint.Kind != cellgate.Read {
		x.namedBody = r.bodyFor(cellgate.Caller{Name: string(who.kind), Tenant: r.caller.Tenant}, x.endpoint, g.config().Topology().Regions)
	}
	x.request, x.items, p = r.parse(x.endpoint, g.config().Topology().Regions)
	if x.version >= cellgate.V2 {
		x.request.AtStandby = r.command.AtStandby && !x.request.Write
		x.request.Party = msg.Party{Account: x.request.Subject, Tenant: hashOf(r.caller.Tenant)}
	}
	x.awaits, x.wanted = r.command.Await, rights{r.command.ID, r.command.Scope}
	if p == nil && x.endpoint.needsCell() {
		p = cmp.Or(who.has(x.wanted, x.endpoint, x.began), mayUse(r))
	}
	switch {
	case p != nil || !x.endpoint.needsCell():
	case !x.endpoint.Admin:
		g.sampler.maybeCount(&r.command, string(who.kind))
	case x.request.Write:
		g.noteAdminWrite(x.began, x.endpoint, r.command.Amount)
	}
	if g.spans != nil && p == nil && x.endpoint.needsCell() {
		g.spans.maybeStart(x)
	}
	return p
}

// proceed answers a request that has been read, or has a home run it.
func (x *exchange) proceed(p *problem, inTurn bool) {
	if p == nil && x.reader != nil {
		x.maybeSubmit(inTurn)
		return
	}
	if p == nil && !x.endpoint.needsCell() {
		p = x.safely(func() *problem { return x.gateway.answerAlone(x.endpoint, x.answer()) })
	}
	if p == nil && x.endpoint.Name == "readyz" && x.gateway.unsure() {
		x.socket.Go(x.respondWhenSure)
		return
	}
	switch {
	case p != nil:
		x.refuse(p)
	case !x.endpoint.needsCell():
		x.respond(nil)
	default:
		x.maybeSubmit(inTurn)
	}
}

// respond sends the answer that has been made, or else the problem.
func (x *exchange) respond(p *problem) {
	if x.made != nil && len(x.made.body) > smallBodyBytes && !x.request.Write && x.clogged() {
		x.made.release()
		x.made, p = nil, errUnread
	}
	g, a := x.gateway, x.answer()
	x.endLarge()
	if p != nil {
		p.write(a)
	}
	a.header(headerGatewaySite, g.self.SiteName)
	if p == errFull || p == errSurplus || (p == errOverloaded || a.status >= http.StatusServiceUnavailable) && (g.draining.Load() || !x.driver.Ready()) {
		a.header(headerReady, "false")
	}
	now := time.Now()
	g.meters.count(x, p, x.took(now))
	if p != nil || x.took(now) >= g.options.Slow {
		g.requests.maybeLog(now, x, a.status, p)
	}
	if x.span != nil {
		g.spans.end(now, x, a.status, p)
	}
	a.finish(now, !x.head)
	x.send(a)
	a.release()
}

// answerAlone serves the endpoints that need no store.
func (g *gateway) answerAlone(e *endpoint, a *answer) *problem {
	switch {
	case e.Name == "cells":
		a.setJSON(append(a.body, g.cellsJSON()...))
	case e.Name == "healthz" && g.watch.halted():
		return errHalted
	case e.Name == "readyz" && !g.ready():
		return errNotReady
	default:
		a.setJSON(append(a.body, `{"status":"ok"}`...))
	}
	return nil
}

// report makes a successful answer from the dispatcher's, or returns the problem to write instead.
func (g *gateway) report(x *exchange, a *route.Answer) *problem {
	// A write's own result is given whatever has become of its token. What has been read is not.
	if !x.request.Write || x.wait != nil || a.Outcome == route.Denied {
		if _, denial := x.reauthorize(); denial != nil && x.request.Write && x.wait != nil {
			a.Body = nil
		} else if denial != nil {
			return denial
		}
	}
	if x.wait != nil {
		x.wait.Hear(a.Body)
		return g.render(x, &x.wait.served)
	}
	h := x.answer()
	x.trace = a.Trace
	h.numberHeader(headerCell, uint64(x.request.Cell))
	if region := g.config().Topology().Regions.Holding(x.request.Cell).Name; region != "" {
		h.header(headerRegion, region)
	}
	if a.Outcome == route.Served || a.Outcome == route.StaleEpoch || a.Outcome == route.UnknownEpoch {
		h.numberHeader(headerEpoch, uint64(a.Epoch))
	}
	if a.Outcome != route.Served {
		return refusals[a.Outcome]
	}
	site := g.siteOf(a)
	h.header(headerSite, site)
	if a.Standby != 0 {
		site = g.config().Topology().SiteNameOf(a.Standby)
	}
	h.header(headerServedBy, site)
	return g.render(x, a)
}

func (g *gateway) siteOf(a *route.Answer) string {
	if a.SiteNumber == 0 {
		return g.config().Topology().SiteNameOf(a.Store)
	}
	return g.config().Topology().SiteName(cell.Site(a.SiteNumber - 1))
}

// render has the application make the answer to a request that was served.
func (g *gateway) render(x *exchange, a *route.Answer) *problem {
	h := x.answer()
	reply := cellgate.Reply{Command: x.request.Body, Result: a.Body, Shared: a.Shared, Await: x.awaits}
	if x.wait != nil {
		x.wait.Fill(&reply)
	}
	r, err := g.watch.callRender(x.endpoint, h.body, reply, x.driver.firstNote)
	if err == nil {
		err = cmp.Or(checkStatus(r), checkHeaders(r.Headers))
	}
	if err != nil {
		g.log.Error("a store's result cannot be read", "store", a.Store, "error", err)
		return x.failure
	}
	if x.maybeWait(a, &r) {
		return errProvisional
	}
	for _, header := range r.Headers {
		h.varyingHeader(header.Name, header.Value)
	}
	if r.Replayed {
		h.header(headerReplayed, "true")
	}
	if r.Problem == nil {
		h.status = cmp.Or(r.Status, http.StatusOK)
		// The answer's memory is used again, so it must not become a slice that the application keeps.
		h.setJSON(append(h.body, r.Body...))
		// HTTP gives these no body, and a client would take one for the next answer.
		if h.status == http.StatusNoContent || h.status == http.StatusNotModified {
			h.body = h.body[:0]
		}
	}
	if len(r.Result) > 0 {
		h.members = append([]byte(`,"result":`), r.Result...)
	}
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
