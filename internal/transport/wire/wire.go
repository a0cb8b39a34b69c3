// Package wire carries messages between nodes, over mutual TLS.
//
// A message is delivered at most once. It may be dropped, and it may overtake
// another when a connection is replaced. Nothing is ever sent again here: the
// protocols above know what is still worth repeating.
//
// Each pair of nodes has a connection for each lane that it uses. Of two members
// or stores either may dial, and the one with the higher id keeps up the lanes
// that a failover needs. Gateways and routers dial their next hops, and are never
// dialled by them. The node that accepts one gives it a guest id, which lasts as long
// as the connection.
//
// Locks are taken in the order Net.handling, Net.guestsMu, link.mu, conn.mu, Pump.mu, and then
// socket.mu or polled.mu. None is held across I/O that waits, and only the first across a call of the handler.
package wire

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/transport/dial"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// Handler takes the messages of one read from one sender, whose role is proved.
// It may keep the messages but not the slice. Connections call it concurrently,
// and each reads nothing more until it returns. It may call Send, but not Close.
type Handler func(from msg.Addr, batch []msg.Message)

// Net is one node's connections.
type Net struct {
	node   *node.Node
	handle Handler
	// label is nil unless Pack was called.
	label func(msg.Message) int
	// disconnected is nil unless OnDisconnect was called.
	disconnected func(cell.NodeID)
	// reincarnated is nil unless OnReincarnation was called.
	reincarnated func()
	// handling is read-locked while a gateway or a router handles messages, and locked while it may change its incarnation.
	handling sync.RWMutex
	tuning   tuning
	stats    *stats
	// born is the origin of the interval at which busy connections write.
	born time.Time

	// pump is nil unless the node has a loop of its own.
	pump *Pump

	dialer      dial.Dialer
	peers       atomic.Pointer[directory]
	routerReady chan struct{}

	guestsMu sync.RWMutex
	guests   map[cell.NodeID]*conn
	// lastGuest starts at random, so that an answer still being relayed to a
	// guest of this node's last life does not reach another gateway.
	lastGuest cell.NodeID
	// guestLimiter starts gateways' handshakes, and handshakes counts them.
	guestLimiter *handshakeLimiter
	handshakes   atomic.Uint64

	// Guests have a budget of their own, so they cannot crowd out replication.
	guestBudget, peerBudget budget

	ctx  context.Context // It is the Net's lifetime, and Send starts dials.
	stop context.CancelFunc
	wg   sync.WaitGroup
}

// Handshakes returns how many handshakes gateways have completed. Strangers do not count.
func (w *Net) Handshakes() uint64 { return w.handshakes.Load() }

// NoteBusy says that requests are queueing, so that gateways which are not yet in must wait.
func (w *Net) NoteBusy() { w.guestLimiter.busyUntil.Store(time.Now().Add(busyTime).UnixNano()) }

// Connected reports whether a message to a node or a guest would leave at once.
func (w *Net) Connected(id cell.NodeID) bool {
	if p := w.peers.Load().byID[id]; p != nil {
		return p.links[msg.LaneMain].current.Load() != nil
	}
	return w.guest(id) != nil
}

// New returns a Net that drops what it is given until Serve is called.
func New(n *node.Node) *Net {
	w := &Net{node: n, tuning: tuningFor(n.Self.Role), guests: make(map[cell.NodeID]*conn), lastGuest: cell.NodeID(rand.Uint32())}
	w.stats, w.born, w.guestLimiter = newStats(n), time.Now(), newHandshakeLimiter(maxGuestRest)
	w.routerReady = make(chan struct{})
	w.peers.Store(&directory{replaced: make(chan struct{})})
	w.guestBudget.free.Store(guestBudgetBytes)
	w.peerBudget.free.Store(peerBudgetBytes)
	w.ctx, w.stop = context.WithCancel(context.Background())
	return w
}

// OnDisconnect has f called when the main connection to a node that has an id closes, so
// that what was last sent on it may be lost. Call it before Serve. f may call Send.
func (w *Net) OnDisconnect(f func(cell.NodeID)) { w.disconnected = f }

// Serve starts to accept and dial, and returns at once. It may call handle
// before it returns. If it succeeds, the caller must Close the Net, and the node
// counts as up: so open its data and its other ports first.
func (w *Net) Serve(handle Handler) error {
	w.handle, w.dialer.Dialer = handle, net.Dialer{Timeout: w.tuning.connectTimeout, KeepAlive: -1}
	var listener net.Listener
	if !w.isGateway() {
		var err error
		listener, err = w.node.Listen(net.ListenConfig{KeepAlive: -1}, config.Node.ListenAddress)
		if err != nil {
			return fmt.Errorf("listen for other nodes: %w", err)
		}
	}
	changed := w.node.Changed()
	w.updatePeers(false)
	w.wg.Go(func() { w.maintain(changed) })
	if listener != nil {
		w.wg.Go(func() { w.accept(listener) })
	}
	w.node.NoteUp()
	return nil
}

