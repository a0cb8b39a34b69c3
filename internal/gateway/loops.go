package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

// loops is what a gateway's loops have in common. The first always runs, and speaks for the gateway.
type loops struct {
	// origin starts the dispatchers' clock. A gateway times no lease, so Go's own
	// clock will do, and it is read without a system call.
	origin  time.Time
	first   *driver
	inboxes wire.Inboxes

	startedMu sync.RWMutex
	started   []*driver
}

func (l *loops) now() time.Duration { return time.Since(l.origin) }

func (l *loops) drivers() []*driver {
	l.startedMu.RLock()
	defer l.startedMu.RUnlock()
	return slices.Clip(l.started)
}

func (g *gateway) startDriver(loop *eventloop.Loop) eventloop.Worker {
	d := &driver{gateway: g, loop: loop, port: g.newPort(loop), asleep: loop.Index() > 0}
	d.pages.entryBytes, d.pages.behind = usualEntryBytes, loop.Behind
	d.counts.successes = make([]uint64, len(g.api.endpoints))
	d.renew(g.now())
	if loop.Index() == 0 {
		g.first = d
	}
	g.inboxes.OnLetter(loop.Index(), loop.Wake)
	g.startedMu.Lock()
	defer g.startedMu.Unlock()
	g.started = append(g.started, d)
	return d
}

// awaken is called within a step. It is the only place where one loop waits for another.
func (d *driver) awaken(now time.Duration) {
	first := d.gateway.first
	first.mu.Lock()
	defer first.mu.Unlock()
	d.gateway.inboxes.Open(d.loop.Index())
	d.core.Follow(now, first.core)
	d.asleep = false
	d.loop.Wake()
}

// tellAll has f change each dispatcher, once it has had the messages that came before.
func (g *gateway) tellAll(f func(d *driver, now time.Duration)) {
	for i := 0; i < len(g.drivers()); i++ { // One that starts later follows the first, which has been told.
		d := g.drivers()[i]
		d.with(func(_ *route.Dispatcher, now time.Duration) {
			d.receive(now)
			f(d, now)
		})
	}
}

func (g *gateway) setLayout(layout route.Layout) {
	g.tellAll(func(d *driver, _ time.Duration) { d.core.SetLayout(layout) })
}

func (g *gateway) disconnected(peer cell.NodeID) {
	g.tellAll(func(d *driver, now time.Duration) { d.core.Disconnected(now, peer) })
}

func (g *gateway) reincarnate() {
	g.tellAll(func(d *driver, now time.Duration) { d.core.Reincarnate(now) })
}

// sum adds up one of the dispatchers' counts.
func (g *gateway) sum(count func(route.Stats) uint64) (total uint64) {
	for _, d := range g.drivers() {
		d.mu.Lock()
		total += count(d.core.Stats())
		d.mu.Unlock()
	}
	return total
}

func (g *gateway) waiting() int {
	return int(g.sum(func(s route.Stats) uint64 { return uint64(s.Waiting) }))
}

func (g *gateway) route(id cell.ID) (known cell.Route) {
	g.first.with(func(r *route.Dispatcher, _ time.Duration) { known = r.Route(id) })
	return known
}

func (g *gateway) routes() (routes [cell.Count]cell.Route) {
	g.first.with(func(r *route.Dispatcher, _ time.Duration) {
		for i := range routes {
			routes[i] = r.Route(cell.ID(i))
			routes[i].Cell = cell.ID(i)
		}
	})
	return routes
}

func (g *gateway) hostDelay() (delay time.Duration) {
	g.first.with(func(r *route.Dispatcher, now time.Duration) { delay = r.HostDelay(now) })
	return delay
}
