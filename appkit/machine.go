package appkit

import (
	"bytes"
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
	errVersion   = &cellgate.Problem{Status: 503, Code: "cell_unavailable", Detail: "the cell runs a version of the application that does not take this request, which was not applied"}
	errCommand   = cellgate.Invalid("the gateway's command is not one of this cell's")

	errKeyUnmatched = &cellgate.Problem{Status: errKeyReused.Status, Code: errKeyReused.Code, Detail: "the Idempotency-Key has a result from an earlier release. " +
		"It is another request's, or this one's if the input's fields have changed since: find out which before sending this under a new key"}
)

// machine implements cellgate.Machine.
type machine struct {
	id  cellgate.Cell
	ops map[string]Op
	// queues is tableQueue, as it is at the end of the log.
	queues [cellgate.Cells]queue
	// bulky says which queues have lately held more than a small batch.
	bulky [cellgate.Cells]bool
	// logged keeps the log to one line for each operation, as callers and cells try again.
	logged map[string]bool
}

func open(id cellgate.Cell, ops map[string]Op, state kv.Reader) (cellgate.Machine, error) {
	m := &machine{id: id, ops: ops, logged: map[string]bool{}}
	return m, m.loadQueues(state)
}

func (m *machine) newDraft(state getter, at cellgate.Stamp) *draft {
	return &draft{machine: m, state: state, at: at, values: map[string][]byte{}, read: map[string]bool{}}
}

// admit decodes a command, and reports whether it is for this cell.
func (m *machine) admit(body []byte) (c command, ok bool) {
	ok = decode(body, c.code) == nil
	return c, ok && ValidName(c.id) && cellgate.CellOf(c.id) == m.id
}

// serves reports whether this version has a call's endpoint.
func (m *machine) serves(c call, kind cellgate.Kind) bool {
	op := m.ops[c.op]
	return op.endpoint != nil && op.endpoint.Kind == kind && op.takesPath(c.params)
}

func result(kind byte, a answer) []byte { return encode([]byte{kind}, a.code) }

func refusal(kind byte, p *cellgate.Problem) []byte { return result(kind, answer{problem: *p}) }

// answerOf turns what draft.run returned into an answer, and says whether it was a fault of the application.
func (m *machine) answerOf(op string, body []byte, err error) (a answer, failed bool) {
	if p, declined := errors.AsType[*cellgate.Problem](err); declined && p != nil && p.Status >= 400 && p.Status <= 599 && len(p.Code)+len(p.Detail) <= MaxChangeBytes {
		return answer{problem: *p}, false
	}
	if errors.Is(err, errOtherInput) {
		m.logFailure(op, err)
		return answer{problem: *errVersion}, true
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
	c, ok := m.admit(query)
	if !ok {
		return refusal(unrecorded, errCommand), nil
	} else if !m.serves(c.call, cellgate.Read) {
		return refusal(unrecorded, errVersion), nil
	}
	d := m.newDraft(state, cellgate.Stamp{})
	body, err := d.run(c.call)
	a, _ := m.answerOf(c.op, body, err)
	return result(unrecorded, a), d.unreadable
}

func (m *machine) Execute(tx kv.Tx, at cellgate.Stamp, body []byte) ([]byte, error) {
	c, ok := m.admit(body)
	if !ok {
		return refusal(unrecorded, errCommand), nil
	}
	var o outcome
	var repeat, sure bool
	used, err := read(tx, keyOf(tableKey, c.id, c.key), o.code)
	if used {
		repeat, sure, err = c.repeats(tx, o, m.ops[c.op])
	}
	switch {
	case err != nil:
		return nil, err
	case repeat:
		return result(replayed, o.answer), nil
	case c.verb == inquire && used && !sure:
		return refusal(unrecorded, errKeyUnmatched), nil
	case c.verb == inquire:
		return refusal(unrecorded, errKeyUnused), nil
	case used && !sure:
		return refusal(reused, errKeyUnmatched), nil
	case used:
		return refusal(reused, errKeyReused), nil
	case !m.serves(c.call, cellgate.KeyedWrite):
		return refusal(unrecorded, errVersion), nil
	}
	return m.newEntry(tx, at).write(c)
}

// write runs a command whose key is unused.
func (e *entry) write(c command) ([]byte, error) {
	d := e.newDraft(e, e.at)
	out, declined := d.run(c.call)
	a, failed := e.answerOf(c.op, out, declined)
	switch {
	case d.unreadable != nil:
		return nil, d.unreadable
	case failed:
		// The key stays unused, so that the request can succeed once the program is mended.
		return result(unrecorded, a), nil
	case declined != nil:
	case e.wouldOverfill(d.messages) || !e.keep(d):
		return refusal(unrecorded, cellgate.Overloaded), d.unreadable
	}
	o := outcome{c.digest(), a}
	e.Put(keyOf(tableKey, c.id, c.key), encode(nil, o.code))
	e.Put(keyOf(tableFingerprint, c.id, c.key), encode(nil, c.fingerprint.code))
	return result(recorded, a), e.enqueue()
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
