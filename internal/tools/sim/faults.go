package sim

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// faultKind injects a fault at or around a node. It says what it did, or ""
// if it could do nothing, and may return a way to end it.
type faultKind struct {
	name   string
	inject func(w *world, n *node) (what string, end func())
}

// faultKinds is set in init, since a fault can lead to an ambush, which draws on it.
var faultKinds []faultKind

func init() {
	faultKinds = []faultKind{
		{"site cut", cutSite}, {"link cut", cutLink}, {"node cut", cutNode}, {"weather", badWeather}, {"zombie home", hideHome}, {"cascade", cascade},
		{"crash", crashNode}, {"crash", crashNode}, {"power loss", losePower}, {"pause", pauseNodes},
		{"slow store", starveStore}, {"shutdown", shutDown}, {"stalled disk", stallDisk}, {"full disk", fillDisk},
		{"bad disk", swapDisk}, {"bad disk", swapDisk}, {"damage", damageCopy},
		{"clock jump", jumpClock}, {"stale gateway", deafenGateway}, {"operator", operate}, {"operator", operate},
	}
}

// lastingKinds each touch one site, so the cluster must serve while one of them lasts.
var lastingKinds = []faultKind{
	{"site cut", cutSite}, {"link cut", cutLink}, {"node cut", cutNode}, {"crash", kill}, {"stalled disk", stallDisk},
	{"slow store", starveStore},
	{"site down", func(w *world, n *node) (string, func()) { return w.stopAll(w.atSite(n.Site)) }},
}

// faults is the state of the fault injector.
type faults struct {
	on bool
	// ends has a way to end each fault. Each works once.
	ends []func()
	// ambushAt is the earliest time of the next ambush. Faults lead to moves, so
	// without a gap those would lead to ever more faults.
	ambushAt time.Duration
}

func (w *world) startFaults() {
	w.faults.on = true
	w.takeBackups()
	if w.firstFault.inject != nil {
		w.inject(w.firstFault, nil)
	}
	w.repeat(w.faultGap, func() bool {
		w.inject(pick(w, w.kinds...), w.anyVictim())
		return w.faults.on
	})
	w.startDisaster()
}

func (w *world) stopFaults() {
	w.logf("FAULTS END")
	w.faults.on = false
	for _, n := range w.nodes {
		n.fuse = 0
		n.start()
	}
	callAll(w.faults.ends)
	w.recoverBesideTwoEmptySites()
}

// anyVictim favours the nodes that matter.
func (w *world) anyVictim() *node {
	r := pick(w, w.histories...).latest
	if leader := w.leader(); leader != nil && w.chance(0.15) {
		return leader.node
	}
	if id := pick(w, append(cell.StoresOf(r.Members()), 0)...); id != 0 {
		return w.node(id)
	}
	return pick(w, w.nodes...)
}

func (w *world) inject(kind faultKind, n *node) {
	if !w.faults.on {
		return
	}
	what, end := kind.inject(w, n)
	if what == "" {
		return
	}
	w.logf("FAULT %s: %s", kind.name, what)
	w.count("fault: " + kind.name)
	if end == nil {
		return
	}
	once := sync.OnceFunc(func() {
		w.logf("ENDS %s: %s", kind.name, what)
		end()
	})
	w.faults.ends = append(w.faults.ends, once)
	w.after(w.upTo(pick(w, 100*time.Millisecond, time.Second, 3*time.Second, w.faultTime)), once)
}

func names(nodes []*node) string {
	var list []string
	for _, n := range nodes {
		list = append(list, n.Name)
	}
	return strings.Join(list, ",")
}

func (w *world) cutSomeWay(near, far []*node) (string, func()) {
	d := pick(w, bothWays, bothWays, outward, inward)
	return fmt.Sprintf("%s from %s, %s", names(near), names(far), d), w.cut(near, far, d)
}

func cutSite(w *world, n *node) (string, func()) {
	return w.cutSomeWay(w.atSite(n.Site), w.awayFrom(n.Site))
}

