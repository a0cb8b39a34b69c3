package appkit

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

var (
	errKeyReused = &cellgate.Problem{Status: 422, Code: "key_reused", Detail: "the Idempotency-Key was used for another request"}
	errKeyUnused = &cellgate.Problem{Status: 404, Code: "key_not_found", Detail: "the key has no result so far"}
	errFailed    = &cellgate.Problem{Status: 500, Code: "internal_error", Detail: "the application failed, and the request was not applied"}
	errCommand   = cellgate.Invalid("the gateway's command is not one of this cell's")
)

// machine implements cellgate.Machine.
type machine struct {
	id  cellgate.Cell
	ops map[string]Op
	// queues is tableQueue, as it is at the end of the log.
	queues [cellgate.Cells]queue
	// logged keeps the log to one line for each operation, as callers and cells try again.
	logged map[string]bool
}

func open(id cellgate.Cell, ops map[string]Op, state kv.Reader) (cellgate.Machine, error) {
	m := &machine{id: id, ops: ops, logged: map[string]bool{}}
	return m, m.loadQueues(state)
}

func (m *machine) newDraft(state getter, at cellgate.Stamp) *draft {
	return &draft{machine: m, state: state, at: at, values: map[string][]byte{}}
}

// admit decodes a command, and reports whether it is one of this kind, for this cell.
func (m *machine) admit(body []byte, kind cellgate.Kind) (c command, ok bool) {
	if len(body) == 0 || decode(body[1:], c.code) != nil {
		return c, false
	}
	e := m.ops[c.op].endpoint
	return c, e != nil && e.Kind == kind && ValidName(c.id) && cellgate.CellOf(c.id) == m.id
}

func result(kind byte, a answer) []byte { return encode([]byte{kind}, a.code) }

func refusal(kind byte, p *cellgate.Problem) []byte { return result(kind, answer{problem: *p}) }

// answerOf turns what draft.run returned into an answer, and says whether it was a fault of the application.
func (m *machine) answerOf(op string, body []byte, err error) (a answer, failed bool) {
	if p, declined := errors.AsType[*cellgate.Problem](err); declined && p != nil && p.Status >= 400 && p.Status <= 599 {
		return answer{problem: *p}, false
	}
	if err != nil {
		m.logFailure(op, err)
		return answer{problem: *errFailed}, true
	}
	if body == nil {
		body = []byte("null")
	}
	return answer{body: body}, false
}

func (m *machine) logFailure(op string, err error) {
	if !m.logged[op] {
		m.logged[op] = true
		slog.Error("the application failed", "cell", m.id, "operation", op, "error", err)
	}
}

func (m *machine) Query(state kv.Reader, query []byte) ([]byte, error) {
	c, ok := m.admit(query, cellgate.Read)
	if !ok {
		return refusal(unrecorded, errCommand), nil
	}
	d := m.newDraft(state, cellgate.Stamp{})
	body, err := d.run(c.call)
	a, _ := m.answerOf(c.op, body, err)
	return result(unrecorded, a), d.unreadable
}

func (m *machine) Execute(tx kv.Tx, at cellgate.Stamp, body []byte) ([]byte, error) {
	c, ok := m.admit(body, cellgate.KeyedWrite)
	if !ok {
		return refusal(unrecorded, errCommand), nil
	}
	key, request := keyOf(tableKey, c.id, c.key), sha256.Sum256(encode(nil, c.call.code))
	var o outcome
	switch used, err := read(tx, key, o.code); {
	case err != nil:
		return nil, err
	case used && bytes.Equal(o.request, request[:]):
		return result(replayed, o.answer), nil
	case body[0] == inquire:
		return refusal(unrecorded, errKeyUnused), nil
	case used:
		return refusal(reused, errKeyReused), nil
	}

	d := m.newDraft(tx, at)
	out, declined := d.run(c.call)
	a, failed := m.answerOf(c.op, out, declined)
	switch {
	case d.unreadable != nil:
		return nil, d.unreadable
	case failed:
		// The key stays unused, so that the request can succeed once the program is mended.
		return result(unrecorded, a), nil
	case declined != nil:
	case m.wouldOverfill(d.remote):
		return refusal(unrecorded, cellgate.Overloaded), nil
	default:
		d.store(tx)
		if err := m.enqueue(tx, at.Mark, d.remote); err != nil {
			return nil, err
		}
	}
	o = outcome{request[:], a}
	tx.Put(key, encode(nil, o.code))
	return result(recorded, a), nil
}

// store makes the draft's changes to records.
func (d *draft) store(tx kv.Tx) {
	for _, key := range d.changed {
		if value := d.values[key]; value == nil {
			tx.Delete([]byte(key))
		} else {
			tx.Put([]byte(key), value)
		}
	}
}

// read decodes one of the kit's own values, and reports whether there is one.
func read(state getter, key []byte, code func(*codec.Coder)) (bool, error) {
	value, err := state.Get(key)
	if err != nil || len(value) == 0 {
		return false, err
	}
	if decode(bytes.Clone(value), code) != nil {
		return false, malformed(key)
	}
	return true, nil
}

func malformed(key []byte) error {
	return fmt.Errorf("%w: the value of %q is malformed or missing", cellgate.ErrMachine, key)
}
