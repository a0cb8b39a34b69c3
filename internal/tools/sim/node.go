package sim

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/member"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// maxDrift is how far a clock's rate may be from true. Two clocks can differ by
// twice that, which is just within a lease's margin.
const maxDrift = 0.04

// program is the driver of one role.
type program interface {
	boot()
	receive(from msg.Addr, m msg.Message)
	// flush ends a batch of events.
	flush()
	// die leaves what a crash would leave.
	die()
}

// node is a machine, and the process on it.
type node struct {
	cell.Node
	w       *world
	index   int
	program program
	// file is the configuration on the machine. No newer one reaches it before fileDue.
	file    *cell.Topology
	fileDue time.Duration
	folder  member.MemoryFolder

	// unlisted says that its site has yet to join, or has left. It does not start.
	unlisted bool
	// life counts the starts of the process.
	life int
	up   bool
	// pauses counts the faults that hold the process still, while backlog grows.
	pauses  int
	backlog []event
	// fuse, unless zero, counts the effects left until a crash, and blown is called then.
	fuse  int
	blown func()

	rate             float64
	offset, wallSkew time.Duration
}

// crash is the panic that ends a process in the middle of a call.
type crash struct{}

func (w *world) addNode(id cell.Node, p program) *node {
	n := &node{Node: id, w: w, index: len(w.nodes), program: p}
	w.nodes = append(w.nodes, n)
	return n
}

func (w *world) node(id cell.NodeID) *node {
	switch id.Role() {
	case cell.RoleRouter:
		return w.routers[id-cell.FirstRouter].node
	case cell.RoleGateway:
		if id >= cell.FirstRouterGuest {
			return w.routers[id-cell.FirstRouterGuest].node
		}
		return w.gateways[id-cell.FirstGuest].node
	case cell.RoleStore:
		return w.store(id).node
	}
	return w.members[id-1].node
}

// clock is the process's monotonic clock.
func (n *node) clock() time.Duration { return n.offset + time.Duration(float64(n.w.now)*n.rate) }

func (n *node) wall() time.Time { return time.Unix(1_800_000_000, 0).Add(n.w.now + n.wallSkew) }

func (n *node) start() {
	if n.up || n.unlisted {
		return
	}
	n.up, n.life = true, n.life+1
	n.readStamp()
	n.offset, n.rate = n.w.upTo(time.Hour), 1+pick(n.w, -maxDrift, 0, maxDrift)
	n.take(event{life: n.life, call: n.program.boot})
}

func (n *node) stop() {
	if n.up {
		n.up, n.backlog, n.fuse = false, nil, 0
		n.program.die()
	}
}

// effect precedes each thing that the process does to the disk or the network.
func (n *node) effect() {
	if n.fuse > 0 {
		n.fuse--
		if n.fuse == 0 {
			panic(crash{})
		}
	}
}

// later makes a call within the present life of the process.
func (n *node) later(d time.Duration, call func()) {
	n.w.add(n.w.now+d, event{node: n, life: n.life, call: call})
}

// every is a ticker. After a tick the process may be busy for a moment, and
// then has a batch of events to take at once.
func (n *node) every(period time.Duration, tick func()) {
	var again func()
	again = func() {
		n.later(period, again)
		tick()
		if n.w.chance(n.w.hiccups) {
			n.w.after(n.w.upTo(2*period), n.pause())
		}
	}
	n.later(n.w.upTo(period), again)
}

func (n *node) pause() (resume func()) {
	n.pauses++
	return func() {
		n.pauses--
		if n.pauses == 0 && n.up {
			batch := n.backlog
			n.backlog = nil
			n.run(batch...)
		}
	}
}

func (n *node) take(e event) {
	switch {
	case !n.up && e.hop != nil && n.w.twin != nil:
		n.passToTwin(e)
	case !n.up || e.call != nil && e.life != n.life:
	case n.pauses > 0:
		n.backlog = append(n.backlog, e)
	default:
		n.run(e)
	}
}

func (n *node) run(batch ...event) {
	defer n.catchCrash()
	for _, e := range batch {
		switch {
		case e.call != nil:
			e.call()
		case !n.heeds(e):
		case len(e.onward) > 0:
			n.transmit(e.onward[0], event{from: msg.Addr{Node: e.from.Node, Via: n.ID, Far: e.from.Via}, onward: e.onward[1:], m: e.m})
		default:
			n.w.logMessage(e.from, n, e.m)
			n.program.receive(e.from, e.m)
		}
	}
	n.program.flush()
}

func (n *node) catchCrash() {
	switch cause := recover(); cause {
	case nil:
	case crash{}:
		n.blown()
	default:
		panic(cause)
	}
}
