// Package clustertime estimates the time of day in a cluster where any wall clock may be wrong, or all of them at once.
//
// A time is kept as an offset from the node's monotonic clock, so it runs on by itself and a step of a wall clock shows
// as a change of offset. The controller's members tell all nodes their readings, and three rules follow:
//
//   - The time is the one on which a quorum of members agree. A quorum spans two sites, so no one site can move it.
//   - If a quorum's wall clocks jump together, nothing shows whether they were wrong before or are wrong now. The
//     reading that has lasted longer wins: a jump is believed once it has lasted as long as the time before it
//     was held, but no sooner than MinPatience and no later than MaxPatience.
//   - A node whose own wall clock is within Tolerance of the time uses that clock, which is the more precise.
//
// No promise about writes rests on the result. See journal/cluster-time.md.
package clustertime

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// Tolerance is how far apart two clocks may be and still agree. It is well above a message's delay.
	Tolerance = 2 * time.Second
	// MinPatience and MaxPatience bound the wait before a jump of most clocks is believed.
	MinPatience, MaxPatience = time.Minute, time.Hour
	// SettleTime is how long a quorum's wall clocks must bear the time out before it is Settled.
	SettleTime = 10 * time.Minute
	// readingLife is several times the second that passes between a node's readings.
	readingLife = 5 * time.Second
	// Two monotonic clocks are taken to drift apart by at most one part in maxDrift.
	maxDrift = 100
	// If a peer's readings all seem late for lateLife, its monotonic clock has stood still, as in a paused virtual machine.
	lateLife = 30 * time.Second
)

// Reading is what a node tells others of its clocks. The zero value, which an earlier release sends, says nothing.
type Reading struct {
	// Run tells the node's processes apart, since Monotonic means nothing across a reboot.
	Run       int64
	Monotonic time.Duration
	// Wall is the node's wall clock in Unix nanoseconds. Vote is the time as it would have it, or zero while it has none from a quorum.
	Wall, Vote int64
	// Held is how long Vote has been the cluster's time. It is passed on, so that restarts shorten no wait.
	Held time.Duration
}

// CodeReading gives the layout of a Reading.
func CodeReading(c *codec.Coder, r *Reading) {
	codec.Int(c, &r.Run)
	codec.Int(c, &r.Monotonic)
	codec.Int(c, &r.Wall)
	codec.Int(c, &r.Vote)
	codec.Int(c, &r.Held)
}

// Offset is a time of day, in Unix nanoseconds, less the monotonic clock.
type Offset time.Duration

// OffsetOf returns the offset of a wall clock that was read at now.
func OffsetOf(now time.Duration, wall time.Time) Offset { return Offset(wall.UnixNano() - int64(now)) }

func (o Offset) at(now time.Duration) int64 { return int64(o) + int64(now) }

func (o Offset) near(other Offset) bool { return time.Duration(o-other).Abs() <= Tolerance }

// Estimate is the time as a node last worked it out. The zero value leaves the node to its own wall clock.
type Estimate struct {
	offset Offset
	known  bool
	// Settled says that a quorum's wall clocks have borne the time out for SettleTime.
	Settled bool
}

// Time returns the time of day at now, given what the node's own wall clock said then.
func (e Estimate) Time(now time.Duration, wall time.Time) time.Time {
	if !e.known || e.offset.near(OffsetOf(now, wall)) {
		return wall.Round(0)
	}
	return time.Unix(0, e.offset.at(now))
}

// peer is another node's latest reading.
type peer struct {
	Reading
	heardAt time.Duration
	// lead is how far its monotonic clock is ahead of ours. A delay only makes that look
	// smaller, so the highest is kept: a reading that was long on its way is then no less true.
	lead time.Duration
	// late says that its readings have seemed late since lateSince.
	late      bool
	lateSince time.Duration
}

func (p *peer) offset(unixNano int64) Offset { return Offset(unixNano - int64(p.Monotonic-p.lead)) }

// Estimator is one node's view of the clocks. It is not safe for concurrent use.
type Estimator struct {
	self  cell.NodeID
	run   int64
	peers map[cell.NodeID]*peer

	estimate Estimate
	// agreed says that the estimate came from a quorum, which has held it from heldSince. It then changes only on a quorum's word.
	agreed    bool
	heldSince time.Duration
	// clocks is where a quorum's wall clocks have stood since clocksSince, if haveClocks.
	clocks      Offset
	clocksSince time.Duration
	haveClocks  bool
	vote        Offset
}

// New returns the Estimator of a process. run must differ from that of the node's earlier processes.
func New(self cell.NodeID, run int64) *Estimator {
	return &Estimator{self: self, run: run, peers: map[cell.NodeID]*peer{}}
}

// Hear takes another node's reading, however late. Only a member's can move the time.
func (e *Estimator) Hear(now time.Duration, from cell.NodeID, r Reading) {
	if r.Wall == 0 || from == e.self {
		return
	}
	p := &peer{Reading: r, heardAt: now, lead: r.Monotonic - now, lateSince: now}
	if was := e.peers[from]; was != nil && was.Run == r.Run && (!was.late || now-was.lateSince < lateLife) {
		known := was.lead - (now-was.heardAt)/maxDrift
		p.late, p.lead = known-p.lead > Tolerance/2, max(p.lead, known)
		if was.late {
			p.lateSince = was.lateSince
		}
	}
	e.peers[from] = p
}

