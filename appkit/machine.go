package appkit

import (
	"bytes"
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
	"github.com/ferrowise/cellgate/outbox"
)

var (
	errKeyReused = &cellgate.Problem{Status: 422, Code: "key_reused", Detail: "the Idempotency-Key was used for another request"}
	errKeyUnused = &cellgate.Problem{Status: 404, Code: "key_not_found", Detail: "the key has no result so far"}
	errFailed    = &cellgate.Problem{Status: 500, Code: "internal_error", Detail: "the application failed, and the request was not applied"}
	errVersion   = &cellgate.Problem{Status: 503, Code: "cell_unavailable", Detail: "the cell runs a version of the application that does not take this request, which was not applied"}
	errCommand   = cellgate.Invalid("the gateway's command is not one of this cell's")

	errKeyUnmatched = &cellgate.Problem{Status: 409, Code: "key_unmatched", Detail: "the Idempotency-Key has this result, perhaps of another request: " +
		"check whose it is before sending this one under a new key"}
)

// machine implements cellgate.TimedMachine.
type machine struct {
	id      cellgate.Cell
	regions cellgate.Regions
	ops     map[string]Op
	// rows is the state in the present call. A failure there is no fault of a function.
	rows   record.State
	outbox *outbox.Outbox
	// oldQueues is tableOldQueue, as it is at the end of the log.
	oldQueues map[cellgate.Cell]oldQueue
	// logged keeps the log to one line for each operation, as callers and cells try again.
	logged map[string]bool
}

func open(id cellgate.Cell, ops map[string]Op, state kv.Reader) (cellgate.TimedMachine, error) {
	regions, err := cellgate.RegionsOf(state)
	if err != nil {
		return nil, err
	}
	m := &machine{id: id, regions: regions, ops: ops, logged: map[string]bool{}}
	m.rows.Reading(state)
	m.outbox = outbox.Open(&outbox.Config{Tables: outboxTables, Describe: m.describeGroup}, id, &m.rows)
	m.loadOldQueues()
	return m, m.rows.Err()
}

func (m *machine) newDraft(at cellgate.Stamp) *draft {
	return &draft{machine: m, at: at, values: map[string][]byte{}, read: map[string]bool{}}
}

// load reads one of the kit's own rows, and reports whether there is one. Its bytes outlast later reads.
func (m *machine) load(key []byte, code func(*codec.Coder)) bool {
	value := m.rows.Value(key)
	return len(value) > 0 && m.rows.Decode(key, bytes.Clone(value), code)
}

// admit decodes a command, and reports whether it is for this cell.
func (m *machine) admit(body []byte) (c command, ok bool) {
	ok = decode(body, c.code) == nil
	return c, ok && ValidName(c.id) && m.regions.CellOf(c.id) == m.id
}

// serves reports whether this version has a call's endpoint.
func (m *machine) serves(c call, kind cellgate.Kind) bool {
	op := m.ops[c.op]
	return op.endpoint != nil && op.endpoint.Kind == kind && op.takesPath(c.params)
}

func result(kind byte, a answer) []byte { return encode([]byte{kind}, a.code) }

func refusal(kind byte, p *cellgate.Problem) []byte { return result(kind, answer{problem: *p}) }

// answerOf turns what draft.run returned into an answer.
func (m *machine) answerOf(op string, body []byte, err error) answer {
	if p, declined := errors.AsType[*cellgate.Problem](err); declined && p != nil && p.Status >= 400 && p.Status <= 599 && len(p.Code)+len(p.Detail) <= MaxChangeBytes {
		return answer{problem: *p}
	}
	if errors.Is(err, errOtherInput) {
		m.logFailure(op, err)
		return answer{problem: *errVersion}
	}
	if err != nil {
		m.logFailure(op, err)
		return answer{problem: *errFailed}
	}
	if body == nil {
		body = []byte("null")
	}
	return answer{body: body}
}

