package outbox

import (
	"strconv"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

func TestUnsettledMessagesTakeBoundedMemory(t *testing.T) {
	describe := func(payload []byte) (Envelope, bool) {
		return Envelope{To: cellgate.Cell(payload[0]), Sender: string(payload), Amount: 1, Exempt: payload[0]%2 == 0}, true
	}
	config := &Config{Tables{Messages: 'm', Links: 'l', LowWater: 'g', Debts: 'd'}, describe}
	var state record.State
	memory := kv.Memory{}
	var at cellgate.Stamp
	for range 3 {
		at.Mark.Epoch++
		state.Reading(memory)
		o := Open(config, 1, &state)
		state.Writing(memory)
		for range 3*RecentMessages + LowWaterEvery/2 {
			at.Mark.Position++
			payload := []byte(strconv.Itoa(int(at.Mark.Position)))
			envelope, _ := describe(payload)
			o.Send(at, envelope, payload)
			held := 0
			for _, q := range o.busyQueues {
				held += len(q.recent)
			}
			if max(held, len(o.sent)) > RecentMessages || o.Pending() != int(at.Mark.Position) || state.Err() != nil {
				t.Fatalf("at %v, %d are pending, and memory has %d messages and %d ids: %v", at.Mark, o.Pending(), held, len(o.sent), state.Err())
			}
		}
	}
}
