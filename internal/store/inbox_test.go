package store

import (
	"math/rand/v2"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestEachKindOfMessageIsBoundedInBytesAndRecovers(t *testing.T) {
	const maxPayloadBytes = 8 << 20
	var in inbox
	put := func(m msg.Message) bool { return len(in.put([]arrival{{m: m}}, maxPayloadBytes)) == 0 }
	mebibyte := make([]byte, 1<<20)
	for range 2 {
		for _, m := range []msg.Message{&msg.Request{Body: mebibyte}, &msg.OutboxBatch{Body: mebibyte}, &msg.Append{Entries: []cell.Entry{{Changes: mebibyte}}}} {
			n := 0
			for put(m) {
				n++
			}
			if n != maxPayloadBytes>>20 {
				t.Errorf("queued %d MiB of %T, want %d", n, m, maxPayloadBytes>>20)
			}
		}
		if !put(&msg.Append{}) || !put(&msg.Records{}) {
			t.Error("entries left no room for a probe or for records")
		}
		for _, q := range []*messageQueue{&in.replication, &in.requests, &in.transfers} {
			if _, more := in.take(q, nil, maxMessages); more || q.payloadBytes != 0 {
				t.Errorf("an empty queue counts %d bytes, and more is %v", q.payloadBytes, more)
			}
		}
	}
}

func TestAllQueuesTogetherTakeAnEighthOfTheMemory(t *testing.T) {
	for _, cores := range []int{1, 2, 4, 16, 128} {
		for _, eachCore := range []int64{384 << 20, 1 << 30, 4 << 30, 32 << 30} {
			workers, memory := min(workersPerCore*cores, maxWorkers), int64(cores)*eachCore
			if all := int64(4 * workers * queueBytes(memory, workers)); all > memory/8 {
				t.Errorf("%d cores and %d MiB: queues may hold %d MiB", cores, memory>>20, all>>20)
			}
		}
	}
}

// Whether a message was dropped or taken, its bytes must leave the inbox's accounts.
func TestInboxCountsNoBytesAtRest(t *testing.T) {
	in, dropped := inbox{}, 0
	queues := []*messageQueue{&in.replication, &in.requests, &in.transfers}
	dice, data := rand.New(rand.NewPCG(1, 0)), make([]byte, 2<<20)
	body := func() []byte { return data[:dice.IntN(len(data))] }
	for range 2000 {
		for range dice.IntN(80) {
			dropped += len(in.put([]arrival{
				{m: &msg.Append{Entries: []cell.Entry{{Changes: body()}, {}, {Changes: body()}}}},
				{m: &msg.OutboxBatch{Body: body()}}, {m: &msg.OutboxAck{Body: body()}}, {m: &msg.Ack{}}, {m: &msg.Request{Body: body()}},
			}, 64<<20))
		}
		in.take(queues[dice.IntN(len(queues))], nil, dice.IntN(400))
	}
	for i, q := range queues {
		if in.take(q, nil, maxMessages); q.payloadBytes != 0 || dropped == 0 {
			t.Errorf("after %d messages were dropped, the empty queue %d counts %d bytes", dropped, i, q.payloadBytes)
		}
	}
}
