package route

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// sweepGap is the least time between two ticks, so that a busy node looks
	// over its requests some tens of times a second and needs no timer for each.
	sweepGap = 20 * time.Millisecond
	// The pulse is the periodic work of an idle node: it renews its subscription to routes, and checks whom it
	// can reach. The period starts at firstPulse, as the first messages may find no connection, and doubles up
	// to pulsePeriod.
	firstPulse  = 200 * time.Millisecond
	pulsePeriod = 900 * time.Millisecond
	// never is later than any time.
	never = time.Duration(1<<63 - 1)
)

// MaxUnrouted is the most gateways that should send straight to the stores. With more, each sends a store too
// little to measure the queue in its host, and together they can fill that for as long as a storm lasts.
const MaxUnrouted = 60

// Layout is a node's place in its cluster.
type Layout struct {
	Topology *cell.Topology
	Site     cell.Site
	// SiteRouters are the routers through which the node sends. With none, it sends to the stores.
	SiteRouters []cell.NodeID
	// HostRouter or Concentrator, if one is not zero, is used in their place for as long as it answers. A
	// concentrator is to a dozen hosts what a host's router is to its gateways.
	HostRouter, Concentrator cell.NodeID
	// Awaited are routers that are to replace the node's own way to the stores, once one of them is ready.
	Awaited []cell.NodeID
	// Callers is how many nodes of the site share the same next hops. The fewer they are, the more
	// often each may probe other sites.
	Callers int
}

// FirstHop returns the router that takes all of the node's requests, or zero if there is none.
func (l Layout) FirstHop() cell.NodeID { return cmp.Or(l.HostRouter, l.Concentrator) }

// Direct returns the layout of a node that has just been given routers, and goes on without them for now.
func (l Layout) Direct() Layout {
	awaited := l.SiteRouters
	if l.HostRouter != 0 {
		awaited = []cell.NodeID{l.HostRouter}
	}
	return Layout{Topology: l.Topology, Site: l.Site, Awaited: awaited, Callers: l.Callers}
}

// Network is what an uplink needs from its driver.
type Network struct {
	// Seed must differ between the lives of a node: attempts are numbered
	// from it, and a late reply must not meet a new attempt of the same number.
	Seed uint64
	// Loop tells apart those that share a process's connections. It is below MaxLoops.
	Loop int
	// Agree, if set, turns a loop's own Count into that of its process, whose loops a source takes for one subscriber.
	Agree func(loop int, own Count) Count
	// Send sends a message, or loses it. It must not call the core.
	Send func(to msg.Addr, m msg.Message)
	// Encodes says that Send keeps no message, so that the memory of one can serve for the next.
	Encodes bool
	// Connected, if set, reports whether there is a connection to a node.
	Connected func(cell.NodeID) bool
	// Learned, if set, is given the sum of the cells' epochs after each message
	// that changes it. It must not call the core.
	Learned func(epochSum uint64)
	// RouterReady is called when one of Layout.Awaited says that it is. It must not call the core.
	RouterReady func()
	// Delay, if set, returns the longest that a message has lately waited for the driver, on its way in or out.
	Delay func() time.Duration
}

// Stats counts what a gateway or a router has done.
type Stats struct {
	// Waiting is the number of callers at present, or of a router's unanswered attempts.
	Waiting int
	// Attempts were sent: Resent of them after a first, and Early of them to a
	// home whose epoch had not yet opened.
	Attempts, Resent, Early uint64
	// AtStandby reads were sent to a standby, and PassedHome of them then to the home.
	AtStandby, PassedHome uint64
	// Held requests waited for a switch.
	Held uint64
	// Shed requests were refused for a store's band or a full path, and Full ones by Limits.
	Shed, Full uint64
	// Queries is the questions and probes sent.
	Queries uint64
	// Detours is how often a store had to be reached through another, or a router replaced.
	Detours uint64
	// Redirected attempts were refused by a router for their old epoch. Lost ones
	// it had forwarded to a next hop that then failed.
	Redirected, Lost uint64
}

// owner is the Dispatcher or the Router whose uplink it is.
type owner interface {
	// rerouted says that a cell has a new route.
	rerouted(cell.ID)
	// abandon says that attempts sent to a store or a router will probably get no reply.
	abandon(hop cell.NodeID)
	// onReply takes a next hop's reply, and awaits reports whether an attempt's is still wanted.
	onReply(from cell.NodeID, m *msg.Reply)
	awaits(attempt uint64) bool
	// gateways says how current the gateways are that this node stands for.
	gateways() msg.RouteCoverage
}

