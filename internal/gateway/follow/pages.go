// Package follow answers requests for events from the pages that cells give. It is a pure core: its driver tells it the
// time, sends its asks and brings their answers. It reads no time of day but the cluster's.
//
// A gateway has one Pages, and a Reader for each request. Every answer keeps one rule: it gives each cell's progress, or
// names the cell as behind. Progress is an event, or the cell's recent word that it has none. A full answer ends
// at some cell, and the next begins after that, so the rule reaches each cell in its turn.
package follow

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
)

const (
	// A cell that has no more events is asked again in the next round. All are asked together, and so share packets.
	round = 100 * time.Millisecond
	// A cell is behind if it takes late to answer, and the ask is given up after askTime.
	late, askTime = 800 * time.Millisecond, 2 * time.Second
	// A cell is asked about so many new positions at once. Readers that catch up take turns, or callers would queue behind their pages.
	// Pages of up to crowdedPage are so short that more go together.
	asksTogether, shortAsksTogether = 2, 2 * event.UsualPageEvents / crowdedPage
	// A cell gives a reader one page in a round trip, so a busy one's may be longer than usual. That takes a long turn
	// at its store, and much memory here, so a gateway asks for one in each longPageGap at most.
	longPageGap = 25 * time.Millisecond
	// AgeEvery is how often to call Pages.Age. Pages last for one to two times that, and less if they pass keptBytes.
	AgeEvery, keptBytes = 5 * time.Second, 32 << 20
	// overheadBytes is about what a page, or an event in it, takes beside its JSON.
	overheadBytes = 128
)

// Event has no JSON if the application has no row for it. ID is the row's first column.
type Event struct {
	ID    string
	JSON  []byte
	After event.Position
}

// Page is the answer to an Ask. It never changes once it has arrived.
type Page struct {
	// Served is false if no answer came, or none that could be read. AtHome says that it is the home's.
	Served, AtHome bool
	Events         []Event
	// Next, Verdict and UnixMicro are those of the event.Page.
	Next      event.Position
	Verdict   event.Verdict
	UnixMicro int64
	// Bytes is the memory that its events' JSON takes.
	Bytes int

	askedAt, arrivedAt time.Duration
	// epoch is the route's when it was asked for.
	epoch cell.Epoch
}

// Decode returns the page that an answer has, and the events from which the driver is to make its Events.
func Decode(answer route.Answer) (*Page, []event.Event) {
	page, err := event.DecodePage(answer.Body)
	if answer.Outcome != route.Served || err != nil {
		return new(Page), nil
	}
	return &Page{Served: true, AtHome: answer.Standby == 0, Next: page.Next, Verdict: page.Verdict, UnixMicro: page.UnixMicro}, page.Events
}

// leadsOn reports whether a reader at a position gets further by it.
func (p *Page) leadsOn(from event.Position) bool {
	return p.Served && p.Verdict != event.Withdrawn && p.Next != from
}

// Ask is a query for the driver to send. Its answer goes to Pages.Arrive.
type Ask struct {
	place
	atHome bool
	// more says that the cell is expected to fill its page, which has at most limit events.
	more    bool
	limit   int
	askedAt time.Duration
	epoch   cell.Epoch
}

// Request returns what to submit to a dispatcher.
func (a *Ask) Request() route.Request {
	r := route.Request{Cell: a.cell, Events: true, AtHome: a.atHome, Timeout: askTime, Cost: 1}
	if a.more {
		r.Cost += uint32(a.limit / 4)
	}
	r.Body = event.Query{After: a.after, Limit: a.limit}.Encode()
	return r
}

// place is a position in a cell.
type place struct {
	cell  cell.ID
	after event.Position
}

// knowledge is what a gateway has of a place. It outlasts the request that asked, and the zero value is nothing.
type knowledge struct {
	// page is the latest answer, or nil. It stands while the next is awaited.
	page *Page
	// asking says that the ask of askedAt has yet to be answered.
	asking  bool
	askedAt time.Duration
	// needsHome sends the next ask to the home, whichever reader makes it. A follower was short of the place, or some reader must be sure.
	needsHome bool
	// confirmed is the latest page in which the home had nothing after the place, or nil.
	confirmed *Page
	// reached says that the cell's progress brought a reader here, at reachedAt.
	reached   bool
	reachedAt time.Duration
}

func (k *knowledge) learn(page *Page) {
	switch {
	case page.Served && page.Verdict == event.Ahead:
		k.needsHome = true
	case page.Served && page.Verdict == event.End && page.AtHome && len(page.Events) == 0:
		k.page, k.confirmed = page, page
	default:
		k.page = page
	}
}

