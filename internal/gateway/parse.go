package gateway

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/valyala/fasthttp"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/route"
	"github.com/ferrowise/cellgate/wallet"
)

// maxQuotedBytes bounds what a detail repeats of a name that a client gave.
const maxQuotedBytes = 64

// parser reads the parts of a request, and keeps the first thing wrong with them.
// Each part is taken by the code that honours it, and whatever is left over is
// refused: a caller who sent it expects it to have an effect.
type parser struct {
	// These lose each part as it is taken.
	headers     headers
	query, text []byte

	problem *problem
}

func (p *parser) fail(format string, args ...any) {
	if p.problem == nil {
		p.problem = invalid(format, args...)
	}
}

// parse fills in a valid command, and returns the request that carries it. For an
// endpoint that the gateway answers by itself, it only looks for a problem.
func parse(e *endpoint, path *path, h *headers, body []byte, cmd *wallet.Command) (route.Request, *problem) {
	p := parser{headers: *h, query: path.query, text: body, problem: h.problem}
	if path.fragment {
		p.fail("the path must not have a #; in an id or a key, send it as %%23")
	}
	if e.token == "" {
		// A balancer's probe may be dressed up in any way. It asks one thing only.
		p.query, p.text = nil, nil
	}
	var stamp uint64
	var stamped bool
	if cmd.Op = e.op; e.op != 0 {
		p.command(e, path, cmd)
		if err := cmd.Validate(); err != nil {
			p.fail("%v", err)
		}
		stamp, stamped = p.numberHeader(slotEpoch)
	}
	timeout := p.timeout()
	if p.refuseRest(); p.problem != nil || e.op == 0 {
		return route.Request{}, p.problem
	}
	const framingBytes = 24
	return route.Request{
		Cell:    cmd.Cell(),
		Write:   cmd.Op.Writes(),
		Keyed:   cmd.Op.Keyed(),
		Stamped: stamped,
		Stamp:   cell.Epoch(stamp),
		Timeout: timeout,
		Cost:    cmd.Cost(),
		Body:    cmd.Encode(make([]byte, 0, len(cmd.Account)+len(cmd.Key)+len(cmd.To)+framingBytes)),
	}, nil
}

func (p *parser) command(e *endpoint, path *path, cmd *wallet.Command) {
	if e.has(idSegment) {
		cmd.Account = p.name("id", path.segments[idSegment], slotAccount)
	}
	if e.has(keySegment) {
		cmd.Key = p.name("key", path.segments[keySegment], slotPathKey)
	}
	switch {
	case cmd.Op.Keyed():
		p.payment(cmd)
	case cmd.Op == wallet.OpEntries:
		p.page(cmd)
	case cmd.Op == wallet.OpImport:
		cmd.Accounts = p.openings()
	case cmd.Op == wallet.OpOpen:
		cmd.Key = strconv.FormatUint(rand.Uint64(), 36)
	}
}

// refuseRest refuses the parts that nothing has taken.
func (p *parser) refuseRest() {
	// Some clients put a key on every request. Those that move no money are safe to repeat anyway.
	p.headers.take(slotKey)
	for slot, name := range slotNames {
		if p.headers.present[slot] {
			p.fail("%s is not a header of this request", name)
		}
	}
	if len(p.query) > 0 {
		p.parameters()
	}
	if len(p.text) > 0 {
		p.body(&struct{}{})
	}
}

// name reads an id or a key from the path. A proxy that decodes and cleans paths
// turns the id "x/../bob" into "bob", so a caller may repeat it in a header.
func (p *parser) name(what string, segment []byte, repeat slot) string {
	name := p.unescape(what, segment)
	if again, ok := p.headers.take(repeat); ok && !bytes.Equal(again, segment) && p.unescape(slotNames[repeat], again) != name {
		p.fail("%s is not the %s in the path: percent-encode both, and let no proxy rewrite the path", slotNames[repeat], what)
	}
	return name
}

func (p *parser) payment(cmd *wallet.Command) {
	key, ok := p.headers.take(slotKey)
	if !ok {
		p.fail("the %s header is required", headerKey)
	}
	cmd.Key, cmd.IfVersion = string(key), p.ifMatch()
	// An absent or null field stays zero, which Command.Validate refuses by name.
	if cmd.Op == wallet.OpTransfer {
		var body struct {
			To     string `json:"to"`
			Amount int64  `json:"amount"`
		}
		p.body(&body)
		cmd.To, cmd.Amount = body.To, body.Amount
		return
	}
	var body struct {
		Amount int64 `json:"amount"`
	}
	p.body(&body)
	cmd.Amount = body.Amount
}

