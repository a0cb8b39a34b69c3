package appkit

import (
	"bytes"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
)

// MaxDelay bounds the time for which a timer is set.
const MaxDelay = 100 * 365 * 24 * time.Hour

// timerBytes is about what a change to a timer adds to an entry, beside its keys and its message.
const timerBytes = 128

// timer is a message that an id is to be sent when its cell reaches an age. Its key is the name of Cellgate's own timer.
type timer struct {
	due     time.Duration
	message call
}

func (t *timer) code(k *codec.Coder) {
	codec.Int(k, &t.due)
	t.message.code(k)
}

// SetTimer has a message sent to this same id after a delay, as Send would. It replaces the id's timer of that
// name, which must be a ValidName. The message is never early: see cellgate.TimedMachine.
func (tx *Tx) SetTimer(name string, delay time.Duration, receiver string, v any) {
	if !ValidName(name) || delay > MaxDelay {
		panic(fmt.Sprintf("cannot set the timer %q for %v", name, delay))
	}
	t := timer{tx.draft.at.Age + max(delay, 0), tx.message(receiver, tx.id, v)}
	tx.changeTimer(name, encode(nil, t.code))
}

// CancelTimer removes a timer, and reports whether it was set. If not, its message may have been sent and be yet to arrive.
func (tx *Tx) CancelTimer(name string) bool {
	tx.mustWrite()
	_, set := tx.TimeLeft(name)
	if set {
		tx.changeTimer(name, nil)
	}
	return set
}

// TimeLeft returns how long a timer has to run, and whether it is set. A read may call it too.
// When the cell moves, the time left may grow by a few seconds.
//
// A Write cannot overtake a timer that is late. If it names one here, or to SetTimer or CancelTimer, that run of
// it is dropped, the timer fires, and it runs again. A read or a receiver sees such a timer as set, with no time left.
func (tx *Tx) TimeLeft(name string) (left time.Duration, set bool) {
	t, set := tx.draft.timer(keyOf(tableTimer, tx.id, name))
	tx.draft.readsAge = tx.draft.readsAge || set
	return max(t.due-tx.draft.at.Age, 0), set
}

// timer reads one, and notes it if it is late. One that is set at this very age is not, or it could fire for ever.
func (d *draft) timer(key []byte) (t timer, set bool) {
	seen := d.read[string(key)]
	value := d.get(key)
	if len(value) == 0 {
		return t, false
	}
	check(decode(value, t.code))
	if t.due < d.at.Age && !seen {
		d.late = append(d.late, cellgate.Timer{Due: t.due, Name: key})
	}
	return t, true
}

// changeTimer also counts, towards the function's limits, all that moveTimer will read and write.
func (tx *Tx) changeTimer(name string, value []byte) {
	key := keyOf(tableTimer, tx.id, name)
	tx.draft.timer(key)
	tx.draft.grow(2*len(key) + timerBytes)
	tx.draft.set(key, value)
}

// moveTimer brings Cellgate's timer in line with a value that is about to be stored, or nil.
func (e *entry) moveTimer(key string, value []byte) {
	var t timer
	name := []byte(key)
	if e.rows.Get([]byte(key), t.code) {
		e.rows.Fail(name, cellgate.CancelTimer(e, e.at, t.due, name))
	}
	if value != nil && e.rows.Decode(name, value, t.code) {
		e.rows.Fail(name, cellgate.SetTimer(e, e.at, t.due, name))
	}
}

func (m *machine) Fire(tx kv.Tx, at cellgate.Stamp, _ time.Duration, key []byte) error {
	var t timer
	e := m.newEntry(tx, at)
	if m.load(bytes.Clone(key), t.code) {
		e.Delete(key)
		e.messages = append(e.messages, t.message)
	}
	return e.finish()
}
