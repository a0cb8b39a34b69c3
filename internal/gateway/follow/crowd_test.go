package follow

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
)

// soundGateway has every cell, and no fault. Its pages are made up, so that backlogs cost nothing.
type soundGateway struct {
	*world
	pages Pages
	// page answers an ask, and trip is the time that this takes.
	page func(*Ask) *Page
	trip func(*Ask) time.Duration
	// gap is the time between a request's steps.
	gap time.Duration
}

func allCells(limit int, wait time.Duration, row uint64) *Query {
	q := &Query{Limit: limit, Wait: wait, Patience: Patience}
	for id := range cell.Count {
		q.Cells, q.Cursor.Cells[id] = append(q.Cells, cell.ID(id)), rowAt(row)
	}
	return q
}

// follow makes one request after another, and gives each answer to take, which returns the pause before the next.
func (g *soundGateway) follow(q *Query, sees func(string) bool, take func(*Output) time.Duration) {
	r, in := NewReader(g.now, q), &Input{Epochs: new([cell.Count]cell.Epoch), Sees: sees, Room: 4 << 20, Gap: g.gap}
	var step func()
	step = func() {
		in.Now = g.now
		out := r.Step(&g.pages, in)
		for _, a := range out.Asks {
			g.after(g.trip(a), func() { g.pages.Arrive(g.now, a, g.page(a)) })
		}
		if out.Outcome == Waiting {
			g.after(min(g.gap, out.WakeAt-g.now), step)
			return
		}
		q.Cursor = *out.Cursor
		g.after(take(&out), func() { g.follow(q, sees, take) })
	}
	step()
}

// Pages that are dropped unread are asked for again. So the events that are fetched, beyond those given, must be no more than are kept.
// The most readers that a gateway serves step so seldom that some pages age first, and may waste a tenth.
func TestReadersThatCatchUpFetchEachEventOnce(t *testing.T) {
	const eventBytes, total = 400, 600_000
	for _, c := range []struct{ readers, limit int }{{1, 1000}, {8, 1000}, {30, 1000}, {30, 10_000}, {512, 1000}} {
		t.Run(fmt.Sprint(c.readers, "x", c.limit), func(t *testing.T) {
			g := &soundGateway{world: newWorld(uint64(c.readers), nil), gap: max(2*ms, time.Duration(c.readers*cell.Count)*time.Microsecond)}
			var fetched, given, answers, behind int
			g.trip = func(*Ask) time.Duration { return ms + g.upTo(10*ms) }
			g.page = func(a *Ask) *Page {
				if a.cell%3 == 0 && a.after.Row>>32%2 == 1 { // Every other reader has finished some cells.
					return &Page{Served: true, Next: a.after, Verdict: event.End}
				}
				p := pageOf(a.after.Row, a.after.Row+uint64(a.limit))
				fetched, p.Bytes = fetched+a.limit, a.limit*eventBytes
				return p
			}
			served := make([]int, c.readers)
			for i := range served {
				g.after(g.upTo(round), func() {
					q := allCells(c.limit, time.Second, uint64(i)<<32)
					q.Cursor.First = cell.ID(g.IntN(cell.Count))
					g.follow(q, nil, func(out *Output) time.Duration {
						given, answers, behind = given+len(out.Events), answers+1, behind+min(len(out.Cells), 1)
						served[i] += len(out.Events)
						return g.upTo(20 * ms)
					})
				})
			}
			g.runUntil(func() bool { return given >= total || fetched > 10*total || g.now > time.Minute })
			t.Logf("in %v, %d events are fetched and %d given; %d of %d answers have cells behind", g.now, fetched, given, behind, answers)
			spare := 2 * keptBytes / (eventBytes + overheadBytes)
			if c.readers == 512 {
				spare += given / 10
			}
			if given < total || fetched > given+spare {
				t.Error("pages are wasted")
			}
			if behind > 0 {
				t.Error("sound cells are behind")
			}
			if least := slices.Min(served); least < total/c.readers/4 {
				t.Errorf("a reader has only %d events", least)
			}
		})
	}
}

// Another reader's asks keep bringing events that the caller may not see, and so move it on from each place that a home has confirmed.
func TestALimitedTokenFindsNoBusyCellBehind(t *testing.T) {
	for seed, trip := range []time.Duration{10 * ms, 60 * ms, 150 * ms} {
		g := &soundGateway{world: newWorld(uint64(seed), nil), gap: 2 * ms}
		g.trip = func(*Ask) time.Duration { return trip + g.upTo(10*ms) }
		var rows [cell.Count]uint64
		g.repeat(2*ms, time.Minute, func() { rows[g.IntN(cell.Count)]++; rows[0]++ })
		g.page = func(a *Ask) *Page {
			p := pageOf(a.after.Row, min(rows[a.cell], a.after.Row+uint64(a.limit)))
			if p.AtHome = a.atHome; p.Next.Row == rows[a.cell] {
				p.Verdict = event.End
			}
			return p
		}
		g.follow(allCells(1000, time.Second, 0), nil, func(*Output) time.Duration { return 0 })
		polls := 0
		g.follow(allCells(1000, 0, 0), func(string) bool { return false }, func(out *Output) time.Duration {
			if polls++; len(out.Cells) > 0 {
				t.Errorf("with round trips of %v, poll %d has %d cells behind", trip, polls, len(out.Cells))
			}
			return time.Second
		})
		g.runUntil(func() bool { return polls == 5 })
	}
}

// Near cells would otherwise end each request first, for as long as they have events.
func TestAFarCellIsWaitedForIfALaterRequestMightNotGetItsAnswer(t *testing.T) {
	for name, kept := range map[string]*Page{"no page": nil, "an old withdrawal": {Served: true, Verdict: event.Withdrawn}} {
		var p Pages
		asks := stepAt(&p, 0, 9, 0, 0).Asks
		p.Arrive(0, asks[0], pageOf(0, 1))
		if kept != nil {
			p.Arrive(0, asks[1], kept)
		} else {
			delete(p.newer, asks[1].place)
		}
		if out := stepAt(&p, trusted, 9, 0, 0); out.Outcome != Waiting || out.EndsAt != trusted+gather {
			t.Errorf("with %s, the step gives %+v", name, out)
		}
	}
}