func cutLink(w *world, n *node) (string, func()) {
	return w.cutSomeWay(w.atSite(n.Site), w.atSite(pick(w, w.awayFrom(n.Site)...).Site))
}

func cutNode(w *world, n *node) (string, func()) {
	return w.cutSomeWay([]*node{n}, pick(w, w.nodes, w.inRole(cell.RoleController), w.inRole(cell.RoleStore), []*node{w.anyVictim()}))
}

func callAll(calls []func()) {
	for _, call := range calls {
		call()
	}
}

func setWeather(links []*link, v weather) (calm func()) {
	for _, l := range links {
		l.weather = v
	}
	return func() { setWeather(links, weather{}) }
}

func badWeather(w *world, n *node) (string, func()) {
	near := pick(w, w.nodes, w.atSite(n.Site), []*node{n})
	links := w.links(near, w.nodes, pick(w, bothWays, outward, inward))
	v := weather{
		loss: pick(w, 0, 0.02, 0.3), repeat: pick(w, 0, 0.2), straggle: pick(w, 0, 0.05, 0.5),
		delay: pick(w, 0, w.upTo(400*time.Millisecond)), jitter: pick(w, 0, 30*time.Millisecond, 200*time.Millisecond),
	}
	return fmt.Sprintf("%s %+v", names(near), v), setWeather(links, v)
}

func crashNode(w *world, n *node) (string, func()) {
	if w.chance(0.5) {
		w.lightFuse(n)
		return "", nil
	}
	return kill(w, n)
}

func kill(_ *world, n *node) (string, func()) {
	n.stop()
	return n.Name, n.start
}

// lightFuse crashes a process within one of its next calls.
func (w *world) lightFuse(n *node) {
	n.fuse = 1 + w.rand.IntN(pick(w, 3, 30))
	n.blown = func() { w.inject(faultKind{"crash between effects", kill}, n) }
}

// neighbours returns a node with others that might fail with it.
func (w *world) neighbours(n *node) []*node {
	r := pick(w, w.histories...).latest
	pair := w.nodesWhere(func(o *node) bool { return o == n || r.HasStore(o.ID) })
	return pick(w, w.atSite(n.Site), w.atSite(n.Site), pair, pair, w.inRole(n.ID.Role()), w.nodes)
}

func losePower(w *world, n *node) (string, func()) { return w.stopAll(w.neighbours(n)) }

func (w *world) stopAll(nodes []*node) (string, func()) {
	for _, n := range nodes {
		n.stop()
	}
	return names(nodes), func() {
		for _, n := range nodes {
			w.after(w.upTo(300*time.Millisecond), n.start)
		}
	}
}

func pauseNodes(w *world, n *node) (string, func()) {
	nodes := pick(w, []*node{n}, w.neighbours(n))
	var resumes []func()
	for _, n := range nodes {
		resumes = append(resumes, n.pause())
	}
	return names(nodes), func() { callAll(resumes) }
}

// starvedFor is the longest that a slow store stands still.
const starvedFor = 300 * time.Millisecond

// starveStore lets a store run only for a moment at a time.
func starveStore(w *world, n *node) (string, func()) {
	s, lasts, resume := w.storeNear(n), true, func() {}
	s.starved++
	w.repeat(starvedFor, func() bool {
		resume()
		if lasts {
			resume = s.pause()
		}
		return lasts
	})
	return s.Name, func() { s.starved, lasts = s.starved-1, false }
}

// shutDown has a store ask for its cells to be moved, and restart when the fault ends.
func shutDown(w *world, n *node) (string, func()) {
	s := w.storeNear(n)
	s.leaving = true
	return s.Name, func() {
		s.stop()
		s.leaving = false
		s.start()
	}
}

func jumpClock(w *world, n *node) (string, func()) {
	n.wallSkew = w.upTo(10*time.Hour) - 5*time.Hour
	return fmt.Sprint(n.Name, " ", n.wallSkew), nil
}

func deafenGateway(w *world, _ *node) (string, func()) {
	g := pick(w, w.gateways...)
	g.deaf++
	return g.Name, func() { g.deaf-- }
}
