// Package router is the router process: a route.Router on the wire. It keeps no
// state that matters, and makes no decision but how long to gather messages.
//
// One loop reads the senders and the next hops, and writes each connection once a
// round. Members are read by goroutines of their own, since routes must not wait.
// So are the next hops of a host's router, which have gathered their replies already.
package router

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/pace"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

type router struct {
	node   *node.Node
	net    *wire.Net
	pump   *wire.Pump
	window *pace.Window
	timer  *time.Timer
	// reports has the senders' latest word on their traffic.
	reports node.Reports

	mu   sync.Mutex
	core *route.Router
	// informed says that a next hop has spoken, and so has passed on the cluster's revocations.
	informed bool
	// batch has what is bound for the peers that the pump does not serve.
	batch *wire.Batch
	// armed is when timer fires.
	armed time.Duration
}

// Run runs a router until ctx ends. It need not drain: its senders try again elsewhere.
// One that was removed waits for them to leave, as they may be draining, or still lack the new file.
func Run(ctx context.Context, n *node.Node) error {
	poller, err := poll.NewParking()
	if err != nil {
		return err
	}
	defer poller.Close()
	r := newRouter(n, poller)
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

func newRouter(n *node.Node, poller poll.Poller) *router {
	r := &router{node: n, net: wire.New(n), window: pace.New(pace.SiteRouter), timer: time.NewTimer(0)}
	if n.Self.HostRouter {
		r.window = pace.New(pace.HostRouter)
	}
	r.pump, r.batch = r.net.Pump(poller, r.window.Get), r.net.NewBatch()
	return r
}

// renew starts a core that knows nothing. Senders hear no more of what the last one held, and try again.
func (r *router) renew(now time.Duration) {
	r.core = route.NewRouter(now, r.node.Config().Layout(r.node.Self), route.Network{
		Seed: rand.Uint64(), Send: r.send, Connected: r.net.Connected,
		Learned: func(sum uint64) { r.node.Log.Debug("routes changed", "epoch_sum", sum) },
	})
}

func (r *router) run(ctx context.Context) error {
	n, changed := r.node, r.node.Changed()
	r.renew(clock.Now())
	r.registerMetrics()
	n.KeepStores(func(id cell.ID) (known cell.Route) {
		r.step(func(time.Duration) { known = r.core.Route(id) })
		return known
	})
	r.net.OnDisconnect(func(peer cell.NodeID) {
		r.step(func(now time.Duration) { r.core.Disconnected(now, peer) })
		r.flush()
	})
	r.net.OnReincarnation(func() { r.step(r.renew) })
	if err := r.net.Serve(r.receive); err != nil {
		return err
	}
	n.ReportReadiness(func() (ready bool) {
		r.step(func(time.Duration) { ready = r.core.Ready() })
		return ready
	})
	n.Log.Info("routing", "address", n.Self.ListenAddress())

	var wg sync.WaitGroup
	wg.Go(func() { r.window.Follow(ctx) })
	wg.Go(func() { r.tick(ctx, changed) })
	wg.Go(func() { r.report(ctx) })
	r.loop(ctx)
	wg.Wait()
	return r.net.Close()
}

// loop sleeps out the window after each round, so a message that finds the router idle does not wait.
func (r *router) loop(ctx context.Context) {
	defer context.AfterFunc(ctx, r.pump.Wake)()
	running := func() bool { return ctx.Err() == nil }
	for running() {
		began := r.pump.Read(running)
		r.flush()
		if rest := began + r.window.Get() - clock.Now(); rest > 0 {
			r.pump.Sleep(rest)
		}
	}
}

func (r *router) tick(ctx context.Context, changed <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-changed:
			changed = r.node.Changed()
			r.step(func(time.Duration) { r.core.SetLayout(r.node.Config().Layout(r.node.Self)) })
		case <-r.timer.C:
			r.step(func(now time.Duration) {
				r.armed = now + time.Hour
				r.core.Tick(now)
			})
			r.flush()
		}
	}
}

func (r *router) receive(from msg.Addr, batch []msg.Message) {
	r.step(func(now time.Duration) {
		r.informed = r.informed || from.Node < cell.FirstGuest
		for _, m := range batch {
			if report, ok := m.(*msg.Traffic); ok {
				r.reports.Hear(time.Now(), from.Node, report)
			} else if request, ok := m.(*msg.Request); ok && !r.informed {
				// It may have started on an old file, and would hold a revoked sender's request for the first connection.
				r.send(from, &msg.Reply{ID: request.ID, Cell: request.Cell, Status: msg.Unavailable})
			} else {
				r.core.Receive(now, from, m)
			}
		}
	})
	if !r.pump.Serves(from.Node) {
		r.flush()
	}
}

// step lends the core to f.
func (r *router) step(f func(now time.Duration)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := clock.Now()
	r.guard(now, f)
	if due := r.core.Due(); due < r.armed {
		r.armed = due
		r.timer.Reset(due - now)
	}
}

// guard runs f, and replaces the core if that panics.
func (r *router) guard(now time.Duration, f func(now time.Duration)) {
	defer node.Survive(r.node.Log, "routing caused a panic, and starts afresh", func() { r.renew(now) })
	f(now)
}

func (r *router) send(to msg.Addr, m msg.Message) {
	if r.pump.Serves(to.Node) {
		r.net.Send(to, m)
	} else {
		r.batch.Send(to, m)
	}
}

// flush writes all that the core has sent. No write waits for the network.
func (r *router) flush() {
	r.pump.Flush()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.batch.Flush()
}
