package gateway

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/tracing"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/transport/shard"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

// Run is a gateway's life. When ctx ends it drains, and returns once every
// request that it took has been answered.
func Run(ctx context.Context, n *node.Node, app cellgate.App, o Options) error {
	var settings net.ListenConfig
	settings.SetMultipathTCP(false) // Its connections would not inherit the listener's options.
	tcp, err := settings.Listen(ctx, "tcp", n.Self.HTTPListenAddress())
	if err != nil {
		return fmt.Errorf("listen for clients: %w", err)
	}
	defer tcp.Close()

	poller, err := poll.New()
	if err != nil {
		return fmt.Errorf("connect to the cluster: %w", err)
	}
	defer poller.Close()

	watch, err := newCallWatch(n, app)
	if err != nil {
		return err
	}
	tracer, stopTracing := tracing.Start(n.Self, n.Log)
	defer stopTracing()
	peers := wire.New(n)
	g := newGateway(environment{
		config:  n.Config,
		version: n.ClusterVersion,
		self:    n.Self,
		log:     n.Log,
		metrics: n.Metrics,
		watch:   watch,
		spans:   newSpans(tracer),
		links:   shard.OnWire(n, peers, poller, round),
	}, app, o)
	if err := g.listen(tcp.(*net.TCPListener), n.ServerTLS()); err != nil {
		return err
	}
	defer g.clients.Close()
	peers.OnDisconnect(g.shards.Disconnected)
	peers.OnReincarnation(func() { g.shards.Tell((*dispatcher).Reincarnate) })
	if err := peers.Serve(g.shards.Post); err != nil {
		return fmt.Errorf("connect to the cluster: %w", err)
	}
	n.ReportReadiness(g.surelyReady)
	n.ReportLiveness(func() bool { return !watch.halted() })
	n.ReportRoom(g.hasRoom)
	n.KeepStores(g.shards.Route)

	var wg sync.WaitGroup
	serving, stop := context.WithCancel(context.WithoutCancel(ctx)) // It lasts through the drain.
	wg.Go(func() { g.shards.FollowLayout(serving) })
	wg.Go(func() { watch.run(ctx, serving, n) })
	wg.Go(func() { g.reportTraffic(serving, n) })

	n.Log.Info("serving clients", "address", tcp.Addr().String(), "max_connections", g.options.MaxConns)
	g.serve(ctx)
	g.adminWrites.linger()
	stop()
	wg.Wait()
	return peers.Close()
}
