package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// askEvery is the time between questions about one cell, and the head
	// start that the push gets after each change.
	askEvery = 200 * time.Millisecond
	// An idle node may send one route query per askGap, which bounds what a lost push adds to an
	// outage, and one probe per probeGap. Up to savedTurns of each may be sent in a burst.
	askGap, probeGap = 500 * time.Millisecond, time.Second
	savedTurns       = 5
	// A busy node earns one more query and one more probe for each requestsPerTurn first attempts.
	requestsPerTurn = 32
)

// allowance is a token bucket for the messages that a slow answer sets off. Answers are slow
// when stores are overloaded, and the questions of 2,000 gateways would keep them so.
//
// It is not a rate.Limiter, which has no way to earn tokens from traffic, and would bring
// a lock and calendar time into this pure package.
type allowance struct {
	gap time.Duration
	// full is when the bucket will again hold savedTurns tokens.
	full time.Duration
}

func (a *allowance) readyAt() time.Duration { return a.full - (savedTurns-1)*a.gap }
func (a *allowance) take(now time.Duration) { a.full = max(a.full, now) + a.gap }
func (a *allowance) earn()                  { a.full = max(a.full-a.gap/requestsPerTurn, 0) }

// pendingQueries has what is waiting to be asked.
type pendingQueries struct {
	asks, probes allowance
	// cells are to be asked about, and silent are to be probed, oldest first.
	cells  []cell.ID
	silent []*link
	// abroad alternates between the site's own stores, which answer soonest, and the others'.
	abroad bool
}

// ask has a store asked for the cell's route, in one message however many cells
// and requests want to know. Any store will do, as each hears of every record.
func (s *stores) ask(id cell.ID) {
	if q := &s.pendingQueries; s.now >= s.askAt[id] && !slices.Contains(q.cells, id) {
		q.cells = append(q.cells, id)
		s.wakeAt(q.asks.readyAt())
	}
}

// probe has a silent store tried directly and through a third site. Requests move
// only to a path that has answered, so a dead store draws no relayed traffic.
//
// A store that says it is congested, or whose neighbours answer, is more likely slow than
// cut off. It is left alone for longer, or the probes themselves would keep it slow.
func (s *stores) probe(l *link, silentSince time.Duration) {
	l.missed = cmp.Or(l.missed, silentSince)
	busy := s.bands.Sheds(s.now, l.store) || l.addr.Via == 0 && l.site != cell.NoSite && s.sites[l.site].heardDirectly > silentSince+firstLatency
	if busy && s.now < max(l.missed, l.probed)+busyPatience {
		return
	}
	if q := &s.pendingQueries; s.now >= l.probeAt {
		l.probeAt, q.silent = never, append(q.silent, l)
		s.wakeAt(q.probes.readyAt())
	}
}

func (s *stores) tickAsks() {
	q := &s.pendingQueries
	// A push may have answered meanwhile.
	q.cells = slices.DeleteFunc(q.cells, func(id cell.ID) bool { return s.now < s.askAt[id] })
	if len(q.cells) == 0 {
		return
	}
	if s.now < q.asks.readyAt() {
		s.wakeAt(q.asks.readyAt())
		return
	}
	q.asks.take(s.now)
	for _, id := range q.cells {
		s.askAt[id] = s.now + askEvery
	}
	// The question arose because that home is silent, perhaps with all its site.
	silent := s.link(s.routes[q.cells[0]].Home).site
	if store := s.anyStore(func(site cell.Site) bool { return (site != s.layout.Site) == q.abroad && (site != silent || !q.abroad) }); store != 0 {
		s.query(s.link(store).addr, q.cells)
	}
	q.cells, q.abroad = nil, !q.abroad
}

func (s *stores) tickProbes() {
	q := &s.pendingQueries
	for ; len(q.silent) > 0; q.silent = q.silent[1:] {
		l := q.silent[0]
		if l.probeAt != never {
			continue // It has been heard since.
		}
		if s.now < q.probes.readyAt() {
			s.wakeAt(q.probes.readyAt())
			return
		}
		q.probes.take(s.now)
		l.probeAt = s.now + backoff(firstProbeGap, l.probes, maxProbeGap)
		l.probed = s.now
		s.tryPaths(l)
	}
}

func (s *stores) query(to msg.Addr, cells []cell.ID) {
	s.stats.Queries++
	s.net.Send(to, &msg.RouteQuery{Cells: cells})
}
