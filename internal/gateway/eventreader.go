package gateway

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
)

const (
	// A request that has some events waits so long for those of other cells: a little if it is following, and
	// otherwise for about the farthest home.
	followGather, onceGather = 20 * time.Millisecond, 400 * time.Millisecond
	// newsGap lets a store's other pages come before a request looks again.
	newsGap = 2 * time.Millisecond
	// gapPerCell is about eight times what a look at one cell takes.
	gapPerCell = time.Microsecond
	// A reader has pages on their way for readAhead times its limit, so that its next requests need not wait for them.
	// That is at most maxReadAhead events, which take half of keptPageBytes.
	readAhead, maxReadAhead, leastPage = 8, 32_000, 4
)

// cellState is what a request knows of a cell.
type cellState uint8

const (
	// cellPending may have events that have not come yet.
	cellPending cellState = iota
	// cellQuiet had no more when it was last asked. For a request with no wait, that was during the request.
	cellQuiet
	cellBehind
	cellWithdrawn
)

// eventReader gathers one request's events from the gateway's pages.
type eventReader struct {
	*eventQuery
	gateway *gateway
	// token is nil unless it is a named one.
	token *config.NamedToken

	began time.Time
	// asked is the cursor as it came.
	asked  event.Cursor
	states [cell.Count]cellState
	events [][]byte
	// bytes is the size of the events, and room the size at which it takes no more.
	bytes, room int
	// spareBytes is how much more the gateway's connections may keep.
	spareBytes func() int
	// awaited has the cells whose answers it must wait for, since its caller's next request might not get them either:
	// that may come too late to find a page, and takes no withdrawal from before it began.
	awaited cell.Set
	// confirming says that no follower has more, so that the homes are asked.
	confirming bool
	// placesOnly says that it gives a cursor for now, and no events. A caller that died over those would begin again at a later now.
	placesOnly bool
	// cutOff says that the gateway's site has been found to reach no other.
	cutOff bool
}

func (r *eventReader) full() bool { return len(r.events) >= r.limit || r.bytes >= r.room }

// placed reports whether the request wants nothing of a cell but the place that it has.
func (r *eventReader) placed(id cell.ID) bool {
	return r.placesOnly && r.cursor.Cells[id].Stage != event.Now
}

// gap is the least time between two looks. It grows with the readers, who so take a bounded share of the gateway.
func (r *eventReader) gap() time.Duration {
	return max(newsGap, time.Duration(r.gateway.events.readers.Load())*time.Duration(len(r.cells))*gapPerCell)
}

func (r *eventReader) cellsIn(state cellState) []cell.ID {
	return slices.DeleteFunc(slices.Clone(r.cells), func(id cell.ID) bool { return r.states[id] != state })
}

func (r *eventReader) anyIn(state cellState) bool {
	return slices.ContainsFunc(r.cells, func(id cell.ID) bool { return r.states[id] == state })
}

// read returns once the request has its answer, or its caller has gone.
func (r *eventReader) read(deserted func() bool) {
	g := r.gateway
	r.began, r.asked = time.Now(), *r.cursor
	r.placesOnly = r.wait == 0 && r.asked.Cells[r.cells[0]].Stage == event.Now
	r.confirming = r.placesOnly
	timer := time.NewTimer(0)
	defer timer.Stop()
	for lookedAt := r.began; ; {
		news := g.events.advance(g, r)
		now := time.Now()
		if r.wait == 0 && len(r.events) == 0 && !r.confirming && !r.anyIn(cellPending) {
			r.confirming = true
			continue
		}
		end := r.end()
		if !now.Before(end) || r.cutOff || g.draining.Load() {
			break
		}
		if now.Sub(lookedAt) >= time.Second {
			lookedAt = now
			if deserted() {
				return
			}
		}
		gap := r.gap()
		timer.Reset(min(end.Sub(now), max(gap, now.Truncate(eventRound).Add(eventRound).Sub(now))))
		select {
		case <-news:
			time.Sleep(max(newsGap, min(gap, end.Sub(now))-time.Since(now)))
		case <-timer.C:
		}
	}
	for _, id := range r.cells {
		// Without this, an empty page would pass for the end.
		unheard := r.states[id] == cellPending || r.states[id] == cellQuiet && !r.confirming
		if unheard && r.wait == 0 && len(r.events) == 0 || r.cursor.Cells[id].Stage == event.Now {
			r.states[id] = cellBehind
		}
	}
}

