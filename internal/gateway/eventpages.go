package gateway

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
)

const (
	// A cell that has no more events is asked again in the next round. All are asked together, and so share packets.
	eventRound = 100 * time.Millisecond
	// A cell is behind if it takes lateEvents to answer, and the ask is given up after askEventsTime.
	lateEvents, askEventsTime = 800 * time.Millisecond, 2 * time.Second
	// The home is asked about a position once followers have been short of it so many times.
	aheadRounds = 3
	// A cell is asked about so many new positions at once. Readers that catch up take turns, or callers would queue behind their pages.
	asksTogether = 2
	// A cell gives a reader one page in a round trip, so a busy one's may be longer than usual. That takes a long turn
	// at its store, and much memory here, so a gateway asks for one in each longPageGap at most.
	longPageGap = 25 * time.Millisecond
	// Pages last for one to two times keepPages, and less if they pass keptPageBytes.
	keepPages, keptPageBytes = 5 * time.Second, 32 << 20
	// pageOverheadBytes is about what a page, or an event in it, takes beside its JSON.
	pageOverheadBytes = 128
)

// eventPages has the pages that a gateway has lately been given, or has asked for. Readers at the same position share
// one, and a reader's next request finds those that its last one had no room or time for. Nothing is asked for
// unless a request is in progress, so a slow or dead reader costs nothing.
type eventPages struct {
	readers    atomic.Int64
	complaints rate.Sometimes
	// gathered is the size of the events in the answers that have yet to be sent.
	gathered atomic.Int64
	// turn is held by the one reader that is at work, and comes before mu. The others queue here, where callers never wait.
	turn sync.Mutex

	mu           sync.Mutex
	newer, older map[pageKey]*eventPage
	// bytes is the size of newer.
	bytes  int
	ageing *time.Timer
	// news is closed when a page comes that may end a request. It is nil while nobody waits.
	news  chan struct{}
	cells [cell.Count]eventCell
	// firstAsks has the times of each cell's asks about new positions that are under way. A free slot is zero.
	firstAsks [cell.Count][asksTogether]time.Time
	// longPageAt is when a page was last asked for that is longer than usual.
	longPageAt time.Time
}

// eventCell is how a cell has last answered.
type eventCell struct {
	// failedAt is zero unless it gave no page, or had yet to be swept.
	failedAt time.Time
	more     bool
}

type pageKey struct {
	cell  cell.ID
	after event.Position
}

// eventPage is the latest ask about a position, and its answer. It never changes.
type eventPage struct {
	askedAt time.Time
	// epoch is the route's at that time.
	epoch cell.Epoch
	// pending says that the answer has yet to come, and failed that none has. atHome says that it is the home's.
	pending, failed, atHome bool
	// cutOff says that it failed with route.CutOff.
	cutOff bool
	// ahead counts the answers in a row that were event.Ahead.
	ahead   int
	events  []renderedEvent
	next    event.Position
	verdict event.Verdict
}

// renderedEvent has no JSON if the application has no row for it. id is the row's first column.
type renderedEvent struct {
	id    string
	json  []byte
	after event.Position
}

func (c *eventPages) findLocked(key pageKey) *eventPage {
	if p := c.newer[key]; p != nil {
		return p
	}
	return c.older[key]
}

func (c *eventPages) keepLocked(key pageKey, p *eventPage, bytes int) {
	if c.bytes >= keptPageBytes {
		c.ageLocked()
	}
	if c.newer == nil {
		c.newer = map[pageKey]*eventPage{}
	}
	if c.ageing == nil {
		c.ageing = time.AfterFunc(keepPages, c.age)
	}
	c.newer[key], c.bytes = p, c.bytes+bytes+pageOverheadBytes
}

func (c *eventPages) ageLocked() { c.older, c.newer, c.bytes = c.newer, nil, 0 }

func (c *eventPages) age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ageLocked()
	if c.older == nil {
		c.ageing = nil
	} else {
		c.ageing.Reset(keepPages)
	}
}

