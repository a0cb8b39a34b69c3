package failover

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// This file judges the path between two stores by how much of the time it is late. One that
// loses large packets, is too thin or ends at a slow disk still lets probes through.
//
// Overload makes paths late too. But it shows on most of them at once, or else at stores that are full.

const (
	// A path is late while its delay is above minLag, and stallFactor times the usual. A caller's
	// request and answer may cross the same queues, so a write can take twice minLag.
	minLag = 750 * time.Millisecond
	// A path with lagNoted of evidence is avoided, and at lagLimit it is given up. The
	// time between lets all of a store's paths tell on it before any plan is made.
	lagNoted, lagLimit = 2 * time.Second, 5 * time.Second
	// A full store gets fullPatience times as long, for shedding to drain its queue.
	fullPatience = 3
	// busyFactor times the usual work is more than one store's share.
	busyFactor = 2
	// stoppedAfter is the delay from which a cell is said to take no writes.
	stoppedAfter = 5 * time.Second
)

// pairDelay is the age of the oldest uncommitted write or, in case none is waiting,
// what one could expect.
func pairDelay(h *msg.HomeReport) time.Duration {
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
}

// norm is worked out at most once in a round, and only if some pair may lag.
func (d *round) norm() *usual {
	if d.usual != nil {
		return d.usual
	}
	delays, work := []time.Duration{0}, []uint64{0}
	for _, r := range d.records(d.state) {
		if h := d.homeReport(r); h != nil {
			delays = append(delays, pairDelay(h))
		}
	}
	for _, s := range d.stores {
		if s.up() && s.beat.Paired {
			work = append(work, s.beat.Load.Work)
		}
	}
	slices.Sort(delays)
	slices.Sort(work)
	d.usual = &usual{delays[len(delays)/4], work[len(work)/2]}
	return d.usual
}

func (d *round) late(delay time.Duration) bool {
	return delay >= minLag && delay >= stallFactor*d.norm().delay
}

// full reports whether a store's own load may be what makes its paths late.
func (d *round) full(s *store) bool {
	return s.beat.Load.Work > busyFactor*d.norm().work || d.clock < s.troubledUntil && s.busyPercent >= saturatedPercent
}

// pathLag is the evidence against a path. Its time runs patience times as slowly, both
// ways, so that a full store's path may be late for longer but not more often.
type pathLag struct {
	evidence
	patience time.Duration
}

// weighPaths brings the evidence of lag up to date. It is kept for two stores and not
// for a cell, since their cells share connections, and a cell's moves must not erase it.
func (d *round) weighPaths() {
	passed := d.clock - d.pathsWeighedAt
	if passed < weighEvery {
		return
	}
	// A member that has just started has watched nothing yet.
	d.pathsWeighedAt, passed = d.clock, min(passed, 2*weighEvery)
	late := d.latePaths()
	for pair, patience := range late {
		e := d.lags[pair]
		e.patience = patience
		e.fill(passed/patience, lagLimit)
		d.lags[pair] = e
	}
	for pair, e := range d.lags {
		if late[pair] != 0 {
			continue
		}
		e.drain(passed / e.patience)
		d.lags[pair] = e
		if e.level == 0 {
			delete(d.lags, pair)
		}
	}
	// A thin link may be well once its cells have left, so the paths that told against it go on probation.
	// All are chosen before any is noted, since that changes the verdicts.
	var condemned []nodePair
	for pair := range d.lags {
		if d.condemned(pair, late[pair] != 0) {
			condemned = append(condemned, pair)
		}
	}
	for _, pair := range condemned {
		d.noteLag(pair[0], pair[1])
	}
}

// condemned reports whether a path's probation should begin, or begin afresh.
func (d *round) condemned(pair nodePair, lateNow bool) bool {
	switch {
	case d.lags[pair].level < lagNoted:
		return false
	case d.penalties.inForce(charge{offenceLag, pair}):
		return lateNow
	}
	return d.badlyLinked(d.store(pair[0])) || d.badlyLinked(d.store(pair[1]))
}

// latePaths returns the paths that are late now, each with the patience that it gets.
// A spare is sent the same entries as a standby, so it shows the state of a path that no pair uses.
func (d *round) latePaths() map[nodePair]time.Duration {
	late := make(map[nodePair]time.Duration)
	for _, r := range d.records(d.state) {
		h := d.homeReport(r)
		if h == nil || h.Disputed {
			continue
		}
		pairLate, spareLate := d.late(pairDelay(h)), d.late(max(h.Spare.Quiet, h.Spare.RoundTrip))
		if !pairLate && !spareLate {
			continue
		}
		home, standby, spare := d.store(r.Home.Store), d.store(r.Standby.Store), d.store(r.Spare)
		if pairLate && d.linked(home, standby) {
			late[pairOf(home.ID, standby.ID)] = 1
			if d.full(home) || d.full(standby) {
				late[pairOf(home.ID, standby.ID)] = fullPatience
			}
		}
		// One that has just come back has not had time to answer, and a full one may be catching up.
		if spareLate && d.linked(home, spare) && !d.penalties.inForce(offenceDown.by(spare)) && !d.full(home) && !d.full(spare) {
			late[pairOf(home.ID, spare.ID)] = 1
		}
	}
	return late
}

// linked reports whether no death or cut explains a delay between two stores. Gateways go
// round a cut, which is therefore less reason to leave a site than a path that is late.
func (d *round) linked(a, b *store) bool { return a.up() && b.up() && !d.cut(a.Site, b.Site) }

// limps reports whether an active cell's pair should be given up for its delay.
func (d *round) limps(r cell.Record) bool {
	return d.late(pairDelay(d.homeReport(r))) && d.lags[pairOf(r.Home.Store, r.Standby.Store)].proven
}

// noteSilence notes the setback of a pair that is given up because its standby is silent.
func (d *round) noteSilence(r cell.Record) {
	d.noteSetback(r.Home.Store, r.Standby.Store)
	if d.lags[pairOf(r.Home.Store, r.Standby.Store)].level >= lagNoted {
		d.noteLag(r.Home.Store, r.Standby.Store)
	}
}

// Stopped reports whether the cell's writes wait too long for its standby to be of use, or have long been refused.
func (s CellStatus) Stopped() bool {
	return s.Home != nil && !s.Disputed() && max(pairDelay(s.Home), s.Home.Refusing) >= stoppedAfter
}

func (d *round) explainStopped(r cell.Record, h *msg.HomeReport) *Wait {
	if h == nil {
		return &Wait{
			WaitNotCommitting,
			fmt.Sprintf("%s has not taken up epoch %d", d.names(r.Home.Store), r.Epoch),
			"if this lasts, no sound store can take over: check its disk, and the links that lead to it",
		}
	}
	if pairDelay(h) < stoppedAfter {
		return &Wait{
			WaitNotCommitting,
			fmt.Sprintf("%s has refused every write for %v, with too much that it or %s has yet to apply", d.names(r.Home.Store), h.Refusing.Round(time.Second), d.names(r.Standby.Store)),
			"check both stores' disks and processors; if this lasts, restart the home, so that the cell moves",
		}
	}
	return &Wait{
		WaitNotCommitting,
		fmt.Sprintf("%s has waited %v for %s", d.names(r.Home.Store), pairDelay(h).Round(time.Second), d.names(r.Standby.Store)),
		"if this lasts, no sound store can take over: check both stores' disks, and the link between them for lost large packets or saturation",
	}
}
