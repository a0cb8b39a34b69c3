package router

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/transport/shard"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newSite returns a function that starts the nodes of a cluster whose first site has a router.
func newSite(t testing.TB) (start func(name string) *node.Node) {
	start, _ = newSiteWith(t, 1)
	return start
}

func newSiteWith(t testing.TB, gateways int) (start func(name string) *node.Node, path string) {
	spec := configtest.Spec(1, gateways)
	spec.Sites[0].Routers = []config.Host{{Host: "127.0.0.1"}}
	cfg, path := configtest.From(t, spec)
	return func(name string) *node.Node {
		self, _ := cfg.Named(name)
		n, err := node.Start(t.Context(), path, name, self.Role, node.Options{Log: io.Discard, DataDir: filepath.Join(t.TempDir(), name)})
		must(t, err)
		t.Cleanup(func() { must(t, n.Close()) })
		return n
	}, path
}

func runRouter(t testing.TB, n *node.Node, loops func() int) *router {
	poller, err := poll.New()
	must(t, err)
	t.Cleanup(poller.Close)
	r := newRouter(n)
	cfg := shard.OnWire(n, r.net, poller, r.round)
	cfg.Threads = loops
	r.shards = shard.NewSet[*core](cfg)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := r.run(t.Context()); err != nil {
			t.Error(err)
		}
	})
	return r
}

// serve plays a node that hands each message to hear.
func serve(t testing.TB, n *node.Node, hear func(net *wire.Net, from msg.Addr, m msg.Message)) *wire.Net {
	net := wire.New(n)
	must(t, net.Serve(func(from msg.Addr, batch []msg.Message) {
		for _, m := range batch {
			hear(net, from, m)
		}
	}))
	t.Cleanup(func() { must(t, net.Close()) })
	return net
}

// serveStores plays a store in each site. Those at other sites show the router that it is not cut off.
func serveStores(t testing.TB, start func(string) *node.Node, take func(request *msg.Request, answer func())) (stores []cell.NodeID) {
	for _, site := range "abcde" {
		n := start(string(site) + "-store-1")
		stores = append(stores, n.Self.ID)
		serve(t, n, func(net *wire.Net, from msg.Addr, m msg.Message) {
			switch m := m.(type) {
			case *msg.Request:
				take(m, func() { net.Send(from, &msg.Reply{ID: m.ID, Cell: m.Cell, Status: msg.Done, Body: m.Body}) })
			case *msg.Ping:
				net.Send(from, m.Pong())
			default:
				net.Send(from, &msg.Routes{})
			}
		})
	}
	return stores
}

func serveGateway(t testing.TB, n *node.Node) (*wire.Net, chan msg.Reply) {
	replies := make(chan msg.Reply, 1000)
	return serve(t, n, func(_ *wire.Net, _ msg.Addr, m msg.Message) {
		if reply, ok := m.(*msg.Reply); ok {
			replies <- *reply
		}
	}), replies
}

// ask sends a request every 100 ms until one is given the status.
func ask(t testing.TB, r *router, gateway *wire.Net, replies chan msg.Reply, want msg.Status) {
	t.Helper()
	for limit, again := time.After(30*time.Second), time.Tick(100*time.Millisecond); ; {
		select {
		case reply := <-replies:
			if reply.ID != 0 {
				t.Fatalf("an earlier attempt got %+v", reply)
			}
			if reply.Status == want {
				return
			}
		case <-again:
			gateway.Send(msg.To(r.node.Self.ID), &msg.Request{Store: cell.FirstStore, Epoch: 1, Timeout: time.Minute})
		case <-limit:
			t.Fatalf("no request got the status %d", want)
		}
	}
}

func TestARouterOutlivesAPanicAndRefusesNothingThatItHadForwarded(t *testing.T) {
	start := newSite(t)
	r := runRouter(t, start("a-router-1"), func() int { return 1 })
	kept := make(chan func(), 1)
	stores := serveStores(t, start, func(request *msg.Request, answer func()) {
		if request.Cell == 1 {
			kept <- answer
		} else {
			answer()
		}
	})
	gateway, replies := serveGateway(t, start("a-gateway-1"))
	ask(t, r, gateway, replies, msg.Done)
	gateway.Send(msg.To(r.node.Self.ID), &msg.Request{ID: 1, Store: stores[0], Cell: 1, Epoch: 1, Timeout: time.Minute})
	var answerLate func()
	select {
	case answerLate = <-kept:
	case <-time.After(30 * time.Second):
		t.Fatal("the attempt was not forwarded")
	}

	r.shards.First.Step(func(*core, time.Duration) { panic("a fault in routing") })
	answerLate()
	ask(t, r, gateway, replies, msg.Done)
}

func TestARouterHoldsNoRequestBeforeItHasHeardTheRevocations(t *testing.T) {
	start := newSite(t)
	r := runRouter(t, start("a-router-1"), func() int { return 1 })
	gateway, replies := serveGateway(t, start("a-gateway-1"))
	ask(t, r, gateway, replies, msg.Unavailable)
	if got := r.shards.Sum(func(s route.Stats) uint64 { return s.Attempts })(); got != 0 {
		t.Errorf("it has forwarded %d", got)
	}
	serveStores(t, start, func(_ *msg.Request, answer func()) { answer() })
	ask(t, r, gateway, replies, msg.Done)
}

func TestEachRequestIsForwardedOnceWhileLoopsStartAndStop(t *testing.T) {
	long.Test(t)
	const rounds, each = 100, 300
	var loops, forwarded atomic.Int64
	start := newSite(t)
	r := runRouter(t, start("a-router-1"), func() int { return 1 + int(loops.Load()) })
	stores := serveStores(t, start, func(request *msg.Request, answer func()) {
		forwarded.Add(int64(min(len(request.Body), 1)))
		answer()
	})
	gateway, replies := serveGateway(t, start("a-gateway-1"))
	ask(t, r, gateway, replies, msg.Done)
	for slices.ContainsFunc(stores, func(id cell.NodeID) bool { return !r.net.Connected(id) }) {
		ask(t, r, gateway, replies, msg.Done)
	}
	var id uint64
	for round := range rounds {
		loops.Store(int64(round / 3 * 7 % 4))
		owed := map[uint64]bool{}
		for range each {
			id++
			owed[id] = true
			gateway.Send(msg.To(r.node.Self.ID), &msg.Request{ID: id, Store: stores[id%5], Epoch: 1, Timeout: time.Minute, Body: fmt.Append(nil, id)})
		}
		for len(owed) > 0 {
			select {
			case reply := <-replies:
				if reply.ID != 0 && (!owed[reply.ID] || string(reply.Body) != fmt.Sprint(reply.ID)) {
					t.Fatalf("got %+v", reply)
				}
				delete(owed, reply.ID)
			case <-time.After(30 * time.Second):
				t.Fatalf("%d requests of round %d had no reply", len(owed), round)
			}
		}
	}
	var shares []uint64
	for c := range r.shards.Cores {
		shares = append(shares, c.Stats().Attempts)
	}
	if forwarded.Load() != rounds*each || len(shares) != 4 || slices.Min(shares) == 0 {
		t.Errorf("%d of %d were forwarded, %v by each loop", forwarded.Load(), rounds*each, shares)
	}
}
