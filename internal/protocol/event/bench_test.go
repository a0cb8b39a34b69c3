package event

import (
	"fmt"
	"testing"
)

// BenchmarkWrite indexes an entry with one ledger row, and reports what the index keeps of it and what the log carries.
func BenchmarkWrite(b *testing.B) {
	for _, id := range []string{"user-1234567", "3f2504e0-4f89-41d3-9a0c-0305e82c3301"} {
		b.Run(fmt.Sprint("id=", len(id)), func(b *testing.B) {
			schema := newRig(nil, true).schema
			tx, batch := &sizeTx{head: encode((&head{rows: 1e7, swept: true}).code)}, Batch{Schema: schema}
			key, value := []byte("l"+id+"\x00\xfe\x10"), make([]byte, 90)
			for b.Loop() {
				batch.Reset()
				_ = batch.Note(key, value)
				_ = batch.Write(tx, Term{}, 0)
			}
			b.ReportMetric(float64(tx.kept)/float64(b.N), "kept-B")
			b.ReportMetric(float64(tx.kept+tx.hot)/float64(b.N), "logged-B")
		})
	}
}

type sizeTx struct {
	head      []byte
	kept, hot int
}

func (t *sizeTx) Get([]byte) ([]byte, error) { return t.head, nil }
func (t *sizeTx) Add(key, value []byte)      { t.kept += len(key) + len(value) }
func (t *sizeTx) Set(key, value []byte) {
	t.head, t.hot = append(t.head[:0], value...), t.hot+len(key)+len(value)
}
