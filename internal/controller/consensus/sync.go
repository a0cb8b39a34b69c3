package consensus

import (
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

// Syncing. A member goes on working while its disk does, so a slow disk never looks like a death. The log in memory
// may therefore be ahead of the disk. Only three things vouch for the disk, and each waits for all the writes before it:
// a vote, an ack, and the position in a status. A member's vote and ack to itself are no exception.

// hungAfter is how long a write may take before its member falls silent, until the write ends. That bounds what waits
// for the disk, and shows operators that the member cannot be counted on. No failover could use it in time anyway.
const hungAfter = 15 * time.Second

// write is a change of the log that the disk has been given, and has not finished.
type write struct {
	// last is where the log ends after it.
	last position
	// promises are the votes and acks that wait for it.
	promises []*pb.Message
}

// syncing reports whether any write is unfinished.
func (l *raftLog) syncing() bool { return len(l.writes) > 0 }

// promise delivers a vote or an ack once all that has been written so far is durable.
func (n *Node) promise(now time.Duration, m *pb.Message) {
	if !n.log.syncing() {
		n.deliver(now, m)
		return
	}
	latest := &n.log.writes[len(n.log.writes)-1]
	latest.promises = append(latest.promises, m)
}

// forgetPromises drops those that wait. They were made for tokens that may have changed.
func (l *raftLog) forgetPromises() {
	for i := range l.writes {
		l.writes[i].promises = nil
	}
}

// deliver takes a message from the library to a peer, or back to the library.
func (n *Node) deliver(now time.Duration, m *pb.Message) {
	if to := cell.NodeID(m.GetTo()); to != n.cfg.ID {
		n.send(to, &packet{kind: kindRaft, raft: m})
		return
	}
	_ = n.raft.Step(m) // It refuses none of its own.
	n.noteLead(now)
}

// hearDisk acts on the writes that have ended.
func (n *Node) hearDisk(now time.Duration) error {
	l := n.log
	pending, err := l.disk.Pending()
	if err != nil {
		return fmt.Errorf("save the Raft log: %w", err)
	}
	invariant.Check(pending <= len(l.writes), "a disk has only the writes that it was given")
	ended, before := l.writes[:len(l.writes)-pending], l.durable
	if pending == 0 || len(ended) > 0 {
		n.syncedAt = now
	}
	for _, w := range ended {
		l.durable = w.last
		for _, m := range w.promises {
			n.deliver(now, m)
		}
	}
	l.writes = slices.Delete(l.writes, 0, len(ended))
	if l.durable != before && n.raft != nil {
		n.sendStatus(now)
		n.maybeLearn()
	}
	return nil
}

// hung reports whether the disk has long finished nothing.
func (n *Node) hung(now time.Duration) bool {
	return n.raft != nil && n.log.syncing() && now-n.syncedAt >= hungAfter
}

// awaitsDisks reports whether this member is in touch with a quorum, but only with the help of some that are syncing.
// A vote or a commit then takes as long as their disks do, and to start it again would only cost another sync.
func (n *Node) awaitsDisks() bool {
	inTouch, idle := 1, 0
	if !n.log.syncing() {
		idle++
	}
	for id := range n.others {
		if p := &n.peers[id]; p.alive && p.status.trips[n.cfg.ID] != 0 {
			inTouch++
			if !p.status.syncing {
				idle++
			}
		}
	}
	return inTouch >= quorum && idle < quorum
}
