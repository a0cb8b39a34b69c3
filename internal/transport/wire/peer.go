package wire

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// directory lists the nodes that this one may dial. It is replaced, never changed.
type directory struct {
	byID       map[cell.NodeID]*peer
	byIdentity map[pki.Identity]*peer
	// layout is the one in force, until replaced is closed.
	layout   route.Layout
	replaced chan struct{}
}

// peer is a member, a store or a router on one host.
type peer struct {
	id       cell.NodeID
	identity pki.Identity
	host     string
	// addresses has the configured one, and then the earlier ones: the peer may not have the new file yet.
	addresses atomic.Pointer[[]string]
	site      cell.Site
	links     [msg.Lanes]link

	// ctx ends when the peer leaves the configuration, or the Net closes.
	ctx  context.Context // It is the peer's lifetime.
	stop context.CancelFunc
}

func (w *Net) newPeer(cfg *config.Cluster, n config.Node, layout route.Layout) *peer {
	p := &peer{id: n.ID, identity: cfg.Identity(n), host: n.Host(), site: n.Site}
	p.addresses.Store(&[]string{n.Address})
	p.ctx, p.stop = context.WithCancel(w.ctx)
	for lane := range msg.Lanes {
		l := &p.links[lane]
		l.net, l.peer, l.lane, l.standing = w, p, lane, w.keepsUp(n.ID, lane, layout)
		l.waiting = queue{net: w, budget: &w.peerBudget}
	}
	return p
}

// keepsUp reports whether this node dials a link before it has anything to send:
// a failover has no time for handshakes.
func (w *Net) keepsUp(peer cell.NodeID, lane msg.Lane, layout route.Layout) bool {
	switch {
	case w.node.Self.Role.KeepsData():
		return w.node.Self.ID > peer && (lane == msg.LaneMain || lane == msg.LaneBeat && peer.Role() == cell.RoleController)
	case lane != msg.LaneMain:
		return false
	case layout.FirstHop() != 0:
		return peer == layout.FirstHop()
	case len(layout.SiteRouters) > 0:
		return peer.Role() == cell.RoleRouter
	}
	return peer.Role() == cell.RoleStore
}

// mayDial keeps a node that has routers from going past them, which would bring the
// fan-in back at the worst time.
func mayDial(layout route.Layout, n config.Node) bool {
	if len(layout.SiteRouters) == 0 {
		return n.Role.KeepsData()
	}
	return n.Role == cell.RoleRouter && (n.ID == layout.FirstHop() || slices.Contains(layout.SiteRouters, n.ID))
}

// close ends the peer's connections and dials. None can start afterwards.
func (p *peer) close() {
	p.stop()
	p.dropWaiting()
}

func (p *peer) dropWaiting() {
	for i := range p.links {
		p.links[i].dropWaiting()
	}
}

// Layout returns the way that a gateway's or a router's requests take, and a channel that is closed when that may have
// changed. A node that sends to the stores does so until TurnToRouters, since its new routers may not be running yet.
func (w *Net) Layout() (route.Layout, <-chan struct{}) {
	d := w.peers.Load()
	if d.byID == nil {
		return w.node.Config().Layout(w.node.Self), d.replaced
	}
	return d.layout, d.replaced
}

// TurnToRouters says that one of those which the layout awaits is ready.
func (w *Net) TurnToRouters() {
	select {
	case w.routerReady <- struct{}{}:
	default: // The router will say it again.
	}
}

// updatePeers follows the configuration. A peer whose name and host are unchanged keeps
// its connections, whatever has become of its port or the certificates.
func (w *Net) updatePeers(routerReady bool) {
	cfg, old := w.node.Config(), w.peers.Load()
	var configured route.Layout
	if !w.node.Self.Role.KeepsData() {
		configured = cfg.Layout(w.node.Self)
	}
	next := &directory{make(map[cell.NodeID]*peer), make(map[pki.Identity]*peer), configured, make(chan struct{})}
	if wasDirect := old.byID != nil && len(old.layout.SiteRouters) == 0; wasDirect && len(configured.SiteRouters) > 0 && !routerReady {
		next.layout = configured.Direct()
	}
	for _, n := range cfg.Nodes {
		layout := configured
		if n.Role.KeepsData() {
			layout = next.layout
		}
		if !mayDial(layout, n) {
			continue
		}
		p := old.byID[n.ID]
		if p == nil || p.identity != cfg.Identity(n) || p.host != n.Host() || p.links[msg.LaneMain].standing != w.keepsUp(n.ID, msg.LaneMain, layout) {
			p = w.newPeer(cfg, n, layout)
		}
		earlier := slices.DeleteFunc(slices.Clone(*p.addresses.Load()), func(address string) bool { return address == n.Address })
		p.addresses.Store(new(slices.Insert(earlier, 0, n.Address)))
		next.byID[p.id], next.byIdentity[p.identity] = p, p
	}
	w.peers.Store(next)
	close(old.replaced)
	for id, p := range old.byID {
		if next.byID[id] != p {
			p.close()
		}
	}
	for _, p := range next.byID {
		for i := range p.links {
			p.links[i].keepUp()
		}
	}
}
