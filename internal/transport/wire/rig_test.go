package wire

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"go.uber.org/goleak"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/poll"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// patience bounds a wait for something that must happen.
const patience = 30 * time.Second

type cluster struct {
	t    testing.TB
	cfg  *config.Cluster
	path string
	// tune, if set, changes the tuning of the nodes started next.
	tune func(*tuning)
	// incarnation is given to the nodes started next, unless they have one.
	incarnation incarnation.ID
}

func newCluster(t testing.TB) *cluster {
	cfg, path := configtest.New(t, 1, 1)
	return &cluster{t: t, cfg: cfg, path: path}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// edit changes one node in the cluster's file.
func (c *cluster) edit(name string, change func(*config.Node)) {
	for i := range c.cfg.Nodes {
		if c.cfg.Nodes[i].Name == name {
			change(&c.cfg.Nodes[i])
		}
	}
	must(c.t, c.cfg.Save(c.path))
}

type delivery struct {
	from    msg.Addr
	message msg.Message
}

type endpoint struct {
	*Net
	t     testing.TB
	addr  msg.Addr
	inbox chan delivery
	halt  func()
	// round is what its Pump, if it has one, announces.
	round          atomic.Int64
	reincarnations atomic.Int64
}

// start runs a node that puts what it receives in its inbox.
func (c *cluster) start(name string) *endpoint {
	return c.startWith(name, func(e *endpoint, from msg.Addr, batch []msg.Message) {
		for _, m := range batch {
			select {
			case e.inbox <- delivery{from, m}:
			case <-e.ctx.Done():
			}
		}
	})
}

func (c *cluster) startWith(name string, handle func(*endpoint, msg.Addr, []msg.Message)) *endpoint {
	self, _ := c.cfg.Named(name)
	n, err := node.Start(c.t.Context(), c.path, name, self.Role, node.Options{Log: io.Discard})
	must(c.t, err)
	e := &endpoint{Net: New(n), t: c.t, addr: msg.To(self.ID), inbox: make(chan delivery, 16)}
	must(c.t, n.Join(c.incarnation))
	if !self.Role.KeepsData() {
		e.OnReincarnation(func() { e.reincarnations.Add(1) })
	}
	// A busy test machine must not be taken for a cut.
	e.tuning.silentTicks, e.tuning.connectTimeout, e.tuning.handshakeTimeout, e.tuning.acceptTimeout = 60, patience, patience, patience
	if c.tune != nil {
		c.tune(&e.tuning)
	}
	stopPump := func() {}
	if self.Role == cell.RoleStore {
		stopPump = e.runPump()
	}
	must(c.t, e.Serve(func(from msg.Addr, batch []msg.Message) { handle(e, from, batch) }))
	e.halt = sync.OnceFunc(func() {
		must(c.t, e.Close())
		stopPump()
		must(c.t, n.Close())
	})
	c.t.Cleanup(e.halt)
	return e
}

// runPump gives a node a loop like a store's. It ends with the Net, so that a
// handler may wait for that.
func (e *endpoint) runPump() (stop func()) {
	poller, err := poll.NewParking()
	must(e.t, err)
	pump := e.Pump(poller, func() time.Duration { return time.Duration(e.round.Load()) })
	running := func() bool { return e.ctx.Err() == nil }
	var loop sync.WaitGroup
	loop.Go(func() {
		for running() {
			pump.Read(running)
			pump.Flush()
		}
	})
	return func() {
		pump.Wake()
		loop.Wait()
		poller.Close()
	}
}

func (e *endpoint) next() delivery {
	e.t.Helper()
	select {
	case d := <-e.inbox:
		return d
	case <-time.After(patience):
		e.t.Fatalf("%s received nothing", e.node.Self.Name)
		return delivery{}
	}
}

// connect waits until both ends of a link have it up, so that no message sent
// next is dropped with a dial that failed before the peer had started.
//
// Only one end dials. If both did, one connection could take over from the other
// after connect had returned, and messages could then overtake each other.
func (e *endpoint) connect(to *endpoint, lane msg.Lane) {
	e.t.Helper()
	peerDials := !e.isGateway() && to.keepsUp(e.addr.Node, lane, route.Layout{})
	eventually(e.t, "a connection", func() bool {
		if !peerDials {
			e.sendFrame(to.addr.Node, lane, frame{kind: framePing})
		}
		return e.conn(to.addr.Node, lane) != nil && (e.isGateway() || to.conn(e.addr.Node, lane) != nil)
	})
}

func (e *endpoint) conn(peer cell.NodeID, lane msg.Lane) *conn {
	l := &e.peers.Load().byID[peer].links[lane]
	l.mu.Lock() // A connection takes what waited for it before it becomes current.
	defer l.mu.Unlock()
	return l.current.Load()
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func count(c prometheus.Collector) int { return int(testutil.ToFloat64(c)) }

// proxy stands before one node. A cut silences its connections for good, as it
// would if the kernel's retransmissions had backed off for a long time.
type proxy struct {
	cuts  atomic.Int64
	isCut atomic.Bool
}

func (p *proxy) cut() {
	p.isCut.Store(true)
	p.cuts.Add(1)
}

func (c *cluster) proxy(name string) *proxy {
	p, target := new(proxy), ""
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(c.t, err)
	c.edit(name, func(n *config.Node) { target, n.Listen, n.Address = n.Address, n.Address, listener.Addr().String() })
	var wg sync.WaitGroup
	wg.Go(func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			wg.Go(func() { p.serve(in, target) })
		}
	})
	c.t.Cleanup(func() {
		_ = listener.Close()
		wg.Wait()
	})
	return p
}

func (p *proxy) serve(in net.Conn, target string) {
	defer in.Close()
	out, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer out.Close()
	cuts, bornCut := p.cuts.Load(), p.isCut.Load()
	pass := func(from, to net.Conn) {
		for buf := make([]byte, 32<<10); ; {
			n, err := from.Read(buf)
			silent := bornCut || p.cuts.Load() != cuts
			if !silent {
				_, _ = to.Write(buf[:n])
			}
			if err != nil {
				if !silent {
					_ = to.Close()
				}
				return
			}
		}
	}
	var wg sync.WaitGroup
	wg.Go(func() { pass(in, out) })
	pass(out, in)
	wg.Wait()
}
