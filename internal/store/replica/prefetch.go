package replica

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
)

// A copy has an event every few milliseconds, by when the processor's caches have lost its memory. The event would then
// wait for dozens of lines, one after another. So a group fetches the memory of all the copies that it is about to
// visit, side by side (journal/store-costs-second-pass.md). No result depends on anything in this file.

// Use is a set of the things that a visit to a copy will do.
type Use uint8

// The uses.
const (
	UseRows Use = 1 << iota
	UseLog
	UseApply
)

const (
	// Memory is fetched in prefetchSteps, each of which follows the pointers that the last has brought.
	prefetchSteps = 4
	// prefetchTogether copies have about as many lines as the nearest cache holds.
	prefetchTogether = 16
	// What has been fetched is taken to stay for cachedTime.
	cachedTime = time.Millisecond
)

// visits has the copies whose memory is to be fetched.
type visits struct {
	cells []cell.ID
	// wanted is zero but for cells. fetched has been done since a time.
	wanted, fetched [cell.Count]Use
	since           time.Duration
}

func (v *visits) add(now time.Duration, id cell.ID, use Use) {
	if now-v.since > cachedTime {
		v.fetched, v.since = [cell.Count]Use{}, now
	}
	use &^= v.fetched[id]
	if use != 0 && v.wanted[id] == 0 {
		v.cells = append(v.cells, id)
	}
	v.wanted[id] |= use
	v.fetched[id] |= use
}

// Expect notes a message for the next Prefetch.
func (g *Group) Expect(now time.Duration, m msg.Message) {
	use := UseRows | UseLog
	switch m := m.(type) {
	case *msg.Request:
		if !m.Write {
			use = UseRows
		}
	case *msg.Append:
		if m.ToSpare || len(m.Entries) == 0 {
			use = UseLog
		}
	case *msg.Ack:
		use = UseLog
	case *msg.OutboxAck:
		return // It only waits for company.
	}
	if id, ok := CellOf(m); ok && g.copies[id] != nil {
		g.visits.add(now, id, use)
	}
}

// Prefetch has the processor fetch what the expected messages will need, but for their rows.
func (g *Group) Prefetch() {
	v := &g.visits
	for cells := range slices.Chunk(v.cells, prefetchTogether) {
		for _, id := range cells {
			prefetch.Value(g.copies[id])
		}
		for step := range prefetchSteps {
			for _, id := range cells {
				g.copies[id].prefetch(step, v.wanted[id])
			}
		}
		for _, id := range cells {
			v.wanted[id] = 0
		}
	}
	v.cells = v.cells[:0]
}

func (c *Copy) prefetch(step int, use Use) {
	c.disk.Prefetch(step, use)
	if step == 0 && use&UseLog != 0 {
		prefetch.Ends(c.log.span.Ends)
		prefetch.Ends(c.log.cache)
		prefetch.Ends(c.log.writes)
	}
	if c.home != nil {
		c.home.prefetch(step, use)
	} else if step == 0 {
		prefetch.Value(c.follower)
	}
}

func (h *home) prefetch(step int, use Use) {
	if step == 0 {
		prefetch.Value(h)
	}
	if step == 1 && use&UseRows != 0 {
		prefetch.Pointee(h.timers.machine)
		prefetch.Pointee(h.stream)
	}
	switch {
	case use&UseLog == 0:
	case step == 1:
		prefetch.Value(h.standbyRoom[0])
		prefetch.Value(h.standbyRoom[1])
		prefetch.Value(h.spare)
		prefetch.Ends(h.waiters)
		h.tx.pending.prefetchEnds()
		h.recent.results.prefetchEnds()
	case step == 2:
		for _, s := range h.standbys {
			prefetch.Ends(s.window)
		}
	}
}

func (p *pending) prefetchEnds() {
	if len(p.ring) > 0 {
		prefetch.Value(p.at(p.dropped + 1))
		prefetch.Value(p.at(p.last + 1))
	}
}

// PrefetchRepeat fetches what Repeats will need.
func (g *Group) PrefetchRepeat(r *msg.Request) {
	if c := g.copies[r.Cell]; r.MayShare && c != nil && c.home != nil && len(c.home.recent.results.heads) > 0 {
		head, _ := c.home.recent.results.head(r.Body)
		prefetch.Value(head)
	}
}
