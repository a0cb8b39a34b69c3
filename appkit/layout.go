package appkit

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"strconv"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

// The first byte of a key in the state. A name holds no control character, so a zero byte ends it.
const (
	tableProgress    = 'c' // source cell            -> progress
	tableFingerprint = 'f' // id, 0, idempotency key -> fingerprint
	tableKey         = 'k' // id, 0, idempotency key -> outcome
	tableOldGroup    = 'o' // destination cell, mark -> oldGroup
	tableOldQueue    = 'q' // destination cell       -> oldQueue
	tableRecord      = 'r' // id, 0, name            -> the application's JSON
	tableTimer       = 't' // id, 0, name            -> timer
	// These two are Cellgate's, for events.
	tableEvents, tableEventProgress = 'z', '{'
)

// outboxTables takes 'n' too.
var outboxTables = outbox.Tables{Messages: 'm', Links: 'l', LowWater: 'g', Debts: 'd', Cursors: 'h', Earlier: 'e', Rejections: 'j'}

var schema = kv.Schema{
	AppendOnly: string([]byte{tableKey, tableFingerprint, outboxTables.Earlier}),
	Events:     &kv.Events{Index: tableEvents, Progress: tableEventProgress, Tables: string(tableRecord)},
}

func keyOf(table byte, id, name string) []byte {
	return append(append(append([]byte{table}, id...), 0), name...)
}

func oldGroupKey(to cellgate.Cell, m cellgate.Mark) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{tableOldGroup, byte(to)}, uint64(m.Epoch)), uint64(m.Position))
}

func recordRow(key, value []byte) ([]any, error) {
	if key[0] != tableRecord {
		return nil, nil
	}
	id, name, _ := bytes.Cut(key[1:], []byte{0})
	return []any{string(id), string(name), string(value)}, nil
}

// The first byte of a command.
const (
	execute byte = iota + 1
	// inquire asks only for what is recorded under the key.
	inquire
)

// The first byte of a result, which an answer follows.
const (
	// unrecorded answers a read, or a write that has left its key unused.
	unrecorded byte = iota + 1
	recorded
	replayed
	// reused says that the key is recorded for another request.
	reused
	// unmatched says that it may be. The answer is the one recorded.
	unmatched
)

// call is one run of an Op. A message is a call of a receiver.
type call struct {
	op, id string
	params []param
	// input is encoded from a struct, by the gateway or the sender.
	input []byte
	// sent is a write's body as its caller gave it. It is left out if it is refused as too long.
	sent []byte
}

// param is a part of a path, or a mark of a message.
type param struct{ name, value string }

func (c *call) param(name string) (value string, ok bool) {
	for _, p := range c.params {
		if p.name == name {
			return p.value, true
		}
	}
	return "", false
}

func (c *call) code(k *codec.Coder) {
	codec.String(k, &c.op)
	codec.String(k, &c.id)
	codec.Slice(k, &c.params, cellgate.MaxPathSegments, func(k *codec.Coder, p *param) {
		codec.String(k, &p.name)
		codec.String(k, &p.value)
	})
	codec.Bytes(k, &c.input)
}

type command struct {
	call
	key  string
	verb byte
	// fingerprint is made by the gateway. It comes with sent.
	fingerprint fingerprint
}

func (c *command) code(k *codec.Coder) {
	codec.Uint(k, &c.verb)
	c.call.code(k)
	codec.String(k, &c.key)
	codec.Bytes(k, &c.sent)
	c.fingerprint.code(k)
}

// answer is JSON, or else a problem.
type answer struct {
	body    []byte
	problem cellgate.Problem
}

func (a *answer) code(k *codec.Coder) {
	codec.Bytes(k, &a.body)
	codec.Int(k, &a.problem.Status)
	codec.String(k, &a.problem.Code)
	codec.String(k, &a.problem.Detail)
}

// asksForRetry reports whether callers take its status to mean that they should send the request again.
func (a answer) asksForRetry() bool {
	status := a.problem.Status
	return status == http.StatusRequestTimeout || status == http.StatusTooEarly || status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
}

// outcome is what became of an idempotency key.
type outcome struct {
	// request is the SHA-256 of the call.
	request []byte
	answer
}

func (o *outcome) code(k *codec.Coder) {
	codec.Bytes(k, &o.request)
	o.answer.code(k)
}

func encode(buf []byte, code func(*codec.Coder)) []byte {
	k := codec.Writer(buf)
	code(&k)
	return k.Buffer()
}

func decode(buf []byte, code func(*codec.Coder)) error {
	k := codec.Reader(buf)
	code(&k)
	return k.Done()
}

// describeCommand implements cellgate.App.Describe.
func describeCommand(body []byte) (operation, subject string) {
	var c command
	if decode(body, c.code) != nil {
		return "", ""
	}
	subject = "of " + strconv.Quote(c.id)
	if c.key != "" {
		subject += " with key " + strconv.Quote(c.key)
	}
	return c.op, subject
}
