package outbox

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

var testTables = Tables{Messages: 'm', Links: 'l', LowWater: 'g', Debts: 'd', Cursors: 'c', Earlier: 'e', Rejections: 'r'}

// testCell is an outbox and its state. A message goes to the cell in its last byte, or to cell 2 if it has none.
type testCell struct {
	*Outbox
	t      *testing.T
	memory kv.Memory
	at     cellgate.Stamp
}

func describeByLastByte(payload []byte) (Envelope, bool) {
	if len(payload) == 0 {
		return Envelope{To: 2}, true
	}
	return Envelope{To: cellgate.Cell(payload[len(payload)-1]), Sender: "ann", Amount: 1}, true
}

func newTestCell(t *testing.T, id cellgate.Cell, tables Tables) *testCell {
	c := &testCell{Outbox: &Outbox{rows: rows{Config: &Config{Tables: tables, Describe: describeByLastByte}}, cell: id}, t: t, memory: kv.Memory{}}
	c.move()
	return c
}

// reopened returns the outbox that the next home would have.
func (c *testCell) reopened() *Outbox {
	state := new(record.State)
	state.Reading(c.memory)
	o := Open(c.Config, c.cell, state)
	if err := state.Err(); err != nil {
		c.t.Fatal(err)
	}
	return o
}

func (c *testCell) move() {
	c.Outbox = c.reopened()
	c.state.Writing(c.memory)
	c.at.Mark.Epoch++
}

func (c *testCell) send(payload ...byte) {
	e, _ := describeByLastByte(payload)
	c.Send(c.at, e, payload)
}

func (c *testCell) sendMany(n int, payload ...byte) {
	for range n {
		c.at.Mark.Position++
		c.send(payload...)
	}
}

// drainTo delivers and settles all the messages for a cell, and returns their payloads.
func (c *testCell) drainTo(to *testCell) (got [][]byte) {
	for c.Len(to.cell) > 0 {
		body, _ := c.Batch(to.cell, c.at.Mark.Position, MaxBatchMessages)
		c.at.Mark.Position++
		c.Settle(c.at, to.cell, to.Receive(c.cell, body, func(payload []byte) Verdict {
			got = append(got, bytes.Clone(payload))
			return Verdict{}
		}), nil)
		if err := c.state.Err(); err != nil {
			c.t.Fatal(err)
		}
	}
	return got
}

func (c *testCell) audit() {
	var state record.State
	state.Reading(c.memory)
	Audit(c.Config, &state, c)
	if err := state.Err(); err != nil {
		c.t.Fatal(err)
	}
}

func (*testCell) Unsettled(ID, cellgate.Cell, []byte)  {}
func (*testCell) Handled(cellgate.Cell, ID)            {}
func (*testCell) Rejected(cellgate.Cell, []byte)       {}
func (c *testCell) Problem(format string, args ...any) { c.t.Fatalf(format, args...) }

func TestAnyPayloadInAnyTableOutlastsAMove(t *testing.T) {
	payloads := [][]byte{nil, {2}, nil, append([]byte(escape), 2)}
	for _, table := range []byte{kv.FirstKeyByte, 'm', 0xfe} {
		for _, later := range []int{0, 2 * RecentMessages} {
			t.Run(fmt.Sprintf("table %#x, %d later messages", table, later), func(t *testing.T) {
				tables := testTables
				tables.Messages = table
				from := newTestCell(t, 1, tables)
				for _, p := range payloads {
					from.sendMany(1, p...)
				}
				from.sendMany(later, 3)
				from.move()
				from.audit()
				if got := from.drainTo(newTestCell(t, 2, tables)); !slices.EqualFunc(got, payloads, bytes.Equal) {
					t.Errorf("%q arrived, want %q", got, payloads)
				}
			})
		}
	}
}

func TestOpenRefusesTablesThatOverlap(t *testing.T) {
	for _, tables := range []Tables{{Messages: 0xff}, {Messages: 'm', Links: 'n'}, {Messages: 'm', Debts: 'd', Cursors: 'd'}, {Messages: 'm', Links: 1}} {
		var state record.State
		state.Reading(kv.Memory{})
		if Open(&Config{Tables: tables}, 1, &state); !errors.Is(state.Err(), cellgate.ErrMachine) {
			t.Errorf("%+v gave %v", tables, state.Err())
		}
	}
}

