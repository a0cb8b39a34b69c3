package replica

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A home passes a sampled write's msg.Trace on, in the Appends that have its entry and the batches that have its
// messages. It times nothing: each store's driver does that, from a traced message to its answer.

// maxTraceAge is how long a write's messages are followed.
const maxTraceAge = time.Minute

// tracedWrite is a sampled write whose entry or messages are still on their way.
type tracedWrite struct {
	msg.Trace
	began time.Duration
	// made is its position as the machine counts.
	made cell.Position
	// to has the cells that are yet to confirm its messages. It is filled when it is applied.
	to []cell.ID
}

// traceLastEntry forgets the oldest write, if there is no room for another.
func (h *home) traceLastEntry(t msg.Trace) {
	if len(h.traced) == msg.MaxTraces {
		h.traced = slices.Delete(h.traced, 0, 1)
	}
	t.Position = h.log.last()
	h.traced = append(h.traced, &tracedWrite{Trace: t, began: h.now, made: h.machineMark(cell.Mark{Position: t.Position}).Position})
}

// tracesOfEntries returns those for an Append.
func (h *home) tracesOfEntries(m *msg.Append) (traces []msg.Trace) {
	for _, t := range h.traced {
		if m.Prev.Position < t.Position && t.Position <= m.Prev.Position+cell.Position(len(m.Entries)) {
			traces = append(traces, t.Trace)
		}
	}
	return traces
}

// tracesOfBatch returns those for the next batch. A run's first starts at the oldest
// unsettled message, so behind a backlog a trace goes with each such batch until its own.
func (h *home) tracesOfBatch(w way, c *outboxSender) (traces []msg.Trace) {
	for _, t := range h.traced {
		if w.lane == 0 && slices.Contains(t.to, w.to) && (c.first > h.seq || t.made > c.through) {
			traces = append(traces, t.Trace)
		}
	}
	return traces
}

// followTraces finds where the messages of the writes through a position go, and forgets the writes that have none left.
func (h *home) followTraces(applied cell.Position) {
	h.traced = slices.DeleteFunc(h.traced, func(t *tracedWrite) bool {
		if t.made > applied {
			return false
		}
		if t.made > h.fresh.through {
			h.stream.NewDestinations(t.made-1, t.made, func(to cell.ID) { t.to = append(t.to, to) })
		}
		if len(t.to) > 0 {
			var unsettled cell.Set
			h.machine.Destinations(t.made, func(to cell.ID) { unsettled.Put(to, true) })
			t.to = slices.DeleteFunc(t.to, func(to cell.ID) bool { return !unsettled.Has(to) })
		}
		return len(t.to) == 0 || h.now-t.began > maxTraceAge
	})
}
