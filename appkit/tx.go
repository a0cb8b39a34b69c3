package appkit

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate"
)

// Each write, and each run of a receiver, has these limits to itself. Past one, the function fails.
const (
	// MaxChangeBytes bounds the records that it changes, its messages, its timers and its answer. A record counts once, as it is left.
	MaxChangeBytes = 256 << 10
	// MaxReadBytes bounds the records that it reads, each counted once.
	MaxReadBytes = 4 << 20
)

// Tx is what a function has of its id's records. All that it does takes effect together, or
// not at all. A method that fails, as for a value that cannot be JSON, ends the function.
type Tx struct {
	call
	draft *draft
}

// ID is the {id} of the path, or the one that a message was sent to.
func (tx *Tx) ID() string { return tx.id }

// Path returns the part of the path that stands for {name}.
func (tx *Tx) Path(name string) string {
	value, ok := tx.param(name)
	if !ok {
		panic("the path has no {" + name + "} but for the id")
	}
	return value
}

// Now is the cluster's time of day. It may step back, as when the cell moves.
func (tx *Tx) Now() time.Time {
	tx.mustWrite()
	return time.UnixMicro(tx.draft.at.UnixMicro).UTC()
}

// Get reads a record into v, and reports whether there is one.
func (tx *Tx) Get(name string, v any) bool {
	text := tx.draft.get(keyOf(tableRecord, tx.id, name))
	tx.draft.work += len(text)
	if len(text) > 0 {
		check(json.Unmarshal(text, v))
	}
	return len(text) > 0
}

// Put writes a record.
func (tx *Tx) Put(name string, v any) { tx.set(name, marshal(v)) }

// Delete removes a record.
func (tx *Tx) Delete(name string) { tx.set(name, nil) }

func (tx *Tx) set(name string, value []byte) {
	tx.mustWrite()
	tx.draft.work += len(value)
	tx.draft.set(keyOf(tableRecord, tx.id, name), value)
}

// Send has the receiver of this name run for another id, with v as its input. That happens
// once, usually within a second, and however long either cell is away. The id must be a ValidName,
// and v must fit the receiver's input.
func (tx *Tx) Send(receiver, id string, v any) { tx.draft.send(tx.message(receiver, id, v)) }

func (tx *Tx) message(receiver, id string, v any) call {
	tx.mustWrite()
	op := tx.draft.ops[receiver]
	if op.fit == nil || !ValidName(id) {
		panic(fmt.Sprintf("cannot send to the receiver %q for the id %q", receiver, id))
	}
	return op.message(id, v, tx.draft.at.Version)
}

func (tx *Tx) mustWrite() {
	if !tx.draft.writes() {
		panic("a read has no clock, and cannot write or send")
	}
}

func marshal(v any) []byte {
	text, err := json.Marshal(v)
	check(err)
	return text
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// draft gathers what a call does, so that it can be dropped if that fails.
type draft struct {
	*machine
	// at has only the age in a read.
	at cellgate.Stamp
	// changed lists the keys of values in order, so that equal runs make equal entries.
	values  map[string][]byte
	changed []string
	// messages has those for this cell too, so that each has its own limits wherever its id lives.
	messages []call
	bytes    int
	// read has the keys that readBytes counts.
	read      map[string]bool
	readBytes int
	// work adds up the records that are decoded or encoded, each time.
	work int
	// late has the timers that the call has named, and that should have fired by now.
	late cellgate.Unfired
	// readsAge says that its result depends on at.Age.
	readsAge bool
}

func (d *draft) writes() bool { return d.at.Mark != cellgate.Mark{} }

func (d *draft) get(key []byte) []byte {
	if value, ok := d.values[string(key)]; ok {
		return value
	}
	value := d.rows.Value(key)
	check(d.rows.Err())
	if d.writes() && !d.read[string(key)] {
		d.read[string(key)], d.readBytes = true, d.readBytes+sizeOf(key, value)
	}
	if d.readBytes > MaxReadBytes {
		panic(fmt.Sprintf("more than %d bytes are read", MaxReadBytes))
	}
	return value
}

func (d *draft) set(key, value []byte) {
	if earlier, again := d.values[string(key)]; again {
		d.grow(len(value) - len(earlier))
	} else {
		d.grow(len(key) + len(value))
		d.changed = append(d.changed, string(key))
	}
	d.values[string(key)] = value
}

func (d *draft) send(c call) {
	d.grow(len(c.op) + len(c.id) + len(c.input))
	d.messages = append(d.messages, c)
}

func (d *draft) grow(bytes int) {
	d.bytes += bytes
	if d.bytes > MaxChangeBytes {
		panic(fmt.Sprintf("more than %d bytes are written, sent or returned", MaxChangeBytes))
	}
}

// run runs a call, and returns its JSON.
func (d *draft) run(c call) (body []byte, err error) {
	defer func() {
		if cause := recover(); cause == errNotFinalized {
			err = errNotFinalized
		} else if cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	out, err := d.invoke(c)
	if err != nil {
		return nil, plainError(err)
	}
	if out != nil {
		body = marshal(out)
		d.grow(len(body))
	}
	return body, nil
}

// plainError returns what the kit needs of a function's error, in a form whose methods are not the application's, and so cannot panic.
func plainError(err error) error {
	if p, ok := errors.AsType[*cellgate.Problem](err); ok && p != nil {
		return p
	}
	if errors.Is(err, errOtherInput) {
		return err // The kit's own, which wraps only text.
	}
	return errors.New(err.Error())
}

func (d *draft) invoke(c call) (any, error) {
	op, ok := d.ops[c.op]
	if !ok {
		return nil, fmt.Errorf("this program has no operation %q", c.op)
	}
	return op.run(&Tx{c, d})
}
