package store

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

// runMessages is how many messages have their rows fetched from memory together, and share one reading of the clock.
const runMessages = 32

// prefetch has the processor fetch the memory that some messages are about to need.
func (w *worker) prefetch(now time.Duration, run []arrival) {
	w.keys = w.keys[:0]
	for _, a := range run {
		w.group.Expect(now, a.m)
		w.expectRows(a.m)
	}
	w.prefetcher.Finish()
	w.group.Prefetch()
}

func (w *worker) expectRows(m msg.Message) {
	guesser, known := w.app.AccessHints.Keys, len(w.keys)
	switch m := m.(type) {
	case *msg.Request:
		if guesser != nil {
			w.keys = guesser.OfCommand(w.keys, m.Body)
			w.expectReads(m.Cell, w.keys[known:])
		}
	case *msg.OutboxBatch:
		if guesser != nil {
			w.keys = guesser.OfBatch(w.keys, m.Body)
			w.expectReads(m.Cell, w.keys[known:])
		}
	case *msg.Append:
		for i := range m.Entries {
			w.expectReads(m.Cell, m.Entries[i].Reads)
		}
	}
}

func (w *worker) expectReads(id cell.ID, reads kv.Changes) {
	_ = reads.Each(func(key, _ []byte) { // Whoever makes the reads will meet any error.
		if row := replica.RowOf(key); row != nil {
			w.prefetcher.Add(w.engine.States().Current(id), row)
		}
	})
}
