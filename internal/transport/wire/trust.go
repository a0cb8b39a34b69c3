package wire

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// DrainTime is how long a gateway or a router that has left the configuration keeps its connections.
// It covers a drain and the last requests. One that was revoked by name gets none.
const DrainTime = 30 * time.Second

// trust keeps a connection in step with what is revoked and renewed after its handshake.
type trust struct {
	// renewed is a later certificate whose key the peer has proved that it holds.
	renewed atomic.Pointer[x509.Certificate]
	// admitted is how the peer was last found to be let in.
	admitted atomic.Pointer[admission]

	// Once the connection is shared, only Net.maintain touches these.
	// shown is the last certificate of this node's that the peer has seen.
	shown     *x509.Certificate
	told      *config.Roster
	toldList  *config.RevocationList
	toldForks *[]*config.Roster
	// drainedTicks counts those since the peer left the configuration.
	drainedTicks int
}

// admission is a configuration that has let a peer in.
type admission struct {
	by  *config.Cluster
	tag cell.RosterTag
}

func (t *trust) admit(by *config.Cluster) {
	if was := t.admitted.Load(); was == nil || was.by != by {
		t.admitted.Store(&admission{by, by.Tag()})
	}
}

// limit has a request that is to be passed on name no better roster than the one that let its sender in. That one may
// be old, and the sender a thief whose key has since been revoked. It reports whether the request has changed.
func (a *admission) limit(r *msg.Request) bool {
	if r.Roster == a.tag || a.by.Supersedes(r.Roster) {
		return false
	}
	r.Roster = a.tag
	return true
}

// rosterFrames returns the node's roster and its revocation list, if the peer has not had them, and notes them as told.
// They pass between members and stores, and down to guests, but never up from a guest. A router adds the forks that it has met.
func (c *conn) rosterFrames(toGuest bool) (frames []frame) {
	n := c.net.node
	if c.lane != msg.LaneMain || !toGuest && !n.Self.Role.KeepsData() {
		return nil
	}
	// The list is read first, since a roster that arrives meanwhile takes its place.
	list, roster := n.RevocationList(), n.Roster()
	if roster != c.trust.told {
		frames = append(frames, frame{kind: frameRoster, encoded: roster.Bytes(), background: true})
	}
	if list != nil && list != c.trust.toldList {
		frames = append(frames, frame{kind: frameRevocations, encoded: list.Bytes(), background: true})
	}
	c.trust.told, c.trust.toldList = roster, list
	if forks := n.Forks(); !n.Self.Role.KeepsData() && forks != c.trust.toldForks {
		for _, fork := range *forks {
			frames = append(frames, frame{kind: frameRoster, encoded: fork.Bytes(), background: true})
		}
		c.trust.toldForks = forks
	}
	return frames
}

// hearRoster gives the node a roster, or a revocation list, unless it is from a guest.
func (c *conn) hearRoster(learn func([]byte) error, encoded []byte) {
	if c.link == nil {
		return
	}
	if err := learn(encoded); err != nil {
		c.net.stats.rosterIgnored(c.link.peer, err)
	}
}

// renewal is the body of a frameRenewal. It lets a connection outlive the certificate of its
// handshake, so retiring a CA or revoking a key cuts off only those who lack the new one.
type renewal struct{ certificate, signature []byte }

func (r *renewal) code(c *codec.Coder) {
	codec.Bytes(c, &r.certificate)
	codec.Bytes(c, &r.signature)
}

// renewalText is what a renewal signs. It is drawn from the connection's keys, so it is of no use on another.
func (c *conn) renewalText() ([]byte, error) {
	const label, size = "EXPORTER-cellgate-renewal", 32
	state := c.tls.ConnectionState()
	text, err := state.ExportKeyingMaterial(label, nil, size)
	return append([]byte(label), text...), err
}

func (c *conn) showRenewal(own pki.Pair) error {
	text, err := c.renewalText()
	if err != nil {
		return err
	}
	signature, err := own.Sign(text)
	body := codec.WireWriter(nil)
	(&renewal{own.Cert.Raw, signature}).code(&body)
	if err == nil && c.send(frame{kind: frameRenewal, encoded: body.Buffer(), background: true}) {
		c.trust.shown = own.Cert
	}
	return err
}

// hearRenewal leaves the check of the chain until the certificate is needed, as its CA may reach this node later.
func (c *conn) hearRenewal(encoded []byte) error {
	var r renewal
	body := codec.WireReader(bytes.Clone(encoded))
	r.code(&body)
	certificate, err1 := x509.ParseCertificate(r.certificate)
	text, err2 := c.renewalText()
	if body.Done() != nil || err1 != nil || err2 != nil || !pki.Signed(certificate, text, r.signature) {
		return fmt.Errorf("%w: a renewal that proves nothing", errProtocol)
	}
	c.trust.renewed.Store(certificate)
	return nil
}

// checkTrust tells the peer what has changed, and returns an error if it is no longer let in.
// Ticks is the time since the last call.
func (c *conn) checkTrust(cfg *config.Cluster, credentials *pki.Credentials, ticks int) error {
	if err := c.barred(); err != nil {
		return err
	}
	if own := credentials.Own(); !own.Cert.Equal(c.trust.shown) {
		if err := c.showRenewal(own); err != nil {
			return err
		}
	}
	for _, f := range c.rosterFrames(c.link == nil) {
		if !c.send(f) {
			c.trust.told, c.trust.toldList, c.trust.toldForks = nil, nil, nil
		}
	}
	refusal := credentials.Recheck(c.certificate)
	if refusal == nil {
		return nil
	}
	if renewed := c.trust.renewed.Swap(nil); renewed != nil {
		if id, err := credentials.Verify([]*x509.Certificate{renewed}); err == nil && id == pki.IdentityOf(c.certificate) {
			c.certificate = renewed
			return nil
		}
	}
	c.trust.drainedTicks += ticks
	if cfg.Drains(c.certificate) && c.trust.drainedTicks <= c.net.tuning.drainTicks {
		return nil
	}
	return refusal
}

// sweep closes the connections of those who are no longer let in.
func (w *Net) sweep(conns []*conn, ticks int) {
	cfg, credentials := w.node.Trust()
	for _, c := range conns {
		if err := c.checkTrust(cfg, credentials, ticks); err != nil {
			_ = c.close(err)
		} else {
			c.trust.admit(cfg)
		}
	}
}
