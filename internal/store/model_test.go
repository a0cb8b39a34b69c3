package store

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/replica"
	"github.com/ferrowise/cellgate/internal/route"
)

const (
	patient, hurried = 5 * time.Second, 250 * time.Millisecond
	hotCell          = cell.ID(0)
	// One request in writeEvery is a write.
	writeEvery = 5
	probeEvery = 200 * time.Millisecond
)

// roundTrips are the lab's, in milliseconds.
var roundTrips = [cell.Sites][cell.Sites]time.Duration{
	{1, 30, 50, 70, 90}, {30, 1, 40, 60, 80}, {50, 40, 1, 30, 60}, {70, 60, 30, 1, 40}, {90, 80, 60, 40, 1},
}

// model is a cluster of real Routers, inboxes and shedders on a simulated clock.
type model struct {
	shape
	rand     *rand.Rand
	now      time.Duration
	events   eventQueue
	topology cell.Topology
	routes   [cell.Count]cell.Route
	stores   []*modelStore
	gateways []*modelGateway
	// lost is the site that is cut off, or cell.Sites.
	lost cell.Site

	// timeout is the callers'. They retry at once, up to storm times the load.
	timeout        time.Duration
	storm, retries float64
	// acked is when each cell last acknowledged a probe.
	acked [cell.Count]time.Duration
	outcome
}

type shape struct {
	stores, gateways int
	// capacity is the requests a second that a store can serve. If hostBound, the limit is
	// its host's packets, whose queue the kernel may not show. Otherwise it is the process.
	capacity              float64
	hostBound, kernelSees bool
}

func (s shape) String() string { return fmt.Sprintf("%d stores, %d gateways", s.stores, s.gateways) }

type outcome struct {
	served, failed, failedCold, failedProbes int
	// share is what was served of the live stores' capacity.
	share float64
	// longestGap is between a cell's acknowledged probes.
	longestGap time.Duration
	// longestQueue is in a host, and longestWait in an inbox.
	longestQueue, longestWait, slowest, slowestCold time.Duration
}

type modelGateway struct {
	*route.Dispatcher
	id    cell.NodeID
	site  cell.Site
	armed time.Duration
}

type modelStore struct {
	id      cell.NodeID
	site    cell.Site
	inbox   inbox
	shedder *shedder
	// hostUntil and busyUntil are when the host and the process will be free.
	hostUntil, busyUntil time.Duration
	// slowdown multiplies its costs, and lag delays all that it reads.
	slowdown float64
	lag      time.Duration
	// While it is stopped, what its gateways send is left unread.
	stopped bool
	unread  []arrival
}

type event struct {
	at time.Duration
	do func()
}

type eventQueue []event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q eventQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (*eventQueue) Push(any)            { panic("use after") }
func (*eventQueue) Pop() any            { panic("use run") }

func (m *model) after(d time.Duration, do func()) {
	m.events = append(m.events, event{m.now + max(d, 0), do})
	heap.Fix(&m.events, len(m.events)-1)
}

func (m *model) every(d time.Duration, do func()) {
	var again func()
	again = func() { do(); m.after(d, again) }
	m.after(time.Duration(m.rand.Int64N(int64(d))), again)
}

