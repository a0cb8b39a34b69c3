package consensus

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// The election. Only a leader's library is ever ticked, so its random time-out
// never fires, and a follower ignores every candidate until it is told to forget
// its leader. Status messages give each member the others' logs and round trips, from
// which all pick the same heir, who alone stands.
//
// The election has no bearing on safety: it decides only who calls Campaign, and when.

const (
	// silence is how long a member may go unheard. One TCP stream under loss can
	// be quiet for nearly this long; Suspect is for those who know better.
	silence = 300 * time.Millisecond
	// stall is a gap between ticks that shows this process was not running.
	stall = 100 * time.Millisecond
	// retryEvery paces pre-votes, which cost nothing.
	retryEvery = 50 * time.Millisecond
	// ballotTime is left to a real vote, which another would spoil. It covers a
	// round trip on the longest link at twice its delay.
	ballotTime = 250 * time.Millisecond
	// After patience, and up to as much again at random, a member stands even if
	// it is not the heir. That covers members whose views disagree.
	patience = 600 * time.Millisecond

	// Round trips are rounded to tripStep, so that jitter does not change the heir.
	tripStep = 10 * time.Millisecond
	// tripCreep is added at each status, so that a link that slowed is noticed.
	tripCreep = 50 * time.Microsecond
	// tripUnknown stands in until a round trip has been measured.
	tripUnknown = time.Second
	unreachable = time.Duration(math.MaxInt64)
)

// stance is a member's attitude to the leadership of its term.
type stance uint8

const (
	// undecided has known no leader in this term.
	undecided stance = iota
	following
	// orphaned had a leader in this term, and has given it up.
	orphaned
	standing
	leading
)

// status is a member's sign of life, its case for being the heir, and its word on
// what its disk holds.
type status struct {
	term   uint64
	stance stance
	last   position
	// trips has the round trip to each member that the sender hears, else zero.
	trips [cell.Members + 1]time.Duration
	// sent is the sender's clock. echo is the receiver's clock, from its last
	// status, plus the time for which the sender has held that.
	sent, echo time.Duration
	// These are from the sender's fitness.
	sight                     uint8
	unfit, outdated, hampered bool
	// syncing says that the sender's disk has writes to finish.
	syncing bool
}

// watch holds the election's timers.
type watch struct {
	lastTick, nextStatus, nextHeartbeat time.Duration
	// ledTerm is the last term known to have had a leader, heard at leaderHeard.
	ledTerm     uint64
	leaderHeard time.Duration
	// The member does not stand before standAfter, nor out of turn before
	// impatientAfter.
	standAfter, impatientAfter time.Duration
	// strandedSince is when the member last had a reason to stay in its history.
	strandedSince time.Duration
}

// Suspect says that a member is probably dead, on better evidence than one
// silent stream. If it is the leader, this member gives it up at once. A false
// alarm is harmless: it takes three members to depose a leader, and the next
// packet from it ends the suspicion.
func (n *Node) Suspect(now time.Duration, id cell.NodeID) {
	if n.raft == nil || id == n.cfg.ID || n.failed != nil {
		return
	}
	n.peers[id].alive = false
	n.maybeForget(now, id)
	n.maybeStand(now)
}

// Hears reports whether a member takes part, as far as this one can tell.
func (n *Node) Hears(id cell.NodeID) bool {
	return n.peers[id].alive || id == n.cfg.ID && n.raft != nil
}

func (n *Node) watchPeers(now time.Duration) {
	w := &n.watch
	if now-w.lastTick > stall {
		// The others' packets may be waiting for us: accuse nobody yet.
		w.leaderHeard = now
		for id := range n.others {
			n.peers[id].heard, n.peers[id].status.sent = now, 0
		}
	}
	n.maybeYield(now, min(now-w.lastTick, stall))
	w.lastTick = now
	heard := 1
	for id := range n.others {
		p := &n.peers[id]
		p.alive = p.alive && now-p.heard <= silence
		if p.alive {
			heard++
		}
	}
	switch leader := n.Status().Leader; {
	case leader == n.cfg.ID:
		n.lead(now, heard)
	case now-w.leaderHeard > silence:
		n.maybeForget(now, leader)
	}
	n.maybeStand(now)
	if now >= w.nextStatus {
		n.sendStatus(now)
	}
}

