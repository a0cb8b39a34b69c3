package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// spareGrace is how long a lost spare is waited for. A store that returns
	// in time catches up from the log instead of copying the cell again.
	spareGrace = time.Minute
	// maxBuilds bounds the spares that one store is catching up or feeding.
	maxBuilds = 4
	// MaxSwitches bounds the cells between pairs when a planned move starts, and so
	// those that are left to serve jointly if the controller is lost in the middle of a failback.
	MaxSwitches = 4
	// maxTurn is how long a failover may hold up planned moves. It is the time in which a cell that can reopen does.
	maxTurn = 30 * time.Second
	// A planned move holds one cell's requests for a few hundred milliseconds.
	// At one each failbackEvery that is about 0.5% of all requests, which stays
	// out of the 99th percentile. An operator who is waiting gets a faster pace, and an overtaxed store, whose callers wait anyway, none.
	// Moves start MaxSwitches at a time, since each entry is pushed to every gateway.
	failbackEvery = 250 * time.Millisecond
	askedEvery    = 100 * time.Millisecond
)

// urgency puts leaving stores first, then the least protected cells, and overtaxed stores before failback.
func (c *chore) urgency() int {
	switch {
	case c.why.Cause == meta.CauseLeaving:
		return 4
	case c.record.State == cell.Open && c.home != nil:
		return 3
	case c.record.State == cell.Open, c.widens(), c.why.Cause == meta.CauseSpareLost && place.Of(c.record).Spare == 0:
		return 2
	case c.why.Cause == meta.CauseSpareLost, c.lightens:
		return 1
	}
	return 0
}

func (c *chore) widens() bool { return c.second != nil && !c.record.HasSecond() }

// members are those that a move leads to. The third is the second standby, or zero.
func (c *chore) members() place.Placement {
	to := place.Placement{Home: c.home.ID, Standby: c.standby.ID}
	if c.second != nil {
		to.Spare = c.second.ID
	}
	return to
}

// widensInPlace reports whether a move to some members only adds a second standby. No store then takes the cell over.
func widensInPlace(r *cell.Record, to place.Placement) bool {
	return to.Spare != 0 && !r.HasSecond() && to.SamePair(place.Of(*r))
}

// path is the same for moves to the same two sites. Those take about as long as each
// other, and so tend to end in one entry.
func (c *chore) path() int {
	if c.home == nil {
		return math.MaxInt32
	}
	return int(c.home.Site)*int(cell.NoSite) + int(c.standby.Site)
}

// underWay counts the moves in progress.
type underWay struct {
	switches int
	// builds counts the spares that each store is catching up or feeding.
	builds map[cell.NodeID]int
	// joining has the stores that are in some cell's next pair, unless that only widens.
	joining map[cell.NodeID]bool
}

// admits reports whether a switch may start. On a loaded store it would take longer
// beside another, and its callers would wait for both. Those of an overtaxed store wait anyway.
func (d *Round) admits(u *underWay, c chore) bool {
	waits := func(s *facts.Store) bool {
		return d.health.Of(s).Has(health.Loaded) && u.joining[s.ID] && (!c.lightens || !d.overtaxed(s.ID))
	}
	return u.switches < MaxSwitches && (widensInPlace(&c.record, c.members()) || !waits(c.home) && !waits(c.standby))
}

func (u *underWay) addSwitch(r *cell.Record, to place.Placement) {
	u.switches++
	if !widensInPlace(r, to) {
		u.joining[to.Home], u.joining[to.Standby] = true, true
	}
}

// holdsTurn reports whether a closed cell counts as a switch under way. One that has long been closed, or whose homes keep
// standing down, may never open. It counts only if a paced move closed it, so that moves which fail do not close every cell.
func (d *Round) holdsTurn(r *cell.Record) bool {
	unfit := func(s *facts.Store) bool { return d.health.UnfitHome(r.Cell, s) }
	return !r.Stuck && (d.State.MayHaveBeenMoved(r.Cell) || d.clock-d.closedAt[r.Cell] < maxTurn && !slices.ContainsFunc(d.Stores, unfit))
}

