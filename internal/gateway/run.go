package gateway

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/route"
	"github.com/ferrowise/cellgate/internal/wire"
)

// Run is a gateway's life. When ctx ends it drains, and returns once every
// request that it took has been answered.
func Run(ctx context.Context, n *node.Node, o Options) error {
	tcp, err := new(net.ListenConfig).Listen(ctx, "tcp", n.Self.HTTPListenAddress())
	if err != nil {
		return fmt.Errorf("listen for clients: %w", err)
	}
	defer tcp.Close()

	peers := wire.New(n)
	relay := newRelay(n)
	g := newGateway(environment{
		config:  n.Config,
		site:    n.Self.Site,
		log:     n.Log,
		metrics: n.Metrics,
		send:    func(to msg.Addr, m msg.Message) { peers.Send(relay.outward(to), m) },
	}, tcp, o)
	if err := peers.Serve(func(from msg.Addr, batch []msg.Message) { g.driver.receive(msg.To(from.Node), batch) }); err != nil {
		return fmt.Errorf("connect to the cluster: %w", err)
	}
	defer peers.Close()

	var wg sync.WaitGroup
	defer wg.Wait()
	stopped := make(chan struct{})
	defer close(stopped)
	wg.Go(func() { g.followTopology(n, stopped) })
	wg.Go(func() { g.reportTraffic(stopped) })

	n.Log.Info("serving clients", "address", tcp.Addr().String(), "max_connections", g.options.MaxConns)
	return g.serve(ctx, n.ServerTLS())
}

// relay is the store of a gateway's own site that carries its traffic with the others.
type relay cell.NodeID

func newRelay(n *node.Node) (r relay) {
	for _, s := range n.Config().Topology().Stores() {
		if s.Site == n.Self.Site {
			r = relay(s.ID)
		}
	}
	return r
}

func (r relay) outward(to msg.Addr) msg.Addr {
	if to.Node.Role() != cell.RoleStore || to.Node == cell.NodeID(r) {
		return msg.To(to.Node)
	}
	return msg.Addr{Node: to.Node, Via: cell.NodeID(r)}
}

func (g *gateway) followTopology(n *node.Node, stopped <-chan struct{}) {
	for {
		changed := n.Changed()
		g.driver.with(func(r *route.Router, _ time.Duration) { r.SetTopology(n.Config().Topology()) })
		select {
		case <-changed:
		case <-stopped:
			return
		}
	}
}
