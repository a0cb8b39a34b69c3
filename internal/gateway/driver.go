package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
	"github.com/ferrowise/cellgate/internal/transport/shard"
)

// driver is one loop's share of the gateway.
type driver struct {
	*shard.Shard[*dispatcher]
	// gathered has the requests of the present turn.
	gathered []*exchange
	// lastWait is the time.Duration for which the last request to be timed had lain unread.
	lastWait atomic.Int64
	// readNow and readBefore count the requests of the present turn and of the last.
	readNow, readBefore atomic.Int32
	// firstNote is the one that its requests try first.
	firstNote int
	// core is only for use within a step, but for its counts.
	core *dispatcher
}

// dispatcher is one loop's route.Dispatcher, as a shard.Core.
type dispatcher struct {
	*route.Dispatcher
	gateway *gateway
	// owed has the requests to which it owes an answer. Each knows its place, and none moves, since
	// that would touch its cold memory. vacant has the places that are nil.
	owed   []*exchange
	vacant []int
	pages  pageWindow
	// ended gathers the present step's answers.
	ended  *endings
	counts counts
	tag    rosterTag
}

func (g *gateway) startDriver(loop *eventloop.Loop) eventloop.Worker {
	d := &dispatcher{gateway: g}
	d.pages.entryBytes, d.pages.behind = usualEntryBytes, loop.Behind
	d.counts.successes = make([]uint64, len(g.api.endpoints))
	return &driver{Shard: g.shards.Add(loop, d), core: d, firstNote: g.watch.firstNote()}
}

// driverOf is for the connection's holder.
func driverOf(c *eventloop.Conn) *driver { return c.Worker().(*driver) }

// EndTurn sends the requests that the turn has read, in one write to each store.
func (d *driver) EndTurn() {
	d.readBefore.Store(d.readNow.Swap(0))
	if len(d.gathered) > 0 {
		d.submit(d.gathered...)
		clear(d.gathered)
		d.gathered = d.gathered[:0]
	}
	d.Shard.EndTurn()
}

// Take first fetches the memory that some replies will need, which has gone cold while they were awaited.
func (d *dispatcher) Take(now time.Duration, letters []shard.Letter) {
	for part := range slices.Chunk(letters, fetchTogether) {
		d.fetch(part)
		for _, l := range part {
			d.Receive(now, l.From, l.Message)
		}
	}
}

// EndStep leaves the answers to be written.
func (d *dispatcher) EndStep(now time.Duration) (answers shard.Sequel) {
	d.tendPages(now)
	if d.ended != nil {
		answers, d.ended = d.ended, nil
	}
	return answers
}

// Renew follows a panic. What the old Dispatcher knew of its attempts cannot be trusted, so no write that it held is called refused.
func (d *dispatcher) Renew(now time.Duration, layout route.Layout, net route.Network) {
	d.failAll()
	g := d.gateway
	d.Dispatcher = route.NewDispatcher(now, route.Config{Layout: layout, Network: net, Limits: route.DefaultLimits, Lasting: g.lasting, Inquiry: g.inquiry, Vet: d.vet})
}

// failAll answers every request in hand with its failure.
func (d *dispatcher) failAll() {
	for _, x := range d.owed {
		if x != nil {
			d.end(ending{exchange: x, failure: x.failure})
		}
	}
	for _, lane := range d.pages.lanes() {
		lane.queue.Sweep(func(x *exchange, _ time.Duration) bool {
			d.queue(ending{exchange: x, failure: x.failure})
			return true
		})
	}
}

func (d *dispatcher) Awaken(now time.Duration, first *dispatcher) { d.Follow(now, first.Dispatcher) }
func (d *dispatcher) Idle() bool                                  { return d.owing() == 0 && !d.pages.queued() }

func (g *gateway) lasting(result []byte) bool {
	// False is always safe, and spares the dispatcher's other requests.
	defer node.Survive(g.log, "the application's Final caused a panic", func() {})
	return g.app.Final(result)
}

func (g *gateway) inquiry(write []byte) []byte {
	defer node.Survive(g.log, "the application's Inquiry caused a panic", func() {})
	return append([]byte{}, g.app.Inquiry(write)...) // Only a panic gives nil.
}

func (g *gateway) routes() (routes [cell.Count]cell.Route) {
	g.shards.First.Step(func(d *dispatcher, _ time.Duration) {
		for i := range routes {
			routes[i] = d.Route(cell.ID(i))
			routes[i].Cell = cell.ID(i)
		}
	})
	return routes
}
