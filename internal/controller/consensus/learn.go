package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Learning commits. In plain Raft a follower hears of a commit three hops after
// the proposal: the entry, the acks, and the leader's word. Here every member
// sends its status as soon as it has saved entries, so each can count the copies itself.
//
// It counts as the leader would: only logs that ended in the present term while
// their member was in that term. Such logs are prefixes of the leader's.
//
// The boot rule covers this count as it does the leader's. Suppose that one of a
// quorum has since booted again. One of the other two answered its hello, and
// drew a new token. A leader knows one token of each peer for its whole term, so
// the answerer took none of that term's entries afterwards. It had the entry when
// it answered, and the booting member has copied it back.
//
// The library is told by a heartbeat in the leader's name, which has three effects:
//   - The commit index rises to an entry of the present term that a quorum has saved in
//     that term. That is Raft's own rule, and it does not depend on who counts.
//   - The library's election timer starts again. A follower's is never ticked, and this
//     package's own is not touched, so a dead leader is given up no later.
//   - An answer goes to the leader. It names no read, so it confirms none, and says
//     only what is true: this member is alive and in the leader's term.

// maybeLearn commits what the status messages show to be on a quorum's disks.
func (n *Node) maybeLearn() {
	s, own := n.raft.BasicStatus(), n.log.last()
	term := s.GetTerm()
	if s.RaftState != raft.StateFollower || s.Lead == raft.None || own.term != term || own.index <= s.GetCommit() {
		return
	}
	var held []uint64
	if n.log.durable.term == term {
		held = append(held, n.log.durable.index)
	}
	for id := range n.others {
		if b := &n.peers[id].status; b.term == term && b.last.term == term {
			held = append(held, min(b.last.index, own.index))
		}
	}
	if len(held) < quorum {
		return
	}
	slices.Sort(held)
	if index := held[len(held)-quorum]; index > s.GetCommit() {
		_ = n.raft.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &s.Lead, Term: &term, Commit: &index})
	}
}
