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

func TestOwedIsExactWhateverOthersAreOwed(t *testing.T) {
	var state record.State
	memory := kv.Memory{}
	state.Reading(memory)
	o := Open(&Config{Tables: Tables{Messages: 'm', Links: 'l', LowWater: 'g', Debts: 'd'}}, 1, &state)
	state.Writing(memory)
	var at cellgate.Stamp
	var owed int64
	for i := range 2 * RecentMessages {
		e := Envelope{To: cellgate.Cell(i), Sender: "ann", Amount: [...]int64{1, 1<<24 - 1, 1 << 24, 5 << 24}[i%4]}
		if i > 100 && i%3 == 0 {
			e.Sender, e.Amount = strconv.Itoa(i), 1<<62
		} else {
			owed += e.Amount
		}
		at.Mark.Position++
		o.Send(at, e, []byte{1})
		if o.Owed("ann") != owed || o.Owed("bob") != 0 {
			t.Fatalf("after %d messages ann is owed %d, want %d, and bob %d", i+1, o.Owed("ann"), owed, o.Owed("bob"))
		}
	}
}

// fullTx is an entry that is too large for any spill that could wait.
type fullTx struct{ kv.Memory }

func (fullTx) UsedBytes() int { return maxCallBytes }

func TestOpenLoadsLittleHoweverManyMessagesAnEntrySends(t *testing.T) {
	c := newTestCell(t, 1, testTables)
	c.state.Writing(fullTx{c.memory})
	for range 3 {
		c.at.Mark.Position++
		for range 5 * RecentMessages {
			c.send(2)
		}
	}
	c.audit()
	if next := c.reopened(); len(next.sent) > RecentMessages || next.Pending() != 15*RecentMessages {
		t.Errorf("the next home has %d of %d messages in memory", len(next.sent), next.Pending())
	}
}

func TestAnUndoTakesBackWhatIsOwedAndCharged(t *testing.T) {
	c := newTestCell(t, 1, testTables)
	send := func(sender string) {
		c.Send(c.at, Envelope{To: 2, Sender: sender, Amount: 5, Charged: true}, []byte{2})
	}
	send("ann")
	c.DryRun(func() {
		for i := range 2 * smallTally {
			send("ann")
			send(strconv.Itoa(i))
		}
		c.Reserve("bob", 3)
	})
	if c.Owed("ann") != 5 || c.Load("ann") != 1 || len(c.owed.sums)+len(c.loads.sums) != 2 {
		t.Errorf("%v is owed, and %v charged", c.owed.sums, c.loads.sums)
	}
	if c.Reserve("ann", -2); len(c.loads.sums) != 0 {
		t.Errorf("what an earlier home has reserved leaves %v", c.loads.sums)
	}
}

func TestWhatIsOwedIsFoundWithNoWalk(t *testing.T) {
	c := newTestCell(t, 1, testTables)
	c.sendMany(100, 2)
	c.queues[2].recent, c.sent = nil, nil
	if c.Owed("ann") != 100 {
		t.Errorf("%d is owed", c.Owed("ann"))
	}
}
