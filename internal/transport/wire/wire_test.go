package wire

import (
	"bytes"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func (e *endpoint) expect(from msg.Addr, want msg.Message) {
	e.t.Helper()
	if got := e.next(); got.from != from || !bytes.Equal(msg.Encode(nil, got.message), msg.Encode(nil, want)) {
		e.t.Fatalf("got %T from %v, want the %T sent from %v", got.message, got.from, want, from)
	}
}

func TestMessagesReachEachRoleOnTheirLane(t *testing.T) {
	c := newCluster(t)
	member, a := c.start("a-controller"), c.start("a-store-1")
	b := c.start("b-store-1")
	for _, tc := range []struct {
		from, to *endpoint
		message  msg.Message
	}{
		{b, a, &msg.Append{Seq: 1}},
		{a, b, &msg.Append{Seq: 2, ToSpare: true}},
		{a, b, &msg.OutboxBatch{Body: bytes.Repeat([]byte("x"), msg.MaxBytes-16)}},
		{b, a, &msg.SnapshotQuery{Cell: 3}},
		{a, a, &msg.OutboxAck{Seq: 4}},
		{a, member, &msg.Beat{Seq: 5}},
		{member, b, &msg.Records{}},
	} {
		tc.from.Send(tc.to.addr, tc.message)
		tc.to.expect(tc.from.addr, tc.message)
		if tc.from.conn(tc.to.addr.Node, msg.LaneOf(tc.message)) == nil {
			t.Errorf("%T did not use its own lane", tc.message)
		}
	}
}

func TestABatchTakesOverWhatWaitsForTheInterval(t *testing.T) {
	c := newCluster(t)
	gateway, store := c.start("a-gateway-1"), c.start("a-store-1")
	eventually(t, "the link", func() bool { return gateway.Connected(store.addr.Node) })
	batch := gateway.NewBatch()
	for id := range uint64(100) {
		gateway.Send(store.addr, &msg.Request{ID: 2 * id})
		batch.Send(store.addr, &msg.Request{ID: 2*id + 1})
		batch.Flush()
		for want := 2 * id; want < 2*id+2; want++ {
			if got := store.next().message.(*msg.Request).ID; got != want {
				t.Fatalf("got request %d, want %d", got, want)
			}
		}
	}
}

func TestFailoverLinksComeUpUnasked(t *testing.T) {
	long.Test(t)
	c := newCluster(t)
	gateway, b, a := c.start("c-gateway-1"), c.start("b-store-1"), c.start("a-store-1")
	m2, m1 := c.start("b-controller"), c.start("a-controller")
	eventually(t, "the links", func() bool {
		return gateway.Connected(a.addr.Node) && gateway.Connected(b.addr.Node) && a.Connected(b.addr.Node) && m1.Connected(b.addr.Node) && m1.Connected(m2.addr.Node) &&
			a.conn(m2.addr.Node, msg.LaneBeat) != nil && m1.conn(m2.addr.Node, msg.LaneBeat) != nil
	})
	if gateway.Connected(m1.addr.Node) || a.conn(b.addr.Node, msg.LaneBulk) != nil {
		t.Error("a link that no failover needs was dialled")
	}
}

func TestConcurrentSendersKeepTheirOrder(t *testing.T) {
	const senders, each = 8, 2000
	c := newCluster(t)
	store := c.start("a-store-1")
	gateway := c.start("a-gateway-1")
	var wg sync.WaitGroup
	defer wg.Wait()
	for s := range cell.ID(senders) {
		wg.Go(func() {
			for id := range uint64(each) {
				gateway.Send(store.addr, &msg.Request{Cell: s, ID: id, Body: bytes.Repeat([]byte{byte(id)}, int(id%700))})
			}
		})
	}
	var kept []*msg.Request
	var next [senders]uint64
	for range senders * each {
		r := store.next().message.(*msg.Request)
		if r.ID != next[r.Cell] {
			t.Fatalf("sender %d: got message %d, want %d", r.Cell, r.ID, next[r.Cell])
		}
		next[r.Cell]++
		kept = append(kept, r)
	}
	for _, r := range kept {
		if !bytes.Equal(r.Body, bytes.Repeat([]byte{byte(r.ID)}, int(r.ID%700))) {
			t.Fatalf("a later read overwrote message %d", r.ID)
		}
	}
}

func TestPatientMessagesKeepTheirOrderAndNeedNoCompany(t *testing.T) {
	c := newCluster(t)
	from, to := c.start("a-store-1"), c.start("b-store-1")
	from.connect(to, msg.LaneMain)
	for seq := range uint64(5) {
		from.sendSpaced(to.addr, &msg.Ack{Seq: 2 * seq}, 25*time.Millisecond)
		if seq%2 == 1 {
			from.Send(to.addr, &msg.Ack{Seq: 2*seq + 1})
		}
		if to.expect(from.addr, &msg.Ack{Seq: 2 * seq}); seq%2 == 1 {
			to.expect(from.addr, &msg.Ack{Seq: 2*seq + 1})
		}
	}
}

func TestASpacedMessageWaitsOnlyForTheShortestGap(t *testing.T) {
	c := newCluster(t)
	from, to := c.start("a-store-1"), c.start("b-store-1")
	from.connect(to, msg.LaneMain)
	for _, gap := range []time.Duration{0, 5 * time.Millisecond} {
		from.Send(to.addr, &msg.Ack{Seq: 1})
		to.expect(from.addr, &msg.Ack{Seq: 1})
		from.sendSpaced(to.addr, &msg.Ack{Seq: 2}, time.Hour)
		from.sendSpaced(to.addr, &msg.Ack{Seq: 3}, gap)
		to.expect(from.addr, &msg.Ack{Seq: 2})
		to.expect(from.addr, &msg.Ack{Seq: 3})
	}
}

func TestGuests(t *testing.T) {
	c := newCluster(t)
	member := c.start("a-controller")
	var gateways []*endpoint
	var guests []msg.Addr
	for _, name := range []string{"a-gateway-1", "b-gateway-1"} {
		g := c.start(name)
		g.Send(member.addr, &msg.Subscribe{})
		from := member.next().from
		if from.Node.Role() != cell.RoleGateway || !member.Connected(from.Node) {
			t.Fatalf("%s appeared as %v", name, from)
		}
		gateways, guests = append(gateways, g), append(guests, from)
	}
	routes := &msg.Routes{Routes: []cell.Route{{Cell: 7, Epoch: 9}}}
	member.SendAll(guests, routes)
	for _, g := range gateways {
		g.expect(member.addr, routes)
	}

	gateways[0].halt()
	eventually(t, "the guest to go", func() bool { return !member.Connected(guests[0].Node) })
	c.start("a-gateway-1").Send(member.addr, &msg.Subscribe{})
	if from := member.next().from; from == guests[0] || from == guests[1] {
		t.Errorf("guest id %v was used again", from)
	}
	if member.Send(guests[0], routes); count(member.stats.dropped[dropNoRoute]) != 1 {
		t.Error("a message to a departed guest was not counted as dropped")
	}
}

func TestRelay(t *testing.T) {
	c := newCluster(t)
	home := c.start("a-store-1")
	relay := c.start("b-store-1")
	other, gateway := c.start("c-store-1"), c.start("d-gateway-1")
	through := msg.Addr{Node: home.addr.Node, Via: relay.addr.Node}

	gateway.Send(through, &msg.Request{ID: 1})
	got := home.next()
	if got.from.Node.Role() != cell.RoleGateway || got.from.Via != relay.addr.Node {
		t.Fatalf("the request came from %v", got.from)
	}
	home.Send(got.from, &msg.Reply{ID: 1})
	gateway.expect(through, &msg.Reply{ID: 1})

	further := msg.Addr{Node: home.addr.Node, Via: relay.addr.Node, Far: other.addr.Node}
	gateway.Send(further, &msg.Request{ID: 2})
	if got = home.next(); got.from.Node.Role() != cell.RoleGateway || got.from.Via != other.addr.Node {
		t.Fatalf("the request through two stores came from %v", got.from)
	}
	home.Send(got.from, &msg.Reply{ID: 2})
	gateway.expect(further, &msg.Reply{ID: 2})

	other.Send(through, &msg.OutboxBatch{Seq: 2})
	home.expect(msg.Addr{Node: other.addr.Node, Via: relay.addr.Node}, &msg.OutboxBatch{Seq: 2})
	if len(relay.inbox) > 0 {
		t.Error("the relay's handler saw a message for another node")
	}
}

func TestSilentCutIsNoticedAndHealed(t *testing.T) {
	long.Test(t)
	for _, sender := range []string{"b-store-1", "b-gateway-1"} {
		t.Run(sender, func(t *testing.T) {
			c := newCluster(t)
			p := c.proxy("a-controller")
			c.tune = func(t *tuning) { t.tick, t.silentTicks, t.handshakeTimeout = 10*time.Millisecond, 30, time.Second }
			member := c.start("a-controller")
			from := c.start(sender)
			from.connect(member, msg.LaneMain)

			p.cut()
			from.Send(member.addr, &msg.Subscribe{Sum: 1})
			eventually(t, "the cut to be noticed", func() bool { return !from.Connected(member.addr.Node) })
			before := count(from.stats.dropped[dropLinkDown])
			from.Send(member.addr, &msg.Subscribe{Sum: 2})
			eventually(t, "a dial to fail", func() bool { return count(from.stats.dropped[dropLinkDown]) > before })

			p.isCut.Store(false)
			eventually(t, "a message after the heal", func() bool {
				from.Send(member.addr, &msg.Subscribe{Sum: 3})
				return len(member.inbox) > 0
			})
			if got := member.next().message; !reflect.DeepEqual(got, &msg.Subscribe{Sum: 3}) {
				t.Errorf("%+v, sent during the cut, came after it", got)
			}
		})
	}
}

// tickUntil drives one connection's health by hand, and counts the ticks.
func tickUntil(t *testing.T, c *conn, done func() bool) (ticks int) {
	t.Helper()
	for ; !done(); ticks++ {
		if c.checkHealth(); ticks > 1000 {
			t.Fatal("nothing came of 1,000 ticks")
		}
	}
	return ticks
}

func (c *conn) failed() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failure
}

