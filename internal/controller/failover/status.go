package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// CellStatus is what a member knows of a cell.
type CellStatus struct {
	Record cell.Record
	// Wanted is where the cell belongs, given any evacuation.
	Wanted place.Placement
	// Settled says that the cell is serving where it belongs, and that its spare,
	// if up, has a copy that is ready.
	Settled bool
	// Moving says that the cell is in a planned move that is keeping to time.
	Moving bool
	// Closed says that the cell takes no writes, unless that is only the pause of such a move.
	Closed bool
	// PairBroken says that the cell is active by its record, but its pair can commit nothing.
	PairBroken bool
	// FillingSpare says that a planned move has named a spare that is not current yet.
	FillingSpare bool
	// LacksSecond says that the cell is to have two standbys, and has one.
	LacksSecond bool
	Copies      []CopyStatus
	// Home is the home's report in this epoch. Without one, lags are unknown.
	Home *msg.HomeReport
	// Wait says why the cell is not Settled.
	Wait *wait.Wait
	// Usage is what the home last measured, and zero while that is down.
	Usage msg.CopyUsage
}

// CopyStatus is a store's latest report on a cell, which may be of an earlier epoch.
type CopyStatus struct {
	Store  cell.NodeID
	Report msg.Report
	Age    time.Duration
	// Unindexed says that the copy cannot tell a new key from one that the cell was restored with.
	Unindexed bool
}

// Cell describes a cell. It works on any member, and changes nothing.
func (b *Coordinator) Cell(now time.Duration, wall time.Time, state *State, id cell.ID) CellStatus {
	d, r := b.newRound(now, wall, state), state.Record(id)
	status := CellStatus{Record: r, Wanted: d.Target(id), Settled: d.placement.Settled(r), Home: d.HomeReport(r), PairBroken: d.health.PairBroken(r)}
	for _, s := range d.Stores {
		if c := s.Report(id); c.Boot != 0 && (r.Names(s.ID) || c.Last.Position > 0) {
			status.Copies = append(status.Copies, CopyStatus{s.ID, *c, now - s.ReportedAt(id), d.Unindexed(r, s)})
		}
	}
	if home := d.Store(r.Home.Store); home.Up() {
		status.Usage = *home.Usage(id)
	}
	for _, p := range r.Standbys() {
		if standby := d.Store(p.Store); standby.Up() {
			status.Usage.Answers += standby.Usage(id).Answers
		}
	}
	status.LacksSecond = r.Epoch != 0 && d.WantsSecond(id) && !r.HasSecond()
	down := func(p cell.Proc) bool {
		return b.Store(now, p.Store).Health != HealthUp && !d.health.LagsOnlyInReads(p.Store)
	}
	pairDown := slices.ContainsFunc(r.Members(), down) || status.PairBroken
	if h := status.Home; r.State != cell.Serving || h == nil || !h.Spare.Current && !r.HasSecond() {
		status.Moving, status.FillingSpare = d.moving(id) && !pairDown, d.fillingSpare(r)
	}
	closed, halted := pairDown || status.Disputed() || status.Stopped() || !d.committing(r) && !status.Moving, d.haltedStore(r)
	status.Closed = closed || halted != 0
	if !status.Settled || d.Behind(r) {
		status.Wait = new(d.blameUnfitHomes(r, d.explain(r)))
	}
	if (status.Stopped() || d.health.HomeTrails(r)) && !state.Unconfirmed(id) {
		status.Settled, status.Wait = false, d.explainStopped(r, status.Home)
		if h := d.Hold(r); h != nil && h.Failover {
			status.Wait = new(d.placement.ExplainHold(h))
		}
	}
	if halted != 0 && !closed {
		status.Settled = false
		status.Wait = new(wait.For(wait.NotCommitting, "work has come to a halt on "+d.Names(halted), "check its disk and processors"))
	}
	if status.Disputed() {
		status.Settled, status.Wait = false, new(d.explainDispute(r))
	}
	return status
}

// haltedStore returns one of an active cell's pair whose work has stopped, or zero.
func (d *round) haltedStore(r cell.Record) cell.NodeID {
	for _, store := range cell.StoresOf(r.Members()) {
		if r.State.Active() && d.health.Halted(store, stoppedAfter) {
			return store
		}
	}
	return 0
}

// committing reports whether a cell's pair commits writes, by the last that its stores have said in this term.
// An open record does not show that, as the two may never reach each other.
func (d *round) committing(r cell.Record) bool {
	report := d.Store(r.Home.Store).Report(r.Cell)
	if report.Epoch < r.Term() || report.Home == nil {
		return r.State == cell.Serving
	}
	began := r.State == cell.Serving || r.State == cell.Open && report.Home.Base >= r.Marker.Position
	// This report may be of an earlier epoch of the term, in which case Stopped has none to go by.
	return began && health.PairDelay(report.Home) < stoppedAfter
}

// Disputed reports whether the cell is closed because its home's state is in question.
func (s CellStatus) Disputed() bool { return s.Home != nil && s.Home.Disputed }

// moveTime is how long a planned move may take, until its home reports the spare
// current again, before it counts as trouble. It usually takes about a second.
const moveTime = 3 * time.Second

// moving reports whether a cell that served was isolated by choice, and only just now.
// A move that meets a fault is isolated again.
func (d *round) moving(id cell.ID) (chosen bool) {
	for e := range d.State.LatestEvents {
		switch {
		case chosen && e.Cell == id && e.Epoch != 0:
			return e.State == cell.Serving
		case chosen:
		case d.Wall.Sub(e.Time).Abs() > moveTime:
			return false
		case e.Cell == id && e.State == cell.Isolated:
			chosen = e.Cause.Routine() || e.Cause == meta.CauseOperator || e.Cause == meta.CauseLeaving
			if !chosen {
				return false
			}
		}
	}
	return chosen
}

// fillingSpare reports whether a cell's last change was the choice of a spare that shows no fault.
func (d *round) fillingSpare(r cell.Record) bool {
	spare, h := d.Store(r.Spare), d.HomeReport(r)
	if r.State != cell.Serving || !spare.Up() || spare.Report(r.Cell).Unsound || h != nil && h.Spare.Quiet >= health.QuietBroken {
		return false
	}
	for e := range d.State.LatestEvents {
		if e.Cell == r.Cell && e.Epoch == r.Epoch {
			return e.Cause.Routine() || e.Cause == meta.CauseOperator
		}
	}
	return false
}

// stoppedAfter is the delay from which a cell is said to take no writes.
const stoppedAfter = 5 * time.Second

// Stopped reports whether the cell's writes wait too long for its standby to be of use, or have long been refused.
func (s CellStatus) Stopped() bool {
	return s.Home != nil && !s.Disputed() && max(health.PairDelay(s.Home), s.Home.Refusing) >= stoppedAfter
}
