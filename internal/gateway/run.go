package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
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

	peers := wire.New(n)
	g := newGateway(environment{
		config:    n.Config,
		self:      n.Self,
		log:       n.Log,
		metrics:   n.Metrics,
		send:      peers.Send,
		connected: peers.Connected,
		batch:     peers.NewBatch(),
	}, app, o)
	peers.OnDisconnect(g.driver.disconnected)
	peers.OnReincarnation(func() { g.driver.with((*route.Dispatcher).Reincarnate) })
	if err := peers.Serve(g.receiver()); err != nil {
		return fmt.Errorf("connect to the cluster: %w", err)
	}
	if err := g.listen(tcp.(*net.TCPListener), n.ServerTLS()); err != nil {
		return errors.Join(err, peers.Close())
	}

	n.ReportReadiness(g.surelyReady)
	n.KeepStores(func(id cell.ID) (known cell.Route) {
		g.driver.with(func(r *route.Dispatcher, _ time.Duration) { known = r.Route(id) })
		return known
	})

	var wg sync.WaitGroup
	serving, stop := context.WithCancel(context.WithoutCancel(ctx)) // It lasts through the drain.
	wg.Go(func() { g.followTopology(serving, n) })
	wg.Go(func() { g.reportTraffic(serving, n) })

	n.Log.Info("serving clients", "address", tcp.Addr().String(), "max_connections", g.options.MaxConns)
	g.serve(ctx)
	stop()
	wg.Wait()
	return peers.Close()
}

func (g *gateway) followTopology(ctx context.Context, n *node.Node) {
	for {
		changed := n.Changed()
		g.driver.setLayout(n.Config().Layout(n.Self))
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
