package outbox

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
)

// describeNamed takes a payload of a recipient's letter and a number. All go to cell 2.
func describeNamed(payload []byte) (Envelope, bool) {
	return Envelope{To: 2, Recipient: string(payload[:1]), Sender: "ann", Amount: 1}, true
}

func newLanedCell(t *testing.T, id cellgate.Cell) *testCell {
	c := newTestCell(t, id, testTables)
	c.Describe, c.at.Version = describeNamed, cellgate.V2
	return c
}

func (c *testCell) sendTo(recipient byte, n int) (last ID) {
	for range n {
		c.at.Mark.Position++
		payload := fmt.Appendf([]byte{recipient}, "%d.%d", c.at.Mark.Epoch, c.at.Mark.Position)
		e, _ := describeNamed(payload)
		last = c.Send(c.at, e, payload)
	}
	return last
}

func (c *testCell) batchIn(lane cellgate.Lane, maxRead int) (body []byte) {
	if lane == 0 {
		body, _ = c.Batch(2, c.at.Mark.Position, maxRead)
	} else {
		body, _ = c.LaneBatch(2, lane, c.at.Mark.Position, maxRead)
	}
	return body
}

func TestACrowdedRecipientNeitherDelaysNorShutsOutTheOthers(t *testing.T) {
	from, to := newLanedCell(t, 1), newLanedCell(t, 2)
	for _, merchant := range []byte("mn") {
		for !from.FullFor(2, string(merchant)) {
			from.sendTo(merchant, 1)
		}
		from.move()
	}
	if from.FullFor(2, "f") || from.Len(2) < 2*MaxQueueMessages {
		t.Fatalf("with %d pending, the limit is shared", from.Len(2))
	}
	from.sendTo('f', 1)
	from.audit()
	var got []byte
	to.Receive(1, from.batchIn(0, MaxBatchMessages), func(payload []byte) Verdict {
		got = append(got, payload[0])
		return Verdict{}
	})
	if len(got) > crowdedLength+2*crowdedVotes || got[len(got)-1] != 'f' {
		t.Errorf("the first batch was for %s", got)
	}
}

func TestThereAreNoLanesBeforeTheClusterIsFinalized(t *testing.T) {
	from := newLanedCell(t, 1)
	from.at.Version = cellgate.V1
	if from.sendTo('m', 1000); from.Ahead(2, "f") != 1000 {
		t.Errorf("%d of 1000 are in lane 0", from.Ahead(2, "f"))
	}
}

func TestRecipientsShareLaneZeroOnceTheOthersAreTaken(t *testing.T) {
	from := newLanedCell(t, 1)
	for i := range byte(cellgate.Lanes + 1) {
		if lane := from.sendTo('a'+i, 100).Lane(); (lane == 0) != (i >= cellgate.Lanes-1) {
			t.Errorf("recipient %d has lane %d", i, lane)
		}
	}
	from.audit()
}

// laneRun has two cells exchange batches and acknowledgements that are lost, late and repeated, while both move.
type laneRun struct {
	*testing.T
	random        *rand.Rand
	from, to      *testCell
	batches, acks [][]byte
	// delivered and returned count by payload. newest has the last id that each recipient was given.
	delivered, returned map[string]int
	newest              map[byte]ID
	ordered             bool
}

func (r *laneRun) deliver(payload []byte) (v Verdict) {
	var id ID
	_, _ = fmt.Sscanf(string(payload[1:]), "%d.%d", &id.Epoch, &id.Position)
	if r.ordered && !r.newest[payload[0]].Less(id) {
		r.Fatalf("%s came after %v", payload, r.newest[payload[0]])
	}
	r.newest[payload[0]] = id
	if r.random.IntN(10) == 0 {
		return Verdict{Reason: []byte("no")}
	}
	r.delivered[string(payload)]++
	return v
}

func (r *laneRun) settle(ack []byte) {
	r.from.at.Mark.Position++
	r.from.Settle(r.from.at, 2, ack, func(payload, _ []byte) { r.returned[string(payload)]++ })
}

func (r *laneRun) step() {
	recent := func(all [][]byte) []byte { return all[max(len(all)-1-int(r.random.ExpFloat64()*3), 0)] }
	lane, from := cellgate.Lane(r.random.IntN(4)), r.from
	switch r.random.IntN(16) {
	case 0, 1, 2:
		from.at.UnixMicro += r.random.Int64N(youngTime.Microseconds())
		from.sendTo("mmnnabc"[r.random.IntN(7)], 1+r.random.IntN(80))
	case 3, 4, 5:
		r.batches = append(r.batches, from.batchIn(lane, r.random.IntN(200)))
	case 6:
		after := from.at.Mark.Position - min(from.at.Mark.Position, cellgate.Position(r.random.IntN(100)))
		r.batches = append(r.batches, from.NextLaneBatch(2, max(lane, 1), after, from.at.Mark.Position), from.NextBatch(2, after, from.at.Mark.Position))
	case 7, 8, 9, 10:
		r.acks = append(r.acks, r.to.Receive(1, recent(r.batches), r.deliver))
	case 11, 12, 13:
		r.settle(recent(r.acks))
	case 14:
		from.move()
	default:
		r.to.move()
	}
}

