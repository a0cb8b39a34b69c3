package admission_test

import (
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// A store gathers for storeGather, and a batch costs it batchCost at most.
	storeGather, batchCost = 8 * ms, 16
	// storeTick is the longest that an idle one sleeps.
	storeTick = 50 * ms
	// A refusal or a repeat costs a store this part of an answer, in a batch or in a packet of its own.
	batchedRefusal, loneRefusal = 0.1, 0.5
)

type packet struct {
	peer msg.Addr
	m    msg.Message
}

// node is a process that reads all that has come, works, sends, and sleeps out its gathering time.
type node struct {
	id   cell.NodeID
	site cell.Site
	// core is nil in a store.
	core interface {
		Receive(time.Duration, msg.Addr, msg.Message)
		Tick(time.Duration)
		Due() time.Duration
		Stats() route.Stats
	}
	// direct says that it sends to the stores.
	direct bool
	armed  time.Duration

	gather time.Duration
	// round does the work, and returns what that cost in requests.
	round          func(read []packet) (cost float64, more bool)
	unread, unsent []packet
	scheduled      bool
	// busyUntil is when the process will be free.
	busyUntil time.Duration
	// host is nil if that takes no time.
	host *host
	// slowdown multiplies its costs, and lag delays all that it reads.
	slowdown float64
	lag      time.Duration
}

func (m *model) addNode(id cell.NodeID, site cell.Site, gather time.Duration) *node {
	n := &node{id: id, site: site, gather: gather, armed: time.Hour, slowdown: 1}
	m.nodes[id] = n
	return n
}

func (m *model) addGateway(layout route.Layout) {
	n := m.addNode(cell.FirstGuest+cell.NodeID(len(m.gateways)), layout.Site, 0)
	n.core = route.NewDispatcher(0, route.Config{
		Layout: layout, Limits: route.DefaultLimits, Lasting: func([]byte) bool { return true },
		Network: route.Network{Seed: m.rand.Uint64(), Send: func(to msg.Addr, out msg.Message) { m.transmit(n, to, out) }},
	})
	m.gateways = append(m.gateways, n)
	m.addUplink(n, layout)
}

func (m *model) addRouter(layout route.Layout, gather time.Duration) cell.NodeID {
	n := m.addNode(cell.FirstRouter+cell.NodeID(len(m.uplinks)-len(m.gateways)), layout.Site, gather)
	r := route.NewRouter(0, layout, route.Network{Seed: m.rand.Uint64(), Send: func(to msg.Addr, out msg.Message) { m.send(n, to, out) }})
	n.core, n.round = r, func(read []packet) (cost float64, _ bool) {
		for len(read) > 0 && cost < batchCost {
			r.Receive(m.now, read[0].peer, read[0].m)
			switch read[0].m.(type) {
			case *msg.Request, *msg.Reply:
				if m.full == siteRouter && n.direct {
					cost += 0.5
				}
			}
			read = read[1:]
		}
		m.arm(n)
		n.unread = read
		return cost, len(read) > 0
	}
	m.addUplink(n, layout)
	return n.id
}

func (m *model) addUplink(n *node, layout route.Layout) {
	n.direct, m.uplinks = len(layout.SiteRouters) == 0, append(m.uplinks, n)
	if m.arm(n); n.direct {
		m.deliver(n, msg.To(cell.Member(n.site)), &msg.Routes{Routes: m.routes[:]})
	}
}

func (m *model) arm(n *node) {
	if due := n.core.Due(); due < n.armed {
		n.armed = due
		m.after(due-m.now, func() {
			if n.host != nil && m.now < n.host.stoppedUntil && n.armed == due {
				n.armed = time.Hour
				m.after(n.host.stoppedUntil-m.now, func() { m.arm(n) })
			} else if n.armed == due {
				n.armed = time.Hour
				n.core.Tick(m.now)
				m.arm(n)
				m.wake(n)
			}
		})
	}
}

func (m *model) deliver(n *node, from msg.Addr, in msg.Message) {
	if n.round == nil {
		n.core.Receive(m.now, from, in)
		m.arm(n)
		return
	}
	n.unread = append(n.unread, packet{from, in})
	m.wake(n)
}

