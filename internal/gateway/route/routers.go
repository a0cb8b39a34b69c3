package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// A router that has been sent something and stays silent is asked for a sign of life after firstPing,
	// and then after each pingGap. It is given up when maxPings have gone unanswered. Routers stand in the
	// node's own site, and answer at once however slow the stores are.
	firstPing, pingGap = 80 * time.Millisecond, 60 * time.Millisecond
	maxPings           = 2
	// With none to stand in for it, a router is given lastPings. A mistake would then cost more than the wait.
	lastPings = 12
	// firstHopGrace is how long a starting node waits for its first hop before it turns to the site's routers.
	firstHopGrace = time.Second
)

// hop is a router that a node may send to.
type hop struct {
	id cell.NodeID
	// up says that it has answered, and has not been given up since. reach and stranded are what it last said
	// of its own way to the stores.
	up, stranded bool
	reach        msg.Reach
	// pingAt is when to ping it, or never if no answer is outstanding.
	pingAt time.Duration
	pings  int
	timing timing
}

// rank orders routers from least to most useful. One that is cut off ranks above a dead one, since it can
// tell senders of the cut.
func (h *hop) rank() int {
	if !h.up {
		return -1
	}
	return int(h.reach)
}

// routers is the way through routers. The site's are divided by store, so each
// store has one busy link from each site. Any of them can carry any store, and so
// stand in for another.
type routers struct {
	*uplink
	// first carries all the node's requests while it can: its host's router, or a concentrator. It may be nil.
	first *hop
	site  []*hop
	// inUse are those that carry requests now: the first alone, or the best of the site's.
	inUse []*hop
	// counter is the one that is asked to count this node's gateways, and takes its reports.
	counter *hop
	// fallbackAt is the earliest time at which the site's routers are called.
	fallbackAt time.Duration
}

// followRouters keeps what is known of the routers that remain in the layout.
func followRouters(u *uplink) *routers {
	r := &routers{uplink: u, fallbackAt: u.now}
	old, _ := u.way.(*routers)
	keep := func(id cell.NodeID) *hop {
		if old != nil && old.find(id) != nil {
			return old.find(id)
		}
		if id == u.readyRouter { // Or another might answer first, and pass the site off as cut off.
			return &hop{id: id, up: true, reach: msg.Ready, pingAt: never}
		}
		return &hop{id: id, pingAt: never}
	}
	for _, id := range u.layout.SiteRouters {
		r.site = append(r.site, keep(id))
	}
	if id := u.layout.FirstHop(); id != 0 {
		r.first = keep(id)
		if u.way == nil {
			r.fallbackAt += firstHopGrace
		}
	}
	r.divide()
	return r
}

func (r *routers) find(id cell.NodeID) *hop {
	if r.first != nil && r.first.id == id {
		return r.first
	}
	for _, h := range r.site {
		if h.id == id {
			return h
		}
	}
	return nil
}

// firstSuffices reports whether the site's routers could do no better than the first hop. A host's router
// reaches whatever its gateways would, unless the site's routers shut it out, as they do while their files
// lack it. A concentrator is another machine, and may alone have lost its way.
func (r *routers) firstSuffices() bool {
	return r.first != nil && r.first.up && !r.first.stranded && (r.layout.HostRouter != 0 || r.first.reach != msg.Unready)
}

// divide chooses the routers to use, and gives each its stores. Those of one site are
// dealt out in turn, so that the loss of a site leaves the shares even.
func (r *routers) divide() {
	best := slices.MaxFunc(r.site, func(a, b *hop) int { return cmp.Compare(a.rank(), b.rank()) })
	r.inUse = slices.DeleteFunc(slices.Clone(r.site), func(h *hop) bool { return !h.up || h.rank() < best.rank() })
	if r.firstSuffices() || r.first != nil && r.first.up && (!best.up || !r.first.stranded && r.first.rank() >= best.rank()) {
		r.inUse = []*hop{r.first}
	}
	if len(r.inUse) == 0 {
		r.counter = nil
	} else if !slices.Contains(r.inUse, r.counter) {
		r.counter = r.inUse[r.rand.IntN(len(r.inUse))]
	}
	for _, l := range r.links {
		if _, listed := r.layout.Topology.Node(l.store); !listed {
			r.assign(l, r.shareOf(int(l.store)))
		}
	}
	stores := slices.SortedStableFunc(slices.Values(r.layout.Topology.Stores()), func(a, b cell.Node) int { return cmp.Compare(a.Site, b.Site) })
	for i, n := range stores {
		r.assign(r.links[n.ID], r.shareOf(i))
	}
}

// shareOf returns the router of the i-th store. A missing one's stores are spread over the rest.
func (r *routers) shareOf(i int) msg.Addr {
	switch own := r.site[i%len(r.site)]; {
	case slices.Contains(r.inUse, own):
		return msg.To(own.id)
	case len(r.inUse) > 0:
		return msg.To(r.inUse[i/len(r.site)%len(r.inUse)].id)
	}
	return msg.Addr{}
}