func newModel(s shape, seed uint64) *model {
	m := &model{shape: s, rand: rand.New(rand.NewPCG(seed, 2)), lost: cell.Sites, timeout: patient}
	for i := range s.stores {
		st := &modelStore{id: cell.FirstStore + cell.NodeID(i), site: cell.Site(i % cell.Sites), slowdown: 1}
		st.start(func(now time.Duration) time.Duration {
			if !s.kernelSees {
				return 0
			}
			return max(st.hostUntil-now, 0)
		})
		m.stores = append(m.stores, st)
		m.topology.Nodes = append(m.topology.Nodes, cell.Node{ID: st.id, Site: st.site})
		m.every(replica.TickInterval, func() {
			if !st.stopped {
				m.work(st)
				st.tick(m.now)
			}
		})
	}
	for i := range m.routes {
		home := i % s.stores
		standby := (home + 1 + i/s.stores%4 + cell.Sites*m.rand.IntN(s.stores)) % s.stores
		m.routes[i] = cell.Route{Cell: cell.ID(i), Epoch: 1, State: cell.Serving, Home: m.stores[home].id, Standby: m.stores[standby].id}
	}
	for i := range s.gateways {
		g := &modelGateway{id: cell.FirstGuest + cell.NodeID(i), site: cell.Site(i % cell.Sites), armed: time.Hour}
		g.Dispatcher = route.NewDispatcher(0, route.Config{
			Layout: route.Layout{Topology: &m.topology, Site: g.site, Callers: 400}, Limits: route.DefaultLimits,
			Network: route.Network{Seed: m.rand.Uint64(), Send: func(to msg.Addr, out msg.Message) { m.fromGateway(g, to, out) }},
			Lasting: func([]byte) bool { return true },
		})
		m.gateways = append(m.gateways, g)
		m.toRouter(g, msg.To(cell.Member(g.site)), &msg.Routes{Routes: m.routes[:]})
	}
	// Gateways' first calls are not what is studied, so they cost nothing.
	m.capacity *= 1000
	m.run(2*time.Second, 1e-6, 0)
	m.capacity = s.capacity
	return m
}

func (m *model) store(id cell.NodeID) *modelStore { return m.stores[id-cell.FirstStore] }

// run offers load times the live stores' capacity, and hot times one store's to hotCell.
func (m *model) run(d time.Duration, load, hot float64) outcome {
	m.outcome = outcome{}
	capacity := m.capacity * float64(len(m.stores))
	if m.lost < cell.Sites {
		capacity -= capacity / cell.Sites
	}
	load, hot = load*capacity, hot*m.capacity
	for next, end := m.now, m.now+d; m.now < end; {
		if e := m.events[0]; e.at < next {
			last := len(m.events) - 1
			m.events[0], m.events = m.events[last], m.events[:last]
			heap.Fix(&m.events, 0)
			m.now = e.at
			e.do()
			continue
		}
		m.now, next = next, next+time.Duration(m.rand.ExpFloat64()*float64(time.Second)/(load+hot))
		id := cell.ID(m.rand.IntN(cell.Count))
		if m.rand.Float64()*(load+hot) < hot {
			id = hotCell
		}
		m.retries = min(m.retries+max(m.storm-1, 0), m.storm*load/10)
		m.call(route.Request{Cell: id, Write: m.rand.IntN(writeEvery) == 0})
	}
	m.share = float64(m.served) / capacity / d.Seconds()
	return m.outcome
}

type modelCaller func(route.Answer)

func (c modelCaller) Answer(a route.Answer) { c(a) }
func (modelCaller) Gone() bool              { return false }

func (m *model) submit(req route.Request, caller modelCaller) {
	g := m.gateways[m.rand.IntN(len(m.gateways))]
	for g.site == m.lost {
		g = m.gateways[m.rand.IntN(len(m.gateways))]
	}
	g.Submit(m.now, req, modelCaller(func(a route.Answer) {
		if g.site != m.lost {
			caller(a)
		}
	}))
	m.arm(g)
}

func (m *model) call(req route.Request) {
	began := m.now
	req.Timeout = m.timeout
	m.submit(req, func(a route.Answer) {
		if a.Outcome == route.Served {
			m.served++
			if m.slowest = max(m.slowest, m.now-began); req.Cell != hotCell {
				m.slowestCold = max(m.slowestCold, m.now-began)
			}
			return
		}
		if m.failed++; req.Cell != hotCell {
			m.failedCold++
		}
		if m.retries >= 1 {
			m.retries--
			m.after(time.Millisecond, func() { m.call(req) })
		}
	})
}

