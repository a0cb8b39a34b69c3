package follow

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/event"
)

const (
	// trusted is how long a cell's word stands that it has no event, or has lost some, and how long a failure does.
	trusted = 2 * time.Second
	// pageLife is how long its events stand. A restore may have lost them, and have left the epoch as it was.
	pageLife = 2 * AgeEvery
)

// standing is how much is known of a cell at a position. Each implies that less need not be waited for.
type standing uint8

const (
	// unheard may have events, or have lost some.
	unheard standing = iota
	// recent has just given events, or has lately had no more.
	recent
	// current has had no more during this request, and confirmed has that from its home.
	current
	confirmed
	// ready has events at hand, for which the answer has no room.
	ready
	// withdrawn has lost events that the cursor covers.
	withdrawn
)

// draft is the answer as it would be now.
type draft struct {
	events [][]byte
	bytes  int
	// parts has each cell's, in their turn.
	parts []part
	quota quota
	// full says that it takes no more events, and withdrawn that some part is.
	full, withdrawn bool
}

// part is a cell's in a draft.
type part struct {
	// place is where the draft leaves the cell, and known what the gateway has of the last page's place.
	place
	known    knowledge
	standing standing
	// left has the events of that page for which there was no room.
	left []Event
	// inTurn says that the draft had room when it came to the cell, and given is how many of its events it has.
	inTurn bool
	given  int
	// failing says that the cell cannot be read, and so is not waited for.
	failing bool
}

func (c *part) gave() bool { return c.given > 0 }

// rest returns the page that begins at the part's place, if the draft has ended within one.
func (c *part) rest() *Page {
	if len(c.left) == 0 {
		return nil
	}
	rest := *c.known.page
	rest.Events = c.left
	return &rest
}

// compose makes the draft.
func (r *Reader) compose(p *Pages, in *Input, allowed quota) *draft {
	d := &r.draft
	clear(d.events)
	*d = draft{quota: allowed, events: d.events[:0], parts: slices.Grow(d.parts[:0], len(r.Cells))[:len(r.Cells)]}
	first, _ := slices.BinarySearch(r.Cells, r.Cursor.First)
	for i := range d.parts {
		id, c := r.Cells[(first+i)%len(r.Cells)], &d.parts[i]
		*c = part{place: place{id, r.Cursor.Cells[id]}, inTurn: !d.full}
		r.walk(p, in, c)
		if len(c.left) > 0 {
			c.standing = ready
			continue
		}
		r.judge(in.Now, c)
		d.withdrawn = d.withdrawn || c.standing == withdrawn
	}
	return d
}

// walk takes a part through its cell's pages, until those end or the draft is full.
func (r *Reader) walk(p *Pages, in *Input, c *part) {
	d := &r.draft
	for c.known = p.find(c.place); ; {
		page := c.known.page
		if page != nil && (page.epoch != in.Epochs[c.cell] || in.Now-page.askedAt > pageLife) { // Its events may have been lost.
			c.known.page, page = nil, nil
		}
		if k := &c.known; k.confirmed != nil && k.confirmed.askedAt >= r.began && !c.gave() {
			r.confirmed.Put(c.cell, true)
		}
		if page == nil || !page.leadsOn(c.after) {
			return
		}
		// Among many readers, the rest of a page would be dropped before its cell's next turn.
		if n := len(d.events); d.quota.crowded && n > d.quota.answer/2 && n+len(page.Events) > d.quota.answer {
			d.full = true
		}
		if !d.full {
			p.renew(c.place)
		}
		for i := range page.Events {
			e := &page.Events[i]
			seen := e.JSON != nil && (in.Sees == nil || in.Sees(e.ID))
			if seen && d.full {
				c.left = page.Events[i:]
				return
			} else if seen {
				d.events, d.bytes, c.given = append(d.events, e.JSON), d.bytes+len(e.JSON), c.given+1
				d.full = len(d.events) >= d.quota.answer || d.bytes >= in.Room
			}
			c.after = e.After
		}
		c.after = page.Next
		if c.gave() {
			c.known = p.find(c.place)
		} else { // A long wait outlasts the pages, so the cursor must pass those that had nothing for the caller.
			r.Cursor.Cells[c.cell], c.known = c.after, p.reach(in.Now, c.place, nil)
			r.passed.Put(c.cell, len(page.Events) > 0)
			if page.AtHome && page.Verdict == event.End && page.askedAt >= r.began {
				r.confirmed.Put(c.cell, true)
			}
		}
	}
}

// judge gives its standing to a part that has come to the end of its pages.
func (r *Reader) judge(now time.Duration, c *part) {
	k, page := &c.known, c.known.page
	c.standing = unheard
	if c.gave() || k.reached && now-k.reachedAt < gather {
		c.standing = recent
	}
	c.failing = k.unansweredFor(now, late)
	switch {
	case page == nil:
	case !page.Served, page.Verdict != event.End && page.Verdict != event.Withdrawn:
		c.failing = c.failing || now-page.arrivedAt < trusted
	case now-page.askedAt >= trusted:
	case page.Verdict == event.Withdrawn && c.gave():
		c.failing = true // The events that led here must be given first, since the cell may have kept some.
	case page.Verdict == event.Withdrawn:
		c.standing = withdrawn
	case page.askedAt < r.began:
		c.standing = recent
	default:
		c.standing = current
	}
	if r.confirmed.Has(c.cell) && !c.gave() && now-r.began < trusted {
		c.standing = max(c.standing, confirmed)
	}
}

// maybeAsk returns the ask that is due at the end of a part, or nil.
func (r *Reader) maybeAsk(p *Pages, in *Input, c *part) *Ask {
	k, page, epoch := &c.known, c.known.page, in.Epochs[c.cell]
	unsure := r.phase == confirming && c.standing < confirmed && !c.failing
	atHome := unsure || k.needsHome || page != nil && page.Verdict == event.Withdrawn
	switch {
	case c.standing == withdrawn:
	case !k.mayAsk(in.Now):
		if unsure && !k.needsHome { // A reader that follows here may always have an ask under way.
			k.needsHome = true
			p.keep(c.place, *k, 0)
		}
	case page == nil && !k.needsHome:
		slot := p.freeSlot(in.Now, c.cell, r.draft.quota)
		if slot == nil {
			return nil
		}
		*slot = p.ask(in.Now, c.place, k, epoch, atHome)
		return *slot
	case k.needsHome, unsure, r.Wait > 0 && page.askedAt < in.Now.Truncate(round), r.Wait == 0 && page.askedAt < r.began:
		return p.ask(in.Now, c.place, k, epoch, atHome)
	}
	return nil
}