// lead sends heartbeats, or steps down if the leader has long heard no quorum:
// its followers may still hear it, and would wait for it in vain.
func (n *Node) lead(now time.Duration, heard int) {
	w := &n.watch
	if heard >= quorum {
		w.leaderHeard = now
	} else if now-w.leaderHeard > retryEvery {
		n.rebuild(now)
		return
	}
	if now >= w.nextHeartbeat {
		w.nextHeartbeat = now + statusEvery
		n.raft.Tick()
	}
}

// noteRaft sets the timers after a Raft message. before is the earlier vote.
func (n *Node) noteRaft(now time.Duration, from cell.NodeID, t pb.MessageType, before *pb.HardState) {
	w, s := &n.watch, n.raft.BasicStatus()
	switch {
	case s.Lead == uint64(from) && (t == pb.MsgApp || t == pb.MsgHeartbeat || t == pb.MsgSnap):
		w.ledTerm, w.leaderHeard, w.standAfter = s.GetTerm(), now, 0
	case s.GetVote() != 0 && (s.GetVote() != before.GetVote() || s.GetTerm() != before.GetTerm()):
		n.awaitBallot(now)
	}
	n.noteLead(now)
}

// noteLead sets the timers of a member that has just been elected.
func (n *Node) noteLead(now time.Duration) {
	if w, s := &n.watch, n.Status(); s.Leader == n.cfg.ID && w.ledTerm != s.Term {
		w.ledTerm, w.leaderHeard, w.standAfter = s.Term, now, 0
	}
}

// awaitBallot adds a random time. Under partial cuts two members can each take
// themselves for the heir, and in step they would split every vote.
func (n *Node) awaitBallot(now time.Duration) {
	n.watch.standAfter = now + ballotTime + time.Duration(n.cfg.Rand.Int64N(int64(ballotTime)))
	n.renewPatience(now)
}

func (n *Node) renewPatience(now time.Duration) {
	n.watch.impatientAfter = now + patience + time.Duration(n.cfg.Rand.Int64N(int64(patience)))
}

// maybeForget gives up the leader, if that is id, and tells the others at once.
func (n *Node) maybeForget(now time.Duration, id cell.NodeID) {
	if id == 0 || n.Status().Leader != id {
		return
	}
	_ = n.raft.ForgetLeader() // It cannot fail on a follower.
	n.loseLeader(now)
	n.sendStatus(now)
}

func (n *Node) loseLeader(now time.Duration) {
	n.watch.nextStatus = 0
	n.renewPatience(now)
}

func (n *Node) sendStatus(now time.Duration) {
	n.watch.nextStatus = now + statusEvery
	b := n.ownStatus()
	b.sent = now
	for id := range n.others {
		b.echo = 0
		if p := &n.peers[id]; p.alive && p.status.sent != 0 {
			b.echo = p.status.sent + now - p.heard
		}
		n.send(id, &packet{kind: kindStatus, status: b})
	}
}

func (n *Node) ownStatus() status {
	s := n.raft.BasicStatus()
	b := status{term: s.GetTerm(), last: n.log.durable, syncing: n.log.syncing(), sight: n.fitness.sight, unfit: n.fitness.unfit > 0, outdated: n.fitness.outdated, hampered: n.fitness.hampered}
	switch {
	case s.RaftState == raft.StateLeader:
		b.stance = leading
	case s.RaftState == raft.StateCandidate:
		b.stance = standing
	case s.Lead != raft.None:
		b.stance = following
	case n.watch.ledTerm == b.term:
		b.stance = orphaned
	}
	for id := range n.others {
		switch p := &n.peers[id]; {
		case !p.alive:
		case p.trip == 0:
			b.trips[id] = tripUnknown
		default:
			b.trips[id] = max(p.trip.Round(tripStep), tripStep)
		}
	}
	return b
}

