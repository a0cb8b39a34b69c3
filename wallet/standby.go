package wallet

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
)

var _ cellgate.StandbyReader = (*Machine)(nil)

// AtStandby reports whether a standby can answer the query. The others depend on the cell's age, on what
// its home remembers, or on a key being absent, which only the pair together can prove.
func (o Op) AtStandby() bool {
	return o == OpAccount || o == OpEntries || o == OpStatement || o == OpPockets
}

// QueryAtStandby implements cellgate.StandbyReader.
func (m *Machine) QueryAtStandby(state kv.Reader, query []byte) ([]byte, error) {
	m.atStandby = true
	return m.QueryAt(state, 0, query)
}
