package sim

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// maxStraggle bounds the extra delay of a message that is overtaken. A
// recovery assumes that no record is in flight for 3 s.
const maxStraggle = 2 * time.Second

// network has a link from each node to each other.
type network [][]link

// newNetwork has room for the members, and for the stores, a gateway and its routers in each site.
func newNetwork(sites, storesPerSite int) network {
	n := make(network, cell.Members+(storesPerSite+2+siteRouters)*sites)
	for i := range n {
		n[i] = make([]link, len(n))
	}
	return n
}

// link is one direction between two nodes. In good health it keeps order.
type link struct {
	// cuts counts the faults that cut it.
	cuts int
	weather
	path        *path
	lastArrival time.Duration
}

// weather is what a link does to messages short of cutting them off.
type weather struct {
	loss, repeat, straggle float64
	delay, jitter          time.Duration
	// resent is the share of messages that TCP has to send again, a round trip later as on a busy connection. Those behind them wait.
	resent float64
}

func (w *world) link(from, to *node) *link { return &w.net[from.index][to.index] }

// send is the node's side of the network.
func (n *node) send(to msg.Addr, m msg.Message) {
	n.effect()
	e := event{from: msg.To(n.idAt(m)), m: m}
	next := n.w.node(to.Node)
	if to.Via != 0 {
		n.w.count("messages relayed")
		next, e.onward = n.w.node(to.Via), []*node{next}
		if to.Far != 0 {
			e.onward = []*node{n.w.node(to.Far), e.onward[0]}
		}
	}
	n.transmit(next, e)
}

func (n *node) transmit(to *node, e event) {
	w, l := n.w, n.w.link(n, to)
	if l.cuts > 0 || w.chance(l.loss) {
		return
	}
	wait, arrives := l.path.carry(w.now, e.m)
	if !arrives {
		return
	}
	e.node, e.hop, e.greeting = to, n, n.folder.Greeting()
	at := w.now + wait + w.oneWay[n.Site][to.Site] + l.delay + w.upTo(time.Millisecond/4+l.jitter)
	if l.resent > 0 && w.chance(l.resent) {
		at += 2 * w.oneWay[n.Site][to.Site]
	}
	if _, isRequest := e.m.(*msg.Request); !isRequest && w.chance(l.repeat) {
		w.add(at+w.upTo(maxStraggle), e)
	}
	switch {
	case w.chance(l.straggle):
		at += w.upTo(maxStraggle)
	case l.jitter == 0:
		at = max(at, l.lastArrival)
		l.lastArrival = at
	}
	w.add(at, e)
}

// reach reports whether two nodes can talk at present.
func (w *world) reach(a, b *node) bool {
	return a.up && b.up && w.link(a, b).cuts+w.link(b, a).cuts == 0
}

type direction string

const (
	bothWays direction = "both ways"
	outward  direction = "outward"
	inward   direction = "inward"
)

// links returns the links between two sets of nodes.
func (w *world) links(near, far []*node, d direction) (links []*link) {
	for _, a := range near {
		for _, b := range far {
			if a != b && d != inward {
				links = append(links, w.link(a, b))
			}
			if a != b && d != outward {
				links = append(links, w.link(b, a))
			}
		}
	}
	return links
}

func (w *world) cut(near, far []*node, d direction) (heal func()) {
	links := w.links(near, far, d)
	for _, l := range links {
		l.cuts++
	}
	return func() {
		for _, l := range links {
			l.cuts--
		}
	}
}

func (w *world) nodesWhere(fits func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !fits(n) })
}

func (w *world) atSite(s cell.Site) []*node {
	return w.nodesWhere(func(n *node) bool { return n.Site == s })
}

func (w *world) awayFrom(s cell.Site) []*node {
	return w.nodesWhere(func(n *node) bool { return n.Site != s })
}

func (w *world) inRole(r cell.Role) []*node {
	return w.nodesWhere(func(n *node) bool { return n.ID.Role() == r })
}

func except(nodes []*node, some ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(some, n) })
}
