package health

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// This file judges the path between two stores by how much of the time it is late. One that
// loses large packets, is too thin or ends at a slow disk still lets probes through.
//
// Overload delays writes too. But it shows in the stores' own queues (queue.go), or on most paths at once.

const (
	// A path is late while its delay is above minLag, and stallFactor times the usual. A caller's
	// request and answer may cross the same queues, so a write can take twice minLag.
	minLag = 750 * time.Millisecond
	// It is also late while its round trip is above longTrip, which no way between two sites takes. That
	// leaves out syncs, but for those of a disk that stands out. So disks that are all slow tell against no path.
	longTrip = 300 * time.Millisecond
	// A path with lagNoted of evidence is avoided, and at lagLimit it is given up. The
	// time between lets all of a store's paths tell on it before any plan is made.
	lagNoted, lagLimit = 2 * time.Second, 5 * time.Second
	// A full store gets fullPatience times as long, for shedding to drain what waits for its disk or its link.
	fullPatience = 3
	// busyFactor times the usual work is more than one store's share.
	busyFactor = 2
)

// PairDelay is the age of the oldest uncommitted write or, in case none is waiting,
// what one could expect.
func PairDelay(h *msg.HomeReport) time.Duration {
	if h == nil {
		return 0
	}
	return max(h.Uncommitted.Age, h.Standby.RoundTrip, h.Standby.Quiet)
}

// usual is what most of the cluster manages.
type usual struct {
	// delay is the pairs' lower quartile, since three sound sites hold only 30% of them.
	delay time.Duration
	// work is the median store's.
	work uint64
	// stall is the median store's longest of late.
	stall time.Duration
}

// norm is worked out at most once in a round, and only if some pair may lag.
func (j *Judge) norm() *usual {
	if j.usual != nil {
		return j.usual
	}
	delays, work, stalls := []time.Duration{0}, []uint64{0}, []time.Duration{0}
	for _, r := range j.Records {
		if h := j.HomeReport(r); h != nil {
			delays = append(delays, PairDelay(h))
		}
	}
	for _, s := range j.stores {
		if s.Up() && s.beat.Paired {
			work, stalls = append(work, s.beat.Load.Work), append(stalls, s.stalls.At(j.Now))
		}
	}
	slices.Sort(delays)
	slices.Sort(work)
	slices.Sort(stalls)
	j.usual = &usual{delays[len(delays)/4], work[len(work)/2], stalls[len(stalls)/2]}
	return j.usual
}

// late reports whether a delay between two stores tells against their path.
func (j *Judge) late(delay time.Duration, a, b cell.NodeID) bool {
	return delay >= minLag && onPath(delay, j.store(a), j.store(b)) >= minLag && delay >= stallFactor*j.norm().delay
}

// slowTrip reports whether a round trip between two stores tells against their path. The bound is
// low, and their queues are only roughly known, so those are taken off twice.
func (j *Judge) slowTrip(trip time.Duration, from, to cell.NodeID) bool {
	a, b := j.store(from), j.store(to)
	if stall := max(a.commitStall(), b.commitStall()); trip+2*stall >= longTrip && stall >= 2*j.norm().stall {
		trip += 2 * stall // A write waits for the sync that is under way, and then for its own.
	}
	return onPath(onPath(trip, a, b), a, b) >= longTrip && trip >= stallFactor*j.norm().delay
}

// pairLate reports whether the path of a cell's pair is late now.
func (j *Judge) pairLate(r cell.Record) bool {
	h, standby := j.HomeReport(r), j.SlowerStandby(r)
	return h != nil && (j.late(PairDelay(h), r.Home.Store, standby) || j.slowTrip(h.Standby.RoundTrip, r.Home.Store, standby))
}

// full reports whether a store's own load may be what makes its paths late.
func (j *Judge) full(s *store) bool {
	return s.beat.Load.Work > busyFactor*j.norm().work || j.clock < s.troubledUntil && s.busyPercent >= saturatedPercent
}

// pathLag is the evidence against a path. Its time runs patience times as slowly, both
// ways, so that a full store's path may be late for longer but not more often.
type pathLag struct {
	evidence
	patience time.Duration
}

