package gateway

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrowise/cellgate/internal/backup"
	"github.com/ferrowise/cellgate/internal/gateway/follow"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

// eventPages is a gateway's follow.Pages, with a lock and a clock.
type eventPages struct {
	readers    atomic.Int64
	complaints rate.Sometimes
	// gathered is the size of the events in the answers that have yet to be sent.
	gathered atomic.Int64
	// turn is held by the one reader that is at work, and comes before mu. The others queue here, where callers never wait.
	turn sync.Mutex

	mu    sync.Mutex
	pages follow.Pages
	// ageing is nil while there are no pages.
	ageing *time.Timer
	// news is closed when a page comes. It is nil while nobody waits.
	news chan struct{}
}

func (c *eventPages) arrive(a *follow.Ask, p *follow.Page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keepAgeingLocked()
	c.pages.Arrive(clock.Now(), a, p)
	if c.news != nil {
		close(c.news)
		c.news = nil
	}
}

func (c *eventPages) keepAgeingLocked() {
	if c.ageing == nil {
		c.ageing = time.AfterFunc(follow.AgeEvery, c.age)
	}
}

func (c *eventPages) age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pages.Age() {
		c.ageing.Reset(follow.AgeEvery)
	} else {
		c.ageing = nil
	}
}

// eventAsk is the route.Caller of an ask.
type eventAsk struct {
	gateway *gateway
	ask     *follow.Ask
	cell    cell.ID
}

func (*eventAsk) Gone() bool { return false }

// renderTurns bounds the pages that become JSON at once. Hundreds would otherwise run between two turns of the callers' loop.
var renderTurns = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

// Answer is called within a step, which the making of JSON must not hold up.
func (a *eventAsk) Answer(answer route.Answer) {
	g := a.gateway
	page, events := follow.Decode(answer)
	if len(events) == 0 {
		g.events.arrive(a.ask, page)
		return
	}
	go func() {
		renderTurns <- struct{}{}
		err := g.renderEvents(page, events)
		<-renderTurns
		if err != nil {
			page = new(follow.Page)
			g.events.complaints.Do(func() { g.log.Error("an event cannot be read", "cell", a.cell, "error", err) })
		}
		g.events.arrive(a.ask, page)
	}()
}

var errRowPanicked = errors.New("the application's Row caused a panic")

// renderEvents gives a page its events.
func (g *gateway) renderEvents(p *follow.Page, events []event.Event) (err error) {
	defer node.Survive(g.log, errRowPanicked.Error(), func() { err = errRowPanicked })
	const usualJSONBytes = 400
	table := &g.app.Tables[0]
	p.Events = make([]follow.Event, len(events))
	text := make([]byte, 0, len(events)*usualJSONBytes)
	for i, e := range events {
		var row []any
		if len(e.Value) > 0 {
			row, err = table.Row(e.Key, e.Value)
		} else if table.Deleted != nil {
			row, err = table.Deleted(e.Key)
		}
		p.Events[i].After = e.After
		if err == nil && row != nil {
			start := len(text)
			text, err = backup.JSONLines.AppendRow(text, table.Columns, row)
			if err == nil {
				p.Events[i].JSON = text[start : len(text)-1]
				p.Events[i].ID, _ = row[0].(string)
			}
		}
		if err != nil {
			return err
		}
	}
	p.Bytes = cap(text)
	return nil
}
