package route

import (
	"fmt"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// The tests' cluster has one store in each of the sites a to e, and the gateway
// is in e. Every cell starts serving in epoch 5, and testCell has a, b and c.
const (
	testCell   cell.ID    = 5
	firstEpoch cell.Epoch = 5
	ownSite    cell.Site  = 4
	// missing is the one result that does not last.
	missing = "missing"
	// inquiry stands before the body of a write that is only asked about.
	inquiry = "?"
)

func storeOf(site cell.Site) cell.NodeID { return cell.FirstStore + cell.NodeID(site%celltest.Sites) }

func testTopology() *cell.Topology {
	t := &cell.Topology{SiteNames: []string{"a", "b", "c", "d", "e"}}
	for s := range cell.Site(celltest.Sites) {
		t.Nodes = append(t.Nodes, cell.Node{ID: cell.Member(s), Name: "member-" + t.SiteNames[s], Site: s})
	}
	for s := range cell.Site(celltest.Sites) {
		t.Nodes = append(t.Nodes, cell.Node{ID: storeOf(s), Name: t.SiteNames[s], Site: s})
	}
	return t
}

type packet struct {
	addr msg.Addr
	m    msg.Message
}

// world is the cluster as a Dispatcher sees it. Members and stores answer questions
// about routes at once, unless they are silent. Requests are left to the test.
type world struct {
	*Dispatcher
	now      time.Duration
	topology *cell.Topology
	truth    [cell.Count]cell.Route
	// dead nodes answer nothing, and cut ones only through another store.
	dead, cut map[cell.NodeID]bool
	// apart has the pairs of sites that cannot talk.
	apart  [celltest.Sites][celltest.Sites]bool
	outbox []packet
	// sent sees every message from the router.
	sent func(packet)
}

func newWorld(seed uint64, limits Limits) *world {
	w := &world{topology: testTopology(), dead: map[cell.NodeID]bool{}, cut: map[cell.NodeID]bool{}, sent: func(packet) {}}
	for i := range w.truth {
		s := cell.Site(i % celltest.Sites)
		w.truth[i] = cell.Route{
			Cell: cell.ID(i), Epoch: firstEpoch, State: cell.Serving, Home: storeOf(s), Standby: storeOf(s + 1), Spare: storeOf(s + 2),
		}
	}
	w.Dispatcher = NewDispatcher(0, Config{
		Layout: Layout{Topology: w.topology, Site: ownSite, Callers: 400}, Limits: limits,
		Network: Network{Seed: seed, Send: func(to msg.Addr, m msg.Message) {
			w.sent(packet{to, m})
			w.outbox = append(w.outbox, packet{to, m})
		}},
		Inquiry: func(write []byte) []byte { return append([]byte(inquiry), write...) },
		Lasting: func(result []byte) bool { return !strings.HasPrefix(string(result), missing) },
	})
	return w
}

// direct is the way of a dispatcher that has no routers.
func (w *world) direct() *stores { return w.way.(*stores) }

// setCallers also makes the dispatcher see changes to the topology.
func (w *world) setCallers(n int) {
	w.SetLayout(Layout{Topology: w.topology, Site: ownSite, Callers: n})
}

func (w *world) reachable(a msg.Addr) bool {
	at := ownSite
	for _, id := range []cell.NodeID{a.Via, a.Far, a.Node} {
		n, listed := w.topology.Node(id)
		if !listed {
			continue
		}
		if w.dead[id] || w.apart[at][n.Site] || at == ownSite && w.cut[id] {
			return false
		}
		at = n.Site
	}
	return true
}

// settle answers the router's questions.
func (w *world) settle() {
	for len(w.outbox) > 0 {
		p := w.outbox[0]
		w.outbox = w.outbox[1:]
		routes := w.truth[:]
		switch m := p.m.(type) {
		case *msg.Request:
			continue
		case *msg.EpochQuery:
			if w.reachable(p.addr) {
				w.Receive(w.now, p.addr, &msg.Reply{ID: m.ID, Cell: m.Cell, Status: msg.Stale, Route: new(w.truth[m.Cell])})
			}
			continue
		case *msg.RouteQuery:
			if len(m.Cells) > 0 {
				routes = nil
			}
			for _, id := range m.Cells {
				routes = append(routes, w.truth[id])
			}
		}
		if w.reachable(p.addr) {
			w.Receive(w.now, p.addr, &msg.Routes{Routes: routes})
		}
	}
}

// wait lets time pass, ticking only when the router asks, and returns how often it did.
func (w *world) wait(d time.Duration) (ticks int) {
	end := w.now + d
	for w.settle(); w.Due() <= end; w.settle() {
		w.now = max(w.now, w.Due())
		w.Tick(w.now)
		ticks++
	}
	w.now = end
	return ticks
}

func (w *world) name(a msg.Addr) string {
	n, _ := w.topology.Node(a.Node)
	if a.Via != 0 {
		return fmt.Sprintf("%s via %s", n.Name, w.name(msg.To(a.Via)))
	}
	return n.Name
}

// leftovers describes what a router with no caller still keeps.
func (w *world) leftovers() string {
	jobs := 0
	for i := range w.cells {
		jobs += w.cells[i].waiting
		for range w.cells[i].jobs.all {
			jobs++
		}
	}
	if jobs+w.attempts.len() == 0 {
		return ""
	}
	return fmt.Sprintf("%d jobs and callers, %d attempts", jobs, w.attempts.len())
}

type testCaller struct {
	answer func(Answer)
	gone   bool
}

func (c *testCaller) Answer(a Answer) { c.answer(a) }
func (c *testCaller) Gone() bool      { return c.gone }
