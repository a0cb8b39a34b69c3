package consensus

import (
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Founding. Disks never continue a history; they only seed the next.
//
//  1. A booting member that holds answers from three others, of which two are booting and have
//     no better log, offers such members a new history. That has a random id, and its own log as the seed.
//     It runs in that itself. The best log's member has the first turn.
//  2. An offer names the boot that answered, and is void for any other. A member that is still in that
//     boot takes the offer, and runs in the new history: at once if its log is the seed, or else once it has fetched one.
//  3. A running member that can find no quorum in its history leaves it, and boots again.
//
// A history can do nothing until three have taken its offer, since nobody can join it before.
// Those three were all booting when the offer was made, however stale their answers. To run in
// an earlier history again, one would need three answers from it in a later boot, and only two
// members are left to give them. So at most one history has a quorum, and it is the one offered last.
// Step 3 is as safe as a restart, so no timer here bears on safety. spec/founding checks this.
//
// The logs of three that boot hold all that was committed, if their disks are sound, and the fourth answer
// covers one that is not. Otherwise the seed may lack entries, so the Machine is told to Doubt it.

const (
	// founders is how many must have given their logs' extents.
	founders = quorum + 1
	// fifthPatience is left for the last member's answer. It covers a round trip at twice the delay.
	fifthPatience = 300 * time.Millisecond
	// offerTurn is left to each with a better log, or as good a one and a lower id, since two offers can split them.
	offerTurn = 500 * time.Millisecond
	// offerPatience is how long a member makes no offer of its own while it fetches a log for another's.
	offerPatience = 4 * time.Second
	// strandedAfter outlasts an election, and the taking of an offer.
	strandedAfter = time.Second
)

// ErrStranded ends a Node in step 3. Its owner makes a new one, with an empty Machine.
var ErrStranded = errors.New("too few members are left in this member's history")

// offer describes a new history. Its seed ends at last, an entry that the history maker made.
type offer struct {
	history, term uint64
	last          position
	maker         uint64
}

// maybeOffer is step 1.
func (n *Node) maybeOffer(now time.Duration) {
	b, log := &n.boot, n.log.image()
	own := log.extent()
	all := []extent{own}
	for _, a := range b.answers {
		if a != nil {
			all = append(all, a.extent)
		}
	}
	var takers []cell.NodeID
	var wait time.Duration
	for id := range n.others {
		a := b.answers[id]
		if a == nil {
			wait += fifthPatience
			continue
		}
		order := compareSeeds(a.extent, own, all)
		if order <= 0 && a.canFound() {
			takers = append(takers, id)
		}
		if order > 0 && a.running {
			wait += strandedAfter // It must boot before it can offer.
		}
		if order > 0 || order == 0 && a.canFound() && id < n.cfg.ID {
			wait += offerTurn
		}
	}
	if !b.enough {
		b.enoughSince = now
	}
	b.enough = len(all) >= founders && 1+len(takers) >= quorum
	if !b.enough || now-b.enoughSince < wait || now < b.offeredUntil {
		return
	}
	o := offer{n.cfg.Rand.Uint64(), nextTerm(all), own.last, own.maker(own.last.index)}
	for _, id := range takers {
		n.send(id, &packet{kind: kindOffer, nonce: b.answers[id].phase, offer: o})
	}
	n.startSeeded(now, log, o)
}

// takeOffer is step 2. Two logs that end in one entry are equal, but history zero may have forked.
func (n *Node) takeOffer(now time.Duration, nonce uint64, o offer) {
	if n.raft != nil || nonce != n.boot.nonce {
		return
	}
	log := n.log.image()
	if own := log.extent(); own.last == o.last && own.maker(o.last.index) == o.maker && (o.maker != 0 || o.last == origin) {
		n.startSeeded(now, log, o)
		return
	}
	n.boot.offered, n.boot.offeredUntil, n.boot.nextHello = o.history, now+offerPatience, 0
}

func (n *Node) startSeeded(now time.Duration, seed image, o offer) {
	seed.term, seed.vote, seed.lineage = o.term, 0, seed.extended(o.history)
	n.start(now, seed)
}

// maybeLeave is step 3. A member stays unless it hears enough others to join or to found with.
func (n *Node) maybeLeave(now time.Duration) {
	inside, outside := 1, 0
	for id := range n.others {
		switch p := &n.peers[id]; {
		case p.alive && p.status.trips[n.cfg.ID] != 0, now < p.outsideUntil && p.entering != 0 && p.entering == n.log.lineage.history():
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
