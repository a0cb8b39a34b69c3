package wallet

import (
	"bytes"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

var _ cellgate.Preloader = (*Machine)(nil)

// Preload implements cellgate.Preloader. It leaves out holds, which are read soon after they are written.
func (m *Machine) Preload(state kv.Reader, command []byte) {
	t, c := &m.tables, &m.command
	t.Reading(state)
	if !m.admit(bytes.TrimPrefix(command, []byte(inquiryPrefix)), true) || c.Account == "" {
		return
	}
	if o, _ := t.outcome(c.Account, c.Key); o.version != 0 {
		t.Has(ledgerKey(t.Key, c.Account, o.version))
	}
	t.Has(accountKey(t.Key, c.Account))
	if c.To != "" && cellgate.CellOf(c.To) == m.id {
		t.Has(accountKey(t.Key, c.To))
	}
	if c.RefundOf != 0 {
		t.Has(ledgerKey(t.Key, c.Account, c.RefundOf))
	}
}

// PreloadBatch implements cellgate.Preloader.
func (m *Machine) PreloadBatch(state kv.Reader, from cellgate.Cell, batch []byte) {
	t := &m.tables
	t.Reading(state)
	batch, _ = cutCurrency(batch)
	m.outbox.Peek(from, batch, func(payload []byte) bool {
		var msg message
		return !t.Parse(payload, msg.code) || !t.Has(accountKey(t.Key, msg.to))
	})
}

// keyGuesser implements kv.KeyGuesser.
type keyGuesser struct{}

func (keyGuesser) OfCommand(keys kv.Changes, command []byte) kv.Changes {
	var buf [2*MaxNameBytes + 2]byte
	account, key := Subject(command)
	keys = keys.Add(accountKey(buf[:], account), nil)
	if len(key) > 0 {
		keys = keys.Add(outcomeKey(buf[:], account, key), nil)
	}
	return keys
}

func (keyGuesser) OfBatch(keys kv.Changes, batch []byte) kv.Changes {
	return outbox.Tables{Cursors: tableCursor}.GuessKeys(keys, batch, func(keys kv.Changes, payload []byte) kv.Changes {
		var buf [MaxNameBytes + 1]byte
		_, payee, _ := kv.Changes(payload).Cut() // A message begins with two names, as a change does with two fields.
		return keys.Add(accountKey(buf[:], payee), nil)
	})
}
