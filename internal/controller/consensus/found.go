package consensus

import (
	"errors"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Founding. Disks never continue a history; they only seed the next.
//
//  1. A booting member that holds answers from three others, of which two are booting, offers such members
//     a new history, and runs in it itself. That has a random id, and the best log as its seed. The best log's
//     member has the first turn, and another fetches that log. If it cannot, and has no sign of a spoilt disk,
//     members with no better log get the offer.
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
// covers one that is not. For that it must be later than the disk's loss, so a member that learns of a
// taker's boot asks everyone again. Otherwise the seed may lack entries, so the Machine is told to Doubt it.

const (
	// founders is how many must have given their logs' extents.
	founders = quorum + 1
	// fifthPatience is left for the last member's answer. It covers a round trip at twice the delay.
	fifthPatience = 300 * time.Millisecond
	// offerTurn is left to each with a better log, or as good a one and a lower id, since two offers can split them.
	offerTurn = 500 * time.Millisecond
	// offerPatience is how long a member makes no offer of its own while it fetches a log: a better one, or one for another's offer.
	offerPatience = 4 * time.Second
	// forgetAfter is how long a member with a better log may be silent, as in a restart, before a fourth answer must come from another.
	forgetAfter = 10 * time.Second
	// strandedAfter outlasts an election, and the taking of an offer.
	strandedAfter = time.Second
)

// ErrStranded ends a Node that leaves its history. Its owner then calls Reboot.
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
	all := []extent{log.extent()}
	var takers []cell.NodeID
	for id := range n.others {
		if a := b.answers[id]; a != nil {
			all = append(all, a.extent)
			if !a.running {
				takers = append(takers, id)
			}
		}
	}
	if !b.enough {
		b.enoughSince = now
	}
	b.enough = len(all) >= founders && 1+len(takers) >= quorum && !awaitsTrueLog(all)
	if !b.enough || now < b.offeredUntil {
		return
	}
	if slices.ContainsFunc(takers, func(id cell.NodeID) bool { return b.known[id] != b.answers[id].phase }) {
		n.askAgain(now)
		return
	}
	turn := b.enoughSince + n.waitForOthers(log.extent(), all)
	if now < turn {
		return
	}
	seed, better := n.bestLog(log, all)
	takers = slices.DeleteFunc(takers, func(id cell.NodeID) bool { return slices.Contains(better, id) })
	if slices.ContainsFunc(better, func(id cell.NodeID) bool { return now-b.answers[id].heard >= forgetAfter }) {
		n.askAgain(now)
		return
	}
	if better != nil && (now < turn+offerPatience || !b.mayDoWithout(better, takers, all[0], seed.extent())) {
		n.fetchLog(now, better)
		return
	}
	last := seed.last()
	o := offer{n.cfg.Rand.Uint64(), nextTerm(all), last, seed.extent().maker(last.index)}
	for _, id := range takers {
		n.send(id, &packet{kind: kindOffer, nonce: b.answers[id].phase, offer: o})
	}
	n.startSeeded(now, seed, o)
}

// waitForOthers returns the time to leave for the last answer, and for those that should offer first.
func (n *Node) waitForOthers(own extent, all []extent) (wait time.Duration) {
	for id := range n.others {
		a := n.boot.answers[id]
		if a == nil {
			wait += fifthPatience
			continue
		}
		order := compareSeeds(a.extent, own, all)
		if order > 0 && a.running {
			wait += strandedAfter // It must boot before it can offer.
		}
		if order > 0 || order == 0 && !a.running && id < n.cfg.ID {
			wait += offerTurn
		}
	}
	return wait
}

// askAgain forgets every answer. To its peers the new nonce is a new boot, so step 5 of the boot rule holds for the next.
func (n *Node) askAgain(now time.Duration) {
	next := boot{id: n.boot.id, nonce: n.cfg.Rand.Uint64(), known: n.boot.known}
	for id, a := range n.boot.answers {
		if a != nil {
			next.known[id] = a.phase
		}
	}
	n.boot = next
	n.maybeSayHello(now)
}

// bestLog returns the best of the member's own log and those that it was sent, and the peers that have a better one yet.
func (n *Node) bestLog(best image, all []extent) (_ image, better []cell.NodeID) {
	beats := func(a *answer) bool { return a != nil && compareSeeds(a.extent, best.extent(), all) > 0 }
	for _, a := range n.boot.answers {
		if beats(a) && a.log != nil {
			best = *a.log
		}
	}
	for id := range n.others {
		if beats(n.boot.answers[id]) {
			better = append(better, id)
		}
	}
	return best, better
}

// mayDoWithout reports whether a seed may be used though some have better logs. It holds all that was committed
// if the disks of the member and two takers are sound, so nothing in the answers may show otherwise.
func (b *boot) mayDoWithout(better, takers []cell.NodeID, own, seed extent) bool {
	logs := []extent{own}
	for _, id := range takers {
		logs = append(logs, b.answers[id].extent)
	}
	written, _ := sift(logs)
	return len(written) >= quorum && !slices.ContainsFunc(better, func(id cell.NodeID) bool { return !seed.covers(b.answers[id].extent) })
}

// takeOffer is step 2. Two logs that end in one entry are equal, but history zero may have forked.
func (n *Node) takeOffer(now time.Duration, nonce uint64, o offer) {
	if n.raft != nil || nonce != n.boot.id {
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
