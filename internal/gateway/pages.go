package gateway

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// smallPage is the most entries that a request may ask for and bypass the page window.
	smallPage = 20
	// pageWindowBytes bounds the replies that are on their way. That is some 30 full pages,
	// and 40 ms of work. A gateway that is behind uses half of it, and one cell one of pageShares.
	pageWindowBytes, pageShares = 2 << 20, 4
	// An entry that is asked for is first taken to bring usualEntryBytes. The estimate then
	// follows the last entryMemory replies or so, since many lists are shorter than a page.
	usualEntryBytes, leastEntryBytes, entryMemory = 64, 4, 32
	// A cell that leaves its pages unanswered for silentAfter is taken to be waiting.
	silentAfter = 500 * time.Millisecond
)

// pageWindow bounds the long lists, such as pages of history, that a gateway has asked for.
//
// Asking for one costs no more than any request, while its answer costs as much as
// tens. So the loop could take on seconds of work before it felt any, and then answer
// only callers who had left. No store sheds them, as none is full.
//
// Cells that are moving or silent have a lane of their own. No reply is on its way from
// them, so they must not take the room of those that answer.
type pageWindow struct {
	answering, waiting pageLane
	cells              [cell.Count]cellPages
	// behind reports whether the gateway is short of processor time.
	behind     func() bool
	entryBytes float64
	// sweepAt is when to look next for those who have left or waited too long.
	sweepAt time.Duration
}

type pageLane struct {
	queue admission.Lines[*exchange]
	// out is the bytes that are expected.
	out int
}

type cellPages struct {
	// out is its part of its lane's.
	out   int
	waits bool
	// unanswered is since when it has been asked for pages and has served nothing, or zero.
	unanswered time.Duration
}

func (c *exchange) wantsLongPage() bool {
	return c.items > smallPage
}

func (w *pageWindow) lanes() [2]*pageLane { return [...]*pageLane{&w.answering, &w.waiting} }

func (w *pageWindow) queued() bool { return w.answering.queue.Len()+w.waiting.queue.Len() > 0 }

func (w *pageWindow) laneOf(id cell.ID) *pageLane {
	if w.cells[id].waits {
		return &w.waiting
	}
	return &w.answering
}

// sort puts a cell in the lane where it belongs. Its queued requests follow at the next sweep.
func (w *pageWindow) sort(r *route.Dispatcher, now time.Duration, id cell.ID) {
	c := &w.cells[id]
	w.laneOf(id).out -= c.out
	// A gateway that is behind may itself be why an answer is late.
	silent := c.unanswered != 0 && now-c.unanswered >= silentAfter && (c.waits || !w.behind())
	c.waits = silent || !r.Route(id).State.Active()
	w.laneOf(id).out += c.out
}

func (w *pageWindow) push(now time.Duration, c *exchange) {
	w.laneOf(c.request.Cell).queue.Push(now-time.Since(c.arrived), c.request.Cell, uint32(c.items), c)
}

// pop returns a lane's next request that there is room for, or nil.
func (w *pageWindow) pop(r *route.Dispatcher, now time.Duration, lane *pageLane) *exchange {
	full := lane.out >= pageWindowBytes || lane.out >= pageWindowBytes/2 && w.behind()
	if lane.queue.Len() == 0 || full && lane == &w.answering {
		return nil
	}
	c, ok := lane.queue.Pop(func(id cell.ID, oldest time.Duration) admission.Order {
		// Only an answer shows that a silent cell is back. A stuck one refuses at once.
		switch out := w.cells[id].out; {
		case out >= pageWindowBytes/pageShares, full && (out > 0 || !r.Route(id).State.Active() && !r.Route(id).Stuck):
			return admission.NoneYet
		case now-oldest >= admission.LongWait:
			return admission.NewestFirst
		}
		return admission.OldestFirst
	})
	if !ok {
		return nil
	}
	c.pageBytes = int(float64(c.items) * max(w.entryBytes, leastEntryBytes))
	pages := &w.cells[c.request.Cell]
	pages.out, pages.unanswered = pages.out+c.pageBytes, cmp.Or(pages.unanswered, now)
	w.laneOf(c.request.Cell).out += c.pageBytes
	return c
}

// release follows every answer, whether or not it is to a long page.
func (w *pageWindow) release(c *exchange, a *route.Answer) {
	pages := &w.cells[c.request.Cell]
	if a.Outcome == route.Served {
		pages.unanswered = 0
	}
	if c.pageBytes == 0 {
		return
	}
	pages.out -= c.pageBytes
	w.laneOf(c.request.Cell).out -= c.pageBytes
	c.pageBytes = 0
	if len(a.Body) > 0 {
		w.entryBytes += (float64(len(a.Body))/float64(c.items) - w.entryBytes) / entryMemory
	}
}

// tendPages ends each step.
func (d *dispatcher) tendPages(now time.Duration) {
	r, w := d.Dispatcher, &d.pages
	if !w.queued() {
		return
	}
	if now >= w.sweepAt {
		w.sweepAt = now + 2*admission.SweepGap
		for id := range cell.Count {
			if c := &w.cells[id]; c.out > 0 {
				c.unanswered = cmp.Or(c.unanswered, now)
			}
			w.sort(r, now, cell.ID(id))
		}
		d.sweepPages(now, &w.answering, route.Overloaded)
		d.sweepPages(now, &w.waiting, route.Unavailable)
	}
	for _, lane := range w.lanes() {
		for c := w.pop(r, now, lane); c != nil; c = w.pop(r, now, lane) {
			d.hand(now, c, c.request)
		}
	}
}

func (d *dispatcher) sweepPages(now time.Duration, lane *pageLane, refusal route.Outcome) {
	lane.queue.Sweep(func(c *exchange, at time.Duration) bool {
		patience := c.request.Timeout
		if lane == &d.pages.answering {
			patience = c.patience()
		}
		switch {
		case d.pages.laneOf(c.request.Cell) != lane:
			d.pages.push(now, c)
		case now >= admission.Deadline(at, patience) || now-at >= admission.LongWait && c.deserted():
			d.queue(ending{exchange: c, answer: route.Answer{Outcome: refusal}})
		default:
			return false
		}
		return true
	})
}

// Due is when the next step must be taken.
func (d *dispatcher) Due() time.Duration {
	if d.pages.queued() {
		return min(d.Dispatcher.Due(), d.pages.sweepAt)
	}
	return d.Dispatcher.Due()
}
