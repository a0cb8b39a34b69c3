package wire

import (
	"encoding/binary"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A node pays for the packets that it receives, and a large or idle sender has no reason of its own to send
// fewer. So a node that reads a link only once in a round says so, and its peer writes about as seldom.
// This is for the links that carry requests between machines. Stores space their own, by kind of message.

// maxRound bounds the wait that a peer can ask for.
const maxRound = 25 * time.Millisecond

// ownRound is how long this node's own rounds are, or zero if it has none.
func (w *Net) ownRound() time.Duration {
	if w.pump == nil {
		return 0
	}
	return w.pump.round()
}

// appendRound adds the node's round to what is about to be written, if the peer has not been told it.
// Only a flush calls it.
func (c *conn) appendRound(frames []byte) []byte {
	self := c.net.node.Self
	if c.polled == nil || self.HostRouter || self.Role == cell.RoleStore && c.peer.Role() == cell.RoleStore {
		return frames
	}
	round := c.net.ownRound().Round(time.Millisecond)
	if round == c.toldRound {
		return frames
	}
	c.toldRound = round
	frames, _ = frame{kind: frameRound, encoded: binary.AppendUvarint(nil, uint64(round.Milliseconds()))}.appendTo(frames, binary.MaxVarintLen64)
	return frames
}

// hearRound takes a frameRound's body. A malformed one reads as zero.
func (c *conn) hearRound(body []byte) {
	ms, _ := binary.Uvarint(body)
	c.peerRound.Store(int64(time.Duration(min(ms, uint64(maxRound.Milliseconds()))) * time.Millisecond))
}

// spacing is the least time between two writes. The node's own rounds add the rest of the peer's.
func (c *conn) spacing() time.Duration {
	peer := time.Duration(c.peerRound.Load())
	if peer == 0 {
		return 0
	}
	return max(peer-c.net.ownRound(), 0)
}