// end is when to answer, as things stand.
func (r *eventReader) end() time.Time {
	placing := slices.ContainsFunc(r.cells, func(id cell.ID) bool {
		return r.cursor.Cells[id].Stage == event.Now && r.states[id] != cellBehind
	})
	awaiting := slices.ContainsFunc(r.cells, func(id cell.ID) bool { return r.states[id] == cellPending && r.awaited.Has(id) })
	var after time.Duration
	switch pending := r.anyIn(cellPending); {
	case placing:
		after = r.patience
	case r.full(), !pending && (r.wait == 0 || r.anyIn(cellWithdrawn)):
	case r.anyIn(cellWithdrawn), len(r.events) > 0 && (r.wait == 0 || awaiting):
		after = min(onceGather, r.patience)
	case len(r.events) > 0:
		after = min(max(followGather, r.gap()), r.wait)
	case r.wait == 0:
		after = 2 * r.patience // The followers are asked, and then the homes.
	default:
		after = r.wait
	}
	return r.began.Add(after)
}

// take moves the cursor through a page, as far as the limits allow, and returns the events that are left.
func (r *eventReader) take(id cell.ID, p *eventPage) (left []renderedEvent) {
	at := &r.cursor.Cells[id]
	for left = p.events; len(left) > 0; left = left[1:] {
		if r.full() {
			return left
		}
		if e := &left[0]; e.json != nil && (r.token == nil || r.token.Reaches(e.id)) {
			r.events, r.bytes = append(r.events, e.json), r.bytes+len(e.json)
			r.cursor.First = id + 1
		}
		*at = left[0].after
	}
	*at = p.next
	return nil
}

// judge sets a cell's state by the page at the cursor, which may be nil, and returns the ask that is due there, if any.
func (r *eventReader) judge(key pageKey, p *eventPage, now time.Time) (ask *eventPage) {
	state, due := cellPending, false
	switch {
	case p == nil:
		due = true
	case p.pending:
		due = now.Sub(p.askedAt) >= 2*askEventsTime // A dispatcher that is renewed answers only its exchanges.
		if now.Sub(p.askedAt) >= lateEvents {
			state = cellBehind
		}
	case len(p.events) > 0:
	case p.verdict == event.Withdrawn && key.after != r.asked.Cells[key.cell]:
		state = cellBehind // The events that led here must be given first, since the cell may have kept some.
	case p.verdict == event.Withdrawn:
		r.cursor.Cells[key.cell], state = p.next, cellWithdrawn
	case r.wait == 0 && p.askedAt.Before(r.began):
		due = true
	default:
		state, due = cellQuiet, r.confirming && !p.atHome
		if p.failed || p.verdict == event.Sweeping {
			state, due = cellBehind, false
			r.cutOff = r.cutOff || p.cutOff && !p.askedAt.Before(r.began)
		} else if due {
			state = cellPending
		}
		due = due || r.wait > 0 && p.askedAt.Before(now.Truncate(eventRound))
	}
	r.states[key.cell] = state
	if !due {
		return nil
	}
	ask = &eventPage{askedAt: now, pending: true, atHome: r.confirming || key.after.Stage == event.Now}
	if p != nil {
		ask.ahead, ask.atHome = p.ahead, ask.atHome || p.ahead >= aheadRounds
	}
	return ask
}
