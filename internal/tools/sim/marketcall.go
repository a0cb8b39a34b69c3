package sim

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/codec/jsonbody"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
	"github.com/ferrowise/cellgate/internal/tools/commerce/judge"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/service"
)

// marketCall takes a request through the wallet's own endpoint, as package gateway does. It implements route.Caller.
type marketCall struct {
	call     commerce.Call
	done     func(commerce.Call)
	gateway  *gatewayHost
	endpoint cellgate.Endpoint
	command  cellgate.Command
	timeout  time.Duration
	// served is the command's answer, once the call waits for its transfer to settle.
	served *route.Answer
	sequel route.Sequel
}

func (t *trade) send(g *gatewayHost, r commerce.Request, done func(commerce.Call)) {
	w, m := g.w, r.Message()
	c := &marketCall{call: commerce.Call{Request: r, Sent: w.now}, done: done, gateway: g, timeout: pick(w, 300*time.Millisecond, 2*time.Second, 5*time.Second)}
	if g.core == nil {
		c.end(commerce.Answer{Unsent: true})
		return
	}
	endpoints := service.App.In(w.regions).Endpoints
	c.endpoint = endpoints[slices.IndexFunc(endpoints, func(e cellgate.Endpoint) bool { return e.Method == m.Method && e.Path == m.Pattern })]
	c.command = c.endpoint.Parse(httpRequest{w, &r, m})
	if r.Op == commerce.Open {
		c.command.Body = w.withSeededNonce(c.command.Body)
	}
	t.calls = append(t.calls, c)
	kind := c.endpoint.Kind
	c.submit(route.Request{Cell: c.command.Cell, Write: kind != cellgate.Read, Keyed: kind == cellgate.KeyedWrite, Body: c.command.Body,
		AtStandby: t.Cards && c.command.AtStandby})
}

// withSeededNonce replaces the nonce that the endpoint drew, whose length would change the run.
func (w *world) withSeededNonce(open []byte) []byte {
	var c wallet.Command
	w.books.must(c.Decode(open))
	c.Key = strconv.FormatUint(w.rand.Uint64(), 36)
	return c.Encode(nil)
}

func (c *marketCall) submit(r route.Request) {
	g := c.gateway
	r.Timeout = c.timeout
	g.later(0, func() { g.core.Submit(g.clock(), r, c) })
}

func (*marketCall) Gone() bool { return false }

func (c *marketCall) Answer(a route.Answer) {
	switch {
	case c.served != nil:
		c.sequel.Hear(a.Body)
		c.render(*c.served)
	case a.Outcome == route.Served:
		c.render(a)
	case a.Outcome == route.Unknown:
		c.end(commerce.Answer{Status: http.StatusGatewayTimeout})
	default:
		c.end(commerce.Answer{Status: http.StatusServiceUnavailable, Code: client.ErrCellUnavailable})
	}
}

func (c *marketCall) render(a route.Answer) {
	reply := cellgate.Reply{Command: c.command.Body, Result: a.Body, Shared: a.Shared, Await: c.command.Await}
	c.sequel.Fill(&reply)
	r, err := c.endpoint.Render(nil, reply)
	if err != nil {
		c.gateway.w.fail(string(judge.WellFormed), "%s has no answer: %v", &c.call.Request, err)
	}
	if c.sequel.Follow(&r, c.command.Cell, c.command.Await, c.gateway.w.regions) {
		c.served = &a
		c.submit(c.sequel.Query)
		return
	}
	answer := commerce.Answer{Status: cmp.Or(r.Status, http.StatusOK), Text: string(r.Body), Epoch: uint64(a.Epoch)}
	if r.Problem != nil {
		answer.Status, answer.Code, answer.Text = r.Problem.Status, client.Code(r.Problem.Code), ""
	}
	for _, h := range r.Headers {
		if h.Name == "Cellgate-Transfer" {
			answer.Transfer = client.Status(h.Value)
		}
	}
	c.end(answer)
}

func (c *marketCall) end(answer commerce.Answer) {
	w := c.gateway.w
	w.trade.calls = slices.DeleteFunc(w.trade.calls, func(other *marketCall) bool { return other == c })
	c.call.Answer, c.call.Received = answer, w.now
	if w.trace.Messages {
		w.logf("%s answers %s, sent at %v: %+v", c.gateway.Name, &c.call.Request, c.call.Sent, answer)
	}
	c.done(c.call)
}

// httpRequest implements cellgate.Request.
type httpRequest struct {
	w       *world
	request *commerce.Request
	message commerce.Message
}

func (r httpRequest) Path(name string) string { return r.request.Name(name) }

func (r httpRequest) Query(name string) ([]byte, bool) {
	return []byte(r.message.Query.Get(name)), r.message.Query.Has(name)
}

func (r httpRequest) QueryNumber(name string) (uint64, bool) {
	n, err := strconv.ParseUint(r.message.Query.Get(name), 10, 64)
	return n, err == nil
}

func (r httpRequest) Header(name string) ([]byte, bool) {
	value := r.message.Header.Get(name)
	return []byte(value), value != ""
}

func (r httpRequest) Caller() cellgate.Caller { return cellgate.Caller{Name: "wallet"} }

func (r httpRequest) HasBody() bool { return len(r.message.Body) > 0 }

func (r httpRequest) JSON(into any) {
	if err := jsonbody.Decode(r.message.Body, into); err != nil {
		r.Fail("%v", err)
	}
}

func (r httpRequest) Fail(format string, args ...any) {
	r.w.fail(string(judge.WellFormed), "%s is valid, and gets 400: "+format, append([]any{r.request}, args...)...)
}
