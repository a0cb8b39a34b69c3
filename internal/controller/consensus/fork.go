package consensus

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Four members that have all restarted may go on without the fifth. If their disks
// are backups, it holds committed entries that they lack, and the log has forked. Raft
// cannot see that: both branches use the same terms, and the old one may have the later.
//
//  1. A boot that ends without a vouch, unless all five have restarted, starts a new era:
//     its term leaps above any that the fifth can have reached. So once the four have
//     committed an entry, every election and every boot prefers their branch.
//  2. A vouch holds only in its era. The fifth may have missed entries too, and must not
//     vouch for the backups when it returns. Nor does its word count at a boot, if it
//     alone gives one and their disks show that it has missed some.
//  3. A member that has applied an entry which its leader lacks stops. Raft would have it
//     acknowledge that place in the leader's log unseen. Its next boot takes the others' log.

// eraTerms is the number of terms in an era.
const eraTerms = 1 << 20

// ErrForked is why a member stops after step 3.
var ErrForked = errors.New("the other members have gone on from older disks, without entries that this one has applied; start it again to take their log")

func era(term uint64) uint64 { return term / eraTerms }

// leap is step 1. It goes by the log, so members that boot together leap to one era.
func leap(last position) uint64 { return (era(last.term) + 1) * eraTerms }

// vouchedIn returns the highest term in which the boot's answers vouch for the log, or zero if they do not.
func (n *Node) vouchedIn() (term uint64) {
	b := &n.boot
	committed := n.log.hardState().GetCommit()
	for _, im := range b.answers {
		if im != nil {
			committed = max(committed, im.commit)
		}
	}
	if len(b.vouchers) == 1 && b.vouchers[0].last().index < committed {
		return 0
	}
	for _, im := range b.vouchers {
		term = max(term, im.term)
	}
	return term
}

// contradicts reports whether a current leader's message shows another entry in the place of an applied one.
func (n *Node) contradicts(m *pb.Message) bool {
	if m.GetTerm() < n.Status().Term {
		return false
	}
	switch m.GetType() {
	case pb.MsgSnap:
		return n.differsAt(snapshotOf(m.GetSnapshot()).at)
	case pb.MsgApp:
		for _, e := range m.GetEntries() {
			if n.differsAt(position{e.GetTerm(), e.GetIndex()}) {
				return true
			}
		}
		return n.differsAt(position{m.GetLogTerm(), m.GetIndex()})
	}
	return false
}

func (n *Node) differsAt(p position) bool {
	if p.index > n.applied.index {
		return false
	}
	if term, err := n.log.Term(p.index); err == nil {
		return term != p.term
	}
	return p.term > n.applied.term // The entry has been compacted away.
}
