package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A home has one standby or two, and needs the same of each: its answer for a commit, its lease for a read, and its
// whole copy for the cell to serve. So any one of them has every acknowledged write, and its seal alone stops the home.

// standbys has the senders to a home's standbys, or to a next home's.
type standbys []*sender

// find returns the sender to a store, or nil.
func (all standbys) find(store cell.NodeID) *sender {
	for _, s := range all {
		if s.to == store {
			return s
		}
	}
	return nil
}

// besides returns the other standby's sender, or nil if there is only one.
func (all standbys) besides(s *sender) *sender {
	switch {
	case len(all) < 2:
		return nil
	case s == all[0]:
		return all[1]
	}
	return all[0]
}

// least returns the least of a figure.
func least[T ~int64 | ~uint64](all []*sender, figure func(*sender) T) T {
	v := figure(all[0])
	for _, s := range all[1:] {
		v = min(v, figure(s))
	}
	return v
}

// durable is how far every one has the log on disk [each-ack].
func (all standbys) durable() cell.Position {
	return least(all, func(s *sender) cell.Position { return s.theirDurable })
}

// lease is until when every one's promise lets the home answer reads [each-lease].
func (all standbys) lease() time.Duration {
	return least(all, func(s *sender) time.Duration { return s.lease })
}

// seen is the last Seq of which it is known that every one has answered one as late.
func (all standbys) seen() uint64 { return least(all, func(s *sender) uint64 { return s.seen }) }

// heard is when the one that has been silent longest last answered.
func (all standbys) heard() time.Duration {
	return least(all, func(s *sender) time.Duration { return s.heard })
}

func (all standbys) every(holds func(*sender) bool) bool {
	for _, s := range all {
		if !holds(s) {
			return false
		}
	}
	return true
}

// view has the worse of each figure, and is current only if both are [each-complete].
func (all standbys) view(now time.Duration, commit cell.Position) msg.Follower {
	v := all[0].view(now, commit)
	for _, s := range all[1:] {
		w := s.view(now, commit)
		v = msg.Follower{
			Quiet: max(v.Quiet, w.Quiet), Lag: max(v.Lag, w.Lag), LagTime: max(v.LagTime, w.LagTime),
			Current: v.Current && w.Current, RoundTrip: max(v.RoundTrip, w.RoundTrip),
		}
	}
	return v
}

// slowerStandby returns the one that writes wait longer for. A path may pass probes, and no entry.
func (h *home) slowerStandby() *sender {
	delay := func(s *sender) time.Duration {
		if other := h.standbys.besides(s); other != nil && s.theirDurable < other.theirDurable {
			return max(h.now-s.heard, s.lastTrip, h.uncommitted.age(h.now))
		}
		return max(h.now-s.heard, s.lastTrip)
	}
	if last := h.standbys[len(h.standbys)-1]; delay(last) > delay(h.standbys[0]) {
		return last
	}
	return h.standbys[0]
}
