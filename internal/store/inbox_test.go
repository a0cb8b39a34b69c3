package store

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestEachKindOfMessageIsBoundedInBytesAndRecovers(t *testing.T) {
	const maxPayloadBytes = 8 << 20
	in := inbox{maxBytes: maxPayloadBytes}
	put := func(m msg.Message) bool { return len(in.put([]arrival{{m: m}})) == 0 }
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