// MaybeTend takes each cell a step towards its destination, as far as the pace allows.
func (d *Round) MaybeTend() {
	if d.clock < d.nextTend {
		return
	}
	d.nextTend = d.clock + tendEvery
	d.noteUnrest()
	d.judgeMoves()
	// A failover that this round has proposed does not wait for the planner.
	if d.clock >= d.nextInterim && d.steps == nil {
		d.nextInterim = d.clock + interimEvery
		d.planInterim()
	}
	var chores []chore
	var givingWay []cell.ID
	lacksStores := d.LacksStores()
	u := underWay{builds: make(map[cell.NodeID]int), joining: make(map[cell.NodeID]bool)}
	for id := range d.Records {
		r, proposed := &d.Records[id], &d.proposals[id]
		if r.State == cell.Serving {
			d.health.WatchSpare(*r)
		}
		switch {
		case d.Unlisted(r) || d.leap.MayBeOutdated(*r):
			// It is not moving, however long it waits.
		case !r.State.Active():
			if d.holdsTurn(r) {
				u.addSwitch(r, place.Placement{Home: r.Plan.Home.Store, Standby: r.Plan.Standby.Store, Spare: r.Plan.Second.Store})
			}
		case r.State == cell.Open && d.Free(r):
			d.tendOpen(*r)
			if c := d.openChore(*r); !c.empty() && d.Free(r) && (c.spare == nil || !lacksStores) {
				chores = append(chores, c)
			}
		case r.State == cell.Open:
			if proposed.members != (place.Placement{}) {
				u.addSwitch(r, proposed.members)
			}
		case !d.Free(r) && proposed.spare == 0:
			u.addSwitch(r, proposed.members)
		case !d.Free(r) || d.building(*r):
			u.builds[r.Home.Store]++
			u.builds[cmp.Or(proposed.spare, r.Spare)]++
		}
		if r.State != cell.Serving || !d.Free(r) {
			continue
		}
		switch c, o := d.chore(*r); {
		case c.empty() && !o.soft:
		case c.why.Cause != meta.CauseLeaving && (d.Hold(*r) != nil && (c.spare == nil || !d.repairsOnly(*r)) || lacksStores):
		case c.empty():
			givingWay = append(givingWay, r.Cell)
		default:
			chores = append(chores, c)
		}
	}
	slices.SortStableFunc(chores, func(a, b chore) int { return cmp.Or(b.urgency()-a.urgency(), a.path()-b.path()) })
	due := d.clock >= d.nextMove
	for _, c := range chores {
		if c.spare != nil {
			d.maybeBuild(c, u.builds)
		} else if c.why.Cause == meta.CauseLeaving || (due || c.lightens) && d.admits(&u, c) {
			d.startMove(c)
			u.addSwitch(&c.record, c.members())
		}
	}
	d.maybeInsist(givingWay, &u)
}

// tendOpen ends a move, or tries another standby if this one cannot end it. Cells
// that opened at about the same time end together.
func (d *Round) tendOpen(r cell.Record) {
	switch opened := d.health.Since(r.Cell); {
	case d.health.Settling(r):
	case rules.Ready(d.Moment, r) && d.clock >= min(d.lastOpened, opened+openFor)+openFor:
		d.Propose(r, meta.Reason{Cause: meta.CauseReady}, rules.Serving(r))
	case d.health.FillFailed(r):
		d.MaybeReplace(r, meta.CauseNoProgress.At(d.health.Filling(r).Store))
	}
}

// repairsOnly reports whether a cell is held, and yet is to replace the spare that it has lost.
func (d *Round) repairsOnly(r cell.Record) bool {
	h := d.Hold(r)
	return h != nil && !h.BarsRepairs() && d.spareLost(r)
}

// building reports whether a cell's spare is at work catching up. One that cannot holds up no other.
func (d *Round) building(r cell.Record) bool {
	h, spare := d.HomeReport(r), d.Store(r.Spare)
	return spare.Up() && !d.health.Of(spare).Has(health.Unreadable) && !d.health.SpareStalled(r) && (h == nil || !h.Spare.Current && h.Spare.Quiet < health.QuietAlone)
}

func (d *Round) maybeBuild(c chore, builds map[cell.NodeID]int) {
	r := c.record
	// An open cell's spare takes no snapshot yet, and must not wait for those of others.
	waits := r.State == cell.Serving && max(builds[r.Home.Store], builds[c.spare.ID]) >= maxBuilds
	if c.spare != facts.Nobody && (waits || !d.fits(r, c.spare)) {
		return
	}
	d.promise(r, c.spare)
	builds[r.Home.Store]++
	builds[c.spare.ID]++
	if h := d.HomeReport(r); (h.Spare.Quiet >= spareGrace || d.health.SpareStalled(r)) && d.Store(r.Spare).Up() {
		d.health.NoteSetback(r.Home.Store, r.Spare)
	}
	next := rules.Successor(r, r.State)
	next.Spare = c.spare.ID
	d.Propose(r, c.why, next)
	d.proposals[r.Cell].spare = next.Spare
}

// startMove begins a planned move. The old home is the log source: its log is the
// longest, and sealing ends its lease, so there is no promise to wait out.
func (d *Round) startMove(c chore) {
	r := c.record
	sealed := rules.Isolate(d.Moment, r)
	plan := cell.Plan{Source: r.Home, Home: c.home.Proc(r.Cell), Standby: c.standby.Proc(r.Cell)}
	if c.second != nil {
		plan.Second = c.second.Proc(r.Cell)
	}
	d.Propose(r, c.why, sealed, rules.CatchingUp(sealed, plan))
	d.proposals[r.Cell].members = c.members()
	switch start := max(d.nextMove, d.clock); c.why.Cause {
	case meta.CauseLeaving:
		d.nextMove = max(start, d.clock+failbackEvery)
	case meta.CauseOperator, meta.CauseStandbys:
		d.nextMove = start + askedEvery
	default:
		switch {
		case c.widens():
			d.nextMove = start + askedEvery
		case !c.lightens:
			d.nextMove = start + failbackEvery
		}
		d.watchMove(c)
	}
}
