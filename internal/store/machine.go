package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/timer"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

// machine is the application in a cell, with a word to the operator about a read that it
// cannot answer. Such a read changes nothing, so nothing else would show it.
type machine struct {
	cellgate.Machine
	id  cell.ID
	log *slog.Logger
	// told keeps it to one line for each term, since the caller will retry.
	told bool
	tx   checkedTx
}

func openMachine(app cellgate.App, id cell.ID, state kv.Reader, log *slog.Logger) (replica.Machine, error) {
	m, err := app.Open(id, state)
	if err != nil {
		return nil, err
	}
	checked := &machine{Machine: m, id: id, log: log}
	if timed, ok := m.(cellgate.TimedMachine); ok {
		checked.tx.timed = true
		return timedMachine{checked, timed}, nil
	}
	return checked, nil
}

// Unwrap gives the replica those of the application's methods that change no state.
func (m *machine) Unwrap() cellgate.Machine { return m.Machine }

// timedMachine is a machine whose application has timers.
type timedMachine struct {
	*machine
	timed cellgate.TimedMachine
}

func (m timedMachine) Fire(tx kv.Tx, at cellgate.Stamp, due time.Duration, name []byte) error {
	m.tx.begin(tx)
	err := m.timed.Fire(&m.tx, at, due, name)
	return cmp.Or(err, m.tx.err)
}

func (m timedMachine) QueryAt(state kv.Reader, age time.Duration, query []byte) ([]byte, error) {
	return m.tell(m.timed.QueryAt(state, age, query))
}

func (m *machine) Execute(tx kv.Tx, at cellgate.Stamp, command []byte) ([]byte, error) {
	m.tx.begin(tx)
	result, err := m.Machine.Execute(&m.tx, at, command)
	return result, cmp.Or(err, m.tx.err)
}

func (m *machine) Receive(tx kv.Tx, at cellgate.Stamp, from cell.ID, batch []byte) ([]byte, error) {
	m.tx.begin(tx)
	ack, err := m.Machine.Receive(&m.tx, at, from, batch)
	return ack, cmp.Or(err, m.tx.err)
}

func (m *machine) Settle(tx kv.Tx, at cellgate.Stamp, from cell.ID, ack []byte) error {
	m.tx.begin(tx)
	err := m.Machine.Settle(&m.tx, at, from, ack)
	return cmp.Or(err, m.tx.err)
}

// endOfKeys is where scans end, those of backups and audits too.
var endOfKeys = kv.TableEnd(0xff)

// checkedTx keeps an application from changing the keys that are not its own.
type checkedTx struct {
	kv.Tx
	// timed says that it may set timers.
	timed bool
	err   error
}

func (t *checkedTx) begin(tx kv.Tx) { t.Tx, t.err = tx, nil }

func (t *checkedTx) Put(key, value []byte) {
	if t.allows(key) {
		t.Tx.Put(key, value)
	}
}

func (t *checkedTx) Delete(key []byte) {
	if t.allows(key) {
		t.Tx.Delete(key)
	}
}

// UsedBytes implements kv.Metered.
func (t *checkedTx) UsedBytes() int { return kv.UsedBytes(t.Tx) }

// Screen implements kv.Screened.
func (t *checkedTx) Screen(name []byte, refusable bool) kv.Screening {
	return kv.Screen(t.Tx, name, refusable)
}

func (t *checkedTx) allows(key []byte) bool {
	if len(key) == 0 || bytes.HasPrefix(key, endOfKeys) || key[0] < kv.FirstKeyByte && (!t.timed || !bytes.HasPrefix(key, []byte(timer.Prefix))) {
		t.err = fmt.Errorf("%w: it wrote the key %q, which is reserved", cellgate.ErrMachine, key)
	}
	return t.err == nil
}

func (m *machine) Query(state kv.Reader, query []byte) ([]byte, error) {
	return m.tell(m.Machine.Query(state, query))
}

// tell passes on what a query returned, and logs its error.
func (m *machine) tell(result []byte, err error) ([]byte, error) {
	if errors.Is(err, replica.ErrMachine) && !m.told {
		m.told = true
		m.log.Error("refusing reads of a record that cannot be used", "cell", m.id, "cause", err)
	}
	return result, err
}
