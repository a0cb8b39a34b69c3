package consensus

import (
	"fmt"
	"slices"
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
//     with how far its log goes.
//  6. Once three have answered that they run in one history, the member fetches a log
//     of that history which goes as far as theirs, and takes a term above all of theirs.
//     Only one log travels, so a peer whose link loses large packets still counts.
//
// Take a quorum that includes something which the member said in an earlier life. One
// of its other two members answered the hello. If that one had already given its
// part, the member has now copied a term and a log that cover it. If it gives its
// part later, the part bears a new token, and the count starts again. This needs
// no clock, and reads no disk.
//
// When no three run in one history, found.go begins another.

const (
	helloEvery = 100 * time.Millisecond
	// A log that was asked for is awaited for fetchPatience, doubling fetchDoublings times, before another peer is asked.
	fetchPatience, fetchDoublings = 500 * time.Millisecond, 3
)

// boot is the state of steps 4 to 6.
type boot struct {
	// id names this boot, and nonce its present asking: answers to another are void.
	id, nonce uint64
	// known has the phases that the peers had answered from when that asking began.
	known     [cell.Members + 1]uint64
	nextHello time.Duration
	// answers has each peer's latest.
	answers   [cell.Members + 1]*answer
	fetches   int
	nextFetch time.Duration
	// enoughSince is since when the present answers have been enough to found a history, if enough says so.
	enough      bool
	enoughSince time.Duration
	// offered is a history whose offer the member will take once it has a log of it. It waits for that until offeredUntil.
	offered      uint64
	offeredUntil time.Duration
}

// answer is a member's reply to a hello.
type answer struct {
	extent
	running bool
	// phase names the sender's present boot, or its running since.
	phase uint64
	// log is there only if it was asked for.
	log *image
	// heard is when any packet last came from its sender.
	heard time.Duration
}

func (n *Node) phase() uint64 {
	if n.raft == nil {
		return n.boot.id
	}
	return ^n.boot.id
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
		n.sayHello(now, id, true)
	}
}

// sayHello names the answer that is held, so that another is sent only when the peer's phase changes.
// A barren log can gain a command within one phase.
func (n *Node) sayHello(now time.Duration, to cell.NodeID, brief bool) {
	hello := hello{brief: brief}
	if a := n.boot.answers[to]; a != nil && !n.shuns(a) {
		hello.held = a.phase
	}
	if now < n.boot.offeredUntil {
		hello.entering = n.boot.offered
	}
	n.send(to, &packet{kind: kindHello, nonce: n.boot.nonce, hello: hello})
}

// answerHello is step 5. A member that is booting draws a token too: it may yet
// join on answers that it already has.
func (n *Node) answerHello(now time.Duration, from cell.NodeID, nonce uint64, h hello) {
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
	n.peers[from].outsideUntil, n.peers[from].entering = now+silence, h.entering
	if h.brief && h.held == n.phase() {
		return
	}
	n.sendAnswer(from, nonce, h.brief)
}

// sendAnswer says how far the log goes, and unless it is to be brief sends the log too.
func (n *Node) sendAnswer(to cell.NodeID, nonce uint64, brief bool) {
	log := n.log.image()
	reply := &packet{kind: kindExtent, nonce: nonce, answer: answer{extent: log.extent(), running: n.raft != nil, phase: n.phase()}}
	if !brief {
		reply.kind, reply.answer.log = kindAnswer, &log
	}
	n.send(to, reply)
}

func (n *Node) takeAnswer(now time.Duration, from cell.NodeID, p *packet) {
	b := &n.boot
	samePhase := b.answers[from] != nil && b.answers[from].phase == p.answer.phase
	if n.raft != nil || p.nonce != b.nonce || samePhase && p.answer.log == nil && (p.answer.barren || !b.answers[from].barren) {
		return
	}
	b.answers[from], b.enough = &p.answer, b.enough && samePhase
	n.maybeJoin(now)
}

func (n *Node) maybeEndBoot(now time.Duration) {
	n.maybeJoin(now)
	if n.raft == nil && n.failed == nil {
		n.maybeOffer(now)
	}
}

// maybeJoin is step 6. One answer is enough for a newcomer, which takes a history's offer or follows into it.
func (n *Node) maybeJoin(now time.Duration) {
	b := &n.boot
	var sources []cell.NodeID
	for id := range n.others {
		a := b.answers[id]
		if a == nil || !a.running || n.shuns(a) {
			continue
		}
		fellows, newcomer := b.runningIn(a.lineage.history()), b.offered != 0 && a.lineage.history() == b.offered || a.succeeds(n.left)
		covered := slices.DeleteFunc(slices.Clone(fellows), func(o extent) bool { return a.last.less(o.last) })
		if a.log != nil && (newcomer || len(covered) >= quorum) {
			log := *a.log
			log.term, log.vote = nextTerm(covered), 0
			n.start(now, log)
			return
		}
		if newcomer || len(fellows) >= quorum {
			sources = append(sources, id)
		}
	}
	n.fetchLog(now, sources)
}

// fetchLog asks the sources for a log in turn.
func (n *Node) fetchLog(now time.Duration, sources []cell.NodeID) {
	if b := &n.boot; sources != nil && now >= b.nextFetch {
		n.sayHello(now, sources[b.fetches%len(sources)], false)
		b.nextFetch = now + fetchPatience<<min(b.fetches, fetchDoublings)
		b.fetches++
	}
}

// runningIn returns the extents of those that have answered from a history.
func (b *boot) runningIn(history uint64) (extents []extent) {
	for _, a := range b.answers {
		if a != nil && a.running && a.lineage.history() == history {
			extents = append(extents, a.extent)
		}
	}
	return extents
}

// nextTerm returns a term in which none of the logs' members has voted.
func nextTerm(logs []extent) (term uint64) {
	for _, e := range logs {
		term = max(term, e.term)
	}
	return term + 1
}

// start ends the boot. The member runs in the log's history from now on.
func (n *Node) start(now time.Duration, log image) {
	n.boot, n.watch.strandedSince, n.syncedAt = boot{id: n.boot.id}, now, now
	for id := range n.others {
		if p := &n.peers[id]; p.history != log.lineage.history() {
			p.alive, p.status = false, status{}
		}
	}
	if err := n.log.adopt(log); err != nil {
		n.failed = fmt.Errorf("save the adopted Raft log: %w", err)
		return
	}
	n.failed = n.restore(log.snapshot.proto())
	if n.failed == nil {
		n.rebuild(now)
	}
}