// Update works the time out from what has been heard, and from the node's own wall clock. Call it each second or more often.
func (e *Estimator) Update(now time.Duration, wall time.Time) Estimate {
	walls, votes := e.members(now, OffsetOf(now, wall))
	e.noteClocks(now, walls)
	if voted, ok := quorum(votes); ok {
		e.adopt(now, voted)
	} else if !e.agreed {
		e.begin(now, OffsetOf(now, wall), walls, votes)
	}
	e.vote, e.estimate.Settled = e.estimate.offset, false
	switch lasted := now - e.clocksSince; {
	case !e.haveClocks:
	case e.clocks.near(e.estimate.offset):
		e.estimate.offset, e.vote, e.estimate.Settled = e.clocks, e.clocks, min(lasted, now-e.heldSince) >= SettleTime
	case lasted >= min(max(e.clocksSince-e.heldSince, MinPatience), MaxPatience):
		e.vote = e.clocks
	}
	return e.estimate
}

// members returns the wall clocks and the votes of the members in reach.
func (e *Estimator) members(now time.Duration, own Offset) (walls, votes []Offset) {
	for id := range cell.AllMembers {
		switch p := e.peers[id]; {
		case id == e.self && e.agreed:
			walls, votes = append(walls, own), append(votes, e.vote)
		case id == e.self:
			walls = append(walls, own)
		case p == nil || now-p.heardAt > readingLife:
		case p.Vote != 0:
			walls, votes = append(walls, p.offset(p.Wall)), append(votes, p.offset(p.Vote))
		default:
			walls = append(walls, p.offset(p.Wall))
		}
	}
	return walls, votes
}

// noteClocks measures how long a quorum's wall clocks have gone without a jump. A time without a quorum does not restart that.
func (e *Estimator) noteClocks(now time.Duration, walls []Offset) {
	clocks, ok := quorum(walls)
	e.haveClocks = ok
	if !ok {
		return
	}
	if !clocks.near(e.clocks) {
		e.clocksSince = now
	}
	e.clocks = clocks
}

// begin finds a first time. A member that has one knows more than any wall clock, since it has seen whether they jumped.
func (e *Estimator) begin(now time.Duration, own Offset, walls, votes []Offset) {
	// First readings may all be late, which a member must not vote for. And one that it has yet to hear may have a time.
	mayVote := e.clocks.near(own) && (len(walls) == cell.Members || now-e.clocksSince >= MinPatience)
	switch isMember := e.self.Role() == cell.RoleController; {
	case len(votes) > 0:
		e.adopt(now, median(votes))
	case e.haveClocks && (mayVote || !isMember):
		e.adopt(now, e.clocks)
	case isMember:
		e.estimate = Estimate{offset: median(walls), known: len(walls) > 1}
	default:
		e.estimate = Estimate{offset: median(append(walls, own)), known: len(walls) > 0}
	}
}

// adopt ignores a small difference, or each delay between members would be added to the last.
func (e *Estimator) adopt(now time.Duration, offset Offset) {
	if e.agreed && offset.near(e.estimate.offset) {
		return
	}
	e.estimate, e.agreed, e.heldSince = Estimate{offset: offset, known: true}, true, now
	for id := range cell.AllMembers {
		if p := e.peers[id]; p != nil && p.Vote != 0 && offset.near(p.offset(p.Vote)) {
			e.heldSince = min(e.heldSince, p.heardAt-p.Held)
		}
	}
}

// Reading returns what to tell the others, as of the last Update.
func (e *Estimator) Reading(now time.Duration, wall time.Time) Reading {
	r := Reading{Run: e.run, Monotonic: now, Wall: wall.UnixNano()}
	if e.agreed {
		r.Vote = e.vote.at(now)
	}
	if e.agreed && e.vote.near(e.estimate.offset) {
		r.Held = now - e.heldSince
	}
	return r
}

// Skew returns how far a node's wall clock is ahead of the time, or false if it has not lately been heard.
func (e *Estimator) Skew(now time.Duration, wall time.Time, of cell.NodeID) (time.Duration, bool) {
	truth := e.estimate.Time(now, wall)
	switch p := e.peers[of]; {
	case of == e.self:
		return wall.Sub(truth), true
	case p == nil || now-p.heardAt > readingLife:
		return 0, false
	case e.estimate.known:
		return time.Duration(p.offset(p.Wall) - e.estimate.offset), true
	default:
		return time.Duration(p.offset(p.Wall) - OffsetOf(now, truth)), true
	}
}

// quorum returns the middle of the closest quorum of offsets, if those agree. It sorts them.
func quorum(offsets []Offset) (middle Offset, ok bool) {
	slices.Sort(offsets)
	least := uint64(Tolerance)
	for i := 0; i+cell.Quorum <= len(offsets); i++ {
		if span := uint64(offsets[i+cell.Quorum-1] - offsets[i]); span <= least {
			middle, least, ok = offsets[i+cell.Quorum/2], span, true
		}
	}
	return middle, ok
}

// median takes the earlier of two, since a time that is too late also misdates the entries after it.
func median(offsets []Offset) Offset {
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2]
}
