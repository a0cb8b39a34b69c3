package consensus

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// The boot rule. Raft assumes that a member remembers its votes and acks, and a
// member cannot tell that its disk is old. So none trusts its disk alone:
//
//  1. Every packet bears its sender's token, a random number kept in memory.
//  2. A member that sees a peer's token change rebuilds its Raft state, which
//     forgets all the votes and acks that it has counted.
//  3. A Raft message also names the receiver's token, and is void for any other.
//  4. On every boot a member takes no part until three peers answer its hello.
//  5. Before its first answer to a boot, a peer draws a new token. It answers
//     with its whole disk.
//  6. The member adopts the most advanced of the four logs, and a term above
//     all four.
//  7. An empty disk is the fixed snapshot at origin, so a first boot is no
//     special case.
//
// Take a quorum that includes something which the member said and then lost. One
// of its other two members answered the hello. If that one had already given its
// part, the member has now copied a term and a log that cover it. If it gives its
// part later, the part bears a new token, and the count starts again. This needs
// no clock, but it allows only one bad disk at a time.
//
// Five disks that go back together pass that rule, so a log is also vouched for,
// in memory only. The word passes from member to member for as long as one of them
// lives, so a member whose three answers lack it waits a little for the fourth. If
// none has lived, the Machine must make itself safe and call Vouch.

const (
	helloEvery  = 100 * time.Millisecond
	bootAnswers = 3
	// survivorPatience covers a hello and its answer at twice the delay.
	survivorPatience = 300 * time.Millisecond
)

// boot is the state of steps 4 to 6.
type boot struct {
	nonce     uint64
	nextHello time.Duration
	answers   [cell.Sites + 1]*image
	answered  int
	// vouchers has the answers that were vouched for. Without their word, the boot may end at patientUntil.
	vouchers     []*image
	patientUntil time.Duration
}

// Vouch says that the log is safe to act on, even if every disk was an old one.
func (n *Node) Vouch() { n.vouched, n.vouchedAt = true, n.applied }

// AppliedVouched reports whether the vouch covers the Machine too. Until it does, the
// Machine may have applied a backup's entries, and not yet those that made them safe.
func (n *Node) AppliedVouched() bool { return n.vouched && !n.applied.less(n.vouchedAt) }

// maybeInheritVouch takes the word of a peer that has lived alongside this process,
// if this log holds all of that peer's.
func (n *Node) maybeInheritVouch(p *packet) {
	if n.vouched || !p.status.vouched || p.toToken != n.token || era(p.status.term) != era(n.Status().Term) {
		return
	}
	term, err := n.log.Term(p.status.last.index)
	n.vouched, n.vouchedAt = err == nil && term == p.status.last.term, p.status.last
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

// maybeSayHello is step 4.
func (n *Node) maybeSayHello(now time.Duration) {
	if now < n.boot.nextHello {
		return
	}
	n.boot.nextHello = now + helloEvery
	for id := range n.others {
		if n.boot.answers[id] == nil {
			n.send(id, &packet{kind: kindHello, nonce: n.boot.nonce})
		}
	}
}

// answerHello is step 5. A member answers even while it boots itself, or a
// restart of all five would never end.
func (n *Node) answerHello(now time.Duration, from cell.NodeID, nonce uint64) {
	if p := &n.peers[from]; p.nonce != nonce {
		// The peer's new life may have another clock, and takes no part yet.
		*p = peer{token: p.token, nonce: nonce, trip: p.trip}
		n.token = n.cfg.Rand.Uint64()
		n.watch.nextStatus = 0
		if n.raft != nil {
			// Entries that await a Flush would be in a status, and not in the answer.
			n.rebuild(now)
		}
	}
	n.send(from, &packet{kind: kindAnswer, nonce: nonce, image: n.log.image(), vouched: n.vouched})
}

func (n *Node) takeAnswer(now time.Duration, from cell.NodeID, p *packet) {
	b := &n.boot
	if n.raft != nil || p.nonce != b.nonce || b.answers[from] != nil {
		return
	}
	b.answers[from] = &p.image
	b.answered, b.patientUntil = b.answered+1, now+survivorPatience
	if p.vouched {
		b.vouchers = append(b.vouchers, &p.image)
	}
	n.maybeEndBoot(now)
}

func (n *Node) maybeEndBoot(now time.Duration) {
	b := &n.boot
	if b.answered < bootAnswers || b.answered == bootAnswers && n.vouchedIn() == 0 && now < b.patientUntil {
		return
	}
	n.failed = n.adopt()
	if n.failed == nil {
		n.rebuild(now)
	}
}

// adopt is step 6.
func (n *Node) adopt() error {
	best := n.log.image()
	term := best.term
	for _, im := range n.boot.answers {
		if im == nil {
			continue
		}
		term = max(term, im.term)
		if best.last().less(im.last()) {
			best = *im
		}
	}
	best.term, best.vote = term+1, 0
	vouchedIn := n.vouchedIn()
	allRestarted := n.boot.answered > bootAnswers && n.boot.vouchers == nil
	if vouchedIn == 0 && !allRestarted {
		best.term = max(best.term, leap(best.last()))
	}
	n.vouched = vouchedIn != 0 && era(vouchedIn) == era(best.term)
	n.boot, n.vouchedAt = boot{}, best.last()
	if err := n.log.replace(best); err != nil {
		return fmt.Errorf("save the adopted Raft log: %w", err)
	}
	return n.restore(best.snapshot.proto())
}
