package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// progress is what a sender has heard from its follower.
type progress struct {
	// heard is when it last answered, and seen the highest Seq that it has.
	heard time.Duration
	seen  uint64
	// roundTrip rises at once with a slow answer, up to longestTrip, and falls gradually. lastTrip is the latest
	// sample.
	roundTrip, lastTrip time.Duration

	theirReceived               cell.Position
	theirDurable, theirApplied  cell.Position
	theirsComplete, cannotCheck bool
	theirDiskFull               bool
	// opened says that a standby has had the record that opens the term on disk. Until each has, the home commits nothing, not even
	// its marker: members that have lost the promotion learn of it from the stores, and one of those may lose its disk.
	opened bool
	// lease is until when a standby's promise lets its home answer reads.
	lease time.Duration
	// caughtUp says that the follower has at some time applied all that this sender had committed. Until then
	// its lag in time is unknown.
	caughtUp bool
	// unapplied has commit positions that the follower has yet to apply.
	unapplied backlog
}

func (p *progress) note(now time.Duration, m *msg.Ack) {
	p.heard = now
	p.theirDurable = max(p.theirDurable, m.Durable)
	if m.Seq < p.seen {
		return
	}
	p.seen, p.theirApplied, p.theirsComplete = m.Seq, m.Applied, m.Complete && m.Rejected == nil
	p.lastTrip, p.cannotCheck, p.theirDiskFull = now-m.Sent, m.CannotCheck, m.DiskFull
	p.roundTrip = max(min(p.lastTrip, longestTrip), p.roundTrip-p.roundTrip/16)
	p.caughtUp = p.unapplied.reach(m.Applied) || p.caughtUp
}

// leaseFor returns the promise that leaves a lease unbroken, if probes are so far apart.
//
// That matters most in an overload. Without a lease each read and each repeat waits for the standby, so callers
// give up on those too and send them again, which keeps the round trip long after the overload's cause has gone.
func (p *progress) leaseFor(probeGap time.Duration) time.Duration {
	return min(p.roundTrip+waitFactor*max(p.roundTrip-wayTrip, 0)+probeGap+leaseSlack, MaxLease)
}

func (p *progress) sample(now time.Duration, commit cell.Position) {
	if commit <= p.theirApplied {
		p.caughtUp = true
	} else {
		p.unapplied.add(now, commit)
	}
}

// view sums the follower up, given the sender's commit position.
func (p *progress) view(now time.Duration, commit cell.Position) msg.Follower {
	v := msg.Follower{Quiet: now - p.heard, Lag: uint64(commit - min(commit, p.theirApplied)), RoundTrip: p.lastTrip}
	// News of a commit, and of its being applied, takes a round trip.
	v.LagTime = max(0, p.unapplied.age(now)-p.roundTrip)
	v.Current = p.theirsComplete && p.caughtUp && max(v.Quiet, v.LagTime) < maxCurrentLag
	return v
}
