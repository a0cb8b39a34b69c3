package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	events "github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// WithConsumers, added to any seed that plays the usual script, gives each cell two consumers of events. In half of such
// runs the stores take the cluster for an earlier version at first, so that there are rows from before the index.
const WithConsumers = 10 * AnySites

// consumers is a run's part in that.
type consumers struct {
	on          bool
	finalizedAt time.Duration
	all         []*consumer
}

// consumer reads one cell's events from the start, through any gateway. It is the route.Caller of its asks.
type consumer struct {
	*history
	at  events.Position
	got []events.Event
	// askedAt is when the ask under way was made, or zero. A gateway that dies never answers.
	askedAt time.Duration
	ahead   bool
	// endedAt is when the latest ask was made that a home has answered with nothing more.
	endedAt time.Duration
}

func (w *world) startConsumers() {
	if !w.consumers.on {
		return
	}
	if w.chance(0.5) {
		w.consumers.finalizedAt = w.now + w.upTo(w.faultTime)
	}
	for _, h := range w.histories {
		// The slow one falls behind what the logs keep.
		for _, gap := range [...]time.Duration{100 * time.Millisecond, 3 * time.Second} {
			c := &consumer{history: h, at: events.Position{Stage: events.Start}}
			w.consumers.all = append(w.consumers.all, c)
			w.repeat(gap, func() bool {
				c.ask(pick(w, 1, 3, 50), w.chance(0.1))
				return !w.clients.stopped
			})
		}
	}
}

type eventAsk struct {
	*consumer
	madeAt time.Duration
}

func (c *consumer) ask(limit int, atHome bool) {
	const timeout = time.Second
	w, g := c.w, pick(c.w, c.w.gateways...)
	if g.core == nil || c.askedAt != 0 && w.now < c.askedAt+2*timeout {
		return
	}
	c.askedAt = w.now
	request := route.Request{Cell: c.id, Events: true, AtHome: atHome || c.ahead, Timeout: timeout, Body: events.Query{After: c.at, Limit: limit}.Encode()}
	ask := eventAsk{c, w.now}
	g.later(0, func() { g.core.Submit(g.clock(), request, ask) })
}

func (eventAsk) Gone() bool { return false }

func (a eventAsk) Answer(answer route.Answer) {
	c := a.consumer
	if a.madeAt != c.askedAt {
		return
	}
	c.askedAt = 0
	if answer.Outcome != route.Served {
		return
	}
	page, err := events.DecodePage(bytes.Clone(answer.Body))
	if err != nil {
		c.fail("events", "a page cannot be read: %v", err)
	}
	c.w.count(map[bool]string{true: "pages of events from a home", false: "pages of events from a follower"}[answer.Standby == 0])
	c.ahead = page.Verdict == events.Ahead
	switch {
	case c.ahead:
	case page.Verdict == events.Withdrawn:
		c.goBack(page.Next)
	default:
		for _, e := range page.Events {
			c.take(e)
		}
		c.at = page.Next
		if page.Verdict == events.End && answer.Standby == 0 {
			c.endedAt = a.madeAt
		}
	}
}

// take demands that an event has been committed, though a force may since have lost it.
func (c *consumer) take(e events.Event) {
	c.got = append(c.got, e)
	if e.After.Stage == events.Earlier {
		c.w.count("events from before the index")
	}
	has := func(made *entry) (found bool) {
		if made.applied && bytes.Contains(made.changes, e.Value) {
			_ = kv.Changes(made.changes).Each(func(key, value []byte) { found = found || bytes.Equal(key, e.Key) && bytes.Equal(value, e.Value) })
		}
		return found
	}
	for _, made := range slices.Backward(c.chosen) {
		if has(made) {
			return
		}
	}
	for _, made := range c.entries { // The order does not matter.
		if has(made) {
			return
		}
	}
	c.fail("events", "a consumer is given %q, which no copy has applied", e.Key)
}

// goBack drops the events after a position.
func (c *consumer) goBack(to events.Position) {
	if c.rewound == 0 {
		c.fail("events", "a cursor is withdrawn, and no write has been lost")
	}
	c.w.count("cursors withdrawn")
	if to.Stage == events.Start {
		c.w.count("cursors withdrawn to the start")
	}
	c.at = to
	c.got = slices.DeleteFunc(c.got, func(e events.Event) bool {
		return to.Stage == events.Start || e.After.Stage == events.Newer && e.After.Row > to.Row
	})
}

// checkConsumers has each read to the end, and demands that it then has the rows of the chosen entries, each once and in order.
func (w *world) checkConsumers() {
	if !w.consumers.on {
		return
	}
	began := w.now + 1
	w.await("the consumers of events", func() (done bool) {
		done = true
		for _, c := range w.consumers.all {
			if c.endedAt < began {
				c.ask(events.MaxPageEvents, true)
				done = false
			}
		}
		return done
	})
	for _, c := range w.consumers.all {
		c.compare()
	}
}

func (c *consumer) compare() {
	var want []events.Event
	for _, made := range c.chosen {
		_ = kv.Changes(made.changes).Each(func(key, value []byte) {
			if key[0] < kv.FirstKeyByte || len(value) == 0 {
				return
			}
			if row, _ := wallet.Tables[0].Row(key, value); row != nil {
				want = append(want, events.Event{Key: key, Value: value})
			}
		})
	}
	if len(c.got) != len(want) {
		c.fail("events", "a consumer has %d events, and the log %d", len(c.got), len(want))
	}
	earlier, versions := 0, map[any]int64{}
	for _, e := range c.got {
		row, _ := wallet.Tables[0].Row(e.Key, e.Value)
		if version := row[1].(int64); version != 0 && version != versions[row[0]]+1 {
			c.fail("events", "a consumer has version %d of %v after %d", version, row[0], versions[row[0]])
		} else if version != 0 {
			versions[row[0]] = version
		}
		if e.After.Stage == events.Earlier {
			earlier++
		}
	}
	got := slices.Clone(c.got)
	for _, list := range [...][]events.Event{got, want} { // Earlier rows come in the order of their keys.
		slices.SortFunc(list[:earlier], func(a, b events.Event) int { return bytes.Compare(a.Key, b.Key) })
	}
	for i := range want {
		if !bytes.Equal(got[i].Key, want[i].Key) || !bytes.Equal(got[i].Value, want[i].Value) {
			c.fail("events", "a consumer's event %d is %q, and the log's is %q", i, got[i].Key, want[i].Key)
		}
	}
}
