package admission_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	ms, second = time.Millisecond, time.Second
	// patient is the gateway's own timeout. No caller here declares another.
	patient = 5 * second
	hotCell = cell.ID(0)
	// One request in writeEvery is a write.
	writeEvery = 5
	probeEvery = 200 * ms
)

// roundTrips are the lab's, in milliseconds.
var roundTrips = [celltest.Sites][celltest.Sites]time.Duration{
	{1, 30, 50, 70, 90}, {30, 1, 40, 60, 80}, {50, 40, 1, 30, 60}, {70, 60, 30, 1, 40}, {90, 80, 60, 40, 1},
}

// bottleneck is what has a capacity. The rest of a model takes no time.
type bottleneck int

const (
	storeProcess bottleneck = iota
	// storeHost is a tunnel and a kernel, behind which the store never has a queue.
	storeHost
	siteRouter
)

type shape struct {
	name   string
	stores int
	// gateways and hosts are those of a site. With no hosts there are no routers, and otherwise one for the site.
	gateways, hosts int
	// siteOnly gives it the site's router even so.
	siteOnly bool
	// twoRouters gives it a second.
	twoRouters bool
	// capacity is each bottleneck's, in requests a second.
	capacity float64
	full     bottleneck
	// oneStore sends all the load to three cells of the first store, as many as it has at full size.
	oneStore bool
	// inRounds has a write wait for rounds of its standby and its home, as on real stores. Otherwise it takes only their round trip.
	inRounds bool
}

// model is a cluster of real Dispatchers and Routers, and of stores that use this package
// as real ones do, on a simulated clock.
type model struct {
	shape
	rand     *rand.Rand
	now      time.Duration
	events   calendar
	topology cell.Topology
	routes   [cell.Count]cell.Route
	nodes    map[cell.NodeID]*node
	stores   []*store
	// gateways are among the uplinks, which are all the nodes but the stores.
	gateways, uplinks []*node
	// lost is the site that is cut off, or celltest.Sites. stretch multiplies the delays between sites.
	lost    cell.Site
	stretch time.Duration
	// thin has the connections that carry few messages.
	thin map[[2]cell.NodeID]*thinLink

	// Callers close their connection after hangUp, and try so many times in all, at once.
	hangUp time.Duration
	tries  int
	// declared says that they give hangUp as their timeout.
	declared bool
	// loyal says that the patient callers of a cell keep to one gateway.
	loyal bool
	// hotCost is that of a request to hotCell.
	hotCost uint32
	// acked is when each cell last acknowledged a probe.
	acked [cell.Count]time.Duration
	// unserved has the homes at which a probe has failed.
	unserved map[cell.NodeID]bool
	outcome
}

type outcome struct {
	served, failed, failedCold, failedProbes, hungUp int
	// These count calls by whether their cell's home is the first store.
	servedByFirst, failedByOthers int
	// taken counts the requests that stores have worked on.
	taken int
	// share is what was served of the live capacity, and worstSite the least that a site had of their mean.
	share, worstSite float64
	bySite           [celltest.Sites]int
	// longestGap is between a cell's acknowledged probes.
	longestGap time.Duration
	// longestQueue is in a host, and longestWait in an inbox.
	longestQueue, longestWait time.Duration
	// cold has the latencies outside hotCell.
	cold []time.Duration
}

// instant is the grain of the model's clock.
const instant = 100 * time.Microsecond

// calendar has the events of each instant of the next few seconds.
type calendar struct {
	slots [1 << 15][]event
	// next is the first instant that has not been run.
	next time.Duration
}

type event struct {
	at time.Duration
	do func()
}

func (c *calendar) slot(at time.Duration) *[]event { return &c.slots[int(at/instant)%len(c.slots)] }

func (m *model) after(d time.Duration, do func()) {
	const furthest = time.Duration(len(m.events.slots)/2) * instant
	if d > furthest {
		m.after(furthest, func() { m.after(d-furthest, do) })
		return
	}
	at := m.now + max(d, 0)
	slot := m.events.slot(at)
	i := len(*slot)
	for i > 0 && (*slot)[i-1].at > at {
		i--
	}
	*slot = slices.Insert(*slot, i, event{at, do})
}

