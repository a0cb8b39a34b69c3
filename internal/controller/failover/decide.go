package failover

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// proposeAgain is how long a proposed move is left to commit.
	proposeAgain = time.Second
	// stuckAfter is how long a cell is isolated without a plan before gateways
	// are told to refuse its requests instead of holding them.
	stuckAfter = 2 * time.Second
	// reportPatience is how long the leader puts off a plan that looks likely to fail, while a missing report
	// may allow a better one.
	reportPatience = time.Second
	// openFor is how long a cell stays open before it moves on to serving. That step starts a new epoch, in
	// which the requests that gateways have just released would be refused as stale.
	openFor = 500 * time.Millisecond
	// tendEvery is how often the moves that can wait are looked at.
	tendEvery = 50 * time.Millisecond
	// A new cluster waits at least firstBootLeast, for stores to show any
	// records that they have, and up to firstBootMost for its last stores.
	firstBootLeast, firstBootMost = 300 * time.Millisecond, 10 * time.Second
)

// vigil is what every member times, whether or not it leads. Losing it costs only time. Its times are on the
// attentive clock, which stops while this member is stalled or cut off, so that it does not blame the
// stores for that time.
type vigil struct {
	// watches is as of watchedAt.
	watches   [cell.Count]watch
	watchedAt time.Duration
	// lags has the paths that have lately been late, as of pathsWeighedAt.
	lags           map[nodePair]pathLag
	pathsWeighedAt time.Duration
	// majorityAt is when most stores of a new cluster had been heard.
	majorityAt *time.Duration
	// lastOpened is when a cell was last seen to open.
	lastOpened time.Duration
}

// leadership is what a leader remembers for one term.
type leadership struct {
	nextTend, nextMove, nextSample, nextInterim time.Duration
	loads                                       loads
	detours                                     [cell.Count]detour
}

// watch follows one cell.
type watch struct {
	// epoch was first seen at since. A move from it is in flight until busyUntil.
	epoch            cell.Epoch
	since, busyUntil time.Duration
	// proposedSpare is set if that move is a change of spare, and proposedPair if it is a planned switch.
	proposedSpare cell.NodeID
	proposedPair  Placement
	// progress last changed at progressAt.
	progress   progress
	progressAt time.Duration
	// failed says that this epoch's plan was seen to fail. It counts in replans once the epoch is over.
	failed bool
	// A plan was first possible in sourceEpoch at sourceAt; see awaitsSpare.
	sourceEpoch cell.Epoch
	sourceAt    time.Duration
	// These are kept until the cell is active again. blamed is the store on which
	// the last plan stalled: if every choice looks unsound, the other log source gets a turn.
	blamed    cell.NodeID
	replans   int
	unreached []deadEnd
}

func (w *watch) dropProposal() { w.busyUntil, w.proposedSpare, w.proposedPair = 0, 0, Placement{} }

// round is one call of Decide, Change or Cell.
type round struct {
	*Coordinator
	*leadership
	state *State
	// clock is the attentive clock.
	now, clock time.Duration
	wall       time.Time
	steps      []step
	// These are worked out when first needed.
	usual     *usual
	verdicts  *verdicts
	promised  map[cell.NodeID]uint64
	reserving *msg.Reservation
}

func (b *Coordinator) newRound(now time.Duration, wall time.Time, state *State) *round {
	return &round{Coordinator: b, leadership: cmp.Or(b.lead, b.blank), state: state, now: now, clock: b.detector.Attentive(), wall: wall}
}

// Decide returns one command with every move that is due, or nil. It does not
// repeat a move while that is likely to be on its way through the log.
func (b *Coordinator) Decide(now time.Duration, wall time.Time, state *State) []byte {
	if b.lead == nil {
		b.SetLeading(true)
	}
	d := b.newRound(now, wall, state)
	b.reserve, b.reserveAt = d.wantedOfStores(), now
	b.watchedAt = d.clock
	cmd := command{time: wall}
	if state.Started() {
		d.decide()
		cmd.replan = d.maybeReplan()
	} else {
		cmd.settings = d.maybeStart()
	}
	cmd.steps = d.steps
	if cmd.steps == nil && cmd.replan == nil {
		return nil
	}
	return encode(&cmd, codeCommand)
}

