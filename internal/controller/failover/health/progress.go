package health

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// progress is whatever changes while a plan is getting anywhere.
type progress [4]struct {
	epoch         cell.Epoch
	last, applied cell.Mark
	beneath       cell.Position
	fetched       uint64
}

// PlanFault says why a plan with a healthy next pair cannot finish, and
// remembers it so that the next plan differs.
func (j *Judge) PlanFault(r cell.Record) meta.Reason {
	if why := j.FirstFault(r.Cell, r.Plan.Source); why.Cause != "" {
		return why
	}
	w := j.watch(r.Cell)
	if report, ok := j.FreshFrom(r, r.Plan.Home); ok && report.Unreached {
		j.noteDeadEnd(r, false)
		return meta.CauseUnreached.At(r.Plan.Home.Store)
	}
	if j.baseTrimmed(r) {
		return meta.CauseUnreached.At(r.Plan.Home.Store)
	}

	var latest progress
	patience := planPatience << min(w.replans, maxDoublings)
	members := append([]cell.NodeID{r.Plan.Source.Store}, cell.StoresOf(r.Plan.Members())...)
	for i, id := range members {
		s := j.store(id)
		p, report := &latest[i], s.Report(r.Cell)
		p.epoch, p.last, p.applied, p.fetched = report.Epoch, toMarker(r, report.Last), toMarker(r, report.Applied), report.Fetched
		if !report.Complete {
			p.beneath = report.Beneath.Position
		}
		// A store that says it is waiting for its disk, or is behind with its work, is judged by that.
		patience = max(patience, planPatience+min(max(2*s.stalls.At(j.Now), s.queue.delay()-calmStall), maxStall))
	}
	if j.unlinkedStandby(r.Plan.Members()) != 0 && latest[1].epoch == r.Epoch && latest[2].epoch == r.Epoch {
		patience = planPatience << min(w.replans, maxDoublings) // Their disks are not what holds them up.
	}
	if latest != w.progress {
		w.progress, w.progressAt = latest, j.clock
	}
	if j.clock-w.progressAt < patience {
		return meta.Reason{}
	}
	from, to := j.blame(r, members)
	j.NoteSetback(from, to)
	w.failed, w.stalledOn = true, pairOf(from, to)
	return meta.CauseNoProgress.At(to)
}

// baseTrimmed reports whether a next home has trimmed the base, and so can give its standby no tail,
// while another plan would have a base that it holds. The cell was isolated before that store was heard.
func (j *Judge) baseTrimmed(r cell.Record) bool {
	report, ok := j.FreshFrom(r, r.Plan.Home)
	return ok && !r.ForcedPlan() && r.Base < report.Beneath.Position && report.Beneath.Position <= rules.Isolate(j.Moment, r).Base
}

// toMarker makes all of a plan's own entries one. Those that it commits jointly bring its promotion no nearer.
func toMarker(r cell.Record, m cell.Mark) cell.Mark {
	if m.Epoch == r.Epoch {
		m.Position = 0
	}
	return m
}

// Filling returns the standby that keeps an open cell from serving: the second only if the first is complete.
func (j *Judge) Filling(r cell.Record) cell.Proc {
	if report, ok := j.FreshFrom(r, r.Standby); r.HasSecond() && ok && report.Complete {
		return r.Second
	}
	return r.Standby
}

// fillStalled reports whether an open cell's standby has stopped filling the gap
// beneath its tail. A full one may fetch for ever, and fail at the end each time.
func (j *Judge) fillStalled(r cell.Record) bool {
	w, standby := j.watch(r.Cell), j.Filling(r)
	report, ok := j.FreshFrom(r, standby)
	if !ok || report.Complete {
		return false
	}
	if latest := (progress{{fetched: report.Fetched}}); latest != w.progress && !j.store(standby.Store).beat.Full {
		w.progress, w.progressAt = latest, j.clock
	}
	if j.store(standby.Store).beat.Unreadable {
		return j.clock-w.progressAt >= QuietAlone
	}
	return j.clock-w.progressAt >= fillPatience
}

// WatchSpare notes when a serving cell's spare last got on. Only one that answers its home can
// fail to: any other is judged by its silence.
func (j *Judge) WatchSpare(r cell.Record) {
	w, h := j.watch(r.Cell), j.HomeReport(r)
	report, reported := j.Fresh(r, r.Spare)
	filling := reported && h != nil && !h.Disputed && !h.Spare.Current && h.Spare.Quiet < QuietAlone
	if latest := (progress{{applied: report.Applied, fetched: report.Fetched}}); !filling || latest != w.progress {
		w.progress, w.progressAt = latest, j.clock
	}
}

// SpareStalled reports whether a serving cell's spare has long been behind, and has neither fetched nor applied anything.
func (j *Judge) SpareStalled(r cell.Record) bool {
	w := j.watch(r.Cell)
	return r.State == cell.Serving && w.epoch == r.Epoch && j.clock-w.progressAt >= fillPatience
}

// blame says where a plan has stalled: at a store that never took the record, or else
// between the two that failed to copy the log.
func (j *Judge) blame(r cell.Record, members []cell.NodeID) (from, to cell.NodeID) {
	for _, id := range members {
		if _, ok := j.Fresh(r, id); !ok {
			return id, id
		}
	}
	source, home, standby := members[0], members[1], members[2]
	if report, _ := j.Fresh(r, home); !report.Marked {
		return source, home
	}
	if report, _ := j.Fresh(r, standby); report.Marked {
		return home, members[len(members)-1]
	}
	return home, standby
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

func (j *Judge) noteDeadEnd(r cell.Record, unread bool) {
	w := j.watch(r.Cell)
	w.unreached = slices.DeleteFunc(w.unreached, func(e deadEnd) bool {
		return e.until <= j.clock || e.source == r.Plan.Source && e.home == r.Plan.Home && e.unread == unread
	})
	w.unreached = append(w.unreached, deadEnd{r.Plan.Source, r.Plan.Home, j.clock + deadEndFor, unread})
}

// NoteFailedSource looks at the source of a plan that is being given up. One that has stood
// down may have met only the fault of its state. If it does so again, it cannot read its log.
func (j *Judge) NoteFailedSource(r cell.Record) {
	if w := j.watch(r.Cell); j.store(r.Plan.Source.Store).StoodDownSince(r.Cell, r.Epoch) {
		w.failed = true
		if w.replans > 0 {
			j.noteDeadEnd(r, true)
		}
	}
}

func (j *Judge) isDeadEnd(id cell.ID, source, home cell.Proc) bool {
	for _, e := range j.watch(id).unreached {
		if e.source == source && e.home == home && j.clock < e.until && (!e.unread || j.store(source.Store).Report(id).Unsound) {
			return true
		}
	}
	return false
}

// MayFollow reports whether a store is up, and has not lately failed as next home with this source.
func (j *Judge) MayFollow(r cell.Record, source cell.Proc, s *facts.Store) bool {
	return s.Up() && !j.isDeadEnd(r.Cell, source, s.Proc(r.Cell))
}

// FillMoves reports whether an open cell's standby has lately got further with its snapshot.
func (j *Judge) FillMoves(r cell.Record) bool {
	return j.clock-j.watch(r.Cell).progressAt < QuietBroken
}

// FillFailed reports whether an open cell's standby should be given up, and notes the setback.
func (j *Judge) FillFailed(r cell.Record) bool {
	stalled := j.fillStalled(r) && !j.Hold(r).BarsRepairs()
	if stalled {
		j.NoteSetback(r.Home.Store, j.Filling(r).Store)
	}
	return stalled
}
