package router

import (
	"io"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestARouterOutlivesAPanicAndRefusesNothingThatItHadForwarded(t *testing.T) {
	spec := configtest.Spec(1, 1)
	spec.Sites[0].Routers = []config.Host{{Host: "127.0.0.1"}}
	cfg, path := configtest.From(t, spec)
	start := func(name string) *node.Node {
		self, _ := cfg.Named(name)
		n, err := node.Start(t.Context(), path, name, self.Role, node.Options{Log: io.Discard, DataDir: filepath.Join(t.TempDir(), name)})
		must(t, err)
		t.Cleanup(func() { must(t, n.Close()) })
		return n
	}
	poller, err := poll.NewParking()
	must(t, err)
	t.Cleanup(poller.Close)
	r := newRouter(start("a-router-1"), poller)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := r.run(t.Context()); err != nil {
			t.Error(err)
		}
	})

	// Stores answer at once, except for cell 1. Those at other sites show the router that it is not cut off.
	kept := make(chan func(), 1)
	serveStore := func(name string) cell.NodeID {
		n := start(name)
		store := wire.New(n)
		must(t, store.Serve(func(from msg.Addr, batch []msg.Message) {
			for _, m := range batch {
				answer := func() { store.Send(from, &msg.Routes{}) }
				request, _ := m.(*msg.Request)
				if request != nil {
					answer = func() { store.Send(from, &msg.Reply{ID: request.ID, Cell: request.Cell, Status: msg.Done}) }
				}
				if request != nil && request.Cell == 1 {
					kept <- answer
				} else {
					answer()
				}
			}
		}))
		t.Cleanup(func() { must(t, store.Close()) })
		return n.Self.ID
	}
	store := serveStore("a-store-1")
	for _, site := range "bcde" {
		serveStore(string(site) + "-store-1")
	}
	gateway, replies := wire.New(start("a-gateway-1")), make(chan msg.Reply, 1000)
	must(t, gateway.Serve(func(_ msg.Addr, batch []msg.Message) {
		for _, m := range batch {
			if reply, ok := m.(*msg.Reply); ok {
				replies <- *reply
			}
		}
	}))
	defer gateway.Close()

	var attempts, keptAttempt uint64
	send := func(id cell.ID) uint64 {
		attempts++
		gateway.Send(msg.To(r.node.Self.ID), &msg.Request{ID: attempts, Store: store, Cell: id, Epoch: 1, Timeout: time.Minute})
		return attempts
	}
	serves := func() {
		t.Helper()
		first := send(2)
		for limit, again := time.After(30*time.Second), time.Tick(100*time.Millisecond); ; {
			select {
			case reply := <-replies:
				if reply.ID == keptAttempt {
					t.Fatalf("the old core's attempt got %+v", reply)
				}
				if reply.ID >= first && reply.Status == msg.Done {
					return
				}
			case <-again:
				send(2)
			case <-limit:
				t.Fatal("no request gets through")
			}
		}
	}
	serves()
	keptAttempt = send(1)
	var answerLate func()
	select {
	case answerLate = <-kept:
	case <-time.After(30 * time.Second):
		t.Fatal("the attempt was not forwarded")
	}

	r.receive(msg.To(store), []msg.Message{(*msg.Reply)(nil)})
	answerLate()
	serves()
}

func TestARouterHoldsNoRequestBeforeItHasHeardTheRevocations(t *testing.T) {
	spec := configtest.Spec(1, 1)
	spec.Sites[0].Routers = []config.Host{{Host: "127.0.0.1"}}
	cfg, path := configtest.From(t, spec)
	n, err := node.Start(t.Context(), path, "a-router-1", cell.RoleRouter, node.Options{Log: io.Discard})
	must(t, err)
	defer n.Close()
	poller, err := poll.NewParking()
	must(t, err)
	defer poller.Close()
	r, store := newRouter(n, poller), cfg.Stores()[0].ID
	defer r.net.Close()
	r.renew(clock.Now())
	for _, want := range []uint64{0, 1} {
		r.receive(msg.To(cell.FirstGuest), []msg.Message{&msg.Request{ID: 1 + want, Store: store, Epoch: 1, Timeout: time.Minute}})
		if got := r.core.Stats().Waiting; uint64(got) != want {
			t.Errorf("it has forwarded %d, want %d", got, want)
		}
		r.receive(msg.To(store), []msg.Message{&msg.Routes{}})
	}
}