// WeighPaths brings the evidence of lag up to date. It is kept for two stores and not
// for a cell, since their cells share connections, and a cell's moves must not erase it.
func (j *Judge) WeighPaths() {
	passed := j.clock - j.pathsWeighedAt
	if passed < weighEvery {
		return
	}
	// A member that has just started has watched nothing yet.
	j.pathsWeighedAt, passed = j.clock, min(passed, 2*weighEvery)
	late := j.latePaths()
	for pair, patience := range late {
		e := j.lags[pair]
		e.patience = patience
		e.fill(passed/patience, lagLimit)
		j.lags[pair] = e
	}
	for pair, e := range j.lags {
		if late[pair] != 0 {
			continue
		}
		e.drain(passed / e.patience)
		j.lags[pair] = e
		if e.level == 0 {
			delete(j.lags, pair)
		}
	}
	// A thin link may be well once its cells have left, so the paths that told against it go on probation.
	// All are chosen before any is noted, since that changes the verdicts.
	var condemned []nodePair
	for pair := range j.lags {
		if j.condemned(pair, late[pair] != 0) {
			condemned = append(condemned, pair)
		}
	}
	for _, pair := range condemned {
		j.noteLag(pair[0], pair[1])
	}
}

// condemned reports whether a path's probation should begin, or begin afresh.
func (j *Judge) condemned(pair nodePair, lateNow bool) bool {
	switch {
	case j.lags[pair].level < lagNoted:
		return false
	case j.penalties.inForce(charge{offenceLag, pair}):
		return lateNow
	}
	return j.badlyLinked(j.store(pair[0])) || j.badlyLinked(j.store(pair[1]))
}

// latePaths returns the paths that are late now, each with the patience that it gets.
// A spare is sent the same entries as a standby, so it shows the state of a path that no pair uses.
func (j *Judge) latePaths() map[nodePair]time.Duration {
	late := make(map[nodePair]time.Duration)
	for _, r := range j.Records {
		h := j.HomeReport(r)
		if h == nil || h.Disputed {
			continue
		}
		pairLate := j.pairLate(r)
		spareLate := j.late(max(h.Spare.Quiet, h.Spare.RoundTrip), r.Home.Store, r.Spare) || j.slowTrip(h.Spare.RoundTrip, r.Home.Store, r.Spare)
		if !pairLate && !spareLate {
			continue
		}
		home, standby, spare := j.store(r.Home.Store), j.store(j.SlowerStandby(r)), j.store(r.Spare)
		if pairLate && j.linked(home, standby) {
			late[pairOf(home.ID, standby.ID)] = 1
			if j.full(home) || j.full(standby) {
				late[pairOf(home.ID, standby.ID)] = fullPatience
			}
		}
		// One that has just come back has not had time to answer, and a full one may be catching up. One that is out of disk does not answer.
		if spareLate && !spare.beat.Full && j.linked(home, spare) && !j.penalties.inForce(offenceDown.by(spare)) && !j.full(home) && !j.full(spare) {
			late[pairOf(home.ID, spare.ID)] = 1
		}
	}
	return late
}

// linked reports whether no death or cut explains a delay between two stores. Gateways go
// round a cut, which is therefore less reason to leave a site than a path that is late.
func (j *Judge) linked(a, b *store) bool { return a.Up() && b.Up() && !j.cut(a.Site, b.Site) }

// limps reports whether an active cell's pair should be given up for its delay.
func (j *Judge) limps(r cell.Record) bool {
	return j.lags[pairOf(r.Home.Store, j.SlowerStandby(r))].proven && j.pairLate(r)
}

// NoteSilence notes the setback of a pair that is given up because its standby is silent.
func (j *Judge) NoteSilence(r cell.Record) {
	j.NoteSetback(r.Home.Store, j.SlowerStandby(r))
	if j.lags[pairOf(r.Home.Store, j.SlowerStandby(r))].level >= lagNoted {
		j.noteLag(r.Home.Store, j.SlowerStandby(r))
	}
}

// PathsDue reports whether WeighPaths has work to do.
func (j *Judge) PathsDue() bool { return j.clock-j.pathsWeighedAt >= weighEvery }
