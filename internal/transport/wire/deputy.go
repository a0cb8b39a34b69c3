package wire

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/transport/dial"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

const (
	// deputyPingEvery is how often a Deputy proves a connection, which is otherwise silent until its store dies.
	deputyPingEvery = 5 * time.Second
	// deputyBackoff is the longest pause between its dials once it has spoken.
	deputyBackoff = 100 * time.Millisecond
)

// Briefing is all that a Deputy needs, so that it uses neither its store's folder nor its ports.
type Briefing struct {
	// Own is the store's certificate and key, in PEM, and Trusted the authorities, in DER.
	Own, Trusted []byte
	Peers        []BriefedPeer
}

// BriefedPeer is a member or a store.
type BriefedPeer struct {
	Identity pki.Identity
	Oldest   pki.Generation
	Address  string
	// Hello is the frame with which the store would greet it.
	Hello []byte
}

// Brief returns what a store's Deputy needs at present.
func Brief(n *node.Node) (b Briefing, err error) {
	cfg, credentials := n.Trust()
	for _, ca := range credentials.Trusted {
		b.Trusted = append(b.Trusted, ca.Raw...)
	}
	greeting := n.Greeting()
	greeting.Kinship = incarnation.Kinship{} // It lets folders in, so only the store may state it.
	for _, peer := range cfg.Nodes {
		if peer.Role.KeepsData() && peer.ID != n.Self.ID {
			id, h := cfg.Identity(peer), hello{msg.Version, cfg.ID, deputyLane(peer.Role), greeting}
			b.Peers = append(b.Peers, BriefedPeer{id, credentials.Holders[id], peer.Address, h.encode()})
		}
	}
	b.Own, err = credentials.Own().PEM()
	return b, err
}

// deputyLane is one on which a peer in that role sends a store nothing. A peer writes
// to a lane's newest connection, so on any other the Deputy would take its store's messages.
func deputyLane(peer cell.Role) msg.Lane {
	if peer == cell.RoleController {
		return msg.LaneSpare
	}
	return msg.LaneBeat
}

// Deputy says a store's last word for it, from another process. It keeps its connections open beforehand, since
// a handshake takes about as long as the failover that the word must beat. A connection is no sign of the store's life.
type Deputy struct {
	dialer dial.Dialer
	// spoken is closed once word is set.
	spoken chan struct{}
	word   []byte

	// stop ends the connections of the last briefing.
	stop context.CancelFunc
	// redials has a channel for each of its peers.
	redials []chan struct{}
	wg      sync.WaitGroup
}

// NewDeputy returns one that has no connections until it is briefed. The caller must Close it.
func NewDeputy() *Deputy {
	d := &Deputy{spoken: make(chan struct{}), stop: func() {}}
	d.dialer.Dialer = net.Dialer{Timeout: tuningFor(cell.RoleStore).handshakeTimeout, KeepAlive: -1}
	return d
}

// Take replaces the last briefing, and its connections. It must not overlap Close.
func (d *Deputy) Take(b Briefing) error {
	own, err1 := tls.X509KeyPair(b.Own, b.Own)
	trusted, err2 := x509.ParseCertificates(b.Trusted)
	if err := errors.Join(err1, err2); err != nil {
		return fmt.Errorf("read a briefing: %w", err)
	}
	d.stop()
	var ctx context.Context
	ctx, d.stop = context.WithCancel(context.Background())
	d.redials = nil
	for _, p := range b.Peers {
		redial := make(chan struct{})
		d.redials = append(d.redials, redial)
		credentials := (&pki.Credentials{Certificate: &own}).Trusting(trusted, pki.Holders{p.Identity: p.Oldest})
		settings := tlsConfig(credentials, func(pki.Identity) error { return nil }) // Only that peer is a holder.
		settings.ServerName = string(cell.RoleStore)
		d.wg.Go(func() { d.keepUp(ctx, p, settings, redial) })
	}
	return nil
}

// Redial says that the store still runs, and has each peer that lacks a connection dialled once more. A hello tells of the store's
// incarnation, which an emptied peer would join, so none is sent unasked while the store is paused. It must not overlap Take.
func (d *Deputy) Redial() {
	for _, redial := range d.redials {
		select {
		case redial <- struct{}{}:
		default:
		}
	}
}

// Say sends every peer a message: at once, and again on each new connection until Close. It may be called once.
func (d *Deputy) Say(m msg.Message) {
	d.word, _ = frame{message: m}.appendTo(nil, msg.MaxBytes) // A verdict is far smaller.
	close(d.spoken)
}

// Close ends the connections.
func (d *Deputy) Close() {
	d.stop()
	d.wg.Wait()
}

// keepUp dials a peer again and again. It logs no failure, as the store meets the same ones.
// Its dials have no pass, so they wait behind the stores' own.
func (d *Deputy) keepUp(ctx context.Context, p BriefedPeer, settings *tls.Config, redial <-chan struct{}) {
	for ctx.Err() == nil {
		if conn, err := d.dialer.DialTLS(ctx, "tcp", p.Address, settings); err == nil {
			d.serve(ctx, conn, p.Hello)
		}
		select {
		case <-ctx.Done():
		case <-d.spoken:
			pause(ctx, deputyBackoff)
		case <-redial:
		}
	}
}

// serve returns once it has closed the connection. It does not wait for the peer's hello: a peer that refuses this one hangs up.
func (d *Deputy) serve(ctx context.Context, conn net.Conn, hello []byte) {
	ctx, lost := context.WithCancel(ctx)
	var reading sync.WaitGroup
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	reading.Go(func() {
		defer lost()
		for err := error(nil); err == nil; {
			_ = conn.SetReadDeadline(time.Now().Add(deputyPingEvery + d.dialer.Dialer.Timeout)) // The read fails too.
			_, err = io.CopyN(io.Discard, conn, 1)
		}
	})
	d.write(ctx, conn, hello)
	lost()
	reading.Wait()
}

// write sends the hello, pings and the word, until that fails or ctx ends.
func (d *Deputy) write(ctx context.Context, conn net.Conn, hello []byte) {
	ping, _ := frame{kind: framePing}.appendTo(nil, 0)
	ticker := time.NewTicker(deputyPingEvery)
	defer ticker.Stop()
	for next, spoken := hello, d.spoken; ; {
		if _, err := conn.Write(next); err != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-spoken:
			next, spoken = d.word, nil
		case <-ticker.C:
			next = ping
		}
	}
}
