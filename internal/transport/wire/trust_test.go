package wire

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// machine returns the cluster on a copy of its present files, which no update reaches.
func (c *cluster) machine() *cluster {
	copied := *c
	copied.path = filepath.Join(c.t.TempDir(), config.FileName)
	must(c.t, os.CopyFS(filepath.Dir(copied.path), os.DirFS(filepath.Dir(c.path))))
	return &copied
}

func (c *cluster) change(spec *config.Spec, changes config.Changes, running ...*endpoint) {
	var err error
	c.cfg, err = config.Init(spec, c.cfg.KeyDir, changes)
	must(c.t, err)
	for _, e := range running {
		must(c.t, e.node.Reload())
	}
}

func TestRevocationsReachNodesThatLackTheFile(t *testing.T) {
	c := newCluster(t)
	c.incarnation = 7
	token, err := c.cfg.Token(config.WalletToken)
	must(t, err)
	passedOver := c.machine()
	member, store := c.start("a-controller"), passedOver.start("a-store-1")
	gateway := passedOver.start("a-gateway-1") // It dials no member, so the store must pass them on.
	gateway.connect(store, msg.LaneMain)
	must(t, member.node.Advance(version.V2))
	wallet := []config.TokenKind{config.WalletToken}
	c.update(1, config.Changes{RotateTokens: wallet, RetireTokens: wallet}, member)
	refuses := func(e *endpoint) bool { return !e.node.Config().Accepts(config.WalletToken, []byte(token)) }
	eventually(t, "the gateway to refuse the token", func() bool { return refuses(gateway) })

	late := passedOver.start("b-gateway-1")
	late.Send(store.addr, &msg.Request{})
	store.Send(store.next().from, &msg.Reply{})
	late.next()
	if !refuses(late) {
		t.Error("a gateway that started on the old file got a message before the revocations")
	}
}

func TestARevocationReachesAGatewayBeforeTheUpgradeIsFinalized(t *testing.T) {
	for _, signed := range []string{"roster", "revocation list"} {
		c := newCluster(t)
		if signed == "revocation list" {
			configtest.SignOnlyList(t, c.cfg.KeyDir)
		}
		token, err := c.cfg.Token(config.WalletToken)
		must(t, err)
		passedOver, wallet := c.machine(), []config.TokenKind{config.WalletToken}
		takes := func(e *endpoint) bool { return e.node.Config().Accepts(config.WalletToken, []byte(token)) }
		store, running := c.start("a-store-1"), passedOver.start("b-gateway-1")
		running.connect(store, msg.LaneMain)
		c.update(1, config.Changes{RotateTokens: wallet, RetireTokens: wallet}, store)
		eventually(t, "a running gateway to get the "+signed, func() bool { return !takes(running) })

		gateway := passedOver.start("a-gateway-1")
		gateway.Send(store.addr, &msg.Request{})
		store.Send(store.next().from, &msg.Reply{})
		gateway.next()
		if takes(gateway) {
			t.Errorf("with a signed %s, a gateway on the old file takes the token that was withdrawn", signed)
		}
	}
}

func TestARouterOnAForkPassesOnWhatTheClusterWithdraws(t *testing.T) {
	c, spec := &cluster{t: t}, configtest.Spec(1, 1)
	spec.Sites[0].Routers = []config.Host{{Host: "127.0.0.1"}}
	c.cfg, c.path = configtest.From(t, spec)
	token, err := c.cfg.Token(config.WalletToken)
	must(t, err)
	strayed, behind := c.machine(), c.machine()
	_, err = config.Init(spec, filepath.Dir(strayed.path), config.Changes{RotateTokens: []config.TokenKind{config.AdminToken}})
	must(t, err)
	store, router, gateway := c.start("a-store-1"), strayed.start("a-router-1"), behind.start("a-gateway-1")
	router.Send(store.addr, &msg.Request{})
	store.next()
	gateway.connect(router, msg.LaneMain)
	wallet := []config.TokenKind{config.WalletToken}
	c.change(spec, config.Changes{RotateTokens: wallet, RetireTokens: wallet}, store)
	eventually(t, "the gateway to refuse the token", func() bool { return !gateway.node.Config().Accepts(config.WalletToken, []byte(token)) })
}

func TestARequestNamesNoBetterRosterThanTheOneThatLetItsSenderIn(t *testing.T) {
	c := newCluster(t)
	rotate := config.Changes{RotateTokens: []config.TokenKind{config.WalletToken}}
	first := c.cfg.Tag()
	c.update(1, rotate)
	second := c.cfg.Tag()
	// All three have missed a revision, which may have revoked the gateway's key.
	home, relay, gateway := c.start("a-store-1"), c.start("b-store-1"), c.start("d-gateway-1")
	for claimed, want := range map[cell.RosterTag]cell.RosterTag{0: 0, first: first, second: second, cell.TagRoster(3, "later"): second, first + 1: second} {
		request := &msg.Request{ID: 1, Roster: claimed}
		gateway.Send(msg.Addr{Node: home.addr.Node, Via: relay.addr.Node}, request)
		got := home.next()
		if relayed := got.message.(*msg.Request).Roster; relayed != want {
			t.Errorf("a store relays %#x as %#x, want %#x", claimed, relayed, want)
		}
		packing := &receiver{conn: &conn{net: &Net{label: func(msg.Message) int { return 0 }}}}
		packing.conn.trust.admit(relay.node.Config())
		packing.pack(request, encodeFrame(frame{encoded: msg.Encode(nil, request)}))
		packing.batch[0].(*Parcel).Open(func(m msg.Message) {
			if routed := m.(*msg.Request).Roster; routed != want {
				t.Errorf("a router passes %#x on as %#x, want %#x", claimed, routed, want)
			}
		})
	}
	c.update(1, rotate, relay)
	eventually(t, "the relay to check its guest by the new revision", func() bool {
		gateway.Send(msg.Addr{Node: home.addr.Node, Via: relay.addr.Node}, &msg.Request{ID: 1, Roster: c.cfg.Tag()})
		return home.next().message.(*msg.Request).Roster == c.cfg.Tag()
	})
}

