package follow

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
)

// clockMargin is how far two stores' readings of the cluster's time may differ, for an event.Since.
const clockMargin = 10 * time.Second

// place turns event.Now into positions. A cell's home gives its own, if it answers within the request's patience. A later
// answer would skip the writes since, so every other cell begins a little before the cluster's time of the request.
func (r *Reader) place(p *Pages, in *Input, out *Output) {
	var unplaced []cell.ID
	out.EndsAt = r.began + r.Patience
	awaits := false
	for _, id := range r.Cells {
		at := place{id, r.Cursor.Cells[id]}
		if at.after.Stage != event.Now {
			continue
		}
		k := p.find(at)
		answered := k.page != nil && k.page.askedAt >= r.began
		if answered && k.page.leadsOn(at.after) && k.page.arrivedAt <= out.EndsAt {
			r.Cursor.Cells[id] = k.page.Next
			r.noteTime(k.page)
			continue
		}
		if !answered && k.mayAsk(in.Now) {
			out.Asks = append(out.Asks, p.ask(in.Now, at, &k, in.Epochs[id], true))
		}
		unplaced, awaits = append(unplaced, id), awaits || !answered && !k.unansweredFor(in.Now, late)
	}
	switch {
	case in.Stop:
		out.Outcome = Stopped
	case awaits && in.Now < out.EndsAt:
	case len(unplaced) > 0 && r.since <= 0:
		out.Outcome = Unplaced
	default:
		for _, id := range unplaced {
			r.Cursor.Cells[id] = event.Position{Stage: event.Since, Row: uint64(max(time.UnixMicro(r.since).Add(-clockMargin).Unix(), 0))}
		}
		r.phase = reading
		// With no wait it gives only the cursor. A caller that died over events would begin again at a later now.
		if r.Wait == 0 {
			out.Outcome, out.Cursor, out.Cells = Answered, &r.Cursor, unplaced
		}
	}
}

// noteTime takes a home's reading of the cluster's time. It was made before the page arrived, so the result errs early.
func (r *Reader) noteTime(page *Page) {
	if page.UnixMicro != 0 {
		since := page.UnixMicro - (page.arrivedAt - r.began).Microseconds()
		r.since = min(cmp.Or(r.since, since), since)
	}
}
