package wire

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// receiver is the reading side of a connection, and the one place where what a
// peer sends is checked against its role.
type receiver struct {
	conn   *conn
	frames frameReader
	// batch holds messages of one sender, not yet handled.
	batch []msg.Message
	from  msg.Addr
	packer
	// claimed says that a Pump has handed out its Job, which is not yet done.
	claimed atomic.Bool
}

func newReceiver(c *conn) *receiver {
	return &receiver{conn: c, frames: frameReader{source: c.tls, maxBody: maxMessageBytes(c.peer.Role()), lends: c.net.label != nil}}
}

// run hands messages to the handler until a read fails.
func (r *receiver) run() error {
	c := r.conn
	for {
		frames, err := r.frames.read()
		if err != nil {
			return err
		}
		c.health.heard(callForAnswer(frames))
		c.health.handling.Store(true)
		err = r.receive(frames)
		c.health.handling.Store(false)
		if err != nil {
			return err
		}
	}
}

func (r *receiver) receive(frames []byte) error {
	if err := r.conn.barred(); err != nil {
		return err
	}
	err := r.gather(frames)
	r.deliver() // Not deferred: a handler that has panicked may hold its own lock.
	return err
}

// gather decodes frames into batches, and delivers all but the last.
func (r *receiver) gather(frames []byte) error {
	for len(frames) > 0 {
		var f frame
		whole := frames[:frameSize(frames)]
		f, frames = cutFrame(frames)
		if f.kind != frameMessage && !f.kind.hasNode() {
			if err := r.conn.hearControl(f); err != nil {
				return err
			}
			continue
		}
		from, err := r.sender(f)
		if err != nil {
			return err
		}
		m, toPack, err := r.decode(f.encoded)
		if errors.Is(err, msg.ErrUnknownKind) {
			// Nor is it relayed: this node cannot tell who may send it, or on which lane.
			r.conn.net.stats.skipped.Inc()
			continue
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errProtocol, err)
		}
		if !msg.Allowed(from.Node.Role(), m) {
			return fmt.Errorf("%w: a %s may not send %T", errProtocol, from.Node.Role(), m)
		}
		if f.kind == frameRelay || f.kind == frameOnward {
			r.passOn(from, f, m)
			continue
		}
		if from != r.from {
			r.deliver()
		}
		r.from = from
		if toPack {
			r.pack(m, whole)
		} else {
			r.seal()
			r.batch = append(r.batch, m)
		}
	}
	return nil
}

// hearControl takes a frame that holds no message.
func (c *conn) hearControl(f frame) error {
	switch f.kind {
	case framePing, framePong:
	case frameHello:
		return fmt.Errorf("%w: a second hello", errProtocol)
	case frameRound:
		c.hearRound(f.encoded)
	case frameRoster:
		c.hearRoster(c.net.node.LearnRoster, f.encoded)
	case frameRevocations:
		c.hearRoster(c.net.node.LearnRevocations, f.encoded)
	case frameRenewal:
		return c.hearRenewal(f.encoded)
	case frameIncarnation:
		return c.hearIncarnation(f.encoded)
	default:
		c.net.stats.skipped.Inc()
	}
	return nil
}

// passOn relays a frame. It has been checked, so it cannot cost us the connection onward.
func (r *receiver) passOn(from msg.Addr, f frame, m msg.Message) {
	w, lane := r.conn.net, msg.LaneOf(m)
	if !r.conn.heeded() {
		return
	}
	w.stats.relayed.Inc()
	if request, ok := m.(*msg.Request); ok && r.conn.trust.admitted.Load().limit(request) {
		f.encoded = msg.Encode(nil, request)
	}
	if f.kind == frameRelay && f.other != 0 {
		w.sendFrame(f.other, lane, frame{kind: frameOnward, node: f.node, other: from.Node, encoded: f.encoded})
		return
	}
	w.sendFrame(f.node, lane, frame{kind: frameRelayed, node: from.Node, other: from.Via, encoded: f.encoded, gap: msg.RelayDelay(m)})
}

// sender says whose message a frame holds. A peer never names itself, and only
// a store can name another.
func (r *receiver) sender(f frame) (msg.Addr, error) {
	peer, self := r.conn.peer, r.conn.net.rights()
	storeOrNone := f.other == 0 || f.other.Role() == cell.RoleStore
	switch {
	case f.kind == frameMessage:
		return msg.To(peer), nil
	case f.kind == frameRelay && self == cell.RoleStore && relayable(peer.Role(), f.node.Role()) && storeOrNone:
		return msg.To(peer), nil
	case f.kind == frameOnward && self == cell.RoleStore && peer.Role() == cell.RoleStore && relayable(f.other.Role(), f.node.Role()):
		return msg.Addr{Node: f.other, Via: peer}, nil
	case f.kind == frameRelayed && peer.Role() == cell.RoleStore && relayable(f.node.Role(), self) && storeOrNone:
		return msg.Addr{Node: f.node, Via: peer, Far: f.other}, nil
	}
	return msg.Addr{}, fmt.Errorf("%w: a %s may not send a %s a frame of kind %d for node %d", errProtocol, peer.Role(), self, f.kind, f.node)
}

func (r *receiver) deliver() {
	w := r.conn.net
	if len(r.batch) == 0 {
		return
	}
	if w.reincarnated != nil {
		w.handling.RLock()
		defer w.handling.RUnlock()
	}
	if r.conn.heeded() {
		w.handle(r.from, r.batch)
	}
	r.seal()
	clear(r.batch)
	r.batch = r.batch[:0]
}
