package gateway

import (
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
)

// pageWindow bounds the long lists, such as pages of history, that a gateway has asked for.
//
// Asking for one costs no more than any request, while its answer costs as much as
// tens. So the loop could take on seconds of work before it felt any, and then answer
// only callers who had left. The stores' windows do not help, as a store is not full.
//
// It is guarded by driver.mu.
type pageWindow struct {
	queue admission.Queue[*conn]
	// behind reports whether the gateway is short of processor time.
	behind     func() bool
	entryBytes float64
	// out is the bytes that are expected, and outOf each cell's part of them.
	out   int
	outOf [cell.Count]int
	// sweepAt is when to look next for those who have left or waited too long.
	sweepAt time.Duration
}

// pageTicket is one request's part in the window.
type pageTicket struct {
	// bytes is zero unless it counts in pageWindow.out.
	bytes int
}

func (c *conn) wantsLongPage() bool {
	return c.items > smallPage
}

func (w *pageWindow) push(now time.Duration, c *conn) {
	w.queue.Push(now, c.request.Cell, uint32(c.items), c.request.Timeout, time.Second, c)
}

// pop returns the next request that there is room for, or nil.
func (w *pageWindow) pop(now time.Duration) *conn {
	const share = pageWindowBytes / pageShares
	if w.queue.Len() == 0 || w.out >= pageWindowBytes || w.out >= pageWindowBytes/2 && w.behind() {
		return nil
	}
	c, _, ok := w.queue.Pop(now, func(id cell.ID) bool { return w.outOf[id] < share })
	if !ok {
		return nil
	}
	c.page.bytes = int(float64(c.items) * max(w.entryBytes, leastEntryBytes))
	w.out += c.page.bytes
	w.outOf[c.request.Cell] += c.page.bytes
	return c
}

// release follows every answer, whether or not it is to a long page.
func (w *pageWindow) release(c *conn, a *route.Answer) {
	if c.page.bytes == 0 {
		return
	}
	w.out -= c.page.bytes
	w.outOf[c.request.Cell] -= c.page.bytes
	c.page.bytes = 0
	if len(a.Body) > 0 {
		w.entryBytes += (float64(len(a.Body))/float64(c.items) - w.entryBytes) / entryMemory
	}
}

// tendPages ends each step of the driver.
func (d *driver) tendPages(r *route.Dispatcher, now time.Duration) {
	w := &d.pages
	if w.queue.Len() > 0 && now >= w.sweepAt {
		w.sweepAt = now + admission.Step
		w.queue.Sweep(now, func(c *conn, _ time.Duration, overdue bool) bool {
			refused := overdue || c.Gone()
			if refused {
				d.effects.answers = append(d.effects.answers, ending{conn: c, answer: route.Answer{Outcome: route.Overloaded}})
			}
			return refused
		})
	}
	for c := w.pop(now); c != nil; c = w.pop(now) {
		d.hand(r, now, c)
	}
}

// due is when the driver must next take a step.
func (d *driver) due() time.Duration {
	if d.pages.queue.Len() > 0 {
		return min(d.core.Due(), d.pages.sweepAt)
	}
	return d.core.Due()
}
