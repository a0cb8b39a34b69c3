package follow

import (
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/event"
)

// A page that is dropped before its cell's turn comes must be asked for again, and waited for. So the readers that
// catch up divide the memory, and each asks only for as many cells as its part will hold, the next in turn first.

const (
	// A reader has pages on their way for readAhead times its limit, so that its next requests need not wait for them.
	// All readers together have maxReadAhead events, which take half of keptBytes.
	readAhead, maxReadAhead, leastPage = 8, 32_000, 4
	// leastShare is one reader's part of that among very many.
	leastShare = 64
	// A reader that asks only some cells fills an answer from as few as crowdedCells, since each ask has a cost.
	crowdedCells, crowdedPage = 4, 250
)

// crowd has the readers that catch up, by a hash of the cursor. Those at one cursor share their pages, and count once.
type crowd struct {
	// reading has when each request last stepped, and returning when each cursor was given with a full answer.
	reading, returning map[uint64]time.Duration
	sweptAt            time.Duration
}

func cursorHash(c *event.Cursor) uint64 { return xxhash.Sum64String(c.String()) }

// sweep forgets the readers that have gone.
func (c *crowd) sweep(now time.Duration) {
	if c.reading == nil {
		c.reading, c.returning = map[uint64]time.Duration{}, map[uint64]time.Duration{}
	}
	if now-c.sweptAt >= round {
		gone := func(_ uint64, at time.Duration) bool { return now-at >= trusted }
		maps.DeleteFunc(c.reading, gone)
		maps.DeleteFunc(c.returning, gone)
		c.sweptAt = now
	}
}

// quota is what a reader may have, in events.
type quota struct {
	// answer is for its answer, and ahead for all of its pages.
	answer, ahead int
	// page is for one of a busy cell. firstPage is for any other, since all of those are asked at once.
	page, firstPage int
	// crowded says that it may not read as far ahead as it would alone.
	crowded bool
}

func (p *Pages) quota(now time.Duration, q *Query) (t quota) {
	p.crowd.sweep(now)
	reading := len(p.crowd.reading)
	t.answer = min(q.Limit, max(maxReadAhead/max(reading, 1), leastShare))
	t.ahead = max(maxReadAhead/max(reading+len(p.crowd.returning), 1), t.answer)
	busy := 0
	for _, id := range q.Cells {
		if p.busy(now, id) {
			busy++
		}
	}
	if busy == 0 {
		busy = len(q.Cells)
	}
	t.page = min(max(min(readAhead*q.Limit, maxReadAhead)/busy, leastPage), t.ahead)
	t.crowded = t.ahead < min(readAhead*q.Limit, maxReadAhead)
	if t.crowded {
		t.page = max(t.page, min(t.answer/crowdedCells, crowdedPage))
	}
	t.firstPage = max(min(readAhead*q.Limit, t.ahead)/len(q.Cells), leastPage)
	return t
}

// askInTurn adds the asks that would take a draft further, and reports whether the reader is catching up.
// A busy cell is asked if this answer needs its events, or if the reader has room for them.
func (r *Reader) askInTurn(p *Pages, in *Input, d *draft, out *Output) (catchingUp bool) {
	page := min(d.quota.page, event.UsualPageEvents)
	slow := func(c *part) bool { return c.failing || c.known.unansweredFor(in.Now, gather/2) }
	// Pages that have nothing for the caller take no room, and a slow cell holds up no other. A withdrawal is to name all of its cells.
	takesRoom := func(c *part) bool {
		passing := r.passed.Has(c.cell) && !c.gave() && c.standing == recent
		return c.known.page == nil && p.busy(in.Now, c.cell) && !slow(c) && !passing && !d.withdrawn
	}
	room, needed, giving, empty := d.quota.ahead-len(d.events), d.quota.answer, 1, 0
	for i := range d.parts {
		c := &d.parts[i]
		room -= len(c.left)
		if takesRoom(c) && c.known.asking {
			room -= page
		}
		if c.gave() {
			giving++
		} else if r.tried.Has(c.cell) && len(c.left) == 0 && !takesRoom(c) && !slow(c) {
			empty++
		}
	}
	// A cell may be busy only for readers that are further back. The more prove so, the more it tries at once.
	expected := max(page*giving/(giving+empty), 1)
	for _, gave := range []bool{false, true} { // Those that gave have had their turn.
		for i := range d.parts {
			c := &d.parts[i]
			if !gave {
				needed -= c.given
			}
			if c.gave() != gave || len(c.left) > 0 {
				continue
			}
			if takesRoom(c) {
				catchingUp = true
				if needed <= 0 && room <= 0 {
					continue
				}
				r.tried.Put(c.cell, true)
				needed -= expected
				if !c.known.asking {
					room -= page
				}
			}
			if ask := r.maybeAsk(p, in, c); ask != nil {
				out.Asks = append(out.Asks, ask)
			}
		}
	}
	return catchingUp
}

// limit gives each ask the most events that its page may have.
func (p *Pages) limit(now time.Duration, asks []*Ask, allowed quota) {
	for _, a := range asks {
		a.limit = min(allowed.page, event.UsualPageEvents)
		if !p.busy(now, a.cell) {
			a.limit = min(a.limit, allowed.firstPage)
		} else if a.more && allowed.page > a.limit && now >= p.nextLongPage {
			a.limit, p.nextLongPage = min(allowed.page, event.MaxPageEvents), now+longPageGap
		}
	}
}
