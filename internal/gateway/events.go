package gateway

import (
	"slices"
	"strconv"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
)

// The limits of GET /v1/events.
const (
	defaultEventLimit, maxEventLimit = 1000, 10_000
	maxEventWaitSeconds              = uint64(maxTimeout / time.Second)
	// An answer takes no further event once it has maxEventBytes. Beyond leastEventBytes each, those being made
	// get one part in spareShare of what connections may still keep. So none is cut off to make room for another.
	leastEventBytes, maxEventBytes, spareShare = 32 << 10, 4 << 20, 4
	// maxEventReaders bounds the requests in progress at one gateway.
	maxEventReaders = 512
)

// clockMargin is how far this gateway's clock may be ahead of the cluster's, for an event.Since.
const clockMargin = 10 * time.Second

var (
	errNoEvents       = (*problem)(cellgate.NotFinalized("reading events"))
	errTooManyReaders = errOverloaded.because("this gateway has " + strconv.Itoa(maxEventReaders) + " requests for events in progress")
	errWithdrawn      = &problem{410, "cursor_withdrawn", "a force or a restore has lost events that the cursor covers; read those cells again from the cursor given here"}
)

// eventQuery is a request for events.
type eventQuery struct {
	cells  []cell.ID
	cursor *event.Cursor
	limit  int
	wait   time.Duration
	// patience is how long to wait for a cell that must be heard from.
	patience time.Duration
}

func parseEventQuery(r *request, timeout time.Duration, declared bool) *eventQuery {
	q := &eventQuery{limit: defaultEventLimit, patience: lateEvents + eventRound}
	list, given := r.Query("cells")
	if !given {
		list = []byte("0-" + strconv.Itoa(cell.Count-1))
	}
	var err error
	q.cells, err = event.ParseCells(string(list))
	if err != nil {
		r.Fail("cells: %v", err)
	}
	if limit, given := r.QueryNumber("limit"); given && (limit == 0 || limit > maxEventLimit) {
		r.Fail("limit must be from 1 to %d", maxEventLimit)
	} else if given {
		q.limit = int(limit)
	}
	seconds, _ := r.QueryNumber("wait")
	if seconds > maxEventWaitSeconds {
		r.Fail("wait is in seconds, and must be at most %d", maxEventWaitSeconds)
	}
	q.wait = time.Duration(seconds) * time.Second
	if declared {
		timeout -= min(timeout/waitMargin, maxWaitMargin)
		q.wait, q.patience = min(q.wait, timeout), min(q.patience, timeout/2)
	}
	after, _ := r.Query("after")
	if stage, named := map[string]event.Stage{"now": event.Now, "start": event.Start}[string(after)]; named {
		q.cursor = new(event.Cursor)
		for _, id := range q.cells {
			q.cursor.Cells[id].Stage = stage
		}
		return q
	}
	q.cursor, err = event.ParseCursor(string(after))
	if err != nil {
		r.Fail("after: %v", err)
	} else if i := slices.IndexFunc(q.cells, func(id cell.ID) bool { return q.cursor.Cells[id].Stage == 0 }); i >= 0 {
		r.Fail("after: the cursor has no place in cell %d, so cells must list only those that it was begun with", q.cells[i])
	}
	return q
}

func (x *exchange) acceptEvents(r *request, who identity) *problem {
	g := x.gateway
	if _, _, p := r.parse(x.endpoint, nil); p != nil {
		return p
	}
	if x.version < cellgate.V2 {
		return errNoEvents
	}
	x.request.Timeout = defaultTimeout
	x.reader = &eventReader{eventQuery: r.events, gateway: g, token: who.named, spareBytes: x.socket.SpareBytes}
	return nil
}

// serveEvents runs in a goroutine of its own.
func (x *exchange) serveEvents() {
	pages := &x.gateway.events
	if pages.readers.Add(1) > maxEventReaders {
		pages.readers.Add(-1)
		x.respond(errTooManyReaders)
		return
	}
	defer pages.release(x.reader)
	p := x.safely(func() *problem {
		defer pages.readers.Add(-1)
		x.reader.read(x.deserted)
		pages.turn.Lock()
		defer pages.turn.Unlock()
		return x.reader.write(x.answer())
	})
	x.respond(p)
}

// write makes the answer.
func (r *eventReader) write(a *answer) *problem {
	// An empty page would keep the caller at a gateway that can give it nothing.
	if len(r.events) == 0 && r.cutOff {
		return refusals[route.CutOff]
	} else if len(r.events) == 0 && r.gateway.draining.Load() {
		return errNotReady
	}
	for _, id := range r.cells {
		if at := &r.cursor.Cells[id]; at.Stage == event.Now {
			*at = event.Position{Stage: event.Since, Row: uint64(r.began.Add(-clockMargin).Unix())}
		}
	}
	if withdrawn := r.cellsIn(cellWithdrawn); len(withdrawn) > 0 {
		// The events that were found elsewhere are not given, so the other cells stay where they were.
		for _, id := range r.cells {
			if r.states[id] != cellWithdrawn {
				r.cursor.Cells[id] = r.asked.Cells[id]
			}
		}
		a.members = appendText(appendCells(nil, `,"cells":`, withdrawn), `,"cursor":`, r.cursor.String())
		return errWithdrawn
	}
	b := append(slices.Grow(a.body, r.bytes+len(r.events)+smallBodyBytes), `{"events":[`...)
	for i, e := range r.events {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(b, e...)
	}
	b = appendCells(appendText(b, `],"cursor":`, r.cursor.String()), `,"behind":`, r.cellsIn(cellBehind))
	a.setJSON(append(b, '}'))
	return nil
}

func appendCells(b []byte, before string, cells []cell.ID) []byte {
	b = append(append(b, before...), '[')
	for i, id := range cells {
		if i > 0 {
			b = append(b, ',')
		}
		b = strconv.AppendUint(b, uint64(id), 10)
	}
	return append(b, ']')
}