// way is how a node reaches the stores: directly (stores) or through routers (routers). It chooses the
// address in each link.
type way interface {
	// heard notes any message, and heardRoutes one with routes, once they are learnt.
	heard(from msg.Addr)
	heardRoutes(from cell.NodeID, m *msg.Routes)
	// sent notes an attempt. fresh is false for a retry.
	//
	// overdue notes that an attempt sent at since has had no reply. It reports whether the store has sent
	// nothing at all lately, in which case a retry would only be one more attempt of unknown outcome.
	sent(l *link, fresh bool)
	overdue(l *link, since time.Duration) (silent bool)
	// detours returns the paths to race against a link's usual one, and leadsTo reports whether a path can carry its requests.
	detours(*link) []msg.Addr
	leadsTo(*link, msg.Addr) bool
	// disconnected notes that a connection has closed.
	disconnected(cell.NodeID)
	// ask says that a cell may have a route which no push has brought.
	ask(cell.ID)
	// confirm tells the source of routes what has been learnt.
	confirm()
	pulse()
	tick()
	// cutOff is reach() == msg.CutOff, and cheap enough for each request.
	cutOff() bool
	reach() msg.Reach
	// collector is the node that takes reports of traffic, or zero.
	collector() cell.NodeID
	// follow takes what another loop's way knows. Both have the same layout.
	follow(first way)
}

// table has the newest route known for each cell.
type table struct {
	routes [cell.Count]cell.Route
	// learntAt is when each was taken, here or by the router that brought it. Once a source has vouched for its table, tableSince
	// is when that began, or when this one last went back.
	learntAt   [cell.Count]time.Duration
	vouched    bool
	tableSince time.Duration
	// epochSum adds up the cells' epochs. It tells a source how current the table is.
	epochSum uint64
}

// uplink is what gateways and routers share: the routes, and the way to the stores.
type uplink struct {
	layout Layout
	net    Network
	owner  owner
	way    way
	rand   *rand.Rand
	stats  Stats
	// readyRouter is the last of layout.Awaited to have said that it is ready.
	readyRouter cell.NodeID
	// now is the time of the call in progress.
	now time.Duration
	// due is when the earliest timed work is due. Due delays it to keep ticks sweepGap apart.
	due, lastTick time.Duration

	table
	// agreedAt is when each source last vouched for its table, unless it has since shown an earlier route or hung up.
	agreedAt map[cell.NodeID]time.Duration
	// askAt is when a store may next be asked about each cell.
	askAt [cell.Count]time.Duration
	// confirmAt is when to tell the source of a change, and pulseAt when the next pulse is.
	confirmAt, pulseAt, pulsePeriod time.Duration

	lastAttempt uint64
	request     msg.Request
	links       map[cell.NodeID]*link
	// latency is smoothed over all the links.
	latency time.Duration
	bands   admission.Bands
	paths   map[msg.Addr]*admission.Path
	// echo is a router's. To one that is full, all its own paths seem late.
	echo admission.Echo
	// keeping has the paths that keep requests back.
	keeping []msg.Addr
	race    race
}

func (u *uplink) start(now time.Duration, layout Layout, net Network, o owner) {
	*u = uplink{
		net: net, owner: o, rand: rand.New(rand.NewPCG(net.Seed, 0)), links: map[cell.NodeID]*link{}, paths: map[msg.Addr]*admission.Path{},
		now: now, due: now, lastTick: now - sweepGap, confirmAt: never, pulseAt: now, pulsePeriod: firstPulse, agreedAt: map[cell.NodeID]time.Duration{},
	}
	u.lastAttempt = uint64(net.Loop)<<loopShift | u.rand.Uint64()>>(65-loopShift)
	u.SetLayout(layout)
}

// SetLayout follows a new configuration. Attempts that are on their way are still answered.
func (u *uplink) SetLayout(layout Layout) {
	u.layout = layout
	for _, n := range layout.Topology.Stores() {
		u.link(n.ID).site = n.Site
	}
	if len(layout.SiteRouters) > 0 {
		u.way = followRouters(u)
	} else {
		u.way = followStores(u)
	}
	if len(layout.Awaited) == 0 {
		u.readyRouter = 0
	}
	u.pulseAt = min(u.pulseAt, u.now)
	u.wakeAt(u.pulseAt)
}

// Due is when Tick should next be called. It may have passed.
func (u *uplink) Due() time.Duration { return max(u.due, u.lastTick+sweepGap) }

// Route returns the newest route known for a cell. Its Epoch is zero if none is.
func (u *uplink) Route(id cell.ID) cell.Route { return u.routes[id] }

// Stats returns the counts so far.
func (u *uplink) Stats() Stats { return u.stats }

// Ready reports whether requests should come here.
func (u *uplink) Ready() bool { return u.way.reach() == msg.Ready }

// Collector returns the node to which reports of traffic go, or zero if none answers.
func (u *uplink) Collector() cell.NodeID { return u.way.collector() }

