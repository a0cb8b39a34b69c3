package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	// askEvery is the time between questions about one cell, and the head
	// start that the push gets after each change.
	askEvery = 200 * time.Millisecond
	// An idle gateway may ask once in askGap, which bounds what a blocked push adds
	// to an outage, and probe once in probeGap. Either may be saved up savedTurns times.
	askGap, probeGap = 500 * time.Millisecond, time.Second
	savedTurns       = 5
	// requestsPerTurn is how many callers' requests earn one more of each.
	requestsPerTurn = 32
)

// allowance rations the messages that a slow answer sets off. Answers are slow
// when stores are overloaded, and the questions of 2,000 gateways would keep them so.
type allowance struct {
	gap time.Duration
	// full is when all savedTurns will be there again.
	full time.Duration
}

func (a *allowance) readyAt() time.Duration { return a.full - (savedTurns-1)*a.gap }
func (a *allowance) take(now time.Duration) { a.full = max(a.full, now) + a.gap }
func (a *allowance) earn()                  { a.full = max(a.full-a.gap/requestsPerTurn, 0) }

// inquirer has what is waiting to be asked.
type inquirer struct {
	asks, probes allowance
	// cells are to be asked about, and silent are to be probed, oldest first.
	cells  []cell.ID
	silent []*link
	// abroad alternates between the site's own stores, which answer soonest, and the others'.
	abroad bool
}

// ask has a store asked for the cell's route, in one message however many cells
// and requests want to know. Any store will do, as each hears of every record.
func (r *Router) ask(id cell.ID) {
	c, q := &r.cells[id], &r.inquirer
	if r.now >= c.askAt && !slices.Contains(q.cells, id) {
		q.cells = append(q.cells, id)
		r.wakeAt(q.asks.readyAt())
	}
}

// askPair asks the two stores whose word on a cell counts.
func (r *Router) askPair(id cell.ID) {
	c := &r.cells[id]
	if r.now < c.pairAskAt {
		return
	}
	c.pairAskAt = r.now + stampCheck
	for _, store := range [...]cell.NodeID{c.route.Home, c.route.Standby} {
		if store != 0 {
			r.query(r.link(store).addr, []cell.ID{id})
		}
	}
}

// probe has a silent store tried directly and through a third site. Requests move
// only to a path that has answered, so a dead store draws no relayed traffic.
//
// A store that says it is congested, or whose neighbours answer, is more likely slow than
// cut off. It is left alone for longer, or the probes themselves would keep it slow.
func (r *Router) probe(l *link, silentSince time.Duration) {
	l.missed = cmp.Or(l.missed, silentSince)
	busy := r.board.Congested(r.now, l.addr.Node) || l.addr.Via == 0 && l.site < cell.Sites && r.sites[l.site].heardDirectly > silentSince+firstLatency
	if busy && r.now < max(l.missed, l.probed)+busyPatience {
		return
	}
	if q := &r.inquirer; r.now >= l.probeAt {
		l.probeAt, q.silent = never, append(q.silent, l)
		r.wakeAt(q.probes.readyAt())
	}
}

func (r *Router) tickAsks() {
	q := &r.inquirer
	// A push may have answered meanwhile.
	q.cells = slices.DeleteFunc(q.cells, func(id cell.ID) bool { return r.now < r.cells[id].askAt })
	if len(q.cells) == 0 {
		return
	}
	if r.now < q.asks.readyAt() {
		r.wakeAt(q.asks.readyAt())
		return
	}
	q.asks.take(r.now)
	for _, id := range q.cells {
		r.cells[id].askAt = r.now + askEvery
	}
	// The question arose because that home is silent, perhaps with all its site.
	silent := r.link(r.cells[q.cells[0]].route.Home).site
	if store := r.anyStore(func(s cell.Site) bool { return (s != r.cfg.Site) == q.abroad && (s != silent || !q.abroad) }); store != 0 {
		r.query(r.link(store).addr, q.cells)
	}
	q.cells, q.abroad = nil, !q.abroad
}

func (r *Router) tickProbes() {
	q := &r.inquirer
	for ; len(q.silent) > 0; q.silent = q.silent[1:] {
		l := q.silent[0]
		if l.probeAt != never {
			continue // It has been heard since.
		}
		if r.now < q.probes.readyAt() {
			r.wakeAt(q.probes.readyAt())
			return
		}
		q.probes.take(r.now)
		l.probeAt = r.now + backoff(firstProbeGap, l.probes, maxProbeGap)
		l.probed = r.now
		r.tryPaths(l)
	}
}

func (r *Router) query(to msg.Addr, cells []cell.ID) {
	r.stats.Queries++
	r.cfg.Send(to, &msg.RouteQuery{Cells: cells})
}
