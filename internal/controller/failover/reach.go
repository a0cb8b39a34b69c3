package failover

import (
	"slices"
	"time"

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
func (b *Coordinator) judgeContact(now time.Duration, s *store) {
	accused := b.detector.StoreDead(s.ID)
	if !accused || now-s.wholeAt > wholeMissed {
		s.appealSince = now
	}
	switch {
	case accused && now-s.appealSince < appealAfter:
		s.health = HealthDead
	case !s.whole || now-s.beatAt > beatFresh:
		s.health = HealthUnknown
	default:
		s.health = HealthUp
	}
	s.remote = !s.up() || now-s.wholeAt > beatFresh || accused || !b.detector.Joined(s.Site)
	if !s.remote {
		s.closeAt = b.detector.Attentive()
	}
}

// outOfTouch reports whether a member of a cell's pair has been remote for long. The
// time before this member saw the record does not count.
func (d *round) outOfTouch(r cell.Record, s *store) bool {
	w := d.watch(r.Cell)
	return s.remote && w.epoch == r.Epoch && d.clock-max(s.closeAt, w.since) >= remoteFor
}

// missing lists the stores whose beats should be relayed to a leader.
func (b *Coordinator) missing(now time.Duration) []cell.NodeID {
	ids := b.detector.Missing()
	for _, s := range b.stores {
		if now-s.directAt > wholeMissed && !slices.Contains(ids, s.ID) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// Sight counts the sites of whose stores this member has a timely account. Relays give
// a leader all that its followers have, so one with less sight than they is deaf.
// One that hears no majority has none: it times nothing, and so gives up no plan.
func (b *Coordinator) Sight(now time.Duration) int {
	if b.sent.Abstains {
		return 0
	}
	var seen siteSet
	for _, s := range b.stores {
		if s.whole && now-s.wholeAt+s.late < sightFor {
			seen.add(s.Site)
		}
	}
	return seen.count()
}

// Remote reports whether a store is kept out of pairs for want of sound links.
func (b *Coordinator) Remote(now time.Duration, state *State, id cell.NodeID) bool {
	s := b.store(id)
	return s.remote || b.newRound(now, time.Time{}, state).badlyLinked(s)
}