func TestSignsOfLife(t *testing.T) {
	c := newCluster(t)
	c.tune = func(t *tuning) { t.tick, t.silentTicks = time.Hour, 4 }
	store := c.start("a-store-1")
	gateway := c.start("a-gateway-1")
	gateway.Send(store.addr, &msg.Request{})
	guest := store.next().from
	// A connection takes what waited for it before it becomes current.
	eventually(t, "a connection", func() bool { return gateway.conn(store.addr.Node, msg.LaneMain) != nil })
	near, far := gateway.conn(store.addr.Node, msg.LaneMain), store.guest(guest.Node)

	// A request with no reply yet is answered with a sign of life, which ends there.
	far.checkHealth()
	eventually(t, "a pong", func() bool { return !near.health.waiting.Load() })
	if near.health.owing.Load() {
		t.Error("a pong calls for an answer")
	}

	// A store does not expect its reply to be confirmed.
	store.Send(guest, &msg.Reply{})
	gateway.next()
	for range store.tuning.pingTicks {
		far.checkHealth()
	}
	must(t, far.failed())

	// An idle link is pinged, and closed if no answer comes.
	eventually(t, "the handler to return", func() bool { return !near.health.handling.Load() })
	if ticks := tickUntil(t, near, near.health.waiting.Load); ticks < gateway.tuning.pingTicks {
		t.Errorf("an idle link was pinged after %d ticks", ticks)
	}
	if ticks := tickUntil(t, near, func() bool { return near.failed() != nil }); ticks != gateway.tuning.silentTicks+1 {
		t.Errorf("a silent link was closed after %d ticks", ticks)
	}
}

