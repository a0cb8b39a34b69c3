package msg

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// BenchmarkWrite encodes and decodes the messages of one write, in a batch of eight.
func BenchmarkWrite(b *testing.B) {
	entries := make([]cell.Entry, 8)
	for i := range entries {
		entries[i] = cell.Entry{Epoch: 9, Changes: make([]byte, 200), Reads: make([]byte, 40)}
	}
	for name, messages := range map[string][]Message{
		"request and reply": {&Request{ID: 1 << 40, Epoch: 9, Timeout: time.Second, Body: make([]byte, 60)}, &Reply{ID: 1 << 40, Body: make([]byte, 60)}},
		"append and ack":    {&Append{Epoch: 9, Seq: 1 << 20, Entries: entries}, &Ack{Epoch: 9, Seq: 1 << 20}},
	} {
		b.Run(name, func(b *testing.B) {
			var buf []byte
			size := 0
			for b.Loop() {
				size = 0
				for _, m := range messages {
					buf = Encode(buf[:0], m)
					size += len(buf)
					if _, err := Decode(buf); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(size), "bytes")
		})
	}
}

// One field whose layout lets the Coder escape costs every message an allocation at each end.
func TestTheCommonestMessagesAreEncodedWithoutAllocating(t *testing.T) {
	buf := make([]byte, 0, 1<<10)
	for _, m := range []Message{&Request{}, &Reply{}, &Append{Entries: make([]cell.Entry, 2)}, &Ack{}, &OutboxBatch{}, &OutboxAck{}} {
		if n := testing.AllocsPerRun(10, func() { Encode(buf, m) }); n != 0 {
			t.Errorf("a %T takes %v allocations", m, n)
		}
	}
}
