package failover

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/operator"
	"github.com/ferrowise/cellgate/internal/controller/failover/placement"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

const (
	// stuckAfter is how long a cell is isolated without a plan before gateways
	// are told to refuse its requests instead of holding them.
	stuckAfter = 2 * time.Second
	// reportPatience is how long the leader puts off a plan that looks likely to fail, while a missing report
	// may allow a better one.
	reportPatience = time.Second
)

// round is one call of Decide, Watch, Change or Cell: the controller's parts, at one moment.
type round struct {
	*facts.Moment
	leap      *rules.Leap
	salvager  *rules.Salvager
	health    *health.Judge
	placement *placement.Round
}

func (b *Coordinator) newRound(now time.Duration, wall time.Time, state *State) *round {
	at := b.heard.At(now, wall, state)
	judge, leap := b.monitor.Judge(at), &rules.Leap{Moment: at, History: b.history, MayTrail: b.mayTrail}
	return &round{at, leap, &rules.Salvager{Moment: at, MayFollow: judge.MayFollow}, judge, b.placement.Round(judge, leap)}
}

func (d *round) cluster() operator.Cluster {
	return operator.Cluster{Health: d.health, Placement: d.placement, Leap: d.leap, Salvager: d.salvager, Explain: d.explain}
}

// Decide returns one command with every move that is due, or nil. It does not
// repeat a move while that is likely to be on its way through the log.
func (b *Coordinator) Decide(now time.Duration, wall time.Time, state *State) []byte {
	if !b.leading {
		b.SetLeading(true)
	}
	d := b.newRound(now, wall, state)
	b.forgetGivenUp(d.Moment)
	b.reserve, b.reserveAt = d.leap.WantedOfStores(), now
	b.watchedAt = d.health.Clock()
	cmd := meta.Command{Time: wall}
	if state.Started() {
		d.decide()
		cmd.Replan = d.placement.MaybeReplan()
	} else {
		cmd.Settings, cmd.Version = b.maybeStart(d), version.Newest
	}
	cmd.Steps = d.placement.Steps()
	if cmd.Steps == nil && cmd.Replan == nil {
		return nil
	}
	return cmd.Encode()
}

func (d *round) decide() {
	d.health.WeighPaths()
	for id := range d.Records {
		r := &d.Records[id]
		d.follow(r)
		if d.State.Unconfirmed(r.Cell) {
			d.confirm(*r)
		}
		if !d.placement.Free(r) {
			continue
		}
		switch r.State {
		case cell.Serving, cell.Open:
			d.guard(*r)
		case cell.Isolated:
			d.seekPlan(*r)
		case cell.CatchingUp:
			d.drive(*r)
		case cell.Promoted:
			d.placement.Propose(*r, meta.Reason{Cause: meta.CauseCaughtUp}, rules.Successor(*r, cell.Open))
		}
	}
	d.placement.MaybeTend()
}

func (d *round) follow(r *cell.Record) {
	if d.health.Follow(r) {
		d.placement.Follow(r)
	}
}

// age is how long a cell has had its record.
func (d *round) age(r cell.Record) time.Duration { return d.health.Clock() - d.health.Since(r.Cell) }

// confirm leaps over the epochs that lost records may have used, once the rules allow it.
func (d *round) confirm(r cell.Record) {
	if !d.placement.Proposed(r.Cell) && d.leap.MayConfirm(r) {
		d.placement.Propose(r, meta.Reason{Cause: meta.CauseRecovered}, d.leap.SealOnArchived(r))
	}
}

// guard fails an active cell over if its pair has a fault.
func (d *round) guard(r cell.Record) {
	switch why, sure := d.judgePair(r); {
	case sure:
		d.failOver(r, why)
	case why.Cause != "":
		d.placement.MaybeReplace(r, why)
	default:
		d.placement.MaybeChooseAgain(r)
		d.placement.MaybeLeaveUnindexed(r)
	}
}

// judgePair is like PairFault, for the faults that call for a move. It notes the setback.
func (d *round) judgePair(r cell.Record) (why meta.Reason, sure bool) {
	why, sure = d.health.PairFault(r)
	if why.Cause == "" || rules.AwaitsDisputant(d.Moment, r, why) {
		return meta.Reason{}, false
	}
	if h := d.Hold(r); h != nil && h.Failover {
		return meta.Reason{}, false
	}
	if sure && why.Cause == meta.CauseLinkCut {
		d.health.NoteSilence(r)
	}
	return why, sure
}

// failOver isolates a cell, and starts a plan in the same step if one is known.
func (d *round) failOver(r cell.Record, why meta.Reason) {
	sealed := rules.Isolate(d.Moment, r)
	if best := d.placement.Choose(sealed); best.Found && !best.MayImprove {
		d.placement.Propose(r, why, sealed, rules.CatchingUp(sealed, best.Plan))
		return
	}
	d.placement.Propose(r, why, sealed)
}

// seekPlan starts a plan for an isolated cell, or in time marks it stuck.
func (d *round) seekPlan(r cell.Record) {
	best := d.placement.Choose(r)
	if best.MayImprove && d.age(r) < reportPatience {
		return
	}
	if best.Found {
		if !d.health.AwaitsSpare(r) {
			d.placement.Propose(r, meta.Reason{Cause: rules.PlanCause(d.Moment, r)}, rules.CatchingUp(r, best.Plan))
		}
	} else if d.age(r) >= stuckAfter {
		if stuck, news := rules.Stuck(d.Moment, r); news {
			d.placement.Propose(r, meta.Reason{Cause: meta.CauseStuck}, stuck)
		}
	}
}

// drive promotes a cell that has caught up, or gives up a plan that has failed.
// Open follows at once [open-at-once]: the home itself waits for its marker.
func (d *round) drive(r cell.Record) {
	if why := d.judgePlan(r); why.Cause != "" {
		d.failOver(r, why)
	} else if marker, ok := rules.CaughtUp(d.Moment, r); ok {
		next := rules.Promoted(r, marker, d.placement.NextSpare(r))
		d.placement.Propose(r, meta.Reason{Cause: meta.CauseCaughtUp}, next, rules.Successor(next, cell.Open))
	} else if doubt := d.health.PlanDoubt(r); doubt.Cause != "" && !r.Forcing() {
		d.placement.MaybeReplace(r, doubt)
	}
}

// judgePlan says why a plan should be given up, and notes what the next should avoid.
func (d *round) judgePlan(r cell.Record) meta.Reason {
	why := d.health.FirstFault(r.Cell, r.Plan.Members()...)
	why = cmp.Or(why, d.salvager.Needless(r), rules.Disproved(d.Moment, r))
	if _, ok := rules.CaughtUp(d.Moment, r); !ok && why.Cause == "" {
		why = d.health.PlanFault(r)
	}
	if why.Cause != "" {
		d.health.NoteFailedSource(r)
	}
	return why
}