// advance runs the events of the instants before t's.
func (m *model) advance(t time.Duration) {
	for c := &m.events; c.next+instant <= t; c.next += instant {
		slot := c.slot(c.next)
		for i := 0; i < len(*slot); i++ {
			m.now = max(m.now, (*slot)[i].at)
			(*slot)[i].do()
		}
		clear(*slot)
		*slot = (*slot)[:0]
	}
	m.now = m.events.next
}

func (m *model) every(d time.Duration, do func()) {
	var again func()
	again = func() { do(); m.after(d, again) }
	m.after(time.Duration(m.rand.Int64N(int64(d))), again)
}

func newModel(s shape, seed uint64) *model {
	m := &model{shape: s, rand: rand.New(rand.NewPCG(seed, 2)), nodes: map[cell.NodeID]*node{}, lost: celltest.Sites, stretch: 1, hangUp: patient, tries: 1, hotCost: 1}
	for site := range cell.Site(celltest.Sites) {
		m.topology.SiteNames = append(m.topology.SiteNames, fmt.Sprint(site))
		m.topology.Nodes = append(m.topology.Nodes, cell.Node{ID: cell.Member(site), Site: site})
	}
	for i := range s.stores {
		m.addStore(cell.FirstStore+cell.NodeID(i), cell.Site(i%celltest.Sites))
	}
	for i := range m.routes {
		home := i % s.stores
		standby := (home + 1 + i/s.stores%4 + celltest.Sites*m.rand.IntN(s.stores)) % s.stores
		m.routes[i] = cell.Route{Cell: cell.ID(i), Epoch: 1, State: cell.Serving, Home: m.stores[home].id, Standby: m.stores[standby].id}
	}
	for site := range cell.Site(celltest.Sites) {
		m.addSite(site)
	}
	m.run(2*second, 1e-9, 0)
	return m
}

func (m *model) addSite(site cell.Site) {
	layout := route.Layout{Topology: &m.topology, Site: site, Callers: 1}
	var hosts []cell.NodeID
	if m.hosts > 0 || m.siteOnly {
		routers := []cell.NodeID{m.addRouter(layout, 4*ms)}
		if m.twoRouters {
			routers = append(routers, m.addRouter(layout, 4*ms))
		}
		layout.SiteRouters = routers
	}
	for layout.Callers = m.hosts; len(hosts) < m.hosts; {
		hosts = append(hosts, m.addRouter(layout, 10*ms))
	}
	layout.Callers = m.shape.gateways
	for i := range m.shape.gateways {
		if m.hosts > 0 {
			layout.HostRouter = hosts[i%m.hosts]
		}
		m.addGateway(layout)
	}
}

// run offers load times the live capacity, and hot times one bottleneck's to hotCell.
func (m *model) run(d time.Duration, load, hot float64) outcome {
	m.outcome = outcome{}
	capacity := m.capacity * float64(len(m.stores))
	if m.oneStore {
		capacity = m.capacity
	}
	if m.full == siteRouter {
		capacity = m.capacity * celltest.Sites
	}
	if m.lost < celltest.Sites {
		capacity -= capacity / celltest.Sites
	}
	load, hot = load*capacity, hot*m.capacity/float64(m.hotCost)
	end := m.now + d
	for next := m.now; next < end; next += time.Duration(m.rand.ExpFloat64() * float64(second) / (load + hot)) {
		m.advance(next)
		req := route.Request{Cell: cell.ID(m.rand.IntN(cell.Count)), Write: m.rand.IntN(writeEvery) == 0, Cost: 1}
		if m.oneStore {
			if req.Cell = req.Cell % 3 * cell.ID(len(m.stores)); req.Write {
				req.Cost = 3
			}
		}
		if m.rand.Float64()*(load+hot) < hot {
			req.Cell, req.Cost = hotCell, m.hotCost
		}
		req.Keyed, req.Body = req.Write && m.tries > 1, m.newBody()
		m.call(req, m.tries)
	}
	m.advance(end)
	m.share, m.worstSite = float64(m.served)/capacity/d.Seconds(), 1
	for _, n := range m.bySite {
		m.worstSite = min(m.worstSite, float64(n*celltest.Sites)/float64(m.served))
	}
	return m.outcome
}

