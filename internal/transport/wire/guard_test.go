package wire

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// connectTo opens a bare connection to a node of the test.
func connectTo(t *testing.T, to *endpoint) net.Conn {
	t.Helper()
	tcp, err := net.Dial("tcp", to.node.Self.Address)
	must(t, err)
	t.Cleanup(func() { _ = tcp.Close() })
	must(t, tcp.SetDeadline(time.Now().Add(patience)))
	return tcp
}

// client connects with a node's certificate, or with none if the name is empty.
func (c *cluster) client(t *testing.T, to *endpoint, name string, claim cell.Role) *tls.Conn {
	t.Helper()
	settings := &tls.Config{InsecureSkipVerify: true, ServerName: string(claim)} // The server is the test's own.
	if self, ok := c.cfg.Named(name); ok {
		credentials, err := c.cfg.Credentials(self)
		must(t, err)
		settings.Certificates = []tls.Certificate{*credentials.Certificate}
	}
	return tls.Client(connectTo(t, to), settings)
}

func expectClosed(t *testing.T, c net.Conn, by *endpoint) {
	t.Helper()
	if _, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection stayed open")
	}
	if len(by.inbox) > 0 {
		t.Errorf("the handler was given %+v", <-by.inbox)
	}
}

func encodeFrame(f frame) []byte {
	buf, _ := f.appendTo(nil, lengthMask)
	return buf
}

func TestHandshakeRefusals(t *testing.T) {
	c, foreign := newCluster(t), newCluster(t)
	store := c.start("a-store-1")
	good := hello{version: msg.Version, cluster: c.cfg.ID, lane: msg.LaneMain}
	for name, tc := range map[string]struct {
		cluster *cluster
		node    string
		claim   cell.Role
		hello   hello
	}{
		"no certificate":         {c, "", cell.RoleGateway, good},
		"another cluster's CA":   {foreign, "a-gateway-1", cell.RoleGateway, good},
		"a gateway as a store":   {c, "a-gateway-1", cell.RoleStore, good},
		"another version":        {c, "a-gateway-1", cell.RoleGateway, hello{version: msg.Version + 1, cluster: c.cfg.ID, lane: msg.LaneMain}},
		"another cluster's name": {c, "a-gateway-1", cell.RoleGateway, hello{version: msg.Version, cluster: foreign.cfg.ID, lane: msg.LaneMain}},
		"an unknown lane":        {c, "b-store-1", cell.RoleStore, hello{version: msg.Version, cluster: c.cfg.ID, lane: msg.Lanes}},
	} {
		t.Run(name, func(t *testing.T) {
			client := tc.cluster.client(t, store, tc.node, tc.claim)
			_ = tc.hello.write(client) // The refusal may come first.
			_, _ = client.Write(encodeFrame(frame{message: &msg.Subscribe{}}))
			expectClosed(t, client, store)
		})
	}
}

func TestDiallerChecksWhoAnswers(t *testing.T) {
	c := newCluster(t)
	b := c.start("b-store-1")
	c.edit("b-store-1", func(n *config.Node) { n.Address = strings.Replace(n.Address, "127.0.0.1", "localhost", 1) })
	c.edit("a-store-1", func(n *config.Node) { n.Address = b.node.Self.Address })
	gateway := c.start("a-gateway-1")
	_, err := gateway.dial(gateway.peers.Load().byID[cell.FirstStore], msg.LaneMain)
	if err == nil || !strings.Contains(err.Error(), `is store "b-store-1"`) {
		t.Errorf("dialling a-store-1 at the address of b-store-1 gave %v", err)
	}
}

func TestWhatALaterReleaseAddsIsSkipped(t *testing.T) {
	c := newCluster(t)
	store := c.start("a-store-1")
	client := c.client(t, store, "a-gateway-1", cell.RoleGateway)
	must(t, hello{version: msg.Version, cluster: c.cfg.ID, lane: msg.LaneMain}.write(client))
	for _, f := range []frame{
		{kind: 200, encoded: []byte("a new frame")},
		{encoded: []byte("\xf0a new message")},
		{kind: frameRelay, node: cell.FirstStore + 2, encoded: []byte("\xf0a new message")},
		{encoded: append(msg.Encode(nil, &msg.Request{ID: 7}), "a new field"...)},
	} {
		_, err := client.Write(encodeFrame(f))
		must(t, err)
	}
	eventually(t, "the request to arrive", func() bool { return len(store.inbox) == 1 })
	if skipped, relayed := count(store.stats.skipped), count(store.stats.relayed); skipped != 3 || relayed != 0 {
		t.Errorf("%v were skipped, and %v relayed", skipped, relayed)
	}
}

