package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/kv"
)

// Any copy gives events from its applied state, which has only what is committed. It keeps nothing for a reader. A follower
// needs no lease, since its page can only be short. What rests on there being no later event is left to the home.

// maxEventLag is how long a follower gives events after it last had all that was committed.
const maxEventLag = 500 * time.Millisecond

// A page that has some events to give waits no more than eventTries times for the disk, and for a place only while half its time is left.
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
	rows := &fetching{copy: f.Copy, tries: l.tries}
	page, ok := f.eventPage(l, rows)
	// A stale head only makes the page short.
	doubtful := slices.ContainsFunc(rows.unproven, func(key []byte) bool { return !event.IsHead(key) })
	switch {
	case !ok:
	case doubtful, page.Verdict == event.Withdrawn, page.Verdict == event.Sweeping:
		f.host.Send(l.from, &msg.Reply{ID: r.ID, Cell: f.id, Status: msg.AskHome})
	default:
		f.drafts.reply, f.drafts.done = msg.Reply{ID: r.ID, Cell: f.id, Body: page.Encode()}, r
		f.drafts.send(l.from, &f.drafts.reply)
	}
}

// readEvents is called under the lease.
func (h *home) readEvents(l envelope) {
	r, rows := l.m.(*msg.Request), &fetching{copy: h.Copy, tries: l.tries}
	page, ok := h.eventPage(l, rows)
	if ok && page.Verdict == event.Ahead {
		// A follower may have applied an entry a moment before this copy.
		var later event.Page
		later, ok = h.eventPage(l, &fetching{copy: h.Copy, tries: l.tries, newer: &h.tx.pending})
		if later.Verdict == event.Ahead || later.Verdict == event.Withdrawn {
			page.Verdict = event.Withdrawn
		}
	}
	switch {
	case !ok:
	case rows.unproven != nil:
		h.answerOnceChecked(l, rows.unproven, page.Encode())
	default:
		h.drafts.reply, h.drafts.done = msg.Reply{ID: r.ID, Cell: h.id, Body: page.Encode()}, r
		h.release(l.from, &h.drafts.reply)
	}
}

// answerOnceChecked holds a page until the standby has agreed on some rows. An entry that has changed one since has read it too.
func (h *home) answerOnceChecked(l envelope, keys [][]byte, page []byte) {
	r := l.m.(*msg.Request)
	if status := h.admit(); status != msg.Done {
		h.fail(l.from, r.ID, status)
		return
	}
	h.begin()
	for _, key := range keys {
		if _, err := h.tx.Get(key); err != nil {
			h.fail(l.from, r.ID, msg.Unavailable)
			h.discard(err)
			return
		}
	}
	h.appendReads(h.tx.end().Reads)
	h.waiters = append(h.waiters, waiter{position: h.log.last(), to: l.from, answer: &msg.Reply{ID: r.ID, Cell: h.id, Body: page}, read: true})
}

// eventPage reads the page that a request asks for. If it reports false, the request has been refused, or waits for the disk.
func (c *Copy) eventPage(l envelope, rows *fetching) (page event.Page, ok bool) {
	r := l.m.(*msg.Request)
	query, err := event.DecodeQuery(r.Body)
	if err != nil || c.schema.Events == nil {
		c.fail(l.from, r.ID, msg.Unavailable)
		return page, false
	}
	meta, err := ReadMeta(rows)
	term := c.eventTerm(meta.Origin)
	if err == nil && (meta.Closed || !term.MayBegin) {
		c.fail(l.from, r.ID, msg.Unavailable)
		return page, false
	} else if err == nil {
		page, err = event.Read(rows, c.schema, term, query)
	}
	if query.After.Stage == event.Now && c.home != nil && c.host.ClusterVersion() >= version.V3 {
		page.UnixMicro, _ = c.host.UnixMicro(c.now)
	}
	waited := l.tries >= eventTries || l.fetches >= maxHistoryFetches || l.fetches > 0 && l.historyUntil-c.now < r.Timeout/2
	switch {
	case err == nil, errors.Is(err, event.ErrLater) && len(page.Events) > 0 && waited:
		return page, true
	case errors.Is(err, event.ErrLater) && len(rows.misses) > 0:
		c.awaitReads(l, rows.misses...)
		return page, false
	case errors.Is(err, event.ErrLater):
		c.fetchAhead(rows.cold[1:])
		c.awaitHistory(l, rows.cold[0])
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

// fetchAhead asks for the cold rows that a page will need next. It lets one lot end first, or most would be asked for twice.
func (c *Copy) fetchAhead(misses []HistoryMiss) {
	w := &c.eventRows
	if w.reads > 0 || c.now < w.restUntil {
		return
	}
	for w.reads < len(misses) && c.host.StartHistoryRead(c.id, HistoryRead{Miss: misses[w.reads], Ahead: true, work: w}) {
		w.reads++
	}
}

// fetching is the applied state, under newer if that is set. Its Get goes on after a miss, so that a page's rows are fetched together.
type fetching struct {
	copy   *Copy
	tries  int
	newer  *pending
	misses []Miss
	cold   []HistoryMiss
	// unproven has the keys of the index's hot rows that could be stale unseen, and of events that are lacking; see witness.
	unproven [][]byte
}

func (f *fetching) Get(key []byte) (value []byte, err error) {
	if f.newer != nil {
		if value, changed := f.newer.get(key); changed {
			return value, nil
		}
	}
	var proven bool
	if miss := f.copy.try(f.tries, func() { value, proven, err = f.copy.disk.Prove(key) }); miss != nil {
		f.misses = append(f.misses, miss)
		return nil, event.ErrLater
	} else if miss := historyMissIn(err); miss != nil {
		f.cold = append(f.cold, miss)
		return nil, event.ErrLater
	}
	if !proven && (key[0] == f.copy.schema.Events.Progress || err == nil && value == nil && f.copy.schema.IsAppendOnly(key[0])) {
		f.unproven = append(f.unproven, slices.Clone(key))
	}
	return value, err
}
