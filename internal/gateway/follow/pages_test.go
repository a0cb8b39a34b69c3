package follow

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
)

func rowAt(row uint64) event.Position { return event.Position{Stage: event.Newer, Row: row} }

// stepAt takes the first step of a request for some cells, each at a row.
func stepAt(p *Pages, now time.Duration, limit int, rows ...uint64) Output {
	q := &Query{Limit: limit, Wait: time.Minute, Patience: Patience}
	for id, row := range rows {
		q.Cells, q.Cursor.Cells[id] = append(q.Cells, cell.ID(id)), rowAt(row)
	}
	return NewReader(now, q).Step(p, &Input{Now: now, Epochs: new([cell.Count]cell.Epoch), Room: 1 << 20})
}

// pageOf has the events after one row and up to another, and says that there are more.
func pageOf(after, last uint64) *Page {
	p := &Page{Served: true, Next: rowAt(last), Verdict: event.More}
	for row := after + 1; row <= last; row++ {
		p.Events = append(p.Events, Event{JSON: []byte("{}"), After: rowAt(row)})
	}
	return p
}

func TestReadersAtNewPositionsTakeTurnsAtACell(t *testing.T) {
	var p Pages
	var asks []*Ask
	for row := range uint64(asksTogether + 1) {
		asks = append(asks, stepAt(&p, 0, 1, row).Asks...)
	}
	if len(asks) != asksTogether {
		t.Fatalf("%d asks are under way", len(asks))
	}
	p.Arrive(0, asks[0], new(Page))
	if len(stepAt(&p, 0, 1, 7).Asks) != 1 || len(stepAt(&p, 0, 1, 8, 8).Asks) != 1 || len(stepAt(&p, late, 1, 9).Asks) != 1 {
		t.Error("a slot must be free once its ask is answered or late, and only then")
	}
}

// A reader that catches up would otherwise get one page in each round trip to the farthest cell.
func TestAFullAnswerDoesNotWaitForACellThatHasJustGivenEvents(t *testing.T) {
	var p Pages
	asks := stepAt(&p, 0, 2, 0, 0).Asks
	p.Arrive(0, asks[0], pageOf(0, 2))
	p.Arrive(0, asks[1], pageOf(0, 9))
	if out := stepAt(&p, ms, 2, 0, 0); out.Outcome != Answered || out.Cursor.Cells[0] != rowAt(2) || len(out.Asks) != 1 {
		t.Fatalf("the first answer is %+v", out)
	}
	if out := stepAt(&p, 2*ms, 2, 2, 0); out.Outcome != Answered || len(out.Events) != 2 || len(out.Cells) > 0 {
		t.Errorf("the second is %+v", out)
	}
	if out := stepAt(&p, ms+gather, 2, 2, 2); out.Outcome != Answered || len(out.Cells) != 1 {
		t.Errorf("once the cell's next page is overdue, the answer is %+v", out)
	}
}

// The gateway is paused, so that the reader first sees the late page when its patience has long run out.
func TestALateAnswerDoesNotPlaceNow(t *testing.T) {
	const unixSecond = 1_800_000_000
	var p Pages
	q := &Query{Cells: []cell.ID{0, 1}, Limit: 1, Patience: Patience}
	q.Cursor.Cells[0].Stage, q.Cursor.Cells[1].Stage = event.Now, event.Now
	r, in := NewReader(0, q), &Input{Epochs: new([cell.Count]cell.Epoch)}
	asks := r.Step(&p, in).Asks
	p.Arrive(0, asks[0], &Page{Served: true, Next: rowAt(5), UnixMicro: unixSecond * 1e6})
	in.Now = time.Minute
	p.Arrive(in.Now, asks[1], &Page{Served: true, Next: rowAt(9), UnixMicro: (unixSecond + 60) * 1e6})
	want := event.Position{Stage: event.Since, Row: unixSecond - uint64(clockMargin/time.Second)}
	if out := r.Step(&p, in); out.Outcome != Answered || out.Cursor.Cells[0] != rowAt(5) || out.Cursor.Cells[1] != want {
		t.Errorf("the answer is %+v, with %+v", out, r.Cursor.Cells[:2])
	}
}

// A reader that follows asks a follower whenever no ask is under way, and may always step first.
func TestAReaderThatMustBeSureSendsAnothersAskHome(t *testing.T) {
	var p Pages
	q := &Query{Cells: []cell.ID{0}, Limit: 1, Patience: Patience}
	q.Cursor.Cells[0] = rowAt(3)
	r, in := NewReader(0, q), &Input{Epochs: new([cell.Count]cell.Epoch), Room: 1}
	out := r.Step(&p, in)
	for asks := out.Asks; out.Outcome == Waiting; out = r.Step(&p, in) {
		in.Now += round
		p.Arrive(in.Now, asks[0], &Page{Served: true, AtHome: asks[0].atHome, Next: rowAt(3)})
		asks = stepAt(&p, in.Now, 1, 3).Asks
	}
	if out.Outcome != Answered || len(out.Cells) > 0 {
		t.Errorf("the answer is %+v", out)
	}
}
