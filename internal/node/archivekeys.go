package node

import (
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
)

// A new archive key reaches the machines one by one, and what a node encrypts, others must read. So each store and member
// tells the members which keys it has, the members tell the stores which of those all have, and a node encrypts with the last such.

// keysLife is how long a node's word on its keys stands. It outlasts a restart.
const keysLife = time.Minute

// peerKeys has what other nodes have said of their keys. The zero value is ready for use, by any goroutine.
type peerKeys struct {
	mu    sync.Mutex
	heard map[cell.NodeID]heardKeys
}

type heardKeys struct {
	ids []uint64
	at  time.Time
}

func (p *peerKeys) hear(now time.Time, from cell.NodeID, ids []uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.heard == nil {
		p.heard = map[cell.NodeID]heardKeys{}
	}
	p.heard[from] = heardKeys{ids, now}
}

// shared returns those of a ring's keys that no peer lacks, and whether any peer has spoken.
// It passes over one that names no keys: that runs 068a7675, or has no file that it can read.
func (p *peerKeys) shared(now time.Time, own *keyring.Ring) (ids []uint64, heard bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ids = lastKeys(own)
	for _, peer := range p.heard {
		if len(peer.ids) > 0 && now.Sub(peer.at) < keysLife {
			ids = slices.DeleteFunc(ids, func(id uint64) bool { return !slices.Contains(peer.ids, id) })
		}
	}
	return ids, len(p.heard) > 0
}

func lastKeys(r *keyring.Ring) []uint64 {
	ids := r.IDs()
	return ids[max(0, len(ids)-msg.MaxArchiveKeys):]
}

// HearKeys takes the Health of a store or a member.
func (n *Node) HearKeys(from cell.NodeID, h *msg.Health) {
	n.peerKeys.hear(time.Now(), from, h.ArchiveKeys)
}

// SharedKeys returns the archive keys that this node has, and that none of which it hears lacks.
func (n *Node) SharedKeys() []uint64 {
	own, _ := n.Config().ArchiveKeys() // Whatever uses them reports that.
	ids, _ := n.peerKeys.shared(time.Now(), own)
	return ids
}

// Sharing returns a ring that encrypts with the last of its keys that the other nodes have too, if there is one.
func (n *Node) Sharing(own *keyring.Ring) *keyring.Ring {
	ids, _ := n.peerKeys.shared(time.Now(), own)
	return own.EncryptingWithLastOf(ids)
}

// ArchiveKeys reads those of the present configuration, as Sharing has them. A node that has just started, and has
// more than one, first waits a moment to hear of the others'.
func (n *Node) ArchiveKeys() (*keyring.Ring, error) {
	own, err := n.Config().ArchiveKeys()
	for len(own.IDs()) > 1 && time.Since(n.started) < ReportLife {
		if _, heard := n.peerKeys.shared(time.Now(), own); heard {
			break
		}
		time.Sleep(healthEvery / 20)
	}
	return n.Sharing(own), err
}
