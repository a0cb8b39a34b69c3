package gateway

import (
	"slices"
	"strconv"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/gateway/follow"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/sys/clock"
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

var (
	errNoEvents       = (*problem)(cellgate.NotFinalized("reading events"))
	errTooManyReaders = errOverloaded.because("this gateway has " + strconv.Itoa(maxEventReaders) + " requests for events in progress")
	errUnplaced       = refusals[route.Unavailable].because("some cells cannot be read, and none has given the time from which to begin in those; try again, or at another site")
	errWithdrawn      = &problem{410, "cursor_withdrawn", "a force or a restore has lost events that the cursor covers; read those cells again from the cursor given here"}
)

func parseEventQuery(r *request, timeout time.Duration, declared bool) *follow.Query {
	q := &follow.Query{Limit: defaultEventLimit, Patience: follow.Patience}
	list, given := r.Query("cells")
	if !given {
		list = []byte("0-" + strconv.Itoa(cell.Count-1))
	}
	var err error
	q.Cells, err = event.ParseCells(string(list))
	if err != nil {
		r.Fail("cells: %v", err)
	}
	if limit, given := r.QueryNumber("limit"); given && (limit == 0 || limit > maxEventLimit) {
		r.Fail("limit must be from 1 to %d", maxEventLimit)
	} else if given {
		q.Limit = int(limit)
	}
	seconds, _ := r.QueryNumber("wait")
	if seconds > maxEventWaitSeconds {
		r.Fail("wait is in seconds, and must be at most %d", maxEventWaitSeconds)
	}
	q.Wait = time.Duration(seconds) * time.Second
	if declared {
		timeout -= min(timeout/waitMargin, maxWaitMargin)
		q.Wait, q.Patience = min(q.Wait, timeout), min(q.Patience, timeout/2)
	}
	after, _ := r.Query("after")
	if stage, named := map[string]event.Stage{"now": event.Now, "start": event.Start}[string(after)]; named {
		for _, id := range q.Cells {
			q.Cursor.Cells[id].Stage = stage
		}
		return q
	}
	cursor, err := event.ParseCursor(string(after))
	if err != nil {
		r.Fail("after: %v", err)
	} else if i := slices.IndexFunc(q.Cells, func(id cell.ID) bool { return cursor.Cells[id].Stage == 0 }); i >= 0 {
		r.Fail("after: the cursor has no place in cell %d, so cells must list only those that it was begun with", q.Cells[i])
	} else {
		q.Cursor = *cursor
	}
	return q
}

func (x *exchange) acceptEvents(r *request) *problem {
	if _, _, p := r.parse(x.endpoint, nil); p != nil {
		return p
	}
	if x.version < cellgate.V2 {
		return errNoEvents
	}
	x.request.Timeout = defaultTimeout
	x.reader = follow.NewReader(clock.Now(), r.events)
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
	var out follow.Output
	defer func() { pages.gathered.Add(int64(-out.Bytes)) }()
	x.respond(x.safely(func() (p *problem) {
		defer pages.readers.Add(-1)
		out, p = x.readEvents()
		if p != nil {
			return p
		}
		pages.turn.Lock()
		defer pages.turn.Unlock()
		return x.writeEvents(&out)
	}))
}

// writeEvents makes the answer.
func (x *exchange) writeEvents(out *follow.Output) *problem {
	a := x.answer()
	switch {
	case out.Outcome == follow.Stopped && x.gateway.draining.Load():
		return errNotReady
	case out.Outcome == follow.Stopped:
		return refusals[route.CutOff]
	case out.Outcome == follow.Unplaced:
		return errUnplaced
	case out.Outcome == follow.Withdrawn:
		a.members = appendText(appendCells(nil, `,"cells":`, out.Cells), `,"cursor":`, out.Cursor.String())
		return errWithdrawn
	}
	b := append(slices.Grow(a.body, out.Bytes+len(out.Events)+smallBodyBytes), `{"events":[`...)
	for i, e := range out.Events {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(b, e...)
	}
	b = appendCells(appendText(b, `],"cursor":`, out.Cursor.String()), `,"behind":`, out.Cells)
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