// assign gives a link its usual router. A detour is kept while that is shunned and the other is in use.
func (r *routers) assign(l *link, usual msg.Addr) {
	if usual != l.usual {
		l.usual, l.shun = usual, shun{}
	}
	if r.now >= l.shunUntil || !r.leadsTo(l, l.addr) {
		l.addr = usual
	}
}

func (r *routers) detours(l *link) (all []msg.Addr) {
	for _, h := range r.inUse {
		if h.id != l.usual.Node && !r.path(msg.To(h.id)).Full(r.now) {
			all = append(all, msg.To(h.id))
		}
	}
	return all
}

func (r *routers) leadsTo(_ *link, path msg.Addr) bool {
	return slices.Contains(r.inUse, r.find(path.Node))
}

func (r *routers) heard(from msg.Addr) {
	if h := r.find(from.Node); h != nil {
		h.pingAt, h.pings = never, 0
	}
}

func (r *routers) heardRoutes(from cell.NodeID, m *msg.Routes) {
	h := r.find(from)
	if h == nil {
		return
	}
	h.timing.answered(r.now)
	if h == r.first && m.Stranded && !h.stranded {
		r.callSite()
	}
	if !h.up || h.reach != m.Reach || h.stranded != m.Stranded {
		h.up, h.reach, h.stranded = true, m.Reach, m.Stranded
		r.divide()
	}
	if h == r.first && r.firstSuffices() {
		for _, other := range r.site {
			other.up, other.pingAt = false, never // They are not called any more.
		}
	}
	if r.confirmAt != never {
		r.confirm() // At once, since waking again later would cost as much as the push did.
	}
}

func (r *routers) sent(l *link, _ bool) { r.await(r.find(l.addr.Node)) }

func (r *routers) await(h *hop) {
	if h.pingAt == never {
		h.pingAt = r.now + firstPing
		r.wakeAt(h.pingAt)
	}
}

// overdue finds a router that was lost after its last word, though nothing more has been sent to it.
func (r *routers) overdue(l *link, _ time.Duration) bool {
	if h := r.find(l.addr.Node); h != nil {
		r.await(h)
	}
	return false
}

// ask does nothing. The site's router sees the same attempt go unanswered, and refreshes its routes at each pulse.
func (r *routers) ask(cell.ID) {}

func (r *routers) disconnected(id cell.NodeID) {
	if h := r.find(id); h != nil {
		r.giveUp(h)
	} else {
		r.owner.abandon(id) // It was a next hop of the last layout.
	}
}

func (r *routers) giveUp(h *hop) {
	h.pingAt, h.pings = never, 0
	if !h.up {
		return
	}
	r.stats.Detours++
	h.up = false
	r.divide()
	r.owner.abandon(h.id)
	r.pulseAt, r.pulsePeriod = r.now, firstPulse
	r.wakeAt(r.now)
}

func (r *routers) subscribe(h *hop) { r.subscribeTo(h.id, r.collector()) }

func (r *routers) confirm() {
	r.confirmAt = never
	if r.counter != nil {
		r.subscribe(r.counter)
	}
}

// pulse subscribes to every router that is or might come into use, so the first
// of them to learn a route brings it, and a dead one is found before it is needed.
func (r *routers) pulse() {
	r.confirmAt = never
	for _, l := range r.links {
		r.assign(l, l.usual)
	}
	if r.first != nil {
		r.subscribe(r.first)
		r.await(r.first)
	}
	if r.now >= r.fallbackAt && !r.firstSuffices() {
		r.callSite()
	}
}

func (r *routers) callSite() {
	for _, h := range r.site {
		r.subscribe(h)
		r.await(h)
	}
}

func (r *routers) tick() {
	if r.first != nil {
		r.check(r.first)
	}
	for _, h := range r.site {
		r.check(h)
	}
}

// check gives a router up after a number of pings, not after a time. So a process that was itself paused
// does not take a live router for dead.
func (r *routers) check(h *hop) {
	switch {
	case r.now < h.pingAt:
	case h.pings >= lastPings, h.pings >= maxPings && (h == r.first || !slices.Equal(r.inUse, []*hop{h})):
		r.giveUp(h)
	default:
		h.pings, h.pingAt = h.pings+1, r.now+pingGap
		r.subscribe(h)
		if h == r.first && h.up && h.pings == maxPings {
			r.callSite() // So that the connections are made by the time it is given up.
		}
	}
	r.wakeAt(h.pingAt)
}

func (r *routers) cutOff() bool { return r.reach() == msg.CutOff }

func (r *routers) reach() msg.Reach {
	if len(r.inUse) == 0 {
		return msg.Unready
	}
	return r.inUse[0].reach
}

func (r *routers) collector() cell.NodeID {
	if r.counter == nil {
		return 0
	}
	return r.counter.id
}
