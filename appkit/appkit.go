// Package appkit makes a cellgate.App from plain functions over JSON records. It does
// the parts that are easy to get wrong: each write runs once for its Idempotency-Key,
// and each message between cells is delivered once, in the order sent.
//
// Every path has an {id}, which picks the cell. A function reaches only the records of
// that id, and sends a message to change those of another.
package appkit

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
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
	run      func(tx *Tx, input []byte) (any, error)
}

// Read is a GET, which is answered with what run returns. It sees every write that was
// acknowledged before it began. It has no clock, and must not change or send anything.
func Read[Out any](name, path string, run func(tx *Tx) (Out, error)) Op {
	return Op{name, endpoint(name, "GET", path, cellgate.Read, nil), func(tx *Tx, _ []byte) (any, error) { return run(tx) }}
}

// Write is a POST with an Idempotency-Key, whose body is the struct In. Its first answer,
// a decline included, is kept for ever and given to every later request with that id and key.
func Write[In, Out any](name, path string, run func(tx *Tx, in In) (Out, error)) Op {
	body := func(r cellgate.Request) []byte {
		var in In
		r.JSON(&in)
		text, err := json.Marshal(in) // So equal requests are equal bytes, however they were spelt.
		if err != nil || len(text) > MaxInputBytes {
			r.Fail("the body must be at most %d bytes of JSON", MaxInputBytes)
		}
		return text
	}
	return Op{name, endpoint(name, "POST", path, cellgate.KeyedWrite, body), decoding(run)}
}

// Receive handles the messages that Tx.Send addresses to name. It cannot decline: if it
// fails, the message is tried again, and holds up later ones between the same two cells.
func Receive[In any](name string, run func(tx *Tx, in In) error) Op {
	return Op{name, nil, decoding(func(tx *Tx, in In) (any, error) { return nil, run(tx, in) })}
}

func decoding[In, Out any](run func(*Tx, In) (Out, error)) func(*Tx, []byte) (any, error) {
	return func(tx *Tx, input []byte) (any, error) {
		var in In
		if err := json.Unmarshal(input, &in); err != nil {
			return nil, err
		}
		return run(tx, in)
	}
}

// New returns the application. It panics if two Ops share a name, or a path has no {id}.
func New(name string, ops ...Op) cellgate.App {
	byName := map[string]Op{}
	app := cellgate.App{
		Name:        name,
		Open:        func(id cellgate.Cell, state kv.Reader) (cellgate.Machine, error) { return open(id, byName, state) },
		AccessHints: kv.AccessHints{Sparse: tableKey},
		Final:       func(result []byte) bool { return len(result) > 0 && result[0] != unrecorded },
		Inquiry:     func(body []byte) []byte { return append([]byte{inquire}, body[1:]...) },
		Tables:      []cellgate.Table{{Name: "records", Columns: []string{"id", "name", "value"}, Row: recordRow}},
	}
	for _, op := range ops {
		if _, taken := byName[op.name]; taken {
			panic("appkit: two operations are named " + op.name)
		}
		byName[op.name] = op
		if op.endpoint != nil {
			app.Endpoints = append(app.Endpoints, *op.endpoint)
		}
	}
	return app
}

var wildcard = regexp.MustCompile(`\{(\w+)\}`)

func endpoint(name, method, path string, kind cellgate.Kind, body func(cellgate.Request) []byte) *cellgate.Endpoint {
	var wildcards []string
	for _, match := range wildcard.FindAllStringSubmatch(path, -1) {
		wildcards = append(wildcards, match[1])
	}
	if !slices.Contains(wildcards, "id") {
		panic("appkit: " + path + " has no {id}")
	}
	parse := func(r cellgate.Request) cellgate.Command {
		c, cost := command{call: call{op: name}}, uint32(2)
		for _, w := range wildcards {
			if value := checkName(r, w, r.Path(w)); w == "id" {
				c.id = value
			} else {
				c.params = append(c.params, param{w, value})
			}
		}
		if body != nil {
			key, _ := r.Header("Idempotency-Key")
			c.key, c.input, cost = checkName(r, "the Idempotency-Key header", string(key)), body(r), 6
		}
		return cellgate.Command{Cell: cellgate.CellOf(c.id), Body: encode([]byte{execute}, c.code), Cost: cost}
	}
	return &cellgate.Endpoint{Name: name, Method: method, Path: path, Kind: kind, Parse: parse, Render: render}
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
	r := cellgate.Response{Replayed: reply.Result[0] == replayed || reply.Result[0] == recorded && reply.Shared}
	if a.problem.Status != 0 {
		r.Problem = &a.problem
	} else {
		r.Body = append(buf, a.body...)
	}
	return r, nil
}
