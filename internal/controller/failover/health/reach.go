package health

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file judges stores by what gets through, where package detect judges by silence.
// The test is the whole beat: it is large, it says how every pair is doing, and
// no move can be made without it. It counts whether it comes straight or is relayed.

const (
	// wholeMissed is a silence in which two whole beats have failed to come.
	wholeMissed = 500 * time.Millisecond
	// A store that three members take for dead is up after all, once its whole beats
	// have kept coming for appealAfter. That outlasts those sent before a death.
	appealAfter = time.Second
	// remoteFor is how long a store is remote before its cells go to others.
	remoteFor = 3 * time.Second
	// sightFor is how old a whole beat may be, its lateness included, and still count in Sight.
	sightFor = 1500 * time.Millisecond
)

// contact is how well a member is in touch with a store.
type contact struct {
	// wholeAt is when a new whole beat last arrived, and directAt when one came unrelayed.
	wholeAt, directAt time.Duration
	// appealSince is since when whole beats have kept coming in spite of a verdict of death.
	appealSince time.Duration
	// remote says that the controller cannot count on reaching the store: it is not
	// heard, or by few members, or its site is not joined. It was last not so at closeAt,
	// on the attentive clock. A remote store is put in a pair only as a last resort.
	remote  bool
	closeAt time.Duration
	// requestBeatAt is when it may next be sent a BeatRequest.
	requestBeatAt time.Duration
}

// judgeContact says whether a store is up, dead or unknown, and whether it is remote.
func (m *Monitor) judgeContact(now time.Duration, s *store) {
	accused := m.detector.StoreDead(s.ID)
	if !accused || now-s.wholeAt > wholeMissed {
		s.appealSince = now
	}
	switch {
	case accused && now-s.appealSince < appealAfter:
		s.Health = facts.HealthDead
	case !s.Whole() || now-s.beatAt > beatFresh:
		s.Health = facts.HealthUnknown
	default:
		s.Health = facts.HealthUp
	}
	s.remote = !s.Up() || now-s.wholeAt > beatFresh || accused || !m.detector.Joined(s.Site)
	if !s.remote {
		s.closeAt = m.detector.Attentive()
	}
}

// outOfTouch reports whether a member of a cell's pair has been remote for long. The
// time before this member saw the record does not count.
func (j *Judge) outOfTouch(r cell.Record, s *store) bool {
	w := j.watch(r.Cell)
	return s.remote && w.epoch == r.Epoch && j.clock-max(s.closeAt, w.since) >= remoteFor
}

// Missing lists the stores whose beats should be relayed to a leader.
func (m *Monitor) Missing(now time.Duration) []cell.NodeID {
	ids := m.detector.Missing()
	for _, s := range m.stores {
		if now-s.directAt > wholeMissed && !slices.Contains(ids, s.ID) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// Sight counts the sites of whose stores this member has a timely account.
func (m *Monitor) Sight(now time.Duration) int {
	var seen cell.SiteSet
	for _, s := range m.stores {
		if s.Whole() && now-s.wholeAt+s.late < sightFor {
			seen.Add(s.Site)
		}
	}
	return seen.Count()
}

// Overlook is for a follower, to which members relay only the beats that the leader asks for. The silence of any
// other store is no evidence against it. Overlook takes a time that has just passed off theirs, and lists them.
func (j *Judge) Overlook(passed time.Duration, relayed []cell.NodeID) (unheard []cell.NodeID) {
	for _, s := range j.stores {
		if silent := s.Health != facts.HealthDead && (!s.Whole() || j.Now-s.wholeAt > wholeMissed); silent && !slices.Contains(relayed, s.ID) {
			s.closeAt, unheard = min(s.closeAt+passed, j.clock), append(unheard, s.ID)
		}
	}
	return unheard
}

// unlinked reports whether either of two stores says that it has no connection to the other, though both have had time to dial.
func (j *Judge) unlinked(a, b *store) bool {
	return j.Now-max(a.bootedAt, b.bootedAt) >= remoteFor && (slices.Contains(a.unlinked, b.ID) || slices.Contains(b.unlinked, a.ID))
}

// Gone reports whether there is more behind a store's death than that members do not hear it, which may be the
// fault of their own links to stores. Either a member has fallen silent with it, or another store has lost it too.
func (m *Monitor) Gone(t *cell.Topology, id cell.NodeID) bool {
	s := m.store(id)
	if s == m.nobody || m.detector.SiteDead(s.Site) && len(t.MembersAt(s.Site)) > 0 {
		return true
	}
	return m.detector.StoreDead(id) && slices.ContainsFunc(m.stores, func(o *store) bool { return o.Up() && slices.Contains(o.unlinked, id) })
}

// Cuts counts the live sites from which a store's site is cut off, either way.
func (j *Judge) Cuts(s *facts.Store) (n int) {
	for other := range j.Topology.Sites().All {
		if s != facts.Nobody && other != s.Site && j.cut(s.Site, other) && !j.detector.SiteDead(other) {
			n++
		}
	}
	return n
}
