package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// A standby that has not answered for quietWithCut is given up if members
	// have also seen the link cut for cutFor. Without them it takes quietAlone,
	// since a home cannot tell a cut from a queue.
	quietWithCut = 300 * time.Millisecond
	cutFor       = 250 * time.Millisecond
	quietAlone   = 5 * time.Second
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

// reason is the cause of a move and the store that gave it. The zero reason is none.
type reason struct {
	cause Cause
	store cell.NodeID
}

// firstFault returns the first fault among stores that a record relies on.
func (d *round) firstFault(id cell.ID, procs ...cell.Proc) reason {
	for _, p := range procs {
		s := d.store(p.Store)
		switch {
		case s.health == HealthDead && s != d.nobody && d.SiteDead(s.Site):
			return reason{CauseSiteDead, p.Store}
		case s.health == HealthDead:
			return reason{CauseStoreDead, p.Store}
		case s.health == HealthStalled:
			return reason{CauseStalled, p.Store}
		case s.up() && (s.proc(id) != p || s.stoodDownSince(id, d.state.records[id].Term())):
			return reason{CauseRestarted, p.Store}
		}
	}
	return reason{}
}

// pairFault says what is wrong with an active cell's pair, and whether it is
// sure that the pair cannot work.
func (d *round) pairFault(r cell.Record) (why reason, sure bool) {
	if why := d.firstFault(r.Cell, r.Home, r.Standby); why.cause != "" {
		return why, true
	}
	// Another pair would take one side of a dispute for the truth.
	if h := d.homeReport(r); h != nil && h.Disputed {
		return reason{}, false
	}
	home, standby := d.store(r.Home.Store), d.store(r.Standby.Store)
	if quiet := d.pairQuiet(r); quiet >= quietWithCut && !d.detector.Reconnecting() {
		// Silence from a time when either was behind with its work may be a queue.
		calmFor := d.now - max(home.calmSince, standby.calmSince)
		if quiet >= quietAlone && home.calm() && standby.calm() && (calmFor >= quietAlone || quiet >= maxStall) {
			return reason{CauseLinkCut, standby.ID}, true
		}
		if d.penalties.failingFor(cutBetween(home.Site, standby.Site)) >= cutFor {
			return reason{CauseLinkCut, standby.ID}, false
		}
	}
	if d.limps(r) {
		d.noteLag(home.ID, standby.ID)
		return reason{CauseLinkCut, standby.ID}, false
	}
	for _, s := range [...]*store{home, standby} {
		if d.outOfTouch(r, s) || d.badlyLinked(s) {
			return reason{CauseLinkCut, s.ID}, false
		}
	}
	for _, s := range [...]*store{home, standby} {
		if s.beat.Leaving && d.now-s.leavingAt >= leavingFor {
			return reason{CauseLeaving, s.ID}, false
		}
	}
	for _, s := range [...]*store{home, standby} {
		if s.ailing {
			return reason{CauseSlow, s.ID}, false
		}
	}
	return reason{}, false
}

// pairQuiet is how long a pair has shown no sign of working. A home that can send but not receive never
// learns the record, and so never reports its standby as silent. Then the time counts from the record.
func (d *round) pairQuiet(r cell.Record) time.Duration {
	if h := d.homeReport(r); h != nil {
		return h.Standby.Quiet
	}
	if w := d.watch(r.Cell); w.epoch == r.Epoch {
		return d.clock - w.since
	}
	return 0
}

// progress is whatever changes while a plan is getting anywhere.
type progress [3]struct {
	epoch         cell.Epoch
	last, applied cell.Mark
	fetched       uint64
}

// planFault says why a plan with a healthy next pair cannot finish, and
// remembers it so that the next plan differs.
func (d *round) planFault(r cell.Record) reason {
	if why := d.firstFault(r.Cell, r.Plan.Source); why.cause != "" {
		return why
	}
	w := d.watch(r.Cell)
	if report, ok := d.freshFrom(r, r.Plan.Home); ok && report.Unreached {
		d.noteDeadEnd(r, false)
		return reason{CauseUnreached, r.Plan.Home.Store}
	}
	if d.baseTrimmed(r) {
		return reason{CauseUnreached, r.Plan.Home.Store}
	}

	var latest progress
	patience := planPatience << min(w.replans, maxDoublings)
	members := [...]cell.NodeID{r.Plan.Source.Store, r.Plan.Home.Store, r.Plan.Standby.Store}
	for i, id := range members {
		s := d.store(id)
		p, report := &latest[i], &s.reports[r.Cell]
		p.epoch, p.last, p.applied, p.fetched = report.Epoch, toMarker(r, report.Last), toMarker(r, report.Applied), report.Fetched
		// A store that says it is waiting for its disk is judged by that.
		patience = max(patience, planPatience+min(2*s.stalls.At(d.now), maxStall))
	}
	if latest != w.progress {
		w.progress, w.progressAt = latest, d.clock
	}
	if d.clock-w.progressAt < patience {
		return reason{}
	}
	w.failed, w.blamed = true, d.blame(r, members)
	return reason{CauseNoProgress, w.blamed}
}

