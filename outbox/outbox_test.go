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
	config := &Config{Tables: Tables{Messages: 'm', Links: 'l', LowWater: 'g', Debts: 'd'}, Describe: describe}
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

func TestOwedAboveIsExactWhateverOthersAreOwed(t *testing.T) {
	var state record.State
	memory := kv.Memory{}
	state.Reading(memory)
	o := Open(&Config{Tables: Tables{Messages: 'm', Links: 'l', LowWater: 'g', Debts: 'd'}}, 1, &state)
	state.Writing(memory)
	var at cellgate.Stamp
	var owed int64
	for i := range 2 * RecentMessages {
		e := Envelope{To: cellgate.Cell(i), Sender: "ann", Amount: [...]int64{1, lot - 1, lot, 5 * lot}[i%4]}
		if i > 100 && i%3 == 0 {
			e.Sender, e.Amount = strconv.Itoa(i), 1<<62
		} else {
			owed += e.Amount
		}
		at.Mark.Position++
		o.Send(at, e, []byte{1})
		if o.Owed("ann") != owed || o.OwedAbove("ann", owed) || !o.OwedAbove("ann", owed-1) || o.OwedAbove("bob", 0) || !o.OwedAbove("bob", -1) {
			t.Fatalf("after %d messages ann is owed %d, want %d, or a limit is judged wrongly", i+1, o.Owed("ann"), owed)
		}
	}
}