func TestSilentLinkDoesNotFallBackOnAnUnusedConnection(t *testing.T) {
	c := newCluster(t)
	c.tune = func(t *tuning) { t.tick, t.silentTicks = time.Hour, 4 } // So the store sends no pong.
	store := c.start("a-store-1")
	gateway := c.start("a-gateway-1")
	gateway.connect(store, msg.LaneMain)
	p, unused := gateway.peers.Load().byID[store.addr.Node], gateway.conn(store.addr.Node, msg.LaneMain)
	newer, err := gateway.dial(p, msg.LaneMain)
	must(t, err)
	p.links[msg.LaneMain].attach(newer)
	gateway.Send(store.addr, &msg.Request{})
	unused.health.waiting.Store(false)
	tickUntil(t, newer, func() bool {
		unused.checkHealth()
		return newer.failed() != nil
	})
	if unused.failed() == nil {
		t.Error("the unused connection is still open")
	}
}

func TestSendNeverWaitsForAStuckPeer(t *testing.T) {
	c := newCluster(t)
	store := c.start("a-store-1")
	gateway := c.start("a-gateway-1")
	gateway.connect(store, msg.LaneMain)
	body, sent := make([]byte, 20<<10), uint64(0)
	for ; count(gateway.stats.dropped[dropQueueFull]) == 0; sent++ { // Nobody empties the inbox.
		gateway.Send(store.addr, &msg.Request{ID: sent, Body: body})
	}
	for id := range sent - 1 {
		store.expect(msg.To(store.connections(nil)[0].peer), &msg.Request{ID: id, Body: body})
	}
	eventually(t, "the budget to be repaid", func() bool { return gateway.peerBudget.free.Load() == peerBudgetBytes })
}

