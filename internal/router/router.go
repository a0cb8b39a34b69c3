// Package router is the router process: a route.Router on the wire, once for each core
// that its load needs. It keeps no state that matters, and makes no decision but how long to
// gather messages. A loop reads the senders and the next hops, and writes each once a round.
package router

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/pace"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
	"github.com/ferrowise/cellgate/internal/transport/shard"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

// leastRound is the round of a busy router on a machine with time to spare.
const leastRound = 500 * time.Microsecond

type router struct {
	node   *node.Node
	net    *wire.Net
	window *pace.Window
	shards *shard.Set[*core]
	// reports has the senders' latest word on their traffic.
	reports node.Reports
	// informed says that a next hop has spoken, and so has passed on the cluster's roster.
	informed atomic.Bool
}

// Run runs a router until ctx ends. It need not drain: its senders try again elsewhere.
// One that was removed waits for them to leave, as they may be draining, or still lack the new file.
func Run(ctx context.Context, n *node.Node) error {
	poller, err := poll.New()
	if err != nil {
		return err
	}
	defer poller.Close()
	r := newRouter(n)
	r.shards = shard.NewSet[*core](shard.OnWire(n, r.net, poller, r.round))
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() {
		if errors.Is(context.Cause(ctx), node.ErrRemoved) {
			r.awaitLastSender(serving)
		}
		stop()
	})()
	return r.run(serving)
}

func (r *router) awaitLastSender(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, wire.DrainTime)
	defer cancel()
	for r.net.Guests() > 0 && clock.Sleep(ctx, time.Second/10) {
	}
}

func newRouter(n *node.Node) *router {
	r := &router{node: n, net: wire.New(n), window: pace.New(pace.SiteRouter)}
	r.net.Pack(shard.Label)
	if n.Self.HostRouter {
		r.window = pace.New(pace.HostRouter)
	}
	return r
}

// round is the time between a busy loop's turns. A message that finds the router idle does not wait.
func (r *router) round() time.Duration { return max(r.window.Get(), leastRound) }

func (r *router) run(ctx context.Context) error {
	n := r.node
	loops, err := eventloop.New(nil, eventloop.Config{
		TurnInterval: r.round, Loops: r.shards.Needed,
		Start: func(loop *eventloop.Loop) eventloop.Worker { return r.shards.Add(loop, &core{reports: &r.reports}) },
	})
	if err != nil {
		return err
	}
	defer loops.Close()
	r.registerMetrics(loops)
	n.KeepStores(r.shards.Route)
	r.net.OnDisconnect(r.shards.Disconnected)
	r.net.OnReincarnation(r.shards.Renew)
	if err := r.net.Serve(r.receive); err != nil {
		return err
	}
	n.ReportReadiness(r.shards.First.Ready)
	n.Log.Info("routing", "address", n.Self.ListenAddress())

	var wg sync.WaitGroup
	wg.Go(func() { r.window.Follow(ctx) })
	wg.Go(func() { r.shards.FollowLayout(ctx) })
	wg.Go(func() { r.report(ctx) })
	loops.Run(ctx)
	wg.Wait()
	return r.net.Close()
}

// receive refuses requests until a next hop has spoken. The router may have started on an old file, and
// would hold a revoked sender's request for the first connection.
func (r *router) receive(from msg.Addr, batch []msg.Message) {
	if from.Node < cell.FirstGuest && !r.informed.Load() {
		r.informed.Store(true)
	}
	if r.informed.Load() {
		r.shards.Post(from, batch)
		return
	}
	refuse := func(m msg.Message) {
		if request, ok := m.(*msg.Request); ok {
			r.net.Send(from, &msg.Reply{ID: request.ID, Cell: request.Cell, Status: msg.Unavailable})
		}
	}
	for i, m := range batch {
		if parcel, ok := m.(*wire.Parcel); ok {
			parcel.Open(refuse)
		} else {
			r.shards.Post(from, batch[i:i+1])
		}
	}
}

// core is one loop's route.Router, as a shard.Core.
type core struct {
	*route.Router
	reports *node.Reports
}

// Renew leaves the senders to try again: they hear no more of what the last Router held.
func (c *core) Renew(now time.Duration, layout route.Layout, net route.Network) {
	c.Router = route.NewRouter(now, layout, net)
}

func (c *core) Take(now time.Duration, letters []shard.Letter) {
	for _, l := range letters {
		switch m := l.Message.(type) {
		case *wire.Parcel:
			m.Open(func(m msg.Message) { c.Receive(now, l.From, m) })
		case *msg.Traffic:
			c.reports.Hear(time.Now(), l.From.Node, m)
		default:
			c.Receive(now, l.From, m)
		}
	}
}

func (c *core) Awaken(now time.Duration, first *core) { c.Follow(now, first.Router) }
func (c *core) Idle() bool                            { return c.Stats().Waiting == 0 }
func (*core) EndStep(time.Duration) shard.Sequel      { return nil }