func TestMemoryMatchesTheStateWhenRejectionsSend(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		from, to := newTestCell(t, 1, testTables), newTestCell(t, 2, testTables)
		for range RecentMessages {
			from.sendMany(1, byte(2+random.IntN(2)))
		}
		for range 20 {
			body, _ := from.Batch(2, from.queues[2].oldest().Position+cellgate.Position(random.IntN(8)), MaxBatchMessages)
			ack := to.Receive(1, body, func([]byte) Verdict { return Verdict{Reason: make([]byte, random.IntN(2))} })
			from.at.Mark.Position++
			from.Settle(from.at, 2, ack, func(_, _ []byte) {
				for range random.IntN(8) {
					from.send(3)
				}
			})
			from.audit()
			if next := from.reopened(); next.Pending() != from.Pending() || next.queues[2].backlog != from.queues[2].backlog {
				t.Fatalf("seed %d: the home has %d messages, and the next would have %d", seed, from.Pending(), next.Pending())
			}
		}
	}
}

func TestABacklogThatNamesSettledMessagesOpens(t *testing.T) {
	for settled := 1; settled <= 3; settled++ {
		from, to := newTestCell(t, 1, testTables), newTestCell(t, 2, testTables)
		from.sendMany(3, 2)
		from.sendMany(RecentMessages, 3)
		from.sendMany(1, 2)
		key := []byte{testTables.backlogs(), 2}
		stale := bytes.Clone(from.state.Encode((&backlogRow{backlog: from.queues[2].backlog}).code))
		body, _ := from.Batch(2, cellgate.Position(settled), settled)
		from.Settle(from.at, 2, to.Receive(1, body, func([]byte) Verdict { return Verdict{} }), nil)
		from.memory.Put(key, stale)

		from.move()
		if from.Len(2) != 4-settled {
			t.Errorf("after %d of 4 were settled, %d are pending", settled, from.Len(2))
		}
		if got := from.drainTo(to); len(got) != 4-settled {
			t.Errorf("after %d of 4 were settled, %d more arrived", settled, len(got))
		}
		from.audit()
	}
}

func TestABacklogsEmptyMessageThatHasNoRowArrives(t *testing.T) {
	from := newTestCell(t, 1, testTables)
	from.sendMany(1, 2)
	from.sendMany(1)
	from.memory.Delete(from.idKey(testTables.Messages, from.last))
	from.sendMany(RecentMessages, 3)
	from.move()
	if got := from.drainTo(newTestCell(t, 2, testTables)); len(got) != 2 || len(got[1]) != 0 {
		t.Errorf("%q arrived", got)
	}
}

func TestAReasonMayBeInTheStatesBuffer(t *testing.T) {
	from, to := newTestCell(t, 1, testTables), newTestCell(t, 2, testTables)
	from.sendMany(1, 2)
	body, _ := from.Batch(2, 1, 0)
	reason := ID{7, 8, 9}
	ack := to.Receive(1, body, func([]byte) Verdict { return Verdict{Reason: to.state.Encode(reason.Code)} })
	var got ID
	from.Settle(from.at, 2, ack, func(_, reason []byte) { from.state.Parse(reason, got.Code) })
	if got != reason {
		t.Errorf("the reason came back as %v, want %v", got, reason)
	}
}

func TestEmptyMessagesWithNoRowsArriveFromTheHeadOfABacklog(t *testing.T) {
	for _, c := range []struct{ settled, empty, stored int }{{0, 2, 0}, {0, 2, 1}, {2, 2, 0}, {2, 1, 1}} {
		from, to := newTestCell(t, 1, testTables), newTestCell(t, 2, testTables)
		from.sendMany(c.settled, 2)
		for range c.empty {
			from.sendMany(1)
			from.memory.Delete(from.idKey(testTables.Messages, from.last))
			from.sendMany(1, 3)
		}
		from.sendMany(c.stored, 2)
		from.sendMany(RecentMessages, 3)
		key := []byte{testTables.backlogs(), 2}
		stale := bytes.Clone(from.state.Encode((&backlogRow{backlog: from.queues[2].backlog}).code))
		body, _ := from.Batch(2, cellgate.Position(c.settled), c.settled)
		from.Settle(from.at, 2, to.Receive(1, body, func([]byte) Verdict { return Verdict{} }), nil)
		from.memory.Put(key, stale)

		from.move()
		if got := from.drainTo(to); len(got) != c.empty+c.stored {
			t.Errorf("%+v: %q arrived", c, got)
		}
		from.audit()
	}
}

func TestADryRunThatPanicsIsUndone(t *testing.T) {
	from := newTestCell(t, 1, testTables)
	func() {
		defer func() { _ = recover() }()
		from.state.Writing(kv.Memory{})
		from.DryRun(func() {
			from.send(9, 2)
			panic("a bug")
		})
	}()
	from.state.Writing(from.memory)
	from.sendMany(1, 2)
	if got := from.drainTo(newTestCell(t, 2, testTables)); len(got) != 1 {
		t.Errorf("one message was sent, and %q arrived", got)
	}
}
