package replica_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
	"github.com/ferrowise/cellgate/outbox"
)

// farWay is how long a courier's batch or acknowledgement is on its way, and commitTime how long an entry takes to be applied.
const farWay, commitTime = 300 * time.Millisecond, 2*oneWay + 3*time.Millisecond

// courier is a store and its cell's machine, which sends each write as a message to its own cell, by a long way round.
type courier struct {
	*store
	*outbox.Outbox
	script *script
	rows   record.State
	// lose is how many of the next batches are lost.
	lose int
	// slower is added to farWay.
	slower time.Duration
	// deadRelay, if it is set, is the host's choice, and passes nothing on.
	deadRelay cell.NodeID
	// linkCut loses each batch that no store relays.
	linkCut bool
	// onlyWay, if it is set, is the destination's standby, and no other store reaches the destination.
	onlyWay cell.NodeID
	carried []flight
	// written and arrived have the time of each message, and entries the number of calls in each of the exchanges.
	written, arrived []time.Duration
	entries          map[cell.Mark]int
	batchBytes       int
	// traces counts those in the batches that were sent.
	traces int
	// sweeps counts the calls of Destinations.
	sweeps int
	// Unless they are zero, these have each message rejected, and are what its receiver and its return write.
	receiverBytes, returnBytes int
	returns                    int
	// laned, if it is set, is the machine.
	laned *lanedCourier
}

func newCourier(t *testing.T, options ...func(*courier)) *courier {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	c, disk := &courier{store: s.stores[0], script: s, entries: map[cell.Mark]int{}}, &memdisk.Disk{}
	for _, option := range options {
		option(c)
	}
	c.disk, c.group = disk, replica.NewGroup(s.now, c.self, c, []replica.Stored{disk.Stored(theCell)})
	s.play(t, "isolate\nplan a a b\ntell a b\nrun 50ms\nopen\ntell a b\nrun 100ms")
	return c
}

func (c *courier) Route(cell.ID) cell.Route {
	route := c.script.record.Route()
	route.Home, route.Standby = c.named("c").self.Store, cmp.Or(c.onlyWay, route.Standby)
	return route
}

func (c *courier) Relay(cell.NodeID) cell.NodeID { return c.deadRelay }

func (*courier) Query(kv.Reader, []byte) ([]byte, error) { return nil, nil }

func (c *courier) OpenMachine(id cell.ID, state kv.Reader) (replica.Machine, error) {
	c.rows.Reading(state)
	describe := func([]byte) (outbox.Envelope, bool) { return outbox.Envelope{To: theCell}, true }
	c.Outbox = outbox.Open(&outbox.Config{Describe: describe, Tables: outbox.Tables{Messages: 'm', LowWater: 'g', Cursors: 'c', Earlier: 'e', Rejections: 'r'}}, id, &c.rows)
	if c.laned != nil {
		return c.laned, c.rows.Err()
	}
	return c, c.rows.Err()
}

func (c *courier) Execute(tx kv.Tx, at replica.Stamp, command []byte) ([]byte, error) {
	c.rows.Writing(tx)
	c.Outbox.Send(at, outbox.Envelope{To: theCell}, command)
	return nil, c.rows.Err()
}

func (c *courier) Destinations(applied cell.Position, visit func(cell.ID)) {
	c.sweeps++
	c.Outbox.Destinations(applied, visit)
}

func (c *courier) OutboxBatch(state kv.Reader, to cell.ID, applied cell.Position, maxRead int) (body []byte, read int, _ error) {
	c.rows.Reading(state)
	body, read = c.Batch(to, applied, maxRead)
	return body, read, c.rows.Err()
}

func (c *courier) Receive(tx kv.Tx, at replica.Stamp, from cell.ID, batch []byte) ([]byte, error) {
	c.rows.Writing(tx)
	c.entries[at.Mark]++
	return c.Outbox.Receive(from, batch, func(payload []byte) (v outbox.Verdict) {
		if string(payload) != fmt.Sprint(len(c.arrived)) {
			panic(fmt.Sprintf("message %s came in place of %d", payload, len(c.arrived)))
		}
		c.arrived = append(c.arrived, c.now)
		if c.receiverBytes > 0 {
			tx.Put([]byte("x"), make([]byte, c.receiverBytes))
			v.Reason = []byte("no")
		}
		return v
	}), nil
}

func (c *courier) Settle(tx kv.Tx, at replica.Stamp, from cell.ID, ack []byte) error {
	c.rows.Writing(tx)
	c.entries[at.Mark]++
	c.Outbox.Settle(at, from, ack, func(_, _ []byte) {
		tx.Put([]byte("x"), make([]byte, c.returnBytes))
		c.returns++
	})
	return c.rows.Err()
}

func (c *courier) Send(to msg.Addr, m msg.Message) {
	switch m := m.(type) {
	case *msg.Reply:
	case *msg.OutboxBatch:
		c.batchBytes += len(m.Body)
		c.traces += len(m.Traces)
		if c.lose--; c.lose < 0 && (c.deadRelay == 0 || to.Via != c.deadRelay) && (!c.linkCut || to.Via != 0) && (c.onlyWay == 0 || to.Via == c.onlyWay) {
			c.carried = append(c.carried, flight{at: c.now + farWay + c.slower, m: m})
		}
	case *msg.OutboxAck:
		c.carried = append(c.carried, flight{at: c.now + farWay + c.slower, m: m})
	default:
		c.store.Send(to, m)
	}
}