func (d *round) decide() {
	d.weighPaths()
	for id := range d.records(d.state) {
		r := &d.state.records[id]
		d.follow(r)
		if d.state.unconfirmed[id] {
			d.confirm(*r)
		}
		if !d.free(r) {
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
			d.propose(*r, reason{cause: CauseCaughtUp}, successor(*r, cell.Open))
		}
	}
	if d.clock >= d.nextTend {
		d.nextTend = d.clock + tendEvery
		d.tend()
	}
}

func (d *round) watch(id cell.ID) *watch { return &d.watches[id] }

func (d *round) follow(r *cell.Record) {
	w := d.watch(r.Cell)
	if w.epoch == r.Epoch {
		return
	}
	w.epoch, w.since, w.progressAt = r.Epoch, d.clock, d.clock
	w.dropProposal()
	if w.failed {
		w.failed, w.replans = false, w.replans+1
	}
	if r.State == cell.Open {
		d.lastOpened = d.clock
	}
	if r.State.Active() {
		w.blamed, w.replans, w.unreached = 0, 0, nil
	}
}

// free reports whether a move from r may be proposed.
func (d *round) free(r *cell.Record) bool {
	return d.clock >= d.watch(r.Cell).busyUntil && !d.behind(*r) && !d.state.unconfirmed[r.Cell] && !d.unlisted(r)
}

func (d *round) propose(from cell.Record, why reason, records ...cell.Record) {
	d.steps = append(d.steps, step{from.Cell, from.Epoch, records, why.cause, why.store})
	d.watch(from.Cell).busyUntil = d.clock + proposeAgain
}

func (d *round) isolate(r cell.Record) cell.Record { return isolated(r, d.base(r)) }

// base is the last one that a home reported, unless the pair or a next home has since trimmed its log past that, as it may
// while no member hears it. A copy trims only committed entries, and no tail could be fetched from beneath them.
func (d *round) base(r cell.Record) cell.Mark {
	base := d.cells[r.Cell].base
	for _, id := range [...]cell.NodeID{r.Home.Store, r.Standby.Store, r.Plan.Home.Store} {
		report, ok := d.fresh(r, id)
		if ok && d.store(id).up() && report.Beneath.Epoch >= r.Marker.Epoch && (base.Epoch < r.Marker.Epoch || base.Position < report.Beneath.Position) {
			base = report.Beneath
		}
	}
	return base
}

// guard fails an active cell over if its pair has a fault.
func (d *round) guard(r cell.Record) {
	switch why, sure := d.judgePair(r); {
	case sure:
		d.failOver(r, why)
	case why.cause != "":
		d.maybeReplace(r, why)
	}
}

// judgePair is like pairFault, for the faults that call for a move. It notes the setback.
func (d *round) judgePair(r cell.Record) (why reason, sure bool) {
	why, sure = d.pairFault(r)
	if why.cause == "" || d.awaitsDisputant(r, why) {
		return reason{}, false
	}
	if h := d.hold(r); h != nil && h.Failover {
		return reason{}, false
	}
	if sure && why.cause == CauseLinkCut {
		d.noteSilence(r)
	}
	return why, sure
}

// maybeReplace gives up a pair that may yet be working, but only for a sound one.
func (d *round) maybeReplace(r cell.Record, why reason) {
	sealed := d.isolate(r)
	plan, cost := d.bestPlan(sealed)
	if cost >= costUnsound || why.cause == CauseSlow && !d.relieves(r, d.store(why.store), plan) {
		return
	}
	d.propose(r, why, sealed, catchingUp(sealed, plan))
}

// failOver isolates a cell, and starts a plan in the same step if one is known.
func (d *round) failOver(r cell.Record, why reason) {
	sealed := d.isolate(r)
	if plan, cost := d.bestPlan(sealed); cost < costImpossible && !d.mayImprove(sealed, cost) {
		d.propose(r, why, sealed, catchingUp(sealed, plan))
		return
	}
	d.propose(r, why, sealed)
}