// probe has a patient caller write to each cell from now on.
func (m *model) probe() {
	for id := range m.acked {
		m.acked[id] = m.now
		m.every(probeEvery, func() {
			m.longestGap = max(m.longestGap, m.now-m.acked[id])
			m.submit(route.Request{Cell: cell.ID(id), Write: true, Timeout: patient}, func(a route.Answer) {
				if a.Outcome != route.Served {
					m.failedProbes++
					return
				}
				m.served++
				m.longestGap, m.acked[id] = max(m.longestGap, m.now-m.acked[id]), m.now
			})
		})
	}
}

func (m *model) arm(g *modelGateway) {
	if due := g.Due(); due < g.armed {
		g.armed = due
		m.after(due-m.now, func() {
			if g.armed == due {
				g.armed = time.Hour
				g.Tick(m.now)
				m.arm(g)
			}
		})
	}
}

func (m *model) toRouter(g *modelGateway, from msg.Addr, in msg.Message) {
	g.Receive(m.now, from, in)
	m.arm(g)
}

func (m *model) travel(from, to cell.Site, then func()) {
	if from != m.lost && to != m.lost {
		m.after(roundTrips[from][to]*time.Millisecond/2, then)
	}
}

// cross takes a packet through a store's host. A read needs two, and a write six.
func (m *model) cross(s *modelStore, then func()) {
	if !m.hostBound {
		then()
		return
	}
	s.hostUntil = max(s.hostUntil, m.now) + m.cost(s, 1/(2+4.0/writeEvery))
	m.longestQueue = max(m.longestQueue, s.hostUntil-m.now)
	m.after(s.hostUntil-m.now, then)
}

func (m *model) cost(s *modelStore, requests float64) time.Duration {
	return time.Duration(requests * s.slowdown * float64(time.Second) / m.capacity)
}

func (m *model) fromGateway(g *modelGateway, to msg.Addr, out msg.Message) {
	if to.Node.Role() != cell.RoleStore {
		m.travel(g.site, g.site, func() { m.toRouter(g, to, &msg.Routes{}) })
		return
	}
	s, from := m.store(to.Node), msg.Addr{Node: g.id, Via: to.Via}
	read := func() {
		switch r, ok := out.(*msg.Request); {
		case !ok:
			m.toGateway(s, from, &msg.Routes{})
		case s.stopped:
			s.unread = append(s.unread, arrival{from: from, m: r})
		default:
			s.receive(m.now, from, r)
			m.work(s)
		}
	}
	m.travelVia(g.site, to.Via, s.site, func() { m.cross(s, func() { m.after(s.lag, read) }) })
}

func (m *model) toGateway(s *modelStore, to msg.Addr, out msg.Message) {
	g := m.gateways[to.Node-cell.FirstGuest]
	m.cross(s, func() {
		m.travelVia(s.site, to.Via, g.site, func() { m.toRouter(g, msg.Addr{Node: s.id, Via: to.Via}, out) })
	})
}

func (m *model) travelVia(from cell.Site, via cell.NodeID, to cell.Site, then func()) {
	if via == 0 {
		m.travel(from, to, then)
		return
	}
	s := m.store(via)
	m.travel(from, s.site, func() { m.cross(s, func() { m.cross(s, func() { m.travel(s.site, to, then) }) }) })
}

func (m *model) toStore(from, to *modelStore, then func()) {
	m.cross(from, func() { m.travel(from.site, to.site, func() { m.cross(to, then) }) })
}

func (m *model) reply(s *modelStore, a arrival, status msg.Status) {
	r := a.m.(*msg.Request)
	m.toGateway(s, a.from, s.stamp(a.from, &msg.Reply{ID: r.ID, Cell: r.Cell, Status: status}))
}