func (m *model) newBody() []byte { return binary.BigEndian.AppendUint64(nil, m.rand.Uint64()) }

// caller is an ordinary HTTP client. It says nothing of its patience, and just goes.
type caller struct {
	gone, closing bool
	end           func(served bool)
}

func (c *caller) Gone() bool            { return c.gone && !c.closing }
func (c *caller) Answer(a route.Answer) { c.leave(a.Outcome == route.Served) }

func (c *caller) leave(served bool) {
	if !c.gone {
		c.gone = true
		c.end(served)
	}
}

func (m *model) submit(req route.Request, hangUp time.Duration, end func(served bool)) {
	g := m.gateways[m.rand.IntN(len(m.gateways))]
	if m.loyal && hangUp == patient {
		g = m.gateways[int(req.Cell)%len(m.gateways)]
	}
	for g.site == m.lost {
		g = m.gateways[m.rand.IntN(len(m.gateways))]
	}
	c := &caller{end: func(served bool) {
		if g.site == m.lost {
			return
		}
		if end(served); served {
			m.served++
			m.bySite[g.site]++
		}
	}}
	if req.Timeout = patient; m.declared {
		req.Timeout, req.Declared = hangUp, true
	} else if hangUp < patient {
		// The gateway sees a close up to 30 ms after the caller has given up.
		m.after(hangUp, func() {
			if !c.gone {
				m.hungUp++
			}
			c.leave(false)
			c.closing = true
			m.after(time.Duration(m.rand.Int64N(int64(30*ms))), func() { c.closing = false })
		})
	}
	g.core.(*route.Dispatcher).Submit(m.now, req, c)
	m.arm(g)
}

func (m *model) call(req route.Request, tries int) {
	began := m.now
	m.submit(req, m.hangUp, func(served bool) {
		if first := m.routes[req.Cell].Home == m.stores[0].id; first && served {
			m.servedByFirst++
		} else if !first && !served {
			m.failedByOthers++
		}
		switch {
		case served && req.Cell != hotCell:
			m.cold = append(m.cold, m.now-began)
		case served:
		default:
			if m.failed++; req.Cell != hotCell {
				m.failedCold++
			}
			if tries > 1 {
				m.after(ms, func() { m.call(req, tries-1) })
			}
		}
	})
}

// probe has a patient caller write to each cell from now on.
func (m *model) probe() {
	m.unserved = map[cell.NodeID]bool{}
	for id := range m.acked {
		m.acked[id] = m.now
		m.every(probeEvery, func() {
			m.longestGap = max(m.longestGap, m.now-m.acked[id])
			m.submit(route.Request{Cell: cell.ID(id), Write: true, Body: m.newBody()}, patient, func(served bool) {
				if !served {
					m.failedProbes++
					m.unserved[m.routes[id].Home] = true
					return
				}
				m.longestGap, m.acked[id] = max(m.longestGap, m.now-m.acked[id]), m.now
			})
		})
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
		if m.nodes[home].site == site {
			home = survivor(site)
			homes[home]++
		} else if m.nodes[r.Standby].site != site {
			continue
		}
		r.Epoch, r.State, r.NextHome = r.Epoch+2, cell.CatchingUp, home
		moving = append(moving, r)
		moved = append(moved, cell.Route{Cell: r.Cell, Epoch: r.Epoch + 2, State: cell.Open, Home: home, Standby: survivor(m.nodes[home].site)})
	}
	m.after(300*ms, func() { m.commit(moving) })
	m.after(600*ms, func() { m.commit(moved) })
}

func (m *model) commit(routes []cell.Route) {
	for _, r := range routes {
		m.routes[r.Cell] = r
	}
	for _, n := range m.uplinks {
		if n.direct {
			m.after(time.Duration(m.rand.IntN(80))*ms, func() { m.deliver(n, msg.To(cell.Member(n.site)), &msg.Routes{Routes: routes}) })
		}
	}
}
