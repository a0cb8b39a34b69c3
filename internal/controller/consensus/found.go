package consensus

import (
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Founding. Disks never continue a history; they only seed the next.
//
//  1. A booting member that holds answers from three other booting members offers them a new
//     history: a random id, and a seed chosen from the logs that it has seen. It runs in that itself.
//  2. An offer names the boot that answered, and is void for any other. A member that is
//     still in that boot takes the offer, and runs in the new history.
//  3. A running member that can find no quorum in its history leaves it, and boots again.
//
// A history can do nothing until three have taken its offer, since nobody can join it before.
// Those three were all booting when the offer was made, however stale their answers. To run in
// an earlier history again, one would need three answers from it in a later boot, and only two
// members are left to give them. So at most one history has a quorum, and it is the one offered last.
// Step 3 is as safe as a restart, so no timer here bears on safety. spec/founding checks this.
//
// The seed may lack what an earlier history committed. The Machine is told to Doubt it.

const (
	// founders is one more than a quorum, so that the seed is whole even if one of their disks is not.
	founders = quorum + 1
	// fifthPatience is left for the last member's answer. It covers a round trip at twice the delay.
	fifthPatience = 300 * time.Millisecond
	// offerTurn is left to each founder with a lower id, since two offers can split them.
	offerTurn = 500 * time.Millisecond
	// strandedAfter outlasts an election, and the taking of an offer.
	strandedAfter = time.Second
)

// ErrStranded ends a Node in step 3. Its owner makes a new one, with an empty Machine.
var ErrStranded = errors.New("too few members are left in this member's history")

// maybeOffer is step 1.
func (n *Node) maybeOffer(now time.Duration) {
	b, own := &n.boot, n.log.image()
	logs, booting, wait := []*image{&own}, 1, time.Duration(0)
	for id := range n.others {
		a := b.answers[id]
		if a == nil {
			wait += fifthPatience
			continue
		}
		logs = append(logs, &a.image)
		if a.canFound() {
			booting++
			if id < n.cfg.ID {
				wait += offerTurn
			}
		}
	}
	if !b.enough {
		b.enoughSince = now
	}
	b.enough = booting >= founders
	if !b.enough || now-b.enoughSince < wait {
		return
	}
	seed := *chooseSeed(logs)
	seed.term, seed.vote, seed.lineage = nextTerm(logs), 0, seed.extended(n.cfg.Rand.Uint64())
	for id, a := range b.answers {
		if a != nil && a.canFound() {
			n.send(cell.NodeID(id), &packet{kind: kindOffer, nonce: a.phase, seed: seed})
		}
	}
	n.start(now, seed)
}

// takeOffer is step 2.
func (n *Node) takeOffer(now time.Duration, p *packet) {
	if n.raft == nil && p.nonce == n.boot.nonce {
		n.start(now, p.seed)
	}
}

// maybeLeave is step 3. A member stays unless it hears enough others to join or to found with.
func (n *Node) maybeLeave(now time.Duration) {
	inside, outside := 1, 0
	for id := range n.others {
		switch p := &n.peers[id]; {
		case p.alive && p.status.trips[n.cfg.ID] != 0:
			inside++
		case now < p.outsideUntil:
			outside++
		}
	}
	w := &n.watch
	if inside >= quorum || inside+outside < founders || n.Status().Leader != 0 {
		w.strandedSince = now
	} else if now-w.strandedSince >= strandedAfter {
		n.failed = ErrStranded
	}
}
