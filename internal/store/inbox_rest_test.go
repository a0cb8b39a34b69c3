package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Whether a message was dropped, refused as overdue or taken, its bytes must leave the inbox's accounts.
func TestInboxCountsNoBytesAtRest(t *testing.T) {
	var dropped, overdue int
	data := make([]byte, 4<<20)
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		body := func() []byte { return data[:dice.IntN(len(data)/2)] }
		in, now := &newWorker(&store{}).inbox, time.Duration(0)
		for range 100 {
			for range dice.IntN(400) {
				kinds := []msg.Message{
					&msg.Append{Entries: []cell.Entry{{Changes: body()}, {}, {Changes: body()}}},
					&msg.OutboxBatch{Body: body()}, &msg.OutboxAck{Body: body()}, &msg.Ack{},
					&msg.Request{Cell: cell.ID(dice.IntN(4)), Body: data[:len(body())+len(body())], Cost: dice.Uint32N(50), Timeout: time.Duration(dice.IntN(1000)) * time.Millisecond},
				}
				if !in.put(arrival{m: kinds[dice.IntN(len(kinds))], at: now}) {
					dropped++
				}
			}
			now += time.Duration(dice.IntN(200)) * time.Millisecond
			if dice.IntN(2) == 0 {
				in.take(now, nil, leastRequests, 1+dice.IntN(batchRequests))
			}
			in.settle(now, 0, func(_ msg.Addr, m msg.Message) {
				if _, refusal := m.(*msg.Reply); refusal {
					overdue++
				}
			})
		}
		for more := true; more; {
			_, more = in.take(now, nil, batchRequests, batchRequests)
		}
		if in.replication.payloadBytes != 0 || in.transfers.payloadBytes != 0 || in.requestBytes != 0 {
			t.Errorf("seed %d: an empty inbox counts %d bytes of entries, %d of transfers and %d of requests",
				seed, in.replication.payloadBytes, in.transfers.payloadBytes, in.requestBytes)
		}
	}
	if dropped == 0 || overdue == 0 {
		t.Errorf("%d messages were dropped and %d overdue, so a way out was not tried", dropped, overdue)
	}
}
