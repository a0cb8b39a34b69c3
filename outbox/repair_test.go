package outbox

import (
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

// gotBytes adds up the values that a home would send its standby to check. Of a scan it sends only a sum.
type gotBytes struct {
	kv.Memory
	sum int
}

func (g *gotBytes) Get(key []byte) ([]byte, error) {
	g.sum += len(g.Memory[string(key)])
	return g.Memory.Get(key)
}

func TestOpenGetsNoMessageOfABacklog(t *testing.T) {
	config := &Config{
		Tables:   Tables{Messages: 'o', Links: 'b', LowWater: 'g', Debts: 'w', Cursors: 'c', Earlier: 'e', Rejections: 'r'},
		Describe: func(payload []byte) (Envelope, bool) { return Envelope{To: cellgate.Cell(payload[0])}, true },
	}
	var rows record.State
	state := &gotBytes{Memory: kv.Memory{}}
	rows.Reading(state)
	o, payload := Open(config, 0, &rows), make([]byte, 1<<20)
	rows.Writing(state.Memory)
	for i, to := range []byte{1, 2, 2, 3, 3, 3} {
		payload[0] = to
		o.Send(cellgate.Stamp{Mark: cellgate.Mark{Epoch: 1, Position: cellgate.Position(i + 1)}}, Envelope{To: cellgate.Cell(to)}, payload)
	}
	for to, q := range o.busyQueues { // As an earlier release stored them.
		rows.Put(o.cellKey(o.Tables.backlogs(), to), (&backlogRow{backlog: q.backlog}).code)
	}
	rows.Reading(state)
	o = Open(config, 0, &rows)
	if o.backlogged != 6 || state.sum > 1<<10 || rows.Err() != nil {
		t.Errorf("Open got %d bytes, and found %d messages: %v", state.sum, o.backlogged, rows.Err())
	}
}
