package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// hello is the body of each side's first frame. The version comes first, so that
// any later layout can still be told from this one.
type hello struct {
	version  uint32
	cluster  string
	lane     msg.Lane
	greeting incarnation.Greeting
}

const maxHelloBytes = 256 + incarnation.MaxGreetingBytes

func (h *hello) code(c *codec.Coder) {
	codec.Uint(c, &h.version)
	codec.String(c, &h.cluster)
	codec.Uint(c, &h.lane)
	codec.Struct(c, &h.greeting, incarnation.CodeGreeting)
}

// hello returns this end's, and binds the connection to its claim.
func (c *conn) hello() hello {
	own := c.net.node.Greeting()
	c.bind(own.ID)                 // If that fails, the connection is foreign.
	c.told = own.Version.OrFirst() // No other goroutine has the connection yet.
	return hello{msg.Version, c.net.node.Config().ID, c.lane, own}
}

// encode returns the whole frame.
func (h hello) encode() []byte {
	c := codec.WireWriter(nil)
	h.code(&c)
	buf, _ := frame{kind: frameHello, encoded: c.Buffer()}.appendTo(nil, lengthMask)
	return buf
}

func (h hello) write(to io.Writer, then ...frame) error { return writeFrames(to, h.encode(), then) }

// writeFrames writes buf and then some frames, during a handshake.
func writeFrames(to io.Writer, buf []byte, frames []frame) error {
	for _, f := range frames {
		buf, _ = f.appendTo(buf, msg.MaxBytes) // A roster is far smaller.
	}
	_, err := to.Write(buf)
	return err
}

// readHello reads a hello and nothing after it, and checks that we can talk.
func readHello(from io.Reader, cluster string) (hello, error) {
	var h hello
	buf := make([]byte, headerBytes)
	if _, err := io.ReadFull(from, buf); err != nil {
		return h, err
	}
	if frameKind(buf[0]) != frameHello || frameSize(buf) > headerBytes+maxHelloBytes {
		return h, fmt.Errorf("%w: no hello", errProtocol)
	}
	body := make([]byte, frameSize(buf)-headerBytes)
	if _, err := io.ReadFull(from, body); err != nil {
		return h, err
	}
	c := codec.WireReader(body)
	h.code(&c)
	switch {
	case h.version != msg.Version:
		return h, fmt.Errorf("%w: the peer speaks version %d, and this node version %d; such releases cannot run together, so stop every node to upgrade",
			errProtocol, h.version, msg.Version)
	case c.Done() != nil || h.lane >= msg.Lanes:
		return h, fmt.Errorf("%w: a malformed hello", errProtocol)
	case h.cluster != cluster:
		return h, fmt.Errorf("%w: the peer is of cluster %q, and this node of %q", errProtocol, h.cluster, cluster)
	}
	return h, nil
}

// tlsConfig returns the settings for either end of one connection. Peers are
// known by the name in their certificate, never by their address.
func tlsConfig(credentials *pki.Credentials, admit func(pki.Identity) error) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{*credentials.Certificate},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // VerifyConnection checks the chain and the name.
		VerifyConnection: func(state tls.ConnectionState) error {
			identity, err := credentials.Verify(state.PeerCertificates)
			if err != nil {
				return err
			}
			return admit(identity)
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// establish runs a handshake on a new TCP connection, which it closes if that
// fails, takes longer than timeout or outlasts ctx.
func (w *Net) establish(ctx context.Context, tcp net.Conn, timeout time.Duration, handshake func(*conn) error) (*conn, error) {
	c := &conn{net: w, queue: queue{net: w, budget: &w.peerBudget}}
	c.trust.shown = w.node.Credentials().Certificate.Leaf // The handshake shows this one, or a later.
	c.trust.admit(w.node.Config())                        // It checks the peer by this one, or a later, if the peer has dialled.
	stop := context.AfterFunc(ctx, func() { _ = tcp.Close() })
	defer stop()
	var err error
	c.socket, err = newSocket(tcp)
	err = errors.Join(err, tcp.SetDeadline(time.Now().Add(timeout)))
	if err == nil {
		err = handshake(c)
	}
	if err == nil {
		err = tcp.SetDeadline(time.Time{})
	}
	if err != nil {
		_ = tcp.Close() // The handshake's error says more.
		return nil, err
	}
	c.socket.established, c.opened = true, time.Now()
	c.certificate = c.tls.ConnectionState().PeerCertificates[0]
	return c, nil
}

// dial tries a peer's ports, from the newest.
func (w *Net) dial(p *peer, lane msg.Lane) (*conn, error) {
	var errs []error
	for _, address := range *p.addresses.Load() {
		c, err := w.dialAt(p, lane, address)
		if err == nil {
			return c, nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

func (w *Net) dialAt(p *peer, lane msg.Lane, address string) (*conn, error) {
	tcp, err := w.dialer.DialContext(p.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	settings := tlsConfig(w.node.Credentials(), func(got pki.Identity) error {
		if got != p.identity {
			return fmt.Errorf("%s is %v, not %v", address, got, p.identity)
		}
		return nil
	})
	settings.ServerName = string(w.node.Self.Role)
	if !w.isGateway() {
		settings.NextProtos, err = writePass(w.node.Credentials(), p.identity)
		if err != nil {
			return nil, errors.Join(err, tcp.Close())
		}
	}
	c, err := w.establish(p.ctx, tcp, w.tuning.handshakeTimeout, func(c *conn) error {
		c.peer, c.lane, c.senior = p.id, lane, w.node.Self.ID > p.id
		c.tls = tls.Client(c.socket, settings)
		if err := c.hello().write(c.tls); err != nil {
			return err
		}
		theirs, err := readHello(c.tls, p.identity.Cluster)
		if err != nil {
			return err
		}
		if err := c.meet(p.id, theirs.greeting); err != nil {
			return err
		}
		// The roster goes first, so a store that has missed it is given no cell before it can refuse what that withdraws.
		return writeFrames(c.tls, nil, c.rosterFrames(false))
	})
	if err != nil {
		w.dialer.Avoid(tcp.RemoteAddr().String())
	}
	return c, err
}

// identify finds the holder of a certificate that has been verified: a member or
// a store, or else a gateway or a router, which comes as a guest and has no peer.
func (w *Net) identify(id pki.Identity) (*peer, error) {
	if !id.Role.KeepsData() {
		return nil, nil
	}
	if p := w.peers.Load().byIdentity[id]; p != nil {
		return p, nil
	}
	return nil, fmt.Errorf("%v: %w", id, pki.ErrNotListed) // The directory follows a reload a moment later.
}
