package wire

import (
	"context"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/config"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/pki"
)

// directory lists the members and stores. It is replaced, never changed.
type directory struct {
	byID       map[cell.NodeID]*peer
	byIdentity map[pki.Identity]*peer
}

// peer is a member or a store at one address.
type peer struct {
	id       cell.NodeID
	identity pki.Identity
	address  string
	site     cell.Site
	links    [msg.Lanes]link

	// ctx ends when the peer leaves the configuration, or the Net closes.
	ctx  context.Context // It is the peer's lifetime.
	stop context.CancelFunc
}

func (w *Net) newPeer(cfg *config.Cluster, n config.Node) *peer {
	p := &peer{id: n.ID, identity: cfg.Identity(n), address: n.Address, site: n.Site}
	p.ctx, p.stop = context.WithCancel(w.ctx)
	for lane := range msg.Lanes {
		l := &p.links[lane]
		l.net, l.peer, l.lane, l.standing = w, p, lane, w.keepsUp(n.ID, lane)
		l.waiting = queue{net: w, budget: &w.peerBudget}
	}
	return p
}

// keepsUp reports whether this node dials a link before it has anything to send:
// a failover has no time for handshakes.
func (w *Net) keepsUp(peer cell.NodeID, lane msg.Lane) bool {
	if w.isGateway() {
		return lane == msg.LaneMain && peer.Role() == cell.RoleStore
	}
	return w.node.Self.ID > peer && (lane == msg.LaneMain || lane == msg.LaneBeat && peer.Role() == cell.RoleController)
}

// close ends the peer's connections and dials. None can start afterwards.
func (p *peer) close() {
	p.stop()
	for i := range p.links {
		p.links[i].dropWaiting()
	}
}

// updatePeers follows the configuration. A peer whose address is unchanged keeps
// its connections, whatever has become of the certificates.
func (w *Net) updatePeers() {
	cfg, old := w.node.Config(), w.peers.Load()
	next := &directory{make(map[cell.NodeID]*peer), make(map[pki.Identity]*peer)}
	for _, n := range cfg.Nodes {
		if n.Role == cell.RoleGateway {
			continue
		}
		p := old.byID[n.ID]
		if p == nil || p.address != n.Address {
			p = w.newPeer(cfg, n)
		}
		next.byID[p.id], next.byIdentity[p.identity] = p, p
	}
	w.peers.Store(next)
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