func (m *model) wake(n *node) {
	if n.round != nil && !n.scheduled {
		n.scheduled = true
		m.after(n.busyUntil-m.now, func() { m.goRound(n) })
	}
}

func (m *model) goRound(n *node) {
	if n.busyUntil > m.now {
		m.after(n.busyUntil-m.now, func() { m.goRound(n) })
		return
	}
	read := n.unread
	n.unread = nil
	cost, more := n.round(read)
	took, unsent := m.cost(n, cost), n.unsent
	n.unsent, n.scheduled, n.busyUntil = nil, false, m.now+took
	m.after(took, func() {
		for _, p := range unsent {
			m.transmit(n, p.peer, p.m)
		}
	})
	if more {
		m.wake(n)
	} else {
		n.busyUntil = max(n.busyUntil, m.now+n.gather)
	}
}

func (m *model) cost(n *node, requests float64) time.Duration {
	return time.Duration(requests * n.slowdown * float64(second) / m.capacity)
}

func (m *model) refusalCost() float64 {
	if m.hosts == 0 && m.shape.gateways >= throng.gateways {
		return loneRefusal
	}
	return batchedRefusal
}

// send leaves a message for the end of a round.
func (m *model) send(n *node, to msg.Addr, out msg.Message) {
	n.unsent = append(n.unsent, packet{to, out})
}

// transmit takes a message to another node. Relays cost only their distance.
func (m *model) transmit(n *node, to msg.Addr, out msg.Message) {
	peer := m.nodes[to.Node]
	if peer == nil {
		m.after(ms, func() { m.deliver(n, to, &msg.Routes{}) }) // It is a member.
		return
	}
	var delay time.Duration
	at, last := n.site, n.id
	for _, id := range []cell.NodeID{to.Via, to.Far, to.Node} {
		if next := m.nodes[id]; next != nil {
			if at != next.site && (at == m.lost || next.site == m.lost) {
				return
			}
			delay += m.thin[[2]cell.NodeID{last, id}].add(m.now)
			delay, at, last = delay+m.oneWay(at, next.site), next.site, id
		}
	}
	from := msg.Addr{Node: n.id, Via: to.Via}
	if to.Far != 0 {
		from.Via, from.Far = to.Far, to.Via
	}
	m.cross(n, peer, out, func() {
		m.after(delay+peer.lag, func() { m.cross(peer, n, out, func() { m.deliver(peer, from, out) }) })
	})
}

func (m *model) oneWay(from, to cell.Site) time.Duration {
	if from == to {
		return ms / 2
	}
	return roundTrips[from][to] * ms / 2 * m.stretch
}

type store struct {
	*node
	m       *model
	queue   admission.Queue
	shedder admission.Shedder
	// uncommitted counts the writes that are on their way to a standby and back, and refusals those that it has yet to send.
	uncommitted int
	refusals    []packet
	// writes has those that it has run, by their bodies.
	writes map[string]*write
	// arrived counts the requests that it has read.
	arrived int
	// owed is the replication that its next round is to do.
	owed []func()
}

// afterRound calls then once a round that begins from now on has ended.
func (s *store) afterRound(then func()) {
	s.owed = append(s.owed, then)
	s.m.wake(s.node)
}

// commit takes a write to the standby's log and disk, and the acknowledgement back.
func (s *store) commit(standby *store, done func()) {
	way := s.m.oneWay(s.site, standby.site)
	if !s.m.inRounds {
		s.m.after(2*way, done)
		return
	}
	back := func() { s.m.after(way, func() { s.afterRound(done) }) }
	s.m.after(0, func() {
		s.m.after(s.busyUntil-s.m.now+way, func() { standby.afterRound(func() { standby.afterRound(back) }) })
	})
}

func (m *model) addStore(id cell.NodeID, site cell.Site) {
	s := &store{node: m.addNode(id, site, storeGather), m: m, writes: map[string]*write{}}
	if m.full == storeHost {
		s.host = &host{forRequests: 1}
	}
	s.round, m.stores = s.work, append(m.stores, s)
	m.topology.Nodes = append(m.topology.Nodes, cell.Node{ID: id, Site: site})
	m.every(storeTick, func() { m.wake(s.node) })
}

