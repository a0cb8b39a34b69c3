package gateway

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"net/url"
	"reflect"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/valyala/fasthttp"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/route"
	"github.com/ferrowise/cellgate/internal/wallet"
)

// The API's own headers.
const (
	headerKey      = "Idempotency-Key"
	headerReplayed = "Idempotent-Replayed"
	headerTimeout  = "Cellgate-Timeout-Ms"
	headerEpoch    = "Cellgate-Epoch"
	headerCell     = "Cellgate-Cell"
	headerSite     = "Cellgate-Site"
)

// maxQuotedBytes bounds what a detail repeats of a client's field name.
const maxQuotedBytes = 64

// parser reads the parts of a request, and keeps the first thing wrong with them.
type parser struct {
	req     *fasthttp.Request
	problem *problem
}

func (p *parser) fail(format string, args ...any) {
	if p.problem == nil {
		p.problem = invalid(format, args...)
	}
}

// parse fills in a valid command, and returns the request that carries it.
func parse(req *fasthttp.Request, path *path, cmd *wallet.Command) (route.Request, *problem) {
	p := parser{req: req}
	p.command(path, cmd)
	if err := cmd.Validate(); err != nil {
		p.fail("%v", err)
	}
	stamp, stamped := p.number(headerEpoch, req.Header.PeekAll(headerEpoch))
	timeout := p.timeout()
	if p.problem != nil {
		return route.Request{}, p.problem
	}
	const framingBytes = 24
	return route.Request{
		Cell:    cmd.Cell(),
		Write:   cmd.Op.Writes(),
		Keyed:   keyed(cmd.Op),
		Stamped: stamped,
		Stamp:   cell.Epoch(stamp),
		Timeout: timeout,
		Body:    cmd.Encode(make([]byte, 0, len(cmd.Account)+len(cmd.Key)+len(cmd.To)+framingBytes)),
	}, nil
}

func keyed(op wallet.Op) bool {
	return op == wallet.OpDeposit || op == wallet.OpWithdraw || op == wallet.OpTransfer
}

func (p *parser) command(path *path, cmd *wallet.Command) {
	if cmd.Op == wallet.OpImport {
		cmd.Accounts = p.openings()
		return
	}
	cmd.Account = p.unescape("id", path.segments[idSegment])
	switch {
	case keyed(cmd.Op):
		p.payment(cmd)
	case cmd.Op == wallet.OpEntries:
		p.page(path.query, cmd)
	case cmd.Op == wallet.OpTransferStatus:
		cmd.Key = p.unescape("key", path.segments[keySegment])
	case cmd.Op == wallet.OpOpen:
		// A balance sent here must not be taken for one that was granted.
		if len(p.req.Body()) > 0 {
			p.body(&struct{}{})
		}
		cmd.Key = strconv.FormatUint(rand.Uint64(), 36)
	}
}

func (p *parser) payment(cmd *wallet.Command) {
	key, ok := p.single(headerKey, p.req.Header.PeekAll(headerKey))
	if !ok {
		p.fail("the %s header is required", headerKey)
	}
	cmd.Key = string(key)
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

func (p *parser) page(rawQuery []byte, cmd *wallet.Command) {
	query := fasthttp.AcquireArgs()
	defer fasthttp.ReleaseArgs(query)
	query.ParseBytes(rawQuery)
	cmd.Limit = wallet.DefaultPage
	if limit, ok := p.number("limit", query.PeekMulti("limit")); ok {
		cmd.Limit = int(min(limit, math.MaxInt32))
	}
	if before, ok := p.number("before", query.PeekMulti("before")); ok {
		cmd.Before = max(before, 1)
	}
}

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
	ms, ok := p.number(headerTimeout, p.req.Header.PeekAll(headerTimeout))
	if !ok {
		return defaultTimeout
	}
	if ms == 0 {
		p.fail("%s must be at least 1", headerTimeout)
	}
	return time.Duration(min(ms, uint64(maxTimeout/time.Millisecond))) * time.Millisecond
}

// single returns the value of a header or parameter. Of two, a proxy on the way
// might have believed the other.
func (p *parser) single(name string, values [][]byte) (value []byte, present bool) {
	if len(values) == 0 {
		return nil, false
	}
	if len(values) > 1 {
		p.fail("%s must be given only once", name)
	}
	return values[0], true
}

func (p *parser) number(name string, values [][]byte) (n uint64, present bool) {
	text, present := p.single(name, values)
	if !present {
		return 0, false
	}
	n, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		p.fail("%s must be an integer, not negative and below 2^64", name)
	}
	return n, true
}

func (p *parser) unescape(name string, segment []byte) string {
	text, err := url.PathUnescape(string(segment))
	if err != nil {
		p.fail("%s has a %% that is not followed by two hexadecimal digits", name)
	}
	return text
}

var strictJSON = json.RejectUnknownMembers(true)

// body reads one JSON object. The library refuses repeated names, invalid
// UTF-8, trailing data, and a fraction or an exponent where an integer belongs.
func (p *parser) body(into any) {
	text := p.req.Body()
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
