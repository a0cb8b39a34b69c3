package gateway

import (
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec/jsonbody"
	"github.com/ferrowise/cellgate/internal/gateway/follow"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// maxQuotedBytes bounds what a detail repeats of a name that a client gave.
const maxQuotedBytes = 64

// request implements cellgate.Request, and keeps the first thing wrong with it.
// Each part is taken by the code that honours it, and whatever is left over is
// refused: a caller who sent it expects it to have an effect.
type request struct {
	endpoint *endpoint
	target   []byte
	path     path
	// These say where its Parse is to be noted.
	watch     *callWatch
	firstNote int
	// These lose each part as it is taken.
	headers headers
	text    []byte
	query   []parameter
	caller  cellgate.Caller
	// callerTaken says that the endpoint has asked for that.
	callerTaken bool

	problem *problem
	// command is what the endpoint made of it.
	command cellgate.Command
	// events is what it asks of GET /v1/events.
	events *follow.Query
	// args holds the bytes of query.
	args fasthttp.Args
}

type parameter struct{ name, value []byte }

// requests spares an allocation, which a value that is passed as an interface would need.
var requests = sync.Pool{New: func() any { return new(request) }}

func newRequest(a *api, target, body []byte) *request {
	r := requests.Get().(*request)
	r.target, r.path, r.headers.names, r.text = target, splitPath(target), a.headers, body
	return r
}

func (r *request) release() {
	r.path, r.headers, r.text, r.query, r.problem = path{}, headers{}, nil, r.query[:0], nil
	r.target, r.watch = nil, nil
	r.command, r.events, r.caller, r.callerTaken = cellgate.Command{}, nil, cellgate.Caller{}, false
	requests.Put(r)
}

// Fail implements cellgate.Request.
func (r *request) Fail(format string, args ...any) {
	if r.problem == nil {
		r.problem = invalid(format, args...)
	}
}

// parse returns what the request asks of a cell, and the most items that the result may
// list. For an endpoint that the gateway answers by itself, it only looks for a problem.
func (r *request) parse(e *endpoint, regions cellgate.Regions) (_ route.Request, items int, _ *problem) {
	r.endpoint, r.problem = e, r.headers.problem
	if r.path.fragment {
		r.Fail("the path must not have a #; in an id or a key, send it as %%23")
	}
	if e.token == "" {
		// A balancer's probe may be dressed up in any way. It asks one thing only.
		r.text = nil
	} else if len(r.path.query) > 0 {
		r.args.ParseBytes(r.path.query)
		for name, value := range r.args.All() {
			r.query = append(r.query, parameter{name, value})
		}
	}
	cmd := &r.command
	var stamp uint64
	var stamped bool
	if e.needsCell() {
		*cmd = r.watch.callParse(r, r.firstNote)
		if cmd.Check != nil {
			if err := cmd.Check(regions); err != nil {
				r.Fail("%v", err)
			}
		}
		stamp, stamped = r.numberHeader(slotEpoch)
	}
	timeout, declared := r.timeout()
	if e.readsEvents {
		r.events = parseEventQuery(r, timeout, declared)
	}
	garbled := r.keyMayBeGarbled()
	r.refuseRest()
	if r.problem != nil || !e.needsCell() {
		return route.Request{}, 0, r.problem
	}
	if max(len(cmd.Body), len(cmd.Await)) > cellgate.MaxCommandBytes {
		return route.Request{}, 0, errTooLarge.because("the request is too large for a cell")
	}
	return route.Request{
		Cell:       cmd.Cell,
		Write:      e.Kind != cellgate.Read,
		Keyed:      e.Kind == cellgate.KeyedWrite,
		OnlyRepeat: garbled && e.Kind == cellgate.KeyedWrite,
		Urgent:     cmd.Urgent,
		Subject:    hashOf(cmd.ID),
		Stamped:    stamped,
		Stamp:      cell.Epoch(stamp),
		Timeout:    timeout,
		Declared:   declared,
		Cost:       max(cmd.Cost, 1),
		Body:       cmd.Body,
	}, min(cmd.Items, pageWindowBytes), nil
}

// hashOf is zero for no name.
func hashOf(name string) uint32 {
	if name == "" {
		return 0
	}
	return max(uint32(xxhash.Sum64String(name)), 1)
}

// refuseRest refuses the parts that nothing has taken.
func (r *request) refuseRest() {
	// Some clients put a key on every request. Those that need none are safe to repeat anyway.
	r.headers.take(slotKey)
	for slot, name := range r.headers.names {
		if r.headers.present[slot] {
			r.Fail("%s is not a header of this request", name)
		}
	}
	if len(r.query) > 0 {
		r.Fail("%s is not a parameter of this request", shorten(r.query[0].name))
	}
	if len(r.text) > 0 {
		r.JSON(&struct{}{})
	}
}

// Path implements cellgate.Request.
func (r *request) Path(name string) string {
	for i, segment := range r.endpoint.segments {
		if isWildcard(segment) && segment[1:len(segment)-1] == name {
			text := r.unescape(name, r.path.segments[i])
			r.checkRepeated(name, text)
			return text
		}
	}
	panic(r.endpoint.Path + " has no {" + name + "}")
}

// checkRepeated compares an id or a key with the header that repeats it, if there is one.
// A proxy that decodes and cleans paths turns the id "x/../bob" into "bob".
func (r *request) checkRepeated(name, text string) {
	s := slotAccount
	if name == "key" {
		s = slotPathKey
	} else if name != "id" {
		return
	}
	if header, ok := r.headers.take(s); ok {
		if again, err := url.PathUnescape(string(header)); err != nil || again != text {
			r.Fail("%s is not the %s in the path: percent-encode both, and let no proxy rewrite the path", ownHeaders[s], name)
		}
	}
}

// Header implements cellgate.Request.
func (r *request) Header(name string) ([]byte, bool) {
	i := slices.Index(r.headers.names, name)
	if i < 0 {
		panic(name + " is not in App.Headers")
	}
	return r.headers.take(slot(i))
}

// Query implements cellgate.Request.
func (r *request) Query(name string) ([]byte, bool) {
	named := func(p parameter) bool { return string(p.name) == name }
	i := slices.IndexFunc(r.query, named)
	if i < 0 {
		return nil, false
	}
	value := r.query[i].value
	r.query = slices.Delete(r.query, i, i+1)
	if slices.ContainsFunc(r.query, named) {
		r.Fail("%s %s", name, onlyOnce)
	}
	return value, true
}

// QueryNumber implements cellgate.Request.
func (r *request) QueryNumber(name string) (uint64, bool) {
	text, present := r.Query(name)
	if !present {
		return 0, false
	}
	return r.number(name, text), true
}

func shorten(name []byte) string { return string(name[:min(len(name), maxQuotedBytes)]) }

func (r *request) timeout() (_ time.Duration, declared bool) {
	ms, ok := r.numberHeader(slotTimeout)
	if !ok {
		return defaultTimeout, false
	}
	if ms == 0 {
		r.Fail("%s must be at least 1", headerTimeout)
	}
	return time.Duration(min(ms, uint64(maxTimeout/time.Millisecond))) * time.Millisecond, true
}

func (r *request) numberHeader(s slot) (n uint64, present bool) {
	text, present := r.headers.take(s)
	if !present {
		return 0, false
	}
	return r.number(ownHeaders[s], text), true
}

func (r *request) number(name string, text []byte) uint64 {
	n, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		r.Fail("%s must be an integer, not negative and below 2^64", name)
	}
	return n
}

func (r *request) unescape(name string, segment []byte) string {
	text, err := url.PathUnescape(string(segment))
	if err != nil {
		r.Fail("%s has a %% that is not followed by two hexadecimal digits", name)
	}
	return text
}

// Caller implements cellgate.Request.
func (r *request) Caller() cellgate.Caller {
	r.callerTaken = true
	return r.caller
}

// HasBody implements cellgate.Request.
func (r *request) HasBody() bool { return len(r.text) > 0 }

// JSON implements cellgate.Request.
func (r *request) JSON(into any) {
	if err := jsonbody.Decode(r.text, into); err != nil {
		r.Fail("%v", err)
	}
	r.text = nil
}
