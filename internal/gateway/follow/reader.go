package follow

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
)

const (
	// Patience is the usual Query.Patience.
	Patience = late + round
	// A request that has some events waits for up to gather for cells that it knows nothing of. That is about the
	// farthest home. One that follows lasts at least linger, so that it takes more than the first store's pages.
	gather, linger = 400 * time.Millisecond, 20 * time.Millisecond
)

// Query is a request for events.
type Query struct {
	// Cells is in order, and Cursor has a position in each. If one of those is event.Now, all are.
	Cells  []cell.ID
	Cursor event.Cursor
	Limit  int
	// Wait is how long to wait for an event, and Patience for a cell that must be heard from.
	Wait, Patience time.Duration
}

// Input is all that a step knows of the world, but for the pages.
type Input struct {
	// Now is a reading of a monotonic clock.
	Now time.Duration
	// Epochs has that of each cell's route.
	Epochs *[cell.Count]cell.Epoch
	// Sees reports whether the caller may have the events of an id. Nil allows all.
	Sees func(id string) bool
	// Room is the size at which an answer takes no more events.
	Room int
	// Gap is the least time between the driver's steps.
	Gap time.Duration
	// Stop says that this gateway can get no more pages, or is stopping.
	Stop bool
}

// Outcome is how a request stands after a step.
type Outcome uint8

const (
	// Waiting asks for another step when a page arrives, and at Output.WakeAt at the latest.
	Waiting Outcome = iota
	// Answered gives Events and Cursor. Cells has those that are behind.
	Answered
	// Withdrawn gives a Cursor that has gone back in Cells, and has passed no event of the caller's in the others.
	Withdrawn
	// Stopped follows Input.Stop if there is no event to give. An empty page would keep the caller at this gateway.
	Stopped
	// Unplaced means that some cell could not be asked about now, and that none has given the cluster's time.
	Unplaced
)

// Output is the result of a step. Its Asks are to be sent whatever the outcome.
type Output struct {
	Asks    []*Ask
	Outcome Outcome
	// EndsAt is when it will answer if no page arrives. WakeAt is no later, and also brings the next round of asks.
	EndsAt, WakeAt time.Duration
	// Events has the JSON of each, and Bytes their size.
	Events [][]byte
	Bytes  int
	Cursor *event.Cursor
	Cells  []cell.ID
}

// Reader is one request. Until its last step it takes no event: each step drafts the whole answer afresh, in
// the cells' turn and under the caller's present rights. So the order in which pages arrive favours no cell.
type Reader struct {
	// Query's Cursor moves only past what the caller is not to be given.
	Query
	began time.Duration
	phase phase
	// since is the earliest that any home has put the cluster's time of began, in Unix microseconds, or zero.
	since int64
	// confirmed has the cells whose homes have had nothing for the caller since began. Later writes do not undo that.
	confirmed cell.Set
	// tried has the busy cells that it has asked, and passed those whose last page had only others' events.
	tried, passed cell.Set
	// hash is that of the cursor as it came.
	hash uint64
	// draft is kept only for its memory.
	draft draft
}

type phase uint8

const (
	// placing finds each cell's position for now.
	placing phase = iota
	// reading asks the copy that is quickest.
	reading
	// confirming asks the homes, since an empty answer to a request with no wait says that nothing else is committed.
	confirming
)

// NewReader begins a request.
func NewReader(now time.Duration, q *Query) *Reader {
	r := &Reader{Query: *q, began: now, phase: reading, hash: cursorHash(&q.Cursor)}
	if q.Cursor.Cells[q.Cells[0]].Stage == event.Now {
		r.phase = placing
	}
	return r
}

// Step looks at the pages, and says what to ask for and whether to answer. After any outcome but Waiting the reader is spent.
func (r *Reader) Step(p *Pages, in *Input) (out Output) {
	delete(p.crowd.returning, r.hash)
	allowed := p.quota(in.Now, &r.Query)
	if r.phase == placing {
		r.place(p, in, &out)
	}
	for was := placing; r.phase != was && out.Outcome == Waiting; {
		was = r.phase
		r.read(p, in, allowed, &out)
	}
	p.limit(in.Now, out.Asks, allowed)
	if out.Outcome != Waiting {
		delete(p.crowd.reading, r.hash)
	}
	if out.Outcome == Answered && r.draft.full {
		p.crowd.returning[cursorHash(out.Cursor)] = in.Now
	}
	out.WakeAt = min(out.EndsAt, max(in.Now+in.Gap, in.Now.Truncate(round)+round))
	return out
}

// terms is what a request waits for, given what it has.
type terms struct {
	// A cell of less standing than wanted is waited for, until its ask is allowance old. One of less than needed is behind.
	wanted, needed standing
	allowance      time.Duration
	// The request lasts from least to most.
	least, most time.Duration
}

func (r *Reader) terms(in *Input, d *draft) terms {
	t := terms{wanted: recent, needed: recent, allowance: gather, most: min(gather, r.Patience)}
	switch {
	case d.withdrawn:
		t.wanted = current // So that one answer names all such cells.
	case d.full:
	case len(d.events) == 0 && r.Wait > 0:
		t.least, t.most = r.Wait, r.Wait
	case r.Wait > 0:
		t.least = min(max(linger, in.Gap), r.Wait)
	case len(d.events) == 0 && r.phase == confirming:
		t.wanted, t.needed, t.allowance, t.most = confirmed, confirmed, late, 2*r.Patience
	default:
		t.wanted = current
	}
	return t
}

// read drafts an answer, and gives it unless waiting may mend it.
func (r *Reader) read(p *Pages, in *Input, allowed quota, out *Output) {
	d := r.compose(p, in, allowed)
	if r.askInTurn(p, in, d, out) {
		p.crowd.reading[r.hash] = in.Now
	}
	t := r.terms(in, d)
	awaits := slices.ContainsFunc(d.parts, func(c part) bool {
		return (c.inTurn || d.withdrawn) && c.standing < t.wanted && !c.failing && !c.known.unansweredFor(in.Now, t.allowance)
	})
	out.EndsAt = r.began + t.least
	if awaits {
		out.EndsAt = r.began + max(t.least, t.most)
	}
	switch {
	case in.Stop && len(d.events) == 0:
		out.Outcome = Stopped
	case in.Now < out.EndsAt && !in.Stop:
	case d.withdrawn:
		r.withdraw(d, out)
	case len(d.events) == 0 && r.Wait == 0 && r.phase == reading:
		r.phase = confirming
	default:
		r.answer(p, in.Now, d, t, out)
	}
}

func (r *Reader) withdraw(d *draft, out *Output) {
	for _, c := range d.parts {
		if c.standing == withdrawn {
			r.Cursor.Cells[c.cell], out.Cells = c.known.page.Next, append(out.Cells, c.cell)
		}
	}
	slices.Sort(out.Cells)
	out.Outcome, out.Cursor = Withdrawn, &r.Cursor
}

// answer gives the draft.
func (r *Reader) answer(p *Pages, now time.Duration, d *draft, t terms, out *Output) {
	for _, c := range d.parts {
		if c.gave() {
			r.Cursor.Cells[c.cell], r.Cursor.First = c.after, c.cell+1
			p.reach(now, c.place, c.rest())
		}
		if c.failing || c.standing < t.needed && (c.inTurn || c.known.unansweredFor(now, t.allowance)) {
			out.Cells = append(out.Cells, c.cell)
		}
	}
	slices.Sort(out.Cells)
	out.Outcome, out.Events, out.Bytes, out.Cursor = Answered, d.events, d.bytes, &r.Cursor
}
