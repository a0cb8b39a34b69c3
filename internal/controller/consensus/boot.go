package consensus

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// The boot rule. Raft assumes that a member remembers its votes and acks, and a member
// cannot tell that its disk is old. So a history (history.go) lives only in the memory of the
// members that run in it, and one that boots joins it as if it had no disk:
//
//  1. Every packet bears its sender's token, a random number kept in memory.
//  2. A member that sees a peer's token change rebuilds its Raft state, which
//     forgets all the votes and acks that it has counted.
//  3. A Raft message also names the receiver's token, and is void for any other.
//  4. A booting member takes no part, and says hello to its peers.
//  5. Before its first answer to a boot, a peer draws a new token. It answers
//     with its whole log.
//  6. Once three have answered that they run in one history, the member adopts the most
//     advanced of their logs, and a term above all of theirs.
//
// Take a quorum that includes something which the member said in an earlier life. One
// of its other two members answered the hello. If that one had already given its
// part, the member has now copied a term and a log that cover it. If it gives its
// part later, the part bears a new token, and the count starts again. This needs
// no clock, and reads no disk.
//
// When no three run in one history, found.go begins another.

const helloEvery = 100 * time.Millisecond

// boot is the state of steps 4 to 6.
type boot struct {
	nonce     uint64
	nextHello time.Duration
	// answers has each peer's latest.
	answers [cell.Sites + 1]*answer
	// enoughSince is since when there have been enough founders, if enough says so.
	enough      bool
	enoughSince time.Duration
}

// answer is a member's reply to a hello.
type answer struct {
	image   image
	running bool
	// phase names the sender's present boot, or its running since.
	phase uint64
}

// canFound reports whether the sender is in a boot that an offer can name.
func (a *answer) canFound() bool { return !a.running && a.phase != 0 }

func (n *Node) phase() uint64 {
	if n.raft == nil {
		return n.boot.nonce
	}
	return ^n.boot.nonce
}

// noteToken is step 2.
func (n *Node) noteToken(now time.Duration, from cell.NodeID, token uint64) {
	if n.peers[from].token == token {
		return
	}
	n.peers[from].token = token
	if n.raft != nil {
		n.rebuild(now)
	}
}

// maybeSayHello is step 4. A hello names the answer that is held, so a log is sent again only when its member's phase changes.
func (n *Node) maybeSayHello(now time.Duration) {
	if now < n.boot.nextHello {
		return
	}
	n.boot.nextHello = now + helloEvery
	for id := range n.others {
		hello := &packet{kind: kindHello, nonce: n.boot.nonce}
		if a := n.boot.answers[id]; a != nil {
			hello.held = a.phase
		}
		n.send(id, hello)
	}
}

// answerHello is step 5. A member that is booting draws a token too: it may yet
// join on answers that it already has.
func (n *Node) answerHello(now time.Duration, from cell.NodeID, hello *packet) {
	if p := &n.peers[from]; p.nonce != hello.nonce {
		// The peer's new life may have another clock, and takes no part yet.
		*p = peer{token: p.token, nonce: hello.nonce, trip: p.trip}
		n.token = n.cfg.Rand.Uint64()
		n.watch.nextStatus = 0
		if n.raft != nil {
			// Entries that await a Flush would be in a status, and not in the answer.
			n.rebuild(now)
		}
	}
	n.peers[from].outsideUntil = now + silence
	if hello.held != n.phase() {
		n.send(from, &packet{kind: kindAnswer, nonce: hello.nonce, answer: answer{n.log.image(), n.raft != nil, n.phase()}})
	}
}

func (n *Node) takeAnswer(now time.Duration, from cell.NodeID, p *packet) {
	if n.raft == nil && p.nonce == n.boot.nonce {
		n.boot.answers[from] = &p.answer
		n.maybeJoin(now, p.answer.image.lineage.history())
	}
}

// maybeJoin is step 6.
func (n *Node) maybeJoin(now time.Duration, history uint64) {
	var logs []*image
	for _, a := range n.boot.answers {
		if a != nil && a.running && a.image.lineage.history() == history {
			logs = append(logs, &a.image)
		}
	}
	if len(logs) < quorum {
		return
	}
	best := *logs[0]
	for _, im := range logs {
		if best.last().less(im.last()) {
			best = *im
		}
	}
	best.term, best.vote = nextTerm(logs), 0
	n.start(now, best)
}

// nextTerm returns a term in which none of the logs' members has voted.
func nextTerm(logs []*image) (term uint64) {
	for _, im := range logs {
		term = max(term, im.term)
	}
	return term + 1
}

// start ends the boot. The member runs in the log's history from now on.
func (n *Node) start(now time.Duration, log image) {
	n.boot, n.watch.strandedSince = boot{nonce: n.boot.nonce}, now
	for id := range n.others {
		if p := &n.peers[id]; p.history != log.lineage.history() {
			p.alive, p.status = false, status{}
		}
	}
	if err := n.log.replace(log); err != nil {
		n.failed = fmt.Errorf("save the adopted Raft log: %w", err)
		return
	}
	n.failed = n.restore(log.snapshot.proto())
	if n.failed == nil {
		n.rebuild(now)
	}
}
