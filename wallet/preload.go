package wallet

import (
	"bytes"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

var _ cellgate.Preloader = (*Machine)(nil)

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
	was := *m
	m.outbox.DryRun(write)
	was.tables, was.credits.lines = m.tables, m.credits.lines[:0] // The buffers may have grown.
	*m = was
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
