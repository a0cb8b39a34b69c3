package health

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// A standby that has not answered for QuietWithCut is given up if members
	// have also seen the link cut for cutFor. Without them it takes QuietAlone,
	// since a home cannot tell a cut from a queue.
	QuietWithCut = 300 * time.Millisecond
	cutFor       = 250 * time.Millisecond
	QuietAlone   = 5 * time.Second
	// leavingFor is how long a leaving store's cells wait for a planned move
	// before they take any other store, copy or not.
	leavingFor = time.Second
	// A plan gets planPatience to show progress, and twice that on each of the
	// next maxDoublings tries, so that a slow cluster finishes one in the end.
	planPatience = 2 * time.Second
	maxDoublings = 2
	// fillPatience is how long an open cell's standby, or a spare, may go without a byte of
	// its snapshot. The home first flushes the cell, and may have others to send.
	fillPatience = time.Minute
)

// FirstFault returns the first fault among stores that a record relies on.
func (j *Judge) FirstFault(id cell.ID, procs ...cell.Proc) meta.Reason {
	for _, p := range procs {
		s := j.store(p.Store)
		switch {
		case s.Health == facts.HealthDead && s != j.nobody && j.detector.SiteDead(s.Site):
			return meta.CauseSiteDead.At(p.Store)
		case s.Health == facts.HealthDead:
			return meta.CauseStoreDead.At(p.Store)
		case s.Health == facts.HealthStalled:
			return meta.CauseStalled.At(p.Store)
		case s.Up() && (s.Proc(id) != p || s.StoodDownSince(id, j.Records[id].Term())):
			j.noteStandDown(&j.Records[id], s)
			return meta.CauseRestarted.At(p.Store)
		}
	}
	return meta.Reason{}
}

// PairFault says what is wrong with an active cell's pair, and whether it is
// sure that the pair cannot work.
func (j *Judge) PairFault(r cell.Record) (why meta.Reason, sure bool) {
	if why := j.FirstFault(r.Cell, r.Members()...); why.Cause != "" {
		return why, true
	}
	// A disputed cell commits nothing, which is no fault of its link.
	if h := j.HomeReport(r); h != nil && h.Disputed {
		return meta.Reason{}, false
	}
	home, standby, members := j.store(r.Home.Store), j.store(j.SlowerStandby(r)), j.appendStores(make([]*store, 0, 3), r.Members())
	if quiet := j.pairQuiet(r); quiet >= QuietWithCut && !j.detector.Reconnecting() {
		// Silence from a time when either was behind with its work may be a queue.
		calmFor := j.Now - max(home.calmSince, standby.calmSince)
		noQueue := home.calm() && standby.calm() && (calmFor >= QuietAlone || quiet >= maxStall)
		if quiet >= QuietAlone && (noQueue || j.unlinked(home, standby)) {
			return meta.CauseLinkCut.At(standby.ID), true
		}
		if j.Parted(home.Store, standby.Store) || quiet >= QuietBroken && j.unlinked(home, standby) {
			return meta.CauseLinkCut.At(standby.ID), false
		}
	}
	for _, s := range members {
		if s.lagging || s.diskLags {
			return meta.CauseStalled.At(s.ID), false
		}
	}
	if j.limps(r) {
		j.noteLag(home.ID, standby.ID)
		return meta.CauseLinkCut.At(standby.ID), false
	}
	for _, s := range members {
		if j.outOfTouch(r, s) || j.badlyLinked(s) {
			return meta.CauseLinkCut.At(s.ID), false
		}
	}
	for _, s := range members {
		if s.beat.Leaving && j.Now-s.leavingAt >= leavingFor {
			return meta.CauseLeaving.At(s.ID), false
		}
	}
	for _, s := range members {
		if s.overfull && j.refusesForDisk(r) {
			return meta.CauseFull.At(s.ID), false
		}
	}
	for _, s := range members {
		if s.ailing {
			return meta.CauseSlow.At(s.ID), false
		}
	}
	return meta.Reason{}, false
}

func (j *Judge) appendStores(stores []*store, procs []cell.Proc) []*store {
	for _, p := range procs {
		stores = append(stores, j.store(p.Store))
	}
	return stores
}

// unlinkedStandby returns a standby that has no connection to its home, the first of some members, or zero.
func (j *Judge) unlinkedStandby(members []cell.Proc) cell.NodeID {
	for _, p := range members[1:] {
		if j.unlinked(j.store(members[0].Store), j.store(p.Store)) {
			return p.Store
		}
	}
	return 0
}

// Parted reports whether members have seen the link between two stores' sites cut for longer than it takes to find a site dead.
func (j *Judge) Parted(a, b *facts.Store) bool {
	return j.penalties.failingFor(cutBetween(a.Site, b.Site)) >= cutFor
}

// Exhausted reports whether a store is so far into its reserve of disk that its pairs refuse writes.
func (j *Judge) Exhausted(s *facts.Store) bool { return j.store(s.ID).beat.Exhausted }

