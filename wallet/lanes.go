package wallet

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

var _ cellgate.LanedOutbox = (*Machine)(nil)

// OtherLanes implements cellgate.LanedOutbox.
func (m *Machine) OtherLanes(applied cellgate.Position, visit func(to cellgate.Cell, lane cellgate.Lane)) {
	m.outbox.OtherLanes(applied, visit)
}

// LaneBatch implements cellgate.LanedOutbox.
func (m *Machine) LaneBatch(state kv.Reader, to cellgate.Cell, lane cellgate.Lane, applied cellgate.Position, maxRead int) (body []byte, read int, err error) {
	m.tables.Reading(state)
	if !m.probes(to) {
		body, read = m.outbox.LaneBatch(to, lane, applied, maxRead)
	}
	return m.appendCurrency(body, applied), read, m.tables.Err()
}

// NextLaneBatch implements cellgate.LanedOutbox.
func (m *Machine) NextLaneBatch(to cellgate.Cell, lane cellgate.Lane, after, applied cellgate.Position) []byte {
	if m.probes(to) {
		return nil
	}
	m.tables.Reading(nil)
	return m.appendCurrency(m.outbox.NextLaneBatch(to, lane, after, applied), applied)
}
