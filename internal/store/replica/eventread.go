package replica

import (
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// Any copy gives events from its applied state, which has only what is committed. It keeps nothing for a reader. A follower
// needs no lease, since its page can only be short. What rests on there being no later event is left to the home.

// maxEventLag is how long a follower gives events after it last had all that was committed.
const maxEventLag = 500 * time.Millisecond

// eventTries is how often a page waits for the disk though it has some events to give.
const eventTries = 3

func asksForEvents(m msg.Message) bool {
	r, ok := m.(*msg.Request)
	return ok && r.Events && !r.Write && r.AtStandby
}

func (f *follower) readEvents(l envelope) {
	r := l.m.(*msg.Request)
	current := f.currentAt != 0 && f.now-f.currentAt <= maxEventLag && f.matched >= f.applied.Position
	if !current || !f.record.State.Active() || !f.complete() || f.provisional || f.isSuspect() || f.refuses() {
		f.fail(l.from, r.ID, msg.Unavailable)
		return
	}
	page, ok := f.eventPage(l, f.disk)
	switch {
	case !ok:
	case page.Verdict == event.Withdrawn, page.Verdict == event.Sweeping:
		f.host.Send(l.from, &msg.Reply{ID: r.ID, Cell: f.id, Status: msg.AskHome})
	default:
		f.drafts.reply, f.drafts.answered = msg.Reply{ID: r.ID, Cell: f.id, Body: page.Encode()}, r
		f.drafts.send(l.from, &f.drafts.reply)
	}
}

// readEvents is called under the lease.
func (h *home) readEvents(l envelope) {
	r := l.m.(*msg.Request)
	page, ok := h.eventPage(l, h.disk)
	if ok && page.Verdict == event.Ahead {
		// A follower may have applied an entry a moment before this copy.
		var later event.Page
		later, ok = h.eventPage(l, (*loader)(&h.tx))
		if later.Verdict == event.Ahead || later.Verdict == event.Withdrawn {
			page.Verdict = event.Withdrawn
		}
	}
	if ok {
		h.drafts.reply, h.drafts.answered = msg.Reply{ID: r.ID, Cell: h.id, Body: page.Encode()}, r
		h.release(l.from, &h.drafts.reply)
	}
}

// eventPage reads the page that a request asks for. If it reports false, the request has been refused, or waits for the disk.
func (c *Copy) eventPage(l envelope, state kv.Reader) (page event.Page, ok bool) {
	r := l.m.(*msg.Request)
	query, err := event.DecodeQuery(r.Body)
	if err != nil || c.schema.Events == nil {
		c.fail(l.from, r.ID, msg.Unavailable)
		return page, false
	}
	rows := &fetching{Reader: state, copy: c, tries: l.tries}
	meta, err := ReadMeta(rows)
	term := c.eventTerm(meta.Origin)
	if err == nil && (meta.Closed || !term.MayBegin) {
		c.fail(l.from, r.ID, msg.Unavailable)
		return page, false
	} else if err == nil {
		page, err = event.Read(rows, c.schema, term, query)
	}
	switch {
	case err == nil, errors.Is(err, event.ErrLater) && len(page.Events) > 0 && l.tries >= eventTries:
		return page, true
	case errors.Is(err, event.ErrLater):
		c.awaitReads(l, rows.misses...)
		return page, false
	}
	c.fail(l.from, r.ID, msg.Unavailable)
	if errors.Is(err, kv.ErrMissing) {
		c.takePrecaution()
	} else if !errors.Is(err, ErrMachine) {
		c.discard(err)
	}
	return page, false
}

// fetching is a state whose Get goes on after a miss, so that a page's rows are fetched together.
type fetching struct {
	kv.Reader
	copy   *Copy
	tries  int
	misses []Miss
}

func (f *fetching) Get(key []byte) (value []byte, err error) {
	if miss := f.copy.try(f.tries, func() { value, err = f.Reader.Get(key) }); miss != nil {
		f.misses = append(f.misses, miss)
		return nil, event.ErrLater
	}
	return value, err
}
