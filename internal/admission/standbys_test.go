package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// longestWaits offers 500 writes a second to each of some cells, whose commits take so long. A write that is never taken waits to the end.
func longestWaits(commits ...time.Duration) []time.Duration {
	w := newTestWorker(1000)
	due, waits := make([][]time.Duration, len(commits)), make([]time.Duration, len(commits))
	waiting := map[*msg.Request]time.Duration{}
	for range 5 * time.Second / testTurn {
		w.open = Unanswered{}
		for id, commit := range commits {
			due[id] = slices.DeleteFunc(due[id], func(at time.Duration) bool { return at <= w.at })
			if late := w.open.Standbys.Note(commit); !late || !w.BlamesStandbys() {
				w.open.Writes += len(due[id])
			}
			for range 5 {
				r := w.request(true, 10)
				r.Cell, waiting[r] = cell.ID(id), w.at
				w.Push(w.at, msg.Addr{}, r)
			}
		}
		w.shedder.Consult(w.at, &w.Queue, w.open)
		for a, ok := w.Pop(); ok; a, ok = w.Pop() {
			id := a.Request.Cell
			due[id], waits[id] = append(due[id], w.at+commits[id]), max(waits[id], w.at-a.At)
			delete(waiting, a.Request)
		}
		w.at += testTurn
	}
	for r, at := range waiting {
		waits[r.Cell] = max(waits[r.Cell], w.at-at)
	}
	return waits
}

func TestOneSlowStandbyHoldsUpNoOtherCell(t *testing.T) {
	const prompt, slow = 60 * time.Millisecond, 1800 * time.Millisecond
	if waits := longestWaits(prompt, prompt, slow); max(waits[0], waits[1]) > testTurn {
		t.Errorf("beside a slow standby, writes waited up to %v", waits[:2])
	}
	if waits := longestWaits(slow, slow, slow); slices.Min(waits) < time.Second {
		t.Errorf("with every commit slow, the gate held writes for only %v", waits)
	}
}
