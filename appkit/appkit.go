// Package appkit makes a cellgate.App from plain functions over JSON records. It does
// the parts that are easy to get wrong: each write runs once for its Idempotency-Key,
// and each message between cells is delivered once, in the order sent.
//
// Every path has an {id}, which picks the cell. A function reaches only the records of
// that id, and sends a message to change those of another. A timer sends its own id a message later.
package appkit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/codec/jsonbody"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// MaxNameBytes bounds an id, any other part of a path, and an idempotency key.
	MaxNameBytes = 128
	// MaxInputBytes bounds a write's input, as JSON.
	MaxInputBytes = 64 << 10
)

// An Op is an endpoint, or the receiver of a kind of message. Its name is stored with
// idempotency keys and messages, so it must not change.
//
// Its function runs in the cell's home, one at a time. It must not wait or do any I/O, and
// keeps nothing between calls but records. It declines by returning a *cellgate.Problem.
// After that, any other error or a panic, its changes and messages are dropped.
type Op struct {
	name string
	// endpoint is nil for a receiver.
	endpoint *cellgate.Endpoint
	// params names the parts of its path, but for the id.
	params []string
	run    func(tx *Tx) (any, error)
	// fit makes a message's input one that the receiver takes, or fails. It is nil for an endpoint.
	fit func(input []byte) ([]byte, error)
	// version is that of a receiver's input, and unchecked a part of it for which one has yet to be declared.
	version   int
	unchecked reflect.Type
}

// Read is a GET, which is answered with what run returns. It sees every write that was
// acknowledged before it began. It has no wall clock, and must not change or send anything.
func Read[Out any](name, path string, run func(tx *Tx) (Out, error)) Op {
	return endpoint(name, "GET", path, cellgate.Read, nil, func(tx *Tx) (any, error) { return run(tx) })
}

// Write is a POST with an Idempotency-Key, whose body is the struct In. Its first answer,
// a decline included, is kept for ever and given to every later request with that id, tenant and key.
// That holds under any later version of the application, whatever becomes of In, but for the
// keys that release ee73f9b recorded: see "New versions" in docs/applications.md. An answer that
// asks for a retry, with the status 408, 425, 429 or from 500, is not kept.
func Write[In, Out any](name, path string, run func(tx *Tx, in In) (Out, error)) Op {
	return endpoint(name, "POST", path, cellgate.KeyedWrite, takeBody[In], decoding((*Tx).decodeBody, run))
}

// decodeBody reads a write's input into v, and drops none of it.
func (tx *Tx) decodeBody(v any) error { return jsonbody.Decode(tx.sent, v) }

// takeBody reads a write's body. One that does not fit In may repeat a request that an earlier version took, so it is not refused here.
func takeBody[In any](r cellgate.Request, c *command) {
	var body jsontext.Value
	var in, again In
	r.JSON(&body)
	if body.Format() != nil {
		return // The request has failed.
	}
	long := len(body) > MaxInputBytes
	if long {
		decodingLong.Lock()
		defer decodingLong.Unlock()
	}
	c.sent = body
	c.fingerprint.digest = c.digestAsSent()
	err := jsonbody.Decode(body, &in)
	if err == nil {
		c.input, err = json.Marshal(in)
	}
	switch {
	case long && (err != nil || len(c.input) > MaxInputBytes):
		c.complain(fmt.Sprintf("the body must be at most %d bytes of JSON", MaxInputBytes))
		c.sent = nil // Only a fingerprint can match it.
	case err != nil:
		c.complain(err.Error())
	case len(c.input) > MaxInputBytes && len(encode(nil, c.code)) > cellgate.MaxCommandBytes:
		c.complain("the body is too large for a cell, with the fields that it leaves out")
	default:
		c.fingerprint.lossy = jsonbody.Decode(c.input, &again) != nil || !reflect.DeepEqual(in, again)
	}
}

// complain makes a command an inquiry, whose input is the complaint to give if the key has no answer for it.
func (c *command) complain(text string) { c.verb, c.input = inquire, []byte(text) }

// decodingLong has bodies take turns that are within the limit only if they encode as less.
// Finding out can take hundreds of times their size in memory.
var decodingLong sync.Mutex

// Receive handles the messages that Tx.Send addresses to name. It cannot decline: if it
// fails, the message is tried again, and holds up later ones between the same two cells.
// So does a message from a later version of the application: one with a field that In lacks, or a higher Op.Version.
func Receive[In any](name string, run func(tx *Tx, in In) error) Op {
	unchecked := uncheckedPart(reflect.TypeFor[In](), map[reflect.Type]bool{})
	return Op{
		name: name, run: decoding((*Tx).decodeMessage, func(tx *Tx, in In) (any, error) { return nil, run(tx, in) }),
		fit:     func(input []byte) ([]byte, error) { return fit[In](input, unchecked != nil) },
		version: firstVersion, unchecked: unchecked,
	}
}

// During an application's upgrade, a gateway or a sender may know a field that the store's version does not.
// Running without it would do something other than was asked, so the store refuses, and the input waits.
var errOtherInput = errors.New("the input is for another version of the application")

func decoding[In, Out any](decode func(tx *Tx, v any) error, run func(*Tx, In) (Out, error)) func(*Tx) (any, error) {
	return func(tx *Tx) (any, error) {
		var in In
		if err := decode(tx, &in); err != nil {
			return nil, fmt.Errorf("%w: %s", errOtherInput, err.Error())
		}
		return run(tx, in)
	}
}