func (s *store) work(read []packet) (cost float64, more bool) {
	m := s.m
	for _, p := range read {
		switch in := p.m.(type) {
		case *msg.Request:
			if s.arrived++; s.share(p) {
				cost += m.refusalCost()
			} else if !s.queue.Push(m.now, p.peer, in) {
				s.reply(p, msg.Overloaded)
			}
		case *msg.Ping:
			m.send(s.node, p.peer, s.shedder.Answer(m.now, in))
		default:
			m.send(s.node, p.peer, &msg.Routes{})
		}
	}
	s.shedder.Consult(m.now, &s.queue, admission.Unanswered{Writes: s.uncommitted})
	if len(s.refusals) == 0 {
		s.queue.Sweep(s.refuse)
	}
	// Refusals are spread over rounds, or a change of speed would not reach those of a long one.
	for ; len(s.refusals) > 0 && cost < batchCost; s.refusals = s.refusals[1:] {
		cost += m.refusalCost()
		s.send(s.refusals[0])
	}
	for taken := 0.0; taken < batchCost && len(s.refusals) == 0 && s.queue.Ready(); {
		a, _ := s.queue.Pop()
		one := float64(max(a.Request.Cost, 1))
		taken, cost, m.longestWait = taken+one, cost+one, max(m.longestWait, m.now-a.At)
		m.taken++
		s.serve(packet{a.From, a.Request}, m.now)
	}
	if m.full != storeProcess {
		cost = 0
	}
	for _, then := range s.owed {
		m.after(m.cost(s.node, cost), then)
	}
	s.owed = s.owed[:0]
	return cost, s.queue.Ready() || len(s.refusals) > 0
}

func (s *store) refuse(to msg.Addr, out msg.Message) {
	if out.(*msg.Reply).Status == msg.Queued {
		s.send(packet{to, out})
	} else {
		s.refusals = append(s.refusals, packet{to, out})
	}
}

func (s *store) reply(p packet, status msg.Status) {
	r := p.m.(*msg.Request)
	s.send(packet{p.peer, &msg.Reply{ID: r.ID, Cell: r.Cell, Status: status}})
}

func (s *store) send(reply packet) {
	s.queue.Stamp(reply.m.(*msg.Reply))
	s.m.send(s.node, reply.peer, reply.m)
}

func (s *store) serve(p packet, since time.Duration) {
	m, r := s.m, p.m.(*msg.Request)
	switch route := m.routes[r.Cell]; {
	case r.Epoch > route.Epoch && m.now-since > second:
		s.reply(p, msg.Behind)
	case r.Epoch > route.Epoch:
		m.after(20*ms, func() { s.serve(p, since); m.wake(s.node) })
	case r.Epoch < route.Epoch || !route.State.Active():
		s.reply(p, msg.Stale)
	case !r.Write:
		s.reply(p, msg.Done)
	case m.nodes[route.Standby].site != m.lost:
		w := &write{epoch: r.Epoch, waiting: []packet{p}}
		if s.uncommitted++; r.MayShare {
			s.writes[string(r.Body)] = w
		}
		s.commit(m.stores[route.Standby-cell.FirstStore], func() {
			for _, p := range w.waiting {
				s.reply(p, msg.Done)
			}
			s.uncommitted, w.waiting = s.uncommitted-1, nil
			m.wake(s.node)
		})
	}
}

// write is one that a store has run. None waits for it once it is committed.
type write struct {
	epoch   cell.Epoch
	waiting []packet
}

// share gives a repeat the result of its write, and reports whether it is one.
func (s *store) share(p packet) bool {
	r := p.m.(*msg.Request)
	switch w := s.writes[string(r.Body)]; {
	case w == nil || w.epoch != r.Epoch:
		return false
	case w.waiting == nil:
		s.reply(p, msg.Done)
	default:
		w.waiting = append(w.waiting, p)
	}
	return true
}