func TestAStoreThatIsDialledGetsTheRosterBeforeAnyMessage(t *testing.T) {
	c := newCluster(t)
	passedOver := c.machine()
	passedOver.cfg = c.cfg.Clone()
	passedOver.edit("a-controller", func(n *config.Node) { n.Address = "127.0.0.1:9" }) // So the store cannot be the one to dial.
	c.update(1, config.Changes{RotateTokens: []config.TokenKind{config.WalletToken}})
	store, member := passedOver.start("a-store-1"), c.start("a-controller")
	member.Send(store.addr, &msg.Records{})
	store.next()
	if got := store.node.Config().Tag(); got != c.cfg.Tag() {
		t.Errorf("it has revision %d", got.Revision())
	}
}

func TestRetiringACAClosesOnlyTheConnectionsThatRestOnIt(t *testing.T) {
	long.Test(t)
	c := newCluster(t)
	store, renewed := c.start("a-store-1"), c.start("a-gateway-1")
	renewed.Send(store.addr, &msg.Request{})
	kept := store.guest(store.next().from.Node)
	c.update(1, config.Changes{NewCA: true}, store, renewed)
	stale := c.machine().start("b-gateway-1")
	stale.connect(store, msg.LaneMain)
	c.update(1, config.Changes{RenewCerts: true}, store, renewed)
	awaitRenewal(t, kept, renewed.conn(store.addr.Node, msg.LaneMain))
	c.update(1, config.Changes{RetireCA: true}, store, renewed)
	eventually(t, "the old certificate to be cut off", func() bool { return store.Guests() == 1 && count(store.stats.failures.refused.count) > 0 })
	must(t, kept.failed())
}

func awaitRenewal(t *testing.T, ends ...*conn) {
	for _, c := range ends {
		eventually(t, "a renewal", func() bool { return c.trust.renewed.Load() != nil })
	}
}

func TestAGatewayThatHasLeftMayDrainUnlessItIsRevoked(t *testing.T) {
	for _, revoke := range [][]string{nil, {"a-gateway-1"}, {"a.gateways"}} {
		c := newCluster(t)
		c.incarnation, c.tune = 7, func(t *tuning) { t.tick = time.Hour }
		store, gateway := c.start("a-store-1"), c.machine().start("a-gateway-1")
		must(t, store.node.Advance(version.V2))
		gateway.Send(store.addr, &msg.Request{})
		guest := store.next().from
		far, spec := store.guest(guest.Node), configtest.Spec(1, 1)
		spec.Sites[0].Gateways = nil
		c.change(spec, config.Changes{Revoke: revoke}, store)
		if revoke != nil {
			eventually(t, "the connection to close", func() bool { return far.failed() != nil })
			continue
		}
		eventually(t, "the gateway to be told", func() bool { return gateway.node.ReloadFailure() != "" })
		gateway.Send(store.addr, &msg.Request{ID: 2})
		store.expect(guest, &msg.Request{ID: 2})
		store.halt() // The rest is driven by hand.
		cfg, credentials := store.node.Trust()
		must(t, far.checkTrust(cfg, credentials, store.tuning.drainTicks))
		if far.checkTrust(cfg, credentials, 1) == nil {
			t.Error("its time to drain has no end")
		}
	}
}

func TestAChangeOfPortCutsNothingInEitherOrder(t *testing.T) {
	c := newCluster(t)
	behind := c.machine()
	store, early := behind.start("a-store-1"), c.start("a-gateway-1")
	early.connect(store, msg.LaneMain)
	first := early.conn(store.addr.Node, msg.LaneMain)
	address := configtest.FreeAddress(t)
	c.edit("a-store-1", func(n *config.Node) { n.Address = address })
	must(t, early.node.Reload())
	eventually(t, "the new port to be known", func() bool { return (*early.peers.Load().byID[store.addr.Node].addresses.Load())[0] == address })
	must(t, first.failed())
	_ = first.close(net.ErrClosed)
	eventually(t, "a dial to the old port", func() bool {
		now := early.conn(store.addr.Node, msg.LaneMain)
		return now != nil && now != first
	})

	text, err := os.ReadFile(c.path)
	must(t, err)
	must(t, os.WriteFile(behind.path, text, 0o600))
	must(t, store.node.Reload())
	c.start("b-gateway-1").connect(store, msg.LaneMain) // It knows only the new port.
}

func TestARenamedRouterIsReached(t *testing.T) {
	spec := configtest.Spec(1, 1)
	spec.Sites[0].Routers = []config.Host{{Host: "127.0.0.1", Name: "east"}, {Host: "127.0.0.1", Name: "west"}}
	c := &cluster{t: t}
	c.cfg, c.path = configtest.From(t, spec)
	gateway := c.start("a-gateway-1")
	spec.Sites[0].Routers[0].Name = "north"
	c.change(spec, config.Changes{}, gateway)
	gateway.connect(c.start("north"), msg.LaneMain)
}
