package store

import (
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// runMessages is how many messages have their rows fetched from memory together, and share one reading of the clock.
const runMessages = 32

// prefetch has the processor fetch the rows that some messages are about to read.
func (w *worker) prefetch(run []arrival) {
	states, hints := w.engine.States(), &w.app.AccessHints
	for _, a := range run {
		switch m := a.m.(type) {
		case *msg.Request:
			if hints.Keys != nil {
				w.keys = hints.Keys.OfCommand(w.keys[:0], m.Body)
				w.prefetcher.Add(states.Current(m.Cell), w.keys)
			}
		case *msg.OutboxBatch:
			if hints.Keys != nil {
				w.keys = hints.Keys.OfBatch(w.keys[:0], m.Body)
				w.prefetcher.Add(states.Current(m.Cell), w.keys)
			}
		case *msg.Append:
			for i := range m.Entries {
				if reads := m.Entries[i].Reads; len(reads) > 0 {
					w.prefetcher.Add(states.Current(m.Cell), reads)
				}
			}
		}
	}
	w.prefetcher.Finish()
}