// Disconnected says that the connection to a store or a router has closed.
func (u *uplink) Disconnected(now time.Duration, node cell.NodeID) {
	u.now = now
	delete(u.agreedAt, node)
	u.way.disconnected(node)
}

// hear takes a message from further up. It calls onReply for a Reply, once its route is learnt.
func (u *uplink) hear(now time.Duration, from msg.Addr, m msg.Message, onReply func(cell.NodeID, *msg.Reply)) {
	u.now = now
	if slices.Contains(u.layout.Awaited, from.Node) {
		if routes, ok := m.(*msg.Routes); ok && routes.Reach == msg.Ready {
			u.readyRouter = from.Node
			u.net.RouterReady()
		}
		return
	}
	known := u.epochSum
	switch m := m.(type) {
	case *msg.Routes:
		u.hearAge(m.Age)
		for _, route := range m.Routes {
			if u.outlived(route, m.Age) {
				u.forget(route.Cell)
			}
			u.learn(route, m.Unchanged)
		}
		u.noteAgreement(from.Node, m)
		u.way.heardRoutes(from.Node, m)
	case *msg.Pong:
		u.hearPong(from, m)
	case *msg.Reply:
		if m.Route != nil {
			u.learn(*m.Route, 0)
		}
		onReply(from.Node, m)
	}
	u.wakeAt(u.confirmAt)
	if u.epochSum != known && u.net.Learned != nil {
		u.net.Learned(u.epochSum)
	}
	// Last, so that a change of path does not resend what was just answered.
	u.way.heard(from)
}

// learn keeps a route if it is the newest, whoever brought it. age is how long that node is known to have had it.
func (u *uplink) learn(route cell.Route, age time.Duration) {
	known := &u.routes[route.Cell]
	if route.Epoch <= known.Epoch {
		return
	}
	u.epochSum += uint64(route.Epoch - known.Epoch)
	*known, u.learntAt[route.Cell] = route, u.now-age
	u.askAt[route.Cell] = u.now + askEvery
	u.confirmAt = min(u.confirmAt, u.now+sweepGap)
	u.owner.rerouted(route.Cell)
}

// subscribeTo asks a source for routes. Only counter is given this node's count of gateways, or status
// would count them twice.
func (u *uplink) subscribeTo(source, counter cell.NodeID) {
	m := &msg.Subscribe{Sum: u.epochSum}
	count := Count{counter, u.owner.gateways()}
	if u.net.Agree != nil {
		count = u.net.Agree(u.net.Loop, count)
	}
	if count.By == source {
		m.Gateways = count.Gateways
	}
	// Members need these before they answer anyone.
	m.Gateways.Ahead, m.Gateways.Later = count.Gateways.Ahead, count.Gateways.Later.Max(u.epochsFor(source))
	u.net.Send(msg.To(source), m)
}

// newRequest returns the memory for a request that is about to be sent.
func (u *uplink) newRequest() *msg.Request { return reuse(u, &u.request) }

func reuse[M any](u *uplink, last *M) *M {
	if u.net.Encodes {
		return last
	}
	return new(M)
}

// forward sends an attempt on a link, and returns its new id.
func (u *uplink) forward(l *link, m *msg.Request, fresh bool) uint64 {
	u.lastAttempt++
	u.stats.Attempts++
	m.ID = u.lastAttempt
	u.way.sent(l, fresh)
	u.transmit(l, m)
	u.watchPath(l)
	u.tryUsual(l, m)
	return m.ID
}

// tick has the owner review what it holds, and then does the uplink's own timed work.
func (u *uplink) tick(now time.Duration, review func()) {
	u.now, u.lastTick, u.due = now, now, never
	review()
	u.reviewKept()
	switch {
	case now >= u.pulseAt:
		u.way.pulse()
		for _, router := range u.layout.Awaited {
			u.net.Send(msg.To(router), &msg.Subscribe{Sum: u.epochSum})
		}
		u.pulseAt = now + u.pulsePeriod - u.pulsePeriod/8 + u.jitter(u.pulsePeriod/8)
		u.pulsePeriod = min(2*u.pulsePeriod, pulsePeriod)
	case now >= u.confirmAt:
		u.way.confirm()
	}
	u.way.tick()
	u.wakeAt(min(u.pulseAt, u.confirmAt))
}

func (u *uplink) wakeAt(t time.Duration) { u.due = min(u.due, t) }

// jitter spreads d by a quarter each way, so that nodes fall out of step.
func (u *uplink) jitter(d time.Duration) time.Duration {
	return d - d/4 + time.Duration(u.rand.Int64N(int64(d/2)))
}

// backoff doubles first n times, up to limit.
func backoff(first time.Duration, n int, limit time.Duration) time.Duration {
	return min(first<<min(n, 16), limit)
}