// baseTrimmed reports whether a next home has trimmed the base, and so can give its standby no tail,
// while another plan would have a base that it holds. The cell was isolated before that store was heard.
func (d *round) baseTrimmed(r cell.Record) bool {
	report, ok := d.freshFrom(r, r.Plan.Home)
	return ok && !r.ForcedPlan() && r.Base < report.Beneath.Position && report.Beneath.Position <= d.isolate(r).Base
}

// toMarker makes all of a plan's own entries one. Those that it commits jointly bring its promotion no nearer.
func toMarker(r cell.Record, m cell.Mark) cell.Mark {
	if m.Epoch == r.Epoch {
		m.Position = 0
	}
	return m
}

// fillStalled reports whether an open cell's standby has stopped filling the gap
// beneath its tail. A full one may fetch for ever, and fail at the end each time.
func (d *round) fillStalled(r cell.Record) bool {
	w := d.watch(r.Cell)
	report, ok := d.freshFrom(r, r.Standby)
	if !ok || report.Complete {
		return false
	}
	if latest := (progress{{fetched: report.Fetched}}); latest != w.progress && !d.store(r.Standby.Store).beat.Full {
		w.progress, w.progressAt = latest, d.clock
	}
	if d.store(r.Standby.Store).beat.Unreadable {
		return d.clock-w.progressAt >= quietAlone
	}
	return d.clock-w.progressAt >= fillPatience
}

// watchSpare notes when a serving cell's spare last got on. Only one that answers its home can
// fail to: any other is judged by its silence.
func (d *round) watchSpare(r cell.Record) {
	w, h := d.watch(r.Cell), d.homeReport(r)
	report, reported := d.fresh(r, r.Spare)
	filling := reported && h != nil && !h.Disputed && !h.Spare.Current && h.Spare.Quiet < quietAlone
	if latest := (progress{{applied: report.Applied, fetched: report.Fetched}}); !filling || latest != w.progress {
		w.progress, w.progressAt = latest, d.clock
	}
}

// spareStalled reports whether a serving cell's spare has long been behind, and has neither fetched nor applied anything.
func (d *round) spareStalled(r cell.Record) bool {
	w := d.watch(r.Cell)
	return r.State == cell.Serving && w.epoch == r.Epoch && d.clock-w.progressAt >= fillPatience
}

// blame notes the setback of a plan that made no progress: against a store that
// never took the record, or else against the two that failed to copy the log.
func (d *round) blame(r cell.Record, members [3]cell.NodeID) cell.NodeID {
	for _, id := range members {
		if _, ok := d.fresh(r, id); !ok {
			d.noteSetback(id, id)
			return id
		}
	}
	source, home, standby := members[0], members[1], members[2]
	if report, _ := d.fresh(r, home); !report.Marked {
		d.noteSetback(source, home)
		return home
	}
	d.noteSetback(home, standby)
	return standby
}

// deadEnd is a next home that could not reach a source's log.
type deadEnd struct {
	source, home cell.Proc
	until        time.Duration
	// unread says that the source failed to read it. That ends as soon as the source is sound.
	unread bool
}

// deadEndFor is how long a dead end is not tried again.
const deadEndFor = 15 * time.Second

func (d *round) noteDeadEnd(r cell.Record, unread bool) {
	w := d.watch(r.Cell)
	w.unreached = slices.DeleteFunc(w.unreached, func(e deadEnd) bool {
		return e.until <= d.clock || e.source == r.Plan.Source && e.home == r.Plan.Home && e.unread == unread
	})
	w.unreached = append(w.unreached, deadEnd{r.Plan.Source, r.Plan.Home, d.clock + deadEndFor, unread})
}

// noteFailedSource looks at the source of a plan that is being given up. One that has stood
// down may have met only the fault of its state. If it does so again, it cannot read its log.
func (d *round) noteFailedSource(r cell.Record) {
	if w := d.watch(r.Cell); d.store(r.Plan.Source.Store).stoodDownSince(r.Cell, r.Epoch) {
		w.failed = true
		if w.replans > 0 {
			d.noteDeadEnd(r, true)
		}
	}
}

func (d *round) isDeadEnd(id cell.ID, source, home cell.Proc) bool {
	for _, e := range d.watch(id).unreached {
		if e.source == source && e.home == home && d.clock < e.until && (!e.unread || d.store(source.Store).reports[id].Unsound) {
			return true
		}
	}
	return false
}