func TestViolationsCloseTheConnection(t *testing.T) {
	c := newCluster(t)
	store, member := c.start("a-store-1"), c.start("a-controller")
	const other = cell.FirstStore + 2
	for name, tc := range map[string]struct {
		from  string
		to    *endpoint
		frame frame
	}{
		"a gateway appends":                {"a-gateway-1", store, frame{message: &msg.Append{}}},
		"a gateway gives records":          {"a-gateway-1", store, frame{message: &msg.Records{}}},
		"a gateway beats":                  {"a-gateway-1", member, frame{message: &msg.Beat{}}},
		"a gateway appends by relay":       {"a-gateway-1", store, frame{kind: frameRelay, node: other, message: &msg.Append{}}},
		"a gateway names a store":          {"a-gateway-1", store, frame{kind: frameRelayed, node: other, message: &msg.Append{}}},
		"a gateway relays to a gateway":    {"a-gateway-1", store, frame{kind: frameRelay, node: cell.FirstGuest, message: &msg.Request{}}},
		"a gateway relays by a member":     {"a-gateway-1", member, frame{kind: frameRelay, node: other, message: &msg.Request{}}},
		"a gateway's message is too large": {"a-gateway-1", store, frame{message: &msg.Request{Body: make([]byte, MaxGatewayBytes)}}},
		"a store votes":                    {"b-store-1", member, frame{message: &msg.Consensus{}}},
		"a store names a member":           {"b-store-1", store, frame{kind: frameRelayed, node: 1, message: &msg.Records{}}},
		"a relayed gateway appends":        {"b-store-1", store, frame{kind: frameRelayed, node: cell.FirstGuest, message: &msg.Append{}}},
		"a malformed message":              {"b-store-1", store, frame{encoded: append(msg.Encode(nil, &msg.Ack{})[:1], 0xff)}},
		"a second hello":                   {"b-store-1", store, frame{kind: frameHello}},
	} {
		t.Run(name, func(t *testing.T) {
			self, _ := c.cfg.Named(tc.from)
			client, before := c.client(t, tc.to, tc.from, self.Role), count(tc.to.stats.failures.violation.count)
			must(t, hello{version: msg.Version, cluster: c.cfg.ID, lane: msg.LaneMain}.write(client))
			_, err := readHello(client, c.cfg.ID)
			must(t, err)
			_, _ = client.Write(encodeFrame(tc.frame)) // The refusal may come before the end.
			expectClosed(t, client, tc.to)
			eventually(t, "the violation to be counted", func() bool { return count(tc.to.stats.failures.violation.count) == before+1 })
		})
	}
}

func TestStrangersAreTurnedAway(t *testing.T) {
	c := newCluster(t)
	store := c.start("a-store-1")
	c.tune = func(t *tuning) { t.acceptTimeout = 50 * time.Millisecond }
	impatient := c.start("a-controller")
	expectClosed(t, connectTo(t, impatient), impatient)

	chatty := connectTo(t, store)
	_, _ = chatty.Write(bytes.Repeat([]byte("GET / HTTP/1.1\r\n"), 100))
	expectClosed(t, chatty, store)

	// One that says nothing stands in nobody's way.
	connectTo(t, store)
	c.start("a-gateway-1").Send(store.addr, &msg.Request{})
	store.next()
}

type closeFlag struct {
	net.Conn
	closed bool
}

func (c *closeFlag) Close() error {
	c.closed = true
	return nil
}

func TestFullAcceptQueueClosesItsOldest(t *testing.T) {
	var l acceptQueue
	conns := make([]closeFlag, acceptQueueSize+2)
	l.enter(&conns[0])()
	for i := range conns[1:] {
		l.enter(&conns[i+1])
	}
	for i, c := range conns {
		if c.closed != (i == 1) {
			t.Errorf("connection %d: closed is %v", i, c.closed)
		}
	}
}
