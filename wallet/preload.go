package wallet

import (
	"bytes"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

var _ cellgate.Undoer = (*Machine)(nil)

// Preload implements cellgate.Preloader.
func (m *Machine) Preload(tx kv.Tx, at cellgate.Stamp, command []byte) {
	m.dryRun(func() { _, _ = m.Execute(tx, at, command) })
}

// PreloadBatch implements cellgate.Preloader.
func (m *Machine) PreloadBatch(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, batch []byte) {
	m.dryRun(func() { _, _ = m.Receive(tx, at, from, batch) })
}

// PreloadAck implements cellgate.Preloader.
func (m *Machine) PreloadAck(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, ack []byte) {
	m.dryRun(func() { _ = m.Settle(tx, at, from, ack) })
}

// PreloadTimer implements cellgate.Preloader.
func (m *Machine) PreloadTimer(tx kv.Tx, at cellgate.Stamp, due time.Duration, name []byte) {
	m.dryRun(func() { _ = m.Fire(tx, at, due, name) })
}

// dryRun runs a write, which may fail half-way, and leaves the Machine as it was.
func (m *Machine) dryRun(write func()) {
	m.BeginWrite()
	write()
	m.EndWrite(true)
}

// Undoes implements cellgate.Undoer.
func (m *Machine) Undoes(other cellgate.Machine) bool { return other == m }

// BeginWrite implements cellgate.Undoer.
func (m *Machine) BeginWrite() {
	m.before = m.memory
	m.outbox.BeginWrite()
}

// EndWrite implements cellgate.Undoer.
func (m *Machine) EndWrite(undo bool) {
	m.outbox.EndWrite(undo)
	if undo {
		m.memory, m.credits = m.before, credits{lines: m.credits.lines[:0]}
	}
	m.before = memory{}
}

// keyGuesser implements kv.KeyGuesser.
type keyGuesser struct{}

func (keyGuesser) OfCommand(keys kv.Changes, command []byte) kv.Changes {
	var buf [2*MaxNameBytes + 2]byte
	account, tenant, key := Subject(command)
	keys = keys.Add(accountKey(buf[:], account), nil)
	if len(tenant) > 0 {
		key = []byte(cellgate.StoredKey(string(tenant), string(key)))
	}
	if len(key) > 0 {
		keys = keys.Add(outcomeKey(buf[:], account, key), nil)
	}
	return keys
}

func (keyGuesser) OfBatch(keys kv.Changes, batch []byte) kv.Changes {
	var last []byte
	return outbox.Tables{Cursors: tableCursor}.GuessKeys(keys, batch, func(keys kv.Changes, payload []byte) kv.Changes {
		var buf [MaxNameBytes + 1]byte
		_, payee, _ := kv.Changes(payload).Cut() // A message begins with two names, as a change does with two fields.
		if bytes.Equal(payee, last) {
			return keys
		}
		last = payee
		return keys.Add(accountKey(buf[:], payee), nil)
	})
}
