package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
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
	return &machine{Machine: m, id: id, log: log}, nil
}

func (m *machine) Execute(tx kv.Tx, at cellgate.Stamp, command []byte) ([]byte, error) {
	m.tx = checkedTx{Tx: tx}
	result, err := m.Machine.Execute(&m.tx, at, command)
	return result, cmp.Or(err, m.tx.err)
}

func (m *machine) Receive(tx kv.Tx, at cellgate.Stamp, from cell.ID, batch []byte) ([]byte, error) {
	m.tx = checkedTx{Tx: tx}
	ack, err := m.Machine.Receive(&m.tx, at, from, batch)
	return ack, cmp.Or(err, m.tx.err)
}

func (m *machine) Settle(tx kv.Tx, at cellgate.Stamp, from cell.ID, ack []byte) error {
	m.tx = checkedTx{Tx: tx}
	err := m.Machine.Settle(&m.tx, at, from, ack)
	return cmp.Or(err, m.tx.err)
}

// checkedTx keeps an application from changing the keys that are not its own.
type checkedTx struct {
	kv.Tx
	err error
}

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

func (t *checkedTx) allows(key []byte) bool {
	if len(key) == 0 || key[0] < kv.FirstKeyByte {
		t.err = fmt.Errorf("%w: it wrote the key %q, which is reserved", cellgate.ErrMachine, key)
	}
	return t.err == nil
}

func (m *machine) Query(state kv.Reader, query []byte) ([]byte, error) {
	result, err := m.Machine.Query(state, query)
	if errors.Is(err, replica.ErrMachine) && !m.told {
		m.told = true
		m.log.Error("refusing reads of a record that cannot be used", "cell", m.id, "cause", err)
	}
	return result, err
}
