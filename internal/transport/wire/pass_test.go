package wire

import (
	"crypto/tls"
	"io"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestOnlyAProvedPeerGoesBeforeTheGateways(t *testing.T) {
	c, foreign := newCluster(t), newCluster(t)
	store, _, _ := c.startInLine()
	inLine := func(n int64) {
		t.Helper()
		eventually(t, "the line to grow", func() bool { return store.guestLimiter.waiting.Load() == n })
	}
	inLine(1)
	passOf := func(c *cluster, from, to string) []string {
		self, _ := c.cfg.Named(from)
		acceptor, _ := c.cfg.Named(to)
		credentials, err := c.cfg.Credentials(self)
		must(t, err)
		pass, err := writePass(credentials, c.cfg.Identity(acceptor))
		must(t, err)
		return pass
	}
	for i, pass := range [][]string{
		nil, {"a.b"}, passOf(foreign, "b-store-1", "a-store-1"), passOf(c, "b-store-1", "c-store-1"), passOf(c, "b-gateway-1", "a-store-1"),
	} {
		stranger := tls.Client(connectTo(t, store), &tls.Config{InsecureSkipVerify: true, ServerName: string(cell.RoleStore), NextProtos: pass})
		go func() { _ = stranger.Handshake() }()
		inLine(int64(i) + 2)
	}
	c.start("b-store-1").connect(store, msg.LaneMain)
}

func TestStrangersDoNotCountAsACrowd(t *testing.T) {
	c := newCluster(t)
	store := c.start("a-store-1")
	_, _ = io.Copy(io.Discard, c.client(t, store, "", cell.RoleGateway))
	if n := store.Handshakes(); n != 0 {
		t.Errorf("%d handshakes were counted", n)
	}
}
