package health

import (
	"time"
)

// This file finds a store that has more than it can do, while most others keep up. It is not failed over, as a slow
// one is. The planner hands some of its roles to others (placement/unburden.go). See journal/overtaxed-stores.md.

const (
	// A machine that is fullPercent busy could not take its share of a lost site's work.
	// It stands out at fullFactor times the median machine's figure.
	fullPercent, fullFactor = 80, 1.6
)

// taxation is what a member makes of a store's room for work.
type taxation struct {
	// shedUntil is troubleMemory after it last shed, on the attentive clock.
	shedUntil         time.Duration
	overwork          evidence
	atEase, overtaxed bool
}

// weighRoom says which stores have room, and which are overtaxed. How busy the median machine is says nothing
// of the few stores that could take one's roles, so the planner asks each of those whether it has room.
func (m *Monitor) weighRoom(now, clock, passed time.Duration, f *field) {
	keepingUp := 0
	for _, s := range m.stores {
		if s.beat.Load.Shedding {
			s.shedUntil = clock + troubleMemory
		}
		keepsUp := s.Up() && !s.slow && clock >= max(s.troubledUntil, s.shedUntil)
		s.atEase = keepsUp && s.busyPercent < saturatedPercent
		if keepsUp && s.beat.Paired {
			keepingUp++
		}
	}
	mostKeepUp := 2*min(keepingUp, len(f.busy)) > f.paired
	for _, s := range m.stores {
		switch {
		case !mostKeepUp || !s.Up() || !s.beat.Paired || !f.outOfRoom(s):
			s.overwork.drain(passed)
		case now >= s.warmAt:
			s.overwork.fill(passed, slowAfter)
		}
		s.overtaxed = s.overwork.proven && mostKeepUp && !s.slow
		if s.overtaxed {
			m.penalties.renew(offenceOvertaxed.by(s))
		}
	}
}

// outOfRoom reports whether a store's own machine holds it back. Its requests also wait for a slow standby or
// a thin link, but its replication does not.
func (f *field) outOfRoom(s *store) bool {
	full := s.busyPercent >= fullPercent
	if s.strained {
		return full || s.queue.usual >= sheddingWait
	}
	return full && float64(s.busyPercent) >= fullFactor*float64(f.busy[len(f.busy)/2])
}