// New returns the application. It panics if two Ops share a name, a path has no {id}, or a receiver lacks an Op.Version that it needs.
func New(name string, ops ...Op) cellgate.App {
	byName := map[string]Op{}
	app := cellgate.App{
		Name: name,
		Open: func(id cellgate.Cell, state kv.Reader) (cellgate.Machine, error) {
			return open(id, byName, state)
		},
		Schema:   schema,
		Final:    func(result []byte) bool { return len(result) > 0 && result[0] != unrecorded },
		Describe: describeCommand,
		Inquiry:  func(body []byte) []byte { return append([]byte{inquire}, body[1:]...) },
		Tables:   []cellgate.Table{{Name: "records", Columns: []string{"id", "name", "value"}, Row: recordRow, Deleted: func(key []byte) ([]any, error) { return recordRow(key, nil) }}},
	}
	for _, op := range ops {
		if _, taken := byName[op.name]; taken {
			panic("appkit: two operations are named " + op.name)
		}
		if op.unchecked != nil {
			panic(fmt.Sprintf("appkit: in %v, the receiver %s could drop part of a later version's message: add .Version(1) to it, and raise that whenever the type takes more", op.unchecked, op.name))
		}
		byName[op.name] = op
		if op.endpoint != nil {
			app.Endpoints = append(app.Endpoints, *op.endpoint)
		}
	}
	return cellgate.Regional(app)
}

// takesPath reports whether a request's path has the parts that this version's has.
func (op Op) takesPath(params []param) bool {
	return slices.EqualFunc(op.params, params, func(name string, p param) bool { return name == p.name })
}

var wildcard = regexp.MustCompile(`\{(\w+)\}`)

func endpoint(name, method, path string, kind cellgate.Kind, body func(cellgate.Request, *command), run func(*Tx) (any, error)) Op {
	var wildcards []string
	for _, match := range wildcard.FindAllStringSubmatch(path, -1) {
		wildcards = append(wildcards, match[1])
	}
	if !slices.Contains(wildcards, "id") {
		panic("appkit: " + path + " has no {id}")
	}
	parse := func(r cellgate.Request) cellgate.Command {
		c, cost := command{call: call{op: name}, verb: execute}, uint32(2)
		for _, w := range wildcards {
			if value := checkName(r, w, r.Path(w)); w == "id" {
				c.id = value
			} else {
				c.params = append(c.params, param{w, value})
			}
		}
		if body != nil {
			key, _ := r.Header("Idempotency-Key")
			c.key, cost = cellgate.StoredKey(r.Caller().Tenant, checkName(r, "the Idempotency-Key header", string(key))), 6
			body(r, &c)
		}
		return cellgate.Command{Cell: cellgate.CellOf(c.id), ID: c.id, Body: encode(nil, c.code), Cost: cost, AtStandby: kind == cellgate.Read}
	}
	return Op{
		name: name, run: run, params: slices.DeleteFunc(slices.Clone(wildcards), func(w string) bool { return w == "id" }),
		endpoint: &cellgate.Endpoint{Name: name, Method: method, Path: path, Kind: kind, Parse: parse, Render: render},
	}
}

// ValidName reports whether text can be an id: 1 to MaxNameBytes of UTF-8, with no control character.
func ValidName(text string) bool {
	control := func(r rune) bool { return r < ' ' || r >= 0x7f && r <= 0x9f }
	return text != "" && len(text) <= MaxNameBytes && utf8.ValidString(text) && !bytes.ContainsFunc([]byte(text), control)
}

func checkName(r cellgate.Request, what, text string) string {
	if !ValidName(text) {
		r.Fail("%s must be 1 to %d bytes of UTF-8, with no control character", what, MaxNameBytes)
	}
	return text
}

func render(buf []byte, reply cellgate.Reply) (cellgate.Response, error) {
	var a answer
	if len(reply.Result) == 0 || decode(reply.Result[1:], a.code) != nil {
		return cellgate.Response{}, codec.ErrMalformed
	}
	var c command
	switch {
	case reply.Result[0] == unmatched:
		return renderUnmatched(a)
	case reply.Result[0] != unrecorded || a.problem.Status == 0 || decode(reply.Command, c.code) != nil:
	case c.verb == inquire:
		return cellgate.Response{Problem: cellgate.Invalid(string(c.input))}, nil // See complain.
	case a.problem == *errCommand:
		// The store has not looked for the key, so an earlier attempt may have been applied.
		return cellgate.Response{}, errCommand
	}
	r := cellgate.Response{Replayed: reply.Result[0] == replayed || reply.Result[0] == recorded && reply.Shared}
	if a.problem.Status != 0 {
		r.Problem = &a.problem
	} else {
		r.Body = append(buf, a.body...)
	}
	return r, nil
}

// renderUnmatched shows the answer that a key has, to a request that may or may not be the one that got it.
func renderUnmatched(a answer) (cellgate.Response, error) {
	result, err := json.Marshal(struct {
		Status int             `json:"status"`
		Body   json.RawMessage `json:"body,omitempty"`
		Code   string          `json:"code,omitempty"`
		Detail string          `json:"detail,omitempty"`
	}{cmp.Or(a.problem.Status, http.StatusOK), a.body, a.problem.Code, a.problem.Detail})
	return cellgate.Response{Problem: errKeyUnmatched, Result: result}, err
}