// advance gives a reader what has come, and asks for what it needs next. The channel is closed when there is news.
func (c *eventPages) advance(g *gateway, r *eventReader) <-chan struct{} {
	c.turn.Lock()
	defer c.turn.Unlock()
	routes := g.routes()
	asks, news := c.plan(r, &routes)
	if len(asks) > 0 {
		g.shards.First.Step(func(d *dispatcher, now time.Duration) {
			for _, a := range asks {
				request := route.Request{Cell: a.key.cell, Events: true, AtHome: a.page.atHome, Timeout: askEventsTime, Cost: 1}
				if a.more {
					request.Cost += uint32(a.limit / 4)
				}
				request.Body = event.Query{After: a.key.after, Limit: a.limit}.Encode()
				d.Submit(now, request, a)
			}
		})
	}
	return news
}

// plan returns the asks to make.
func (c *eventPages) plan(r *eventReader, routes *[cell.Count]cell.Route) (asks []*eventAsk, news <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, busy := time.Now(), 0
	r.room = min(max(r.bytes+r.spareBytes()/spareShare-int(c.gathered.Load()), leastEventBytes), maxEventBytes)
	defer func(before int) { c.gathered.Add(int64(r.bytes - before)) }(r.bytes)
	first, _ := slices.BinarySearch(r.cells, r.cursor.First)
	for i := range r.cells {
		id := r.cells[(first+i)%len(r.cells)]
		if r.states[id] == cellWithdrawn {
			continue
		}
		key, p := c.followLocked(r, id, routes[id].Epoch)
		if r.placed(id) {
			r.states[id] = cellQuiet
			continue
		}
		if ask := r.judge(key, p, now); ask != nil && (p != nil || key.after.Stage == event.Now || c.admitLocked(id, now)) {
			if was := c.findLocked(key); key.after == r.asked.Cells[id] && (was == nil || was.verdict == event.Withdrawn) {
				r.awaited.Put(id, true)
			}
			ask.epoch = routes[id].Epoch
			c.keepLocked(key, ask, 0)
			asks = append(asks, &eventAsk{gateway: r.gateway, key: key, page: ask, more: c.cells[id].more})
		}
		if r.states[id] == cellPending && now.Sub(c.cells[id].failedAt) < askEventsTime+lateEvents {
			r.states[id] = cellBehind // It is not waited for.
		}
		if c.cells[id].more {
			busy++
		}
	}
	if c.news == nil {
		c.news = make(chan struct{})
	}
	if busy == 0 {
		busy = len(r.cells)
	}
	c.limitLocked(asks, max(min(readAhead*r.limit, maxReadAhead)/busy, leastPage), now)
	return asks, c.news
}

// limitLocked gives each ask its limit, which is at most a share.
func (c *eventPages) limitLocked(asks []*eventAsk, share int, now time.Time) {
	for _, a := range asks {
		a.limit = min(share, event.UsualPageEvents)
		if a.more && share > a.limit && now.Sub(c.longPageAt) >= longPageGap {
			a.limit, c.longPageAt = min(share, event.MaxPageEvents), now
		}
	}
}

// admitLocked takes a slot in firstAsks. An ask that is late, as at a dead place, keeps no other reader waiting.
func (c *eventPages) admitLocked(id cell.ID, now time.Time) bool {
	slots := c.firstAsks[id][:]
	i := slices.IndexFunc(slots, func(at time.Time) bool { return at.IsZero() || now.Sub(at) >= lateEvents })
	if i >= 0 {
		slots[i] = now
	}
	return i >= 0
}

// release follows the sending of a reader's answer.
func (c *eventPages) release(r *eventReader) { c.gathered.Add(int64(-r.bytes)) }