// finish drains the sender, and checks that each message that it had was either delivered or returned, and none twice.
func (r *laneRun) finish() {
	r.from.audit()
	var had []string
	for key, value := range r.from.memory {
		if key[0] == testTables.Messages {
			had = append(had, string(value))
		}
	}
	for lane := range cellgate.Lane(cellgate.Lanes) {
		for body := r.from.batchIn(lane, MaxBatchMessages); body != nil; body = r.from.batchIn(lane, MaxBatchMessages) {
			r.settle(r.to.Receive(1, body, r.deliver))
		}
	}
	for _, payload := range had {
		if r.delivered[payload]+r.returned[payload] != 1 {
			r.Fatalf("%s was delivered %d times, and returned %d", payload, r.delivered[payload], r.returned[payload])
		}
	}
	for payload, n := range r.delivered {
		if n+r.returned[payload] != 1 {
			r.Fatalf("%s was delivered %d times, and returned %d", payload, n, r.returned[payload])
		}
	}
	if r.from.audit(); r.from.Pending() > 0 || r.from.state.Err() != nil || r.to.state.Err() != nil {
		r.Fatalf("%d are pending: %v, %v", r.from.Pending(), r.from.state.Err(), r.to.state.Err())
	}
}

func inLaneRuns(t *testing.T, test func(r *laneRun, steps func())) {
	for seed := range uint64(15) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := &laneRun{T: t, random: rand.New(rand.NewPCG(seed, 1)), from: newLanedCell(t, 1), to: newLanedCell(t, 2),
				batches: [][]byte{nil}, acks: [][]byte{nil}, delivered: map[string]int{}, returned: map[string]int{}, newest: map[byte]ID{}}
			test(r, func() {
				for range 150 {
					r.step()
				}
			})
			r.finish()
		})
	}
}

func TestEachRecipientGetsItsMessagesOnceAndInOrder(t *testing.T) {
	inLaneRuns(t, func(r *laneRun, steps func()) {
		r.ordered = true
		steps()
		steps()
	})
}

// A force goes back to an earlier state, and a second brings back the one that was given up.
func TestNoMessageInALaneIsBothDeliveredAndReturnedAfterForces(t *testing.T) {
	inLaneRuns(t, func(r *laneRun, steps func()) {
		save := func() (restore func()) {
			memory, returned := maps.Clone(r.from.memory), maps.Clone(r.returned)
			return func() {
				r.from.memory, r.returned = memory, returned
				r.from.move()
			}
		}
		steps()
		earlier := save()
		steps()
		givenUp := save()
		earlier()
		steps()
		givenUp()
		steps()
	})
}

func TestYoungMessagesStayInMemoryUpToALimit(t *testing.T) {
	from := newLanedCell(t, 1)
	from.at.Version = cellgate.V1
	send := func(n int, gap time.Duration) {
		for range n {
			from.at.UnixMicro += gap.Microseconds()
			from.sendTo('m', 1)
		}
	}
	if send(20_000, 25*time.Microsecond); from.backlogged > 0 {
		t.Errorf("%d of half a second's messages were spilled", from.backlogged)
	}
	if send(180_000, time.Microsecond); from.reopened().sentBytes > youngBytes+LowWaterEvery*2*overheadBytes {
		t.Errorf("the next home would hold %d bytes", from.reopened().sentBytes)
	}
	if send(7000, time.Second); len(from.sent) > RecentMessages {
		t.Errorf("%d old messages are in memory", len(from.sent))
	}
}

// Lanes from before V3 are still in use as the first shared ones begin, and a home that opens cannot always tell them apart.
func TestRecipientsThatShareALaneGetTheirMessagesOnceAndInOrder(t *testing.T) {
	inLaneRuns(t, func(r *laneRun, steps func()) {
		r.ordered, r.from.OwnerOf = true, func(name string) string { return strings.NewReplacer("n", "m", "a", "m", "b", "m").Replace(name) }
		steps()
		r.from.audit()
		for _, q := range r.from.lanesTo(2) {
			if q.holder.shared {
				r.Fatal("a lane is shared before V3")
			}
		}
		r.from.at.Version = cellgate.V3
		for range 4 {
			steps()
			r.from.audit()
		}
	})
}