// work takes a batch if the process is free. A refusal costs it half as much as an answer.
func (m *model) work(s *modelStore) {
	if s.busyUntil > m.now {
		return
	}
	batch, _ := s.inbox.take(nil, turnRequests, batchRequests)
	var spent float64
	for _, a := range batch {
		spent += 0.5
		switch s.judge(a.m.(*msg.Request), m.now-a.at) {
		case serve:
			spent += 0.5
			m.longestWait = max(m.longestWait, m.now-a.at)
			m.serve(s, a)
		case refuse:
			m.reply(s, a, msg.Overloaded)
		}
	}
	if !m.hostBound && spent > 0 {
		s.busyUntil = m.now + m.cost(s, spent)
		m.after(s.busyUntil-m.now, func() { m.work(s) })
	}
}

// jerk has a store run as under a CPU quota, at the same capacity: for 4 ms at a time, and a
// share of the time in all. For a sixth of every 1.5 s, collecting garbage takes most of that.
func (m *model) jerk(s *modelStore, share float64) {
	const slice, cycle, collecting, collectorShare = 4 * time.Millisecond, 1500 * time.Millisecond, 1.0 / 6, 0.8
	phase := time.Duration(m.rand.Int64N(int64(cycle)))
	var run func()
	run = func() {
		s.stopped, s.slowdown = false, share*(1-collecting*collectorShare)
		if (m.now+phase)%cycle < scaled(cycle, collecting) {
			s.slowdown /= 1 - collectorShare
		}
		s.tick(m.now)
		s.readBacklog(m.now)
		m.work(s)
		m.after(slice, func() {
			stop := scaled(slice, (1/share-1)*(0.5+m.rand.Float64()))
			s.stopped, s.busyUntil = true, max(s.busyUntil, m.now)+stop
			m.after(stop, run)
			m.after(s.busyUntil-m.now, func() { m.work(s) })
		})
	}
	run()
}

func (m *model) serve(s *modelStore, a arrival) {
	r := a.m.(*msg.Request)
	switch route := m.routes[r.Cell]; {
	case r.Epoch > route.Epoch && m.now-a.at > r.Timeout:
		m.reply(s, a, msg.Behind)
	case r.Epoch > route.Epoch:
		m.after(replica.TickInterval, func() { m.serve(s, a) })
	case r.Epoch < route.Epoch || !route.State.Active():
		m.reply(s, a, msg.Stale)
	case r.Write:
		standby := m.store(route.Standby)
		m.toStore(s, standby, func() { m.toStore(standby, s, func() { m.reply(s, a, msg.Done) }) })
	default:
		m.reply(s, a, msg.Done)
	}
}

// cut loses a site, and moves its cells at the times that real machines took. Each
// goes to the survivor that has the fewest homes.
func (m *model) cut(site cell.Site) {
	m.lost = site
	homes := map[cell.NodeID]int{}
	for _, r := range m.routes {
		homes[r.Home]++
	}
	survivor := func(not cell.Site) (best cell.NodeID) {
		for _, i := range m.rand.Perm(len(m.stores)) {
			if s := m.stores[i]; s.site != site && s.site != not && (best == 0 || not == site && homes[s.id] < homes[best]) {
				best = s.id
			}
		}
		return best
	}
	var moving, moved []cell.Route
	for _, r := range m.routes {
		home := r.Home
		if m.store(home).site == site {
			home = survivor(site)
			homes[home]++
		} else if m.store(r.Standby).site != site {
			continue
		}
		r.Epoch, r.State, r.NextHome = r.Epoch+2, cell.CatchingUp, home
		moving = append(moving, r)
		moved = append(moved, cell.Route{Cell: r.Cell, Epoch: r.Epoch + 2, State: cell.Open, Home: home, Standby: survivor(m.store(home).site)})
	}
	m.after(300*time.Millisecond, func() { m.commit(moving) })
	m.after(600*time.Millisecond, func() { m.commit(moved) })
}

func (m *model) commit(routes []cell.Route) {
	for _, r := range routes {
		m.routes[r.Cell] = r
	}
	for _, g := range m.gateways {
		m.after(time.Duration(m.rand.IntN(80))*time.Millisecond, func() { m.toRouter(g, msg.To(cell.Member(g.site)), &msg.Routes{Routes: routes}) })
	}
}