// followLocked takes a reader through a cell's pages. It returns where that ends, and the page there, or nil.
func (c *eventPages) followLocked(r *eventReader, id cell.ID, epoch cell.Epoch) (pageKey, *eventPage) {
	for {
		key := pageKey{id, r.cursor.Cells[id]}
		p := c.findLocked(key)
		switch {
		case p == nil, p.pending, p.failed, r.placed(id):
			return key, p
		case p.epoch != epoch: // A force may have withdrawn its events.
			return key, nil
		case p.askedAt.Before(r.began) && (key.after.Stage == event.Now || p.verdict == event.Withdrawn):
			return key, nil
		case p.next == key.after, p.verdict == event.Withdrawn, p.verdict == event.Ahead:
			return key, p
		}
		left := r.take(id, p)
		if len(left) == len(p.events) && len(left) > 0 {
			return key, p
		} else if len(left) > 0 {
			rest := *p
			rest.events = left
			c.keepLocked(pageKey{id, r.cursor.Cells[id]}, &rest, 0)
		}
	}
}

// eventAsk is the route.Caller of an ask.
type eventAsk struct {
	gateway *gateway
	key     pageKey
	page    *eventPage
	// more says that the cell is expected to fill its page, which has at most limit events.
	more  bool
	limit int
}

func (*eventAsk) Gone() bool { return false }

// renderTurns bounds the pages that become JSON at once. Hundreds would otherwise run between two turns of the callers' loop.
var renderTurns = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

// Answer is called within a step, which the making of JSON must not hold up.
func (a *eventAsk) Answer(answer route.Answer) {
	page, err := event.DecodePage(answer.Body)
	done := *a.page
	done.pending, done.failed, done.atHome = false, answer.Outcome != route.Served || err != nil, answer.Standby == 0
	done.next, done.verdict, done.ahead = page.Next, page.Verdict, 0
	done.cutOff = answer.Outcome == route.CutOff
	if page.Verdict == event.Ahead {
		done.ahead = a.page.ahead + 1
	}
	if len(page.Events) == 0 || done.failed {
		a.gateway.events.arrive(a, &done, 0)
		return
	}
	go func() {
		renderTurns <- struct{}{}
		bytes, err := a.gateway.renderEvents(&done, page.Events)
		<-renderTurns
		if err != nil {
			done.failed, done.events = true, nil
			a.gateway.events.complaints.Do(func() { a.gateway.log.Error("an event cannot be read", "cell", a.key.cell, "error", err) })
		}
		a.gateway.events.arrive(a, &done, bytes)
	}()
}

func (c *eventPages) arrive(a *eventAsk, p *eventPage, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keepLocked(a.key, p, bytes)
	if i := slices.Index(c.firstAsks[a.key.cell][:], p.askedAt); i >= 0 {
		c.firstAsks[a.key.cell][i] = time.Time{}
	}
	if end := (pageKey{a.key.cell, p.next}); !p.failed && p.verdict == event.End && end != a.key && c.findLocked(end) == nil {
		empty := *p
		empty.events = nil
		c.keepLocked(end, &empty, 0)
	}
	state := eventCell{more: !p.failed && p.verdict == event.More}
	if p.failed || p.verdict == event.Sweeping {
		state.failedAt = time.Now()
	}
	c.cells[a.key.cell] = state
	if c.news != nil {
		close(c.news)
		c.news = nil
	}
}

var errRowPanicked = errors.New("the application's Row caused a panic")

// renderEvents gives a page its events, and returns their size.
func (g *gateway) renderEvents(p *eventPage, events []event.Event) (bytes int, err error) {
	defer node.Survive(g.log, errRowPanicked.Error(), func() { err = errRowPanicked })
	const usualJSONBytes = 400
	table := &g.app.Tables[0]
	p.events = make([]renderedEvent, len(events))
	text := make([]byte, 0, len(events)*usualJSONBytes)
	for i, e := range events {
		var row []any
		if len(e.Value) > 0 {
			row, err = table.Row(e.Key, e.Value)
		} else if table.Deleted != nil {
			row, err = table.Deleted(e.Key)
		}
		p.events[i].after = e.After
		if err == nil && row != nil {
			start := len(text)
			text, err = backup.JSONLines.AppendRow(text, table.Columns, row)
			if err == nil {
				p.events[i].json = text[start : len(text)-1]
				p.events[i].id, _ = row[0].(string)
			}
		}
		if err != nil {
			return 0, err
		}
	}
	return cap(text) + len(events)*pageOverheadBytes, nil
}