func (n *Node) hearStatus(now time.Duration, from cell.NodeID, pk *packet) {
	p, b := &n.peers[from], pk.status
	if p.alive && b.sent < p.status.sent && p.status.sent-b.sent < silence {
		return // overtaken by a later one
	}
	p.alive, p.heard, p.status, p.history = true, now, b, pk.history
	if trip := now - b.echo; b.echo != 0 && trip > 0 && pk.toToken == n.token {
		if p.trip == 0 {
			p.trip = trip
		}
		p.trip = min(p.trip+tripCreep, trip)
	}
	if n.raft == nil {
		return
	}
	if b.stance != leading && b.stance != standing && b.term >= n.Status().Term {
		n.maybeForget(now, from)
	}
	n.maybeLearn()
	n.maybeStand(now)
}

// maybeStand campaigns if there is no leader and it is this member's turn.
func (n *Node) maybeStand(now time.Duration) {
	w := &n.watch
	if n.Status().Leader != 0 {
		return
	}
	own := n.ownStatus()
	if own.stance != orphaned && n.raft.BasicStatus().GetVote() != 0 && n.awaitsDisks() {
		n.awaitBallot(now) // Its time counts from when the votes are saved.
	}
	n.peers[n.cfg.ID] = peer{alive: true, status: own}
	heir := n.heir() == n.cfg.ID
	if now >= w.standAfter && (heir || now >= w.impatientAfter) {
		if !heir {
			n.renewPatience(now)
		}
		w.standAfter = now + retryEvery
		_ = n.raft.Campaign() // It cannot fail.
	}
	if heir && own.stance == orphaned {
		n.countOrphans(now, own)
	}
}

// countOrphans takes each orphan's status as its pre-vote. It says all that the
// pre-vote would, and it was sent unasked, which saves up to a round trip.
//
// A pre-vote binds nobody and changes nothing on a disk. A wrong one only lets this member
// ask for real votes, as plain Raft does unasked. Those are never made up.
func (n *Node) countOrphans(now time.Duration, own status) {
	for id := range n.others {
		p := &n.peers[id]
		if n.raft.BasicStatus().RaftState != raft.StatePreCandidate {
			break
		}
		if p.alive && p.status.stance == orphaned && p.status.term == own.term && !own.last.less(p.status.last) {
			_ = n.raft.Step(&pb.Message{Type: pb.MsgPreVoteResp.Enum(), From: new(uint64(id)), Term: new(own.term + 1)})
		}
	}
	if n.raft.BasicStatus().RaftState == raft.StateCandidate {
		n.awaitBallot(now)
	}
}

// heir returns who should stand: of the fit members that reach a quorum, the one
// with the most advanced log, then the least handicap, and then the one with the nearest quorum.
func (n *Node) heir() cell.NodeID {
	var (
		best      cell.NodeID
		bestLast  position
		bestReach = unreachable
	)
	for id := cell.NodeID(1); id <= cell.Members; id++ {
		last, reach := n.peers[id].status.last, n.reach(id)
		if reach != unreachable {
			reach += n.peers[id].status.handicap()
		}
		if reach != unreachable && !n.peers[id].status.unfit && (bestLast.less(last) || bestLast == last && reach < bestReach) {
			best, bestLast, bestReach = id, last, reach
		}
	}
	return best
}

// reach returns a member's round trip to a quorum, over links that work both ways.
func (n *Node) reach(id cell.NodeID) time.Duration {
	var buf [cell.Members]time.Duration
	trips := buf[:0]
	for other, p := range n.peers {
		if trip := n.peers[id].status.trips[other]; p.alive && trip != 0 && p.status.trips[id] != 0 {
			trips = append(trips, trip)
		}
	}
	if !n.peers[id].alive || len(trips) < quorum-1 {
		return unreachable
	}
	slices.Sort(trips)
	return trips[quorum-2]
}