func (c *courier) wait(d time.Duration) {
	for end := c.now + d; c.now < end; {
		for len(c.carried) > 0 && c.carried[0].at <= c.now {
			c.group.Step(c.now, msg.To(c.self.Store), c.carried[0].m)
			c.carried = c.carried[1:]
		}
		c.run(time.Millisecond)
	}
}

// write makes n messages, and waits after each.
func (c *courier) write(n int, apart time.Duration) {
	for range n {
		c.group.Step(c.now, msg.To(cell.FirstGuest), &msg.Request{Cell: theCell, Epoch: c.script.record.Epoch, Write: true, Body: fmt.Append(nil, len(c.written))})
		c.written = append(c.written, c.now)
		c.wait(apart)
	}
}

// expectAllWithin demands that each message arrives within a time of its write, and is settled soon after.
func (c *courier) expectAllWithin(t *testing.T, most time.Duration) {
	t.Helper()
	c.wait(most + farWay + 2*commitTime + 50*time.Millisecond)
	if len(c.arrived) != len(c.written) || c.Pending() != 0 {
		t.Fatalf("of %d messages %d have arrived, and %d are pending", len(c.written), len(c.arrived), c.Pending())
	}
	for i, at := range c.arrived {
		if took := at - c.written[i]; took > most {
			t.Fatalf("message %d took %v, want at most %v", i, took, most)
		}
	}
}

func TestAMessageWaitsForNoPulseAndNoEarlierBatch(t *testing.T) {
	c := newCourier(t)
	c.write(20, 73*time.Millisecond)
	c.expectAllWithin(t, commitTime+farWay+2*time.Millisecond)
}

func TestABusyPairSendsEachMessageOnce(t *testing.T) {
	c := newCourier(t)
	c.write(2000, 2*time.Millisecond)
	c.expectAllWithin(t, commitTime+farWay+25*time.Millisecond)
	if each := c.batchBytes / len(c.written); each > 12 || len(c.entries) > len(c.written)/6 {
		t.Errorf("a message of 9 bytes took %d, and all of them %d entries", each, len(c.entries))
	}
}

func TestBatchesThatHaveGrownSlowAreNotSentAgain(t *testing.T) {
	c := newCourier(t)
	c.write(1, time.Second)
	each := c.batchBytes
	for range 6 {
		c.slower += farWay / 4
		c.write(1, 2*time.Second)
	}
	if sent := c.batchBytes / each; sent != len(c.written) {
		t.Errorf("%d messages took %d batches", len(c.written), sent)
	}
	c.lose = 1
	c.write(1, 0)
	c.expectAllWithin(t, 10*(farWay+c.slower))
}

func TestALostBatchIsSentAgainAsSoonAsItsRunIsAnswered(t *testing.T) {
	c := newCourier(t)
	c.lose = 1
	c.write(2, 30*time.Millisecond)
	c.expectAllWithin(t, 3*farWay+2*commitTime+90*time.Millisecond)
}

func TestARunThatHasLostABatchEndsThoughMessagesKeepComing(t *testing.T) {
	c := newCourier(t)
	c.write(50, 30*time.Millisecond)
	c.lose = 1
	c.write(200, 30*time.Millisecond)
	c.expectAllWithin(t, 5*farWay+3*commitTime+110*time.Millisecond)
}

func TestBatchesAndAcknowledgementsThatComeTogetherShareAnEntry(t *testing.T) {
	c := newCourier(t)
	c.write(5, 30*time.Millisecond)
	for i := range c.carried {
		c.carried[i].at = c.now
	}
	c.expectAllWithin(t, farWay)
	var calls []int
	for _, n := range c.entries {
		calls = append(calls, n)
	}
	if !slices.Equal(calls, []int{5, 5}) {
		t.Errorf("five batches and their acknowledgements were run in entries of %v", calls)
	}
}

func TestBatchesGoRoundADeadRelayAndKeepToThatWay(t *testing.T) {
	c := newCourier(t)
	c.deadRelay = c.named("d").self.Store
	c.write(1, 0)
	c.expectAllWithin(t, time.Second+farWay+commitTime+50*time.Millisecond)
	c.write(1, commitTime+farWay+2*time.Millisecond)
	if len(c.arrived) != 2 {
		t.Error("the next message was held up too")
	}
}

func TestBatchesReachAHomeThatOnlyItsOwnStandbyReaches(t *testing.T) {
	c := newCourier(t)
	c.onlyWay = c.named("d").self.Store
	c.write(1, 0)
	c.expectAllWithin(t, 5*time.Second)
}

func TestNewMessagesDoNotPutOffTheRetryOfARunThatIsLost(t *testing.T) {
	c := newCourier(t)
	c.write(1, time.Second)
	c.linkCut = true
	c.write(200, 50*time.Millisecond)
	if len(c.arrived) < len(c.written)/2 {
		t.Errorf("%d of %d messages have arrived while more kept coming", len(c.arrived), len(c.written))
	}
}

func TestMessagesWhoseWorkPassesAnEntryAreSpreadOverSeveral(t *testing.T) {
	const messages, heavy = 100, 100 << 10
	for _, sizes := range [][2]int{{1, heavy}, {heavy, 1}} {
		c := newCourier(t)
		c.receiverBytes, c.returnBytes = sizes[0], sizes[1]
		c.write(messages, 0)
		c.wait(10 * time.Second)
		if c.Pending() != 0 || c.returns != messages {
			t.Errorf("%v: %d messages are pending after %d returns", sizes, c.Pending(), c.returns)
		}
	}
}