// Close writes what it can without waiting, and ends every connection. When it
// returns, no handler is running. Later sends are dropped.
func (w *Net) Close() error {
	for _, c := range w.connections(nil) {
		c.flushEarly()
	}
	if w.pump != nil {
		w.pump.Flush()
	}
	w.stop()
	w.wg.Wait()
	w.stats.unregister()
	return nil
}

// Send encodes m and starts it on its way, or drops it. It never waits for the
// network, and is safe from any goroutine.
func (w *Net) Send(to msg.Addr, m msg.Message) { w.route(to, msg.LaneOf(m), frame{message: m}) }

// SendAll sends m to many, and encodes it once. It leaves the writing to other
// goroutines, so that 2,000 system calls do not hold up the caller.
func (w *Net) SendAll(to []msg.Addr, m msg.Message) {
	lane, f := msg.LaneOf(m), frame{encoded: msg.Encode(nil, m), background: true}
	for _, addr := range to {
		w.route(addr, lane, f)
	}
}

func (w *Net) route(to msg.Addr, lane msg.Lane, f frame) {
	if to.Via == 0 || to.Via == to.Node || to.Via == w.node.Self.ID {
		w.sendFrame(to.Node, lane, f)
		return
	}
	if to.Via.Role() != cell.RoleStore || !relayable(w.rights(), to.Node.Role()) {
		w.stats.drop(dropNoRoute, 1)
		return
	}
	f.kind, f.node, f.other = frameRelay, to.Node, to.Far
	w.sendFrame(to.Via, lane, f)
}

// relayable reports whether a store passes messages on between these roles. A
// relay could forge what it passes on, so it never speaks for a controller.
func relayable(from, to cell.Role) bool {
	return from == cell.RoleStore && to != cell.RoleController || from == cell.RoleGateway && to == cell.RoleStore
}

func (w *Net) sendFrame(to cell.NodeID, lane msg.Lane, f frame) {
	if f.via != nil {
		f.via.add(hop{to, lane}, &f)
	} else if p := w.peers.Load().byID[to]; p != nil {
		p.links[lane].send(f)
	} else if c := w.guest(to); c != nil && lane == msg.LaneMain {
		c.send(f)
	} else {
		w.stats.drop(dropNoRoute, f.count())
	}
}

func (w *Net) isGateway() bool { return w.node.Self.Role == cell.RoleGateway }

// rights is the role in which the nodes that this one dials know it.
func (w *Net) rights() cell.Role {
	if w.node.Self.Role == cell.RoleRouter {
		return cell.RoleGateway
	}
	return w.node.Self.Role
}

// Guests counts the connections that gateways and routers have made to this node.
func (w *Net) Guests() int {
	w.guestsMu.RLock()
	defer w.guestsMu.RUnlock()
	return len(w.guests)
}

func (w *Net) guest(id cell.NodeID) *conn {
	w.guestsMu.RLock()
	defer w.guestsMu.RUnlock()
	return w.guests[id]
}

// addGuest gives c the next free guest id of its role. One comes round again only
// after two billion connections.
func (w *Net) addGuest(c *conn) {
	w.guestsMu.Lock()
	defer w.guestsMu.Unlock()
	for c.peer = 0; c.peer == 0 || w.guests[c.peer] != nil; {
		w.lastGuest = max((w.lastGuest+1)%cell.FirstRouterGuest, cell.FirstGuest)
		c.peer = w.lastGuest
		if pki.IdentityOf(c.certificate).Role == cell.RoleRouter {
			c.peer += cell.FirstRouterGuest
		}
	}
	w.guests[c.peer] = c
	w.pump.adopt(c)
}

func (w *Net) removeGuest(c *conn) {
	w.guestsMu.Lock()
	defer w.guestsMu.Unlock()
	delete(w.guests, c.peer)
}

// connections appends every open connection to all.
func (w *Net) connections(all []*conn) []*conn {
	for _, p := range w.peers.Load().byID {
		for i := range p.links {
			all = p.links[i].appendConns(all)
		}
	}
	w.guestsMu.RLock()
	defer w.guestsMu.RUnlock()
	for _, c := range w.guests {
		all = append(all, c)
	}
	return all
}