// seekPlan starts a plan for an isolated cell, or in time marks it stuck.
func (d *round) seekPlan(r cell.Record) {
	plan, cost := d.bestPlan(r)
	if d.mayImprove(r, cost) && d.clock-d.watch(r.Cell).since < reportPatience {
		return
	}
	if cost < costImpossible {
		if !d.awaitsSpare(r) {
			d.propose(r, reason{cause: CausePlanFound}, catchingUp(r, plan))
		}
	} else if !d.resumeForce(r) && !r.Stuck && d.clock-d.watch(r.Cell).since >= stuckAfter {
		stuck := d.isolate(r)
		stuck.Stuck = true
		d.propose(r, reason{cause: CauseStuck}, stuck)
	}
}

// drive promotes a cell that has caught up, or gives up a plan that has failed.
// Open follows at once [open-at-once]: the home itself waits for its marker.
func (d *round) drive(r cell.Record) {
	if why := d.judgePlan(r); why.cause != "" {
		d.failOver(r, why)
	} else if marker, ok := d.caughtUp(r); ok {
		next := promoted(r, marker, d.nextSpare(r))
		d.propose(r, reason{cause: CauseCaughtUp}, next, successor(next, cell.Open))
	}
}

// judgePlan says why a plan should be given up, and notes what the next should avoid.
func (d *round) judgePlan(r cell.Record) reason {
	why := d.firstFault(r.Cell, r.Plan.Home, r.Plan.Standby)
	why = cmp.Or(why, d.outdone(r))
	if _, ok := d.caughtUp(r); !ok && why.cause == "" {
		why = d.planFault(r)
	}
	if why.cause != "" {
		d.noteFailedSource(r)
	}
	return why
}

// maybeStart gives a new cluster its first records, and returns its settings.
// Members without records may instead have lost their disks, so it first needs
// the word of the stores that no cell has ever got past epoch 1. A blank store's word proves
// nothing, so it needs all outside one site. If an earlier controller has reserved that epoch, it begins with a leap.
func (d *round) maybeStart() *settings {
	if d.clock < d.watch(0).busyUntil || d.Behind(d.state) > 0 || !d.storesGathered() {
		return nil
	}
	epoch, cause := d.reservation().Epoch, CauseFirstBoot
	if epoch > 1 {
		cause = CauseRecovered
	}
	next := d.state.settings.next()
	next.respread(d.topology)
	if next.wanted[0].Standby == 0 {
		return nil
	}
	for _, r := range d.records(d.state) {
		// A first record needs reports from both of its pair.
		at := d.upFirst(next.wanted[r.Cell])
		first := successor(r, cell.Isolated)
		first.Epoch, first.Home.Store, first.Standby.Store, first.Spare = epoch, at.Home, at.Standby, at.Spare
		d.propose(r, reason{cause: cause}, first)
	}
	return next
}

// storesGathered reports whether all stores are up and have accepted the reservation, or after a while all outside one site.
func (d *round) storesGathered() bool {
	if 2*len(d.absentStores()) >= len(d.stores) {
		d.majorityAt = nil
		return false
	}
	if d.majorityAt == nil {
		d.majorityAt = new(d.clock)
	}
	waited, awaited := d.clock-*d.majorityAt, d.awaitedStores()
	return (awaited == nil && waited >= firstBootLeast || waited >= firstBootMost) && !d.mayHideLeap(awaited)
}

// absentStores lists the stores that are neither up nor retired.
func (d *round) absentStores() []cell.NodeID {
	var ids []cell.NodeID
	for _, s := range d.stores {
		if !s.up() && d.state.Mode(s.ID) != ModeRetired {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// upFirst swaps the spare for a member of the pair that is not up.
func (d *round) upFirst(p Placement) Placement {
	switch {
	case !d.store(p.Spare).up():
		return p
	case !d.store(p.Home).up():
		return place.From([...]cell.NodeID{p.Standby, p.Spare, p.Home})
	case !d.store(p.Standby).up():
		return place.From([...]cell.NodeID{p.Home, p.Spare, p.Standby})
	}
	return p
}
