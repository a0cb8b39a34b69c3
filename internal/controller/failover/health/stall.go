package health

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// A store lags once its oldest work has waited stallFactor times as
	// long as is usual among the stores, within these bounds.
	minStall, maxStall = 2 * time.Second, 15 * time.Second
	stallFactor        = 4
	// minSyncStall takes the place of minStall for a wait that is known to be a sync's. No busy worker or runaway
	// call explains that, and the writes that it holds up still have time for a failover and a retry within 2 s.
	minSyncStall = 700 * time.Millisecond
	// calmStall is the wait above which a store is no better than a stalled one.
	calmStall = msg.BusyStall
	// beatFresh is how long a store's latest beat is taken to describe it.
	beatFresh = 2 * time.Second
)

func (m *Monitor) judgeStores(now time.Duration) {
	for _, s := range m.stores {
		m.judgeContact(now, s)
	}
	for _, s := range m.stores {
		// A store that lags may only be slow, so its cells leave only if they can do better. It has
		// stopped once the wait is far longer than any that it has been seen to get through.
		s.lagging = s.Up() && s.beat.Stall >= minStall && m.stalledAlone(now, s)
		// If only reads have, it still commits most writes, and so is better than no store.
		stopped := min(max(stallFactor*minStall, 2*s.overcome.At(now)), maxStall)
		s.hung = s.lagging && s.beat.Stall >= stopped
		if s.lagging && s.commitStall() >= stopped {
			s.Health = facts.HealthStalled
		}
		if s.Health != facts.HealthUnknown {
			m.penalties.set(offenceDown.by(s), !s.Up() || s.lagging)
		}
		m.judgeDisk(now, s)
	}
}

// judgeDisk finds a disk that lags, before its store does. A slow one does so once in each sync, which all count as one failure.
func (m *Monitor) judgeDisk(now time.Duration, s *store) {
	lagged := s.diskLags
	s.diskLags = s.Up() && s.syncStall >= minSyncStall && m.stalledAlone(now, s)
	if lagged && !s.diskLags && s.Up() && !s.lagging {
		m.penalties.renew(offenceDown.by(s))
	}
}

// stalledAlone tells a store that has stopped from a cluster that is slow. It
// must stand out from the rest, and two other sites must be fit to take over.
// Slow disks elsewhere are no excuse for work that it has not begun.
func (m *Monitor) stalledAlone(now time.Duration, s *store) bool {
	var waits []time.Duration
	var calm cell.SiteSet
	for _, o := range m.stores {
		if o == s {
			continue
		}
		if o.Health != facts.HealthDead {
			waits = append(waits, o.stalls.At(now))
		}
		if o.calm() || o.Up() && (2*o.stalls.At(now) <= s.beat.Stall || s.beat.Neglects && !o.beat.Neglects) {
			calm.Add(o.Site)
		}
	}
	if calm.Count() < 2 {
		return false
	}
	slices.Sort(waits)
	return s.beat.Neglects || s.beat.Stall >= min(stallFactor*waits[len(waits)/2], maxStall)
}

// Hung reports whether any of a store's work has stopped, be it only a read.
func (j *Judge) Hung(s *facts.Store) bool { return j.store(s.ID).hung }

// Halted reports whether a store has work that it does not begin, or that has waited so long. It does not ask how the others fare.
func (j *Judge) Halted(id cell.NodeID, wait time.Duration) bool {
	s := j.store(id)
	return s.Up() && (s.commitStall() >= wait || s.beat.Neglects && s.commitStall() >= minStall)
}

// commitStall leaves out the reads, for which no other work waits.
func (s *store) commitStall() time.Duration { return s.beat.Stall - s.beat.ReadExcess }

func (s *store) lagsInCommits() bool { return s.lagging && s.commitStall() >= minStall }

// LagsOnlyInReads reports whether a store that is shown as stalled still commits.
func (j *Judge) LagsOnlyInReads(id cell.NodeID) bool {
	return j.store(id).lagging && !j.store(id).lagsInCommits()
}
