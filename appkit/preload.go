package appkit

import (
	"bytes"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

// These run no handler. They read what grows with history, and so leaves the memory: keys, timers and the outbox's rows.
var _ cellgate.Preloader = (*machine)(nil)

func (m *machine) Preload(tx kv.Tx, _ cellgate.Stamp, body []byte) {
	if c, ok := m.admit(body); ok {
		m.rows.Writing(tx)
		m.lookUp(&c)
	}
}

func (m *machine) PreloadBatch(tx kv.Tx, _ cellgate.Stamp, from cellgate.Cell, batch []byte) {
	m.rows.Writing(tx)
	m.outbox.DryRun(func() { m.outbox.Receive(from, batch, func([]byte) outbox.Verdict { return outbox.Verdict{} }) })
}

func (m *machine) PreloadAck(tx kv.Tx, at cellgate.Stamp, from cellgate.Cell, ack []byte) {
	m.rows.Writing(tx)
	m.outbox.DryRun(func() { m.outbox.Settle(at, from, ack, func(_, _ []byte) {}) })
}

func (m *machine) PreloadTimer(tx kv.Tx, _ cellgate.Stamp, _ time.Duration, key []byte) {
	m.rows.Writing(tx)
	m.rows.Has(bytes.Clone(key))
}
