package wire

import (
	"errors"
	"fmt"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/incarnation"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// This is the one place where a cluster's incarnations are kept apart, so no protocol above need know of them.
// A connection is bound to the first incarnation that either end claims: in its hello, or else in a frame ahead
// of its next message. It carries nothing for a node that is of another, or is superseded. The incarnation's version
// travels in the same way, and a connection carries nothing for a program that does not support it.

var errIncarnation = errors.New("the two are not of one incarnation of the cluster")

// OnReincarnation has f called when a gateway or a router leaves one incarnation for a later one. No
// message of the first is handled after that call, and none of the second before it. Call it before Serve.
func (w *Net) OnReincarnation(f func()) { w.reincarnated = f }

// meet takes a peer's greeting, and returns an error unless the connection may be used.
func (c *conn) meet(peer cell.NodeID, theirs incarnation.Greeting) error {
	w := c.net
	if w.reincarnated != nil {
		w.handling.Lock()
		defer w.handling.Unlock()
	}
	was := w.node.Incarnation()
	if err := w.node.Meet(peer, c.peerName(), theirs); err != nil {
		return err
	}
	own := w.node.Incarnation()
	if own != was && was.ID != incarnation.None {
		w.leave()
	}
	if !own.Agrees(theirs.Claim) || !c.bind(theirs.ID) {
		return fmt.Errorf("%w: the peer is of %v, and this node of %v", errIncarnation, theirs.Claim, was)
	}
	if theirs.Version > version.Newest {
		return fmt.Errorf("the cluster has been finalized at version %d, and this program supports up to %d: upgrade it", theirs.Version, version.Newest)
	}
	c.supports.Store(uint32(theirs.Supports.OrFirst()))
	return c.barred()
}

// barred returns why this node must no longer use the connection, or nil. It is cheap enough for each message.
func (c *conn) barred() error {
	if c.foreign() {
		return errIncarnation
	}
	if supports, own := version.Version(c.supports.Load()), c.net.node.ClusterVersion(); supports < own {
		return &node.OldProgramError{Name: c.peerName(), Supports: supports, Cluster: own}
	}
	return nil
}

func (c *conn) peerName() string {
	return pki.IdentityOf(c.tls.ConnectionState().PeerCertificates[0]).Name
}

// leave drops all that belongs to the incarnation in which the node has taken part so far.
func (w *Net) leave() {
	for _, c := range w.connections(nil) {
		if c.foreign() {
			_ = c.close(errIncarnation)
		}
	}
	if w.reincarnated != nil {
		w.reincarnated()
	}
	for _, p := range w.peers.Load().byID {
		p.dropWaiting()
	}
}

// bind takes an end's claim, and reports false if the connection is of another incarnation.
func (c *conn) bind(id incarnation.ID) bool {
	c.incarnation.CompareAndSwap(uint64(incarnation.None), uint64(id))
	return id == incarnation.None || c.bound() == id
}

func (c *conn) bound() incarnation.ID { return incarnation.ID(c.incarnation.Load()) }

// foreign reports whether this node must no longer use the connection.
func (c *conn) foreign() bool {
	return !c.net.node.Incarnation().Agrees(incarnation.Claim{ID: c.bound()})
}

func (c *conn) heeded() bool { return c.net.node.Incarnation().Heeds(incarnation.Claim{ID: c.bound()}) }

// introduceLocked reports whether messages may be queued. It first greets the peer again, if the node has
// joined an incarnation or reached a later version since it last did.
func (c *conn) introduceLocked() bool {
	if c.barred() != nil {
		return false
	}
	n := c.net.node
	if joined := n.Incarnation().ID != incarnation.None && c.bound() == incarnation.None; !joined && c.told >= n.ClusterVersion() {
		return true
	}
	own, body := n.Greeting(), codec.WireWriter(nil)
	incarnation.CodeGreeting(&body, &own)
	if !c.queue.add(frame{kind: frameIncarnation, encoded: body.Buffer()}) {
		return false
	}
	c.told = own.Version.OrFirst()
	return c.bind(own.ID) && c.barred() == nil
}

func (c *conn) hearIncarnation(encoded []byte) error {
	var theirs incarnation.Greeting
	body := codec.WireReader(encoded)
	incarnation.CodeGreeting(&body, &theirs)
	if body.Done() != nil {
		return fmt.Errorf("%w: a malformed incarnation", errProtocol)
	}
	return c.meet(c.peer, theirs)
}