func (k *knowledge) unansweredFor(now, d time.Duration) bool { return k.asking && now-k.askedAt >= d }

// mayAsk allows for an ask that is never answered. A dispatcher that is renewed answers only its callers' requests.
func (k *knowledge) mayAsk(now time.Duration) bool {
	return !k.asking || k.unansweredFor(now, 2*askTime)
}

// Pages has the pages that a gateway has lately been given, or has asked for. Readers at the same position share
// one, and a reader's next request finds those that its last one had no room or time for. Nothing is asked for
// unless a request is in progress, so a slow or dead reader costs nothing. The zero value is ready for use.
type Pages struct {
	newer, older map[place]knowledge
	// bytes is the size of newer.
	bytes int
	// busyUntil is a while after each cell last gave a page that was not its end.
	busyUntil [cell.Count]time.Duration
	crowd     crowd
	// firstAsks has each cell's asks about new positions that are under way. A free slot is nil.
	firstAsks [cell.Count][shortAsksTogether]*Ask
	// nextLongPage is the earliest time to ask for a page that is longer than usual.
	nextLongPage time.Duration
}

func (p *Pages) busy(now time.Duration, id cell.ID) bool { return now < p.busyUntil[id] }

func (p *Pages) find(at place) knowledge {
	if k, found := p.newer[at]; found {
		return k
	}
	return p.older[at]
}

// keep takes the size of any events that are new with k.
func (p *Pages) keep(at place, k knowledge, bytes int) {
	if p.bytes >= keptBytes {
		p.Age()
	}
	if p.newer == nil {
		p.newer = map[place]knowledge{}
	}
	p.newer[at], p.bytes = k, p.bytes+bytes+overheadBytes
}

// renew keeps a page that a draft has, while its request waits for other cells. The draft holds that memory anyway.
func (p *Pages) renew(at place) {
	if _, isNew := p.newer[at]; !isNew {
		p.keep(at, p.older[at], 0)
	}
}

// Age drops what has not changed since the last call, and reports whether anything is left.
func (p *Pages) Age() bool {
	p.older, p.newer, p.bytes = p.newer, nil, 0
	return p.older != nil
}

// ask notes an ask, and returns it.
func (p *Pages) ask(now time.Duration, at place, k *knowledge, epoch cell.Epoch, atHome bool) *Ask {
	k.asking, k.askedAt = true, now
	p.keep(at, *k, 0)
	return &Ask{place: at, atHome: atHome, more: k.page == nil && p.busy(now, at.cell), askedAt: now, epoch: epoch}
}

// freeSlot returns one of a cell's firstAsks, or nil. An ask that is late, as at a dead place, keeps no other reader waiting.
func (p *Pages) freeSlot(now time.Duration, id cell.ID, allowed quota) **Ask {
	slots := p.firstAsks[id][:asksTogether]
	if allowed.crowded && allowed.page <= crowdedPage && p.busy(now, id) {
		slots = p.firstAsks[id][:]
	}
	if i := slices.IndexFunc(slots, func(a *Ask) bool { return a == nil || now-a.askedAt >= late }); i >= 0 {
		return &slots[i]
	}
	return nil
}

// Arrive takes the answer to an ask, or the lack of one. Readers that wait should then step.
func (p *Pages) Arrive(now time.Duration, a *Ask, page *Page) {
	if i := slices.Index(p.firstAsks[a.cell][:], a); i >= 0 {
		p.firstAsks[a.cell][i] = nil
	}
	k := p.find(a.place)
	if k.askedAt > a.askedAt {
		return // It had been given up.
	}
	page.askedAt, page.arrivedAt, page.epoch = a.askedAt, now, a.epoch
	k.asking, k.needsHome = false, k.needsHome && !a.atHome
	k.learn(page)
	p.keep(a.place, k, page.Bytes+len(page.Events)*overheadBytes)
	if page.Served && page.Verdict == event.More {
		p.busyUntil[a.cell] = now + trusted
	}
	// The same answer says that there was nothing after the page.
	if end := (place{a.cell, page.Next}); page.Served && page.Verdict == event.End && p.find(end) == (knowledge{}) {
		empty := *page
		empty.Events = nil
		k = knowledge{needsHome: k.needsHome} // A reader that must be sure moves on too.
		k.learn(&empty)
		p.keep(end, k, 0)
	}
}

// reach notes that a reader has come to a place. rest is what it has left of a page, or nil.
func (p *Pages) reach(now time.Duration, at place, rest *Page) knowledge {
	k := p.find(at)
	k.reached, k.reachedAt = true, now
	if rest != nil {
		k.page = rest
	}
	p.keep(at, k, 0)
	return k
}