func TestPumpNeverWaitsForAStuckPeer(t *testing.T) {
	c := newCluster(t)
	store, stuck := c.start("a-store-1"), c.start("b-store-1")
	store.connect(stuck, msg.LaneMain)
	body := make([]byte, 20<<10)
	fill := func() (sent uint64) { // Nobody empties the inbox meanwhile.
		for full := count(store.stats.dropped[dropQueueFull]); count(store.stats.dropped[dropQueueFull]) == full; sent++ {
			store.Send(stuck.addr, &msg.OutboxBatch{Seq: sent, Body: body})
			store.pump.Flush()
		}
		return sent - 1
	}
	for seq := range fill() {
		stuck.expect(store.addr, &msg.OutboxBatch{Seq: seq, Body: body})
	}
	fill()
	store.halt() // It must end the write that is waiting.
	if free := store.peerBudget.free.Load(); free != peerBudgetBytes {
		t.Errorf("%d bytes of the budget were not repaid", peerBudgetBytes-free)
	}
}

func TestQueuesShareABudget(t *testing.T) {
	w := newCluster(t).start("a-gateway-1").Net
	var shared budget
	shared.free.Store(ownQueueBytes + 100)
	large, small := frame{encoded: make([]byte, 2*ownQueueBytes)}, frame{kind: framePing}
	first, second := queue{net: w, budget: &shared}, queue{net: w, budget: &shared}
	if !first.add(large) || second.add(large) || !second.add(small) {
		t.Fatal("want room for one large frame in all, and for a small one in each queue")
	}
	if first.discard(); !second.add(large) {
		t.Error("the budget was not repaid")
	}
	if first.add(frame{encoded: make([]byte, MaxGatewayBytes+1)}) || count(w.stats.dropped[dropTooLarge]) != 1 {
		t.Error("an oversize message was not dropped and counted")
	}
}