func (m *machine) logFailure(op string, err error) {
	if !m.logged[op] && m.rows.Err() == nil {
		m.logged[op] = true
		slog.Error("the application failed", "cell", m.id, "operation", op, "error", err)
	}
}

func (m *machine) Query(state kv.Reader, query []byte) ([]byte, error) {
	return m.QueryAt(state, 0, query)
}

func (m *machine) QueryAt(state kv.Reader, age time.Duration, query []byte) ([]byte, error) {
	return m.query(state, m.newDraft(cellgate.Stamp{Age: age}), query)
}

// QueryAtStandby leaves to the home a read of a timer, since a standby does not know the cell's age. So too
// one that its own program does not have, since the home's may.
func (m *machine) QueryAtStandby(state kv.Reader, query []byte) ([]byte, error) {
	if c, ok := m.admit(query); ok && !m.serves(c.call, cellgate.Read) {
		return nil, cellgate.ErrAskHome
	}
	d := m.newDraft(cellgate.Stamp{})
	result, err := m.query(state, d, query)
	if err == nil && d.readsAge {
		return nil, cellgate.ErrAskHome
	}
	return result, err
}

func (m *machine) query(state kv.Reader, d *draft, query []byte) ([]byte, error) {
	c, ok := m.admit(query)
	if !ok {
		return refusal(unrecorded, errCommand), nil
	} else if !m.serves(c.call, cellgate.Read) {
		return refusal(unrecorded, errVersion), nil
	}
	m.rows.Reading(state)
	body, err := d.run(c.call)
	return result(unrecorded, m.answerOf(c.op, body, err)), m.rows.Err()
}

func (m *machine) Execute(tx kv.Tx, at cellgate.Stamp, body []byte) ([]byte, error) {
	c, ok := m.admit(body)
	if !ok {
		return refusal(unrecorded, errCommand), nil
	}
	e := m.newEntry(tx, at)
	answer := e.answerWithoutRunning(&c)
	if answer != nil || m.rows.Err() != nil { // A key that is cold is not unused.
		return answer, e.finish()
	}
	return e.write(c)
}

// answerWithoutRunning returns nil if the command's key is unused, and this version can run it.
func (e *entry) answerWithoutRunning(c *command) []byte {
	o, match := e.lookUp(c)
	switch {
	case match == sameRequest:
		return result(replayed, o.answer)
	case match == unknownRequest:
		return result(unmatched, o.answer)
	case c.verb == inquire:
		return refusal(unrecorded, errKeyUnused)
	case match == otherRequest:
		return refusal(reused, errKeyReused)
	case !e.serves(c.call, cellgate.KeyedWrite):
		return refusal(unrecorded, errVersion)
	}
	return nil
}

// write runs a command, and finishes the entry.
func (e *entry) write(c command) ([]byte, error) {
	d := e.newDraft(e.at)
	out, declined := d.run(c.call)
	if len(d.late) > 0 && e.rows.Err() == nil {
		slices.SortFunc(d.late, func(a, b cellgate.Timer) int { return cmp.Or(cmp.Compare(a.Due, b.Due), bytes.Compare(a.Name, b.Name)) })
		return nil, d.late
	}
	a := e.answerOf(c.op, out, declined)
	switch {
	case a.asksForRetry() || errors.Is(declined, errNotFinalized):
		// The key stays unused, so that the retry can succeed.
		return result(unrecorded, a), e.finish()
	case declined != nil:
	case e.wouldOverfill(d.messages):
		return refusal(unrecorded, cellgate.Overloaded), e.finish()
	default:
		e.keep(d)
	}
	o := outcome{c.digest(), a}
	e.rows.Put(keyOf(tableKey, c.id, c.key), o.code)
	e.rows.Put(keyOf(tableFingerprint, c.id, c.key), c.fingerprint.code)
	return result(recorded, a), e.finish()
}