func (j *Judge) refusesForDisk(r cell.Record) bool {
	h := j.HomeReport(r)
	return h != nil && h.DiskFull
}

// PlanDoubt says why a plan that has not failed yet is unlikely to finish soon.
func (j *Judge) PlanDoubt(r cell.Record) meta.Reason {
	for _, s := range append(j.appendStores(nil, r.Plan.Members()), j.store(r.Plan.Source.Store)) {
		if s.lagging && s.beat.Stall > 2*s.overcome.At(j.Now) {
			return meta.CauseStalled.At(s.ID)
		}
	}
	if standby := j.unlinkedStandby(r.Plan.Members()); standby != 0 {
		return meta.CauseLinkCut.At(standby)
	}
	// A link may be cut as a move begins. The next home takes the source's log, and gives it to each standby.
	for _, p := range append(r.Plan.Members()[1:], r.Plan.Source) {
		if j.Parted(j.store(r.Plan.Home.Store).Store, j.store(p.Store).Store) {
			return meta.CauseLinkCut.At(p.Store)
		}
	}
	return meta.Reason{}
}

// Pace is the longest wait for its disk or its work that any of some stores has lately got through.
func (j *Judge) Pace(members []cell.Proc) time.Duration {
	return j.longest(members, func(s *store) time.Duration { return s.overcome.At(j.Now) })
}

func (j *Judge) longest(members []cell.Proc, of func(*store) time.Duration) time.Duration {
	most := of(j.store(members[0].Store))
	for _, p := range members[1:] {
		most = max(most, of(j.store(p.Store)))
	}
	return most
}

// Plods reports whether an active cell's pair has slow disks, and is working as fast as those allow.
func (j *Judge) Plods(r cell.Record) bool {
	pace, stall := j.Pace(r.Members()), j.longest(r.Members(), func(s *store) time.Duration { return s.beat.Stall })
	delay := max(j.pairQuiet(r), PairDelay(j.HomeReport(r)))
	return r.State.Active() && pace > calmStall && delay < waitsPerCommit*pace &&
		stall <= 2*pace && j.unlinkedStandby(r.Members()) == 0
}

// Settling reports whether such a pair has had its record too briefly to have committed a write. Another would start that wait again.
func (j *Judge) Settling(r cell.Record) bool {
	pace, slowAt := j.Pace(r.Members()), j.longest(r.Members(), func(s *store) time.Duration { return s.calmSince })
	return j.Plods(r) && j.Now-slowAt < minStall && j.clock-j.Since(r.Cell) < waitsPerCommit*pace
}

// pairQuiet is how long a pair has shown no sign of working. A home that can send but not receive never
// learns the record, and so never reports its standby as silent. Then the time counts from the record.
func (j *Judge) pairQuiet(r cell.Record) time.Duration {
	if h := j.HomeReport(r); h != nil {
		return h.Standby.Quiet
	}
	if w := j.watch(r.Cell); w.epoch == r.Epoch {
		return j.clock - w.since
	}
	return 0
}

// QuietBroken is the silence of a standby after which callers have begun to notice.
const QuietBroken = 2 * time.Second

// PairBroken reports whether an active cell's pair can commit nothing. That lasts
// while a hold keeps the cell from failing over, or no better pair can be found.
func (j *Judge) PairBroken(r cell.Record) bool {
	if !r.State.Active() {
		return false
	}
	h, lagging := j.HomeReport(r), slices.ContainsFunc(r.Members(), func(p cell.Proc) bool { return j.store(p.Store).lagsInCommits() })
	return j.FirstFault(r.Cell, r.Members()...).Cause != "" || lagging || h != nil && h.Standby.Quiet >= QuietBroken || j.HomeTrails(r)
}

// HomeTrails reports whether an active cell's home has long gone on reporting an earlier epoch, in which gateways no longer ask.
func (j *Judge) HomeTrails(r cell.Record) bool {
	home := j.store(r.Home.Store)
	report := home.Report(r.Cell)
	return r.State.Active() && home.Up() && report.Boot == r.Home.Boot && report.Epoch < r.Epoch && j.pairQuiet(r) >= QuietBroken
}

// trailsAt is the standby's lag, or the wait of a write, at which a slow standby holds its cell back.
const trailsAt = 500 * time.Millisecond

// KeepsUp reports whether a store kept up with a cell's log, by the home's last word in any epoch.
func (j *Judge) KeepsUp(r cell.Record, s *facts.Store) bool {
	switch h := j.store(r.Home.Store).Report(r.Cell).Home; {
	case s.ID == r.Home.Store:
		return true
	case h == nil:
		return !j.store(s.ID).ailing
	case r.HasStore(s.ID):
		return max(PairDelay(h), h.Standby.LagTime) < trailsAt
	default:
		return s.ID == r.Spare && h.Spare.Current
	}
}