func TestCloseWritesWhatWaits(t *testing.T) {
	c := newCluster(t)
	c.tune = func(t *tuning) { t.coalesce = time.Hour }
	store := c.start("a-store-1")
	gateway := c.start("a-gateway-1")
	gateway.Send(store.addr, &msg.Request{ID: 1})
	from := store.next().from
	eventually(t, "the first write to end", func() bool {
		link := gateway.conn(store.addr.Node, msg.LaneMain)
		if link == nil { // A connection takes what waited for it before it becomes current.
			return false
		}
		link.mu.Lock()
		defer link.mu.Unlock()
		return !link.busy
	})
	gateway.Send(store.addr, &msg.Request{ID: 2})
	gateway.halt()
	store.expect(from, &msg.Request{ID: 2})
	gateway.Send(store.addr, &msg.Request{ID: 3}) // Dropped, and starts no goroutine.
}

// update runs Init again, keeping the ports that the test was given.
func (c *cluster) update(stores int, changes config.Changes, running ...*endpoint) {
	cfg, err := config.Init(configtest.Spec(stores, 1), c.cfg.KeyDir, changes)
	must(c.t, err)
	for i, n := range cfg.Nodes {
		if _, known := c.cfg.Named(n.Name); !known {
			cfg.Nodes[i].Address = configtest.FreeAddress(c.t)
		}
	}
	c.cfg = cfg
	must(c.t, cfg.Save(c.path))
	for _, e := range running {
		must(c.t, e.node.Reload())
	}
}

func TestNewCertificatesAndStoresDropNothing(t *testing.T) {
	c := newCluster(t)
	a := c.start("a-store-1")
	gateway := c.start("a-gateway-1")
	gateway.Send(a.addr, &msg.Request{})
	guest := a.next().from
	for _, step := range []config.Changes{{NewCA: true}, {RenewCerts: true}, {RetireCA: true}} {
		c.update(1, step, a, gateway)
		if step.RenewCerts {
			awaitRenewal(t, a.guest(guest.Node), gateway.conn(a.addr.Node, msg.LaneMain))
		}
		gateway.Send(a.addr, &msg.Request{})
		a.expect(guest, &msg.Request{}) // The same guest, so the same connection.
	}

	c.update(2, config.Changes{}, a, gateway)
	added := c.start("a-store-2") // It trusts only the new CA.
	eventually(t, "links to the added store", func() bool { return gateway.Connected(added.addr.Node) && a.Connected(added.addr.Node) })

	c.update(1, config.Changes{RemoveStores: []string{"a-store-2", "b-store-2", "c-store-2", "d-store-2", "e-store-2"}}, a, gateway)
	eventually(t, "the removed store to be refused", func() bool {
		return !added.Connected(a.addr.Node) && count(a.stats.failures.refused.count) > 0
	})
}

// The holder of the stolen key never reloads its files. It dials in the first two
// cases, and answers in the last.
func TestARevokedCertificateLosesItsConnections(t *testing.T) {
	for _, name := range []string{"a-gateway-1", "e-store-1", "a-controller"} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			honest, bystander := c.start("b-store-1"), c.start("c-store-1")
			bystander.connect(honest, msg.LaneMain)
			kept := honest.conn(bystander.addr.Node, msg.LaneMain)

			thief := c.machine().start(name)
			thief.connect(honest, msg.LaneMain)

			c.update(1, config.Changes{Revoke: []string{name}}, honest, bystander)
			eventually(t, "the thief to be cut off and then refused", func() bool {
				thief.sendFrame(honest.addr.Node, msg.LaneMain, frame{kind: framePing})
				return !thief.Connected(honest.addr.Node) && count(honest.stats.failures.refused.count) > 0
			})
			if honest.conn(bystander.addr.Node, msg.LaneMain) != kept {
				t.Error("a bystander lost its connection")
			}

			thief.halt()
			c.start(name).connect(honest, msg.LaneMain)
		})
	}
}

func (w *Net) sendSpaced(to msg.Addr, m msg.Message, gap time.Duration) {
	out := w.NewSendBuffer()
	out.Send(to, msg.LaneMain, m, gap)
	out.Commit()
}