// ifMatch reads the version that a payment insists on, with or without the quotes
// of an entity tag. "*" asks only that the account exist, as every payment does.
func (p *parser) ifMatch() *uint64 {
	tag, ok := p.headers.take(slotIfMatch)
	if !ok || string(tag) == "*" {
		return nil
	}
	if n := len(tag); n > 1 && tag[0] == '"' && tag[n-1] == '"' {
		tag = tag[1 : n-1]
	}
	version, err := strconv.ParseUint(string(tag), 10, 64)
	if err != nil {
		p.fail(`%s must be one version of the account, such as "7"`, headerIfMatch)
	}
	return &version
}

func (p *parser) page(cmd *wallet.Command) {
	limit, before := parameter{name: "limit"}, parameter{name: "before"}
	p.parameters(&limit, &before)
	cmd.Limit = wallet.DefaultPage
	if limit.present {
		cmd.Limit = int(min(limit.value, math.MaxInt32))
	}
	if before.present {
		cmd.Before = max(before.value, 1)
	}
}

// parameter is a number in the query.
type parameter struct {
	name    string
	value   uint64
	present bool
}

// parameters takes the whole query, which may have only the known names, once each.
func (p *parser) parameters(known ...*parameter) {
	query := fasthttp.AcquireArgs()
	defer fasthttp.ReleaseArgs(query)
	query.ParseBytes(p.query)
	p.query = nil
	for name, value := range query.All() {
		switch i := slices.IndexFunc(known, func(k *parameter) bool { return k.name == string(name) }); {
		case i < 0:
			p.fail("%s is not a parameter of this request", shorten(name))
		case known[i].present:
			p.fail("%s must be given only once", shorten(name))
		default:
			known[i].value, known[i].present = p.number(known[i].name, value), true
		}
	}
}

func shorten(name []byte) string { return string(name[:min(len(name), maxQuotedBytes)]) }

func (p *parser) openings() []wallet.Opening {
	var body struct {
		Accounts importRows `json:"accounts"`
	}
	p.body(&body)
	openings := make([]wallet.Opening, len(body.Accounts))
	for i, row := range body.Accounts {
		if row.Balance == nil {
			p.fail("accounts/%d/balance is required", i)
			return nil
		}
		openings[i] = wallet.Opening{ID: row.ID, Balance: *row.Balance}
	}
	return openings
}

type importRows []struct {
	ID      string `json:"id"`
	Balance *int64 `json:"balance"`
}

func (p *parser) timeout() time.Duration {
	ms, ok := p.numberHeader(slotTimeout)
	if !ok {
		return defaultTimeout
	}
	if ms == 0 {
		p.fail("%s must be at least 1", headerTimeout)
	}
	return time.Duration(min(ms, uint64(maxTimeout/time.Millisecond))) * time.Millisecond
}

func (p *parser) numberHeader(s slot) (n uint64, present bool) {
	text, present := p.headers.take(s)
	if !present {
		return 0, false
	}
	return p.number(slotNames[s], text), true
}

func (p *parser) number(name string, text []byte) uint64 {
	n, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		p.fail("%s must be an integer, not negative and below 2^64", name)
	}
	return n
}

func (p *parser) unescape(name string, segment []byte) string {
	text, err := url.PathUnescape(string(segment))
	if err != nil {
		p.fail("%s has a %% that is not followed by two hexadecimal digits", name)
	}
	return text
}

var strictJSON = json.RejectUnknownMembers(true)

// body takes one JSON object. The library refuses repeated names, invalid
// UTF-8, trailing data, and a fraction or an exponent where an integer belongs.
func (p *parser) body(into any) {
	text := p.text
	p.text = nil
	if !bytes.HasPrefix(bytes.TrimLeft(text, " \t\r\n"), []byte("{")) {
		p.fail("body must be a JSON object%s", fieldsOf(into))
		return
	}
	err := json.Unmarshal(text, into, strictJSON)
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		p.fail("%s is not valid JSON at byte %d: %v", fieldName(syntax.JSONPointer), syntax.ByteOffset, syntax.Err)
	} else if meaning, ok := errors.AsType[*json.SemanticError](err); ok {
		p.fail("%s %s", fieldName(meaning.JSONPointer), complaint(meaning))
	} else if err != nil {
		p.fail("body is not valid JSON")
	}
}

// fieldsOf names the fields of the struct that body points to.
func fieldsOf(body any) (names string) {
	joint := " with "
	for field := range reflect.TypeOf(body).Elem().Fields() {
		names += joint + field.Tag.Get("json")
		joint = " and "
	}
	return names
}

func fieldName(at jsontext.Pointer) string {
	if len(at) <= len("/") {
		return "body"
	}
	return string(at[1:min(len(at), maxQuotedBytes)])
}

func complaint(err *json.SemanticError) string {
	switch {
	case errors.Is(err, json.ErrUnknownName):
		return "is not a field of this request"
	case errors.Is(err, strconv.ErrRange):
		return "is out of range"
	case err.GoType == reflect.TypeFor[int64]():
		return "must be a JSON integer, with no quotes, fraction or exponent"
	case err.GoType == reflect.TypeFor[string]():
		return "must be a JSON string"
	default:
		return "is of the wrong JSON type"
	}
}
