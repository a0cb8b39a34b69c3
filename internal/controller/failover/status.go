package failover

import (
	"fmt"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// CellStatus is what a member knows of a cell.
type CellStatus struct {
	Record cell.Record
	// Wanted is where the cell belongs, given any evacuation.
	Wanted Placement
	// Settled says that the cell is serving where it belongs, and that its spare,
	// if up, has a copy.
	Settled bool
	// Moving says that the cell is in a planned move that is keeping to time.
	Moving bool
	// PairBroken says that the cell is active by its record, but its pair can commit nothing.
	PairBroken bool
	// FillingSpare says that a planned move has named a spare that is not current yet.
	FillingSpare bool
	Copies       []CopyStatus
	// Home is the home's report in this epoch. Without one, lags are unknown.
	Home *msg.HomeReport
	// Wait says why the cell is not Settled.
	Wait *Wait
	// Usage is what the home last measured, and zero while that is down.
	Usage msg.CopyUsage
}

// CopyStatus is a store's latest report on a cell, which may be of an earlier epoch.
type CopyStatus struct {
	Store  cell.NodeID
	Report msg.Report
	Age    time.Duration
}

// Wait says what a cell is waiting for. Remedy is set if an operator can help.
type Wait struct {
	Reason string `json:"reason"`
	Detail string `json:"detail"`
	Remedy string `json:"remedy"`
}

// The reasons for which a cell takes no writes.
const (
	WaitFirstBoot      = "first_boot"
	WaitRecordsLost    = "records_lost"
	WaitMemberBehind   = "member_behind"
	WaitUnconfirmed    = "unconfirmed"
	WaitOldConfig      = "old_config"
	WaitPairDown       = "pair_down"
	WaitUnverified     = "unverified"
	WaitBelowFloor     = "below_floor"
	WaitForced         = "forced"
	WaitNoCompleteCopy = "no_complete_copy"
	WaitNoSecondSite   = "no_second_site"
	WaitNotCommitting  = "not_committing"
	WaitSwitching      = "switching"
	WaitDisputed       = "disputed"
)

// The reasons for which a cell is active but not settled.
const (
	WaitStandbyCopying = "standby_copying"
	WaitSpareCopying   = "spare_copying"
	WaitHeld           = "held"
	WaitStore          = "store_away"
	WaitBlocked        = "blocked"
	WaitTurn           = "turn"
)

// StoreStatus is what a member knows of a store.
type StoreStatus struct {
	Health        Health
	Leaving, Full bool
	// Slow says that the store has lost its cells for slowness, or is to.
	Slow bool
	Load msg.Load
	// Stall is from its latest beat, and Age is the time since that.
	Stall, Age time.Duration
	DiskFault  bool
	FreeBytes  uint64
}

// Store describes a store.
func (b *Coordinator) Store(now time.Duration, id cell.NodeID) StoreStatus {
	s := b.store(id)
	return StoreStatus{s.health, s.beat.Leaving, s.beat.Full, s.slow, s.beat.Load, s.beat.Stall, now - s.beatAt, s.beat.DiskFault, s.freeBytes}
}

// Cell describes a cell. It works on any member, and changes nothing.
func (b *Coordinator) Cell(now time.Duration, wall time.Time, state *State, id cell.ID) CellStatus {
	d, r := b.newRound(now, wall, state), state.Record(id)
	status := CellStatus{Record: r, Wanted: d.target(id), Settled: d.settled(r), Home: b.homeReport(r), PairBroken: d.pairBroken(r)}
	for _, s := range b.stores {
		if c := &s.reports[id]; c.Boot != 0 && (r.Names(s.ID) || c.Last.Position > 0) {
			status.Copies = append(status.Copies, CopyStatus{s.ID, c.Report, now - c.at})
		}
	}
	if home := d.store(r.Home.Store); home.up() {
		status.Usage = home.copies[id]
	}
	if h := status.Home; r.State != cell.Serving || h == nil || !h.Spare.Current {
		status.Moving, status.FillingSpare = d.moving(id), d.fillingSpare(r)
	}
	if !status.Settled || b.behind(r) {
		status.Wait = new(d.explain(r))
	}
	if (status.Stopped() || d.homeTrails(r)) && !state.unconfirmed[id] {
		status.Settled, status.Wait = false, d.explainStopped(r, status.Home)
		if h := d.hold(r); h != nil && h.Failover {
			status.Wait = new(d.explainHold(h))
		}
	}
	if status.Disputed() {
		status.Settled, status.Wait = false, new(d.explainDispute(r))
	}
	return status
}

// Disputed reports whether the cell is closed until its spare shows which of the pair is wrong.
func (s CellStatus) Disputed() bool { return s.Home != nil && s.Home.Disputed }

// moveTime is how long a planned move may take, until its home reports the spare
// current again, before it counts as trouble. It usually takes about a second.
const moveTime = 3 * time.Second

// moving reports whether a cell was last isolated by choice, and only just now.
// A move that meets a fault is isolated again, for that cause.
func (d *round) moving(id cell.ID) bool {
	for i := len(d.state.events) - 1; i >= 0; i-- {
		switch e := &d.state.events[i]; {
		case d.wall.Sub(e.Time).Abs() > moveTime:
			return false
		case e.Cell == id && e.State == cell.Isolated:
			return e.Cause.Routine() || e.Cause == CauseOperator || e.Cause == CauseLeaving
		}
	}
	return false
}

// fillingSpare reports whether a cell's last change was the choice of a spare that shows no fault.
func (d *round) fillingSpare(r cell.Record) bool {
	spare, h := d.store(r.Spare), d.homeReport(r)
	if r.State != cell.Serving || !spare.up() || spare.reports[r.Cell].Unsound || h != nil && h.Spare.Quiet >= quietBroken {
		return false
	}
	for i := len(d.state.events) - 1; i >= 0; i-- {
		if e := &d.state.events[i]; e.Cell == r.Cell && e.Epoch == r.Epoch {
			return e.Cause.Routine() || e.Cause == CauseOperator
		}
	}
	return false
}

func (d *round) settled(r cell.Record) bool {
	at, target := place.Of(r), d.target(r.Cell)
	if spare := d.store(r.Spare); r.State != cell.Serving || spare.up() && !spare.hasCopy(r.Cell) {
		return false
	}
	if d.firstFault(r.Cell, r.Home, r.Standby).cause != "" || d.state.unconfirmed[r.Cell] {
		return false
	}
	// With two of its three sites evacuated, a cell has to borrow a store.
	standby := d.store(target.Standby)
	borrows := standby != d.nobody && d.state.Evacuated(standby.Site)
	return (at == target || borrows) && d.withinLimits(at)
}

func (d *round) explain(r cell.Record) Wait {
	switch {
	case d.behind(r) && d.mayTrail:
		return Wait{Reason: WaitMemberBehind, Detail: fmt.Sprintf("a store knows epoch %d, and this member only %d so far", d.cells[r.Cell].epoch, r.Epoch)}
	case d.behind(r):
		return Wait{WaitRecordsLost, fmt.Sprintf("a store knows epoch %d, and this member only %d", d.cells[r.Cell].epoch, r.Epoch),
			"if this lasts, the controller has lost its disks: run `cellgate recover`"}
	case d.rivalled(d.state, r):
		return Wait{WaitRecordsLost, fmt.Sprintf("a store holds a record of epoch %d that this member lacks", d.Held(r.Cell).Epoch),
			"the members are on backups: run `cellgate recover`"}
	case d.state.unconfirmed[r.Cell]:
		return d.explainUnconfirmed(r)
	case d.unlisted(&r):
		return d.explainUnlisted()
	case r.Epoch == 0 && d.laterRevision() != nil:
		return Wait{WaitFirstBoot, "the cluster starts once the leader has a cluster.yaml as new as that of " + d.names(d.laterRevision()...), copyConfiguration}
	case r.Epoch == 0:
		return Wait{WaitFirstBoot, "the cluster starts once its stores are up; not up: " + d.names(d.awaitedStores()...), "start the stores"}
	case r.State == cell.Isolated:
		return d.explainIsolated(r)
	case !r.State.Active():
		return Wait{Reason: WaitSwitching, Detail: fmt.Sprintf("%s are copying the log of %s",
			d.names(r.Plan.Home.Store, r.Plan.Standby.Store), d.names(r.Plan.Source.Store))}
	case r.State == cell.Open:
		return Wait{Reason: WaitStandbyCopying, Detail: "taking writes; serving once " + d.names(r.Standby.Store) + " has a complete copy"}
	}
	return d.explainServing(r)
}

func (d *round) explainIsolated(r cell.Record) Wait {
	force := d.forceAdvice(r)
	var down []cell.NodeID
	for _, id := range [...]cell.NodeID{r.Home.Store, r.Standby.Store} {
		if !d.store(id).up() {
			down = append(down, id)
		}
	}
	var sourceUp, homeFound bool
	for _, w := range d.logSources(r) {
		if d.store(w.Store).up() {
			sourceUp, homeFound = true, homeFound || len(d.nextHomes(r, w)) > 0
		}
	}
	_, homeSealed := d.fresh(r, r.Home.Store)
	_, standbySealed := d.fresh(r, r.Standby.Store)
	_, cost := d.bestPlan(r)
	switch {
	case r.Forcing() && cost >= costImpossible:
		return d.explainForce(r)
	case len(down) == 1 && d.undecided(r):
		return d.explainAbsentDisputant(r, down[0])
	case len(down) == 2:
		return Wait{WaitPairDown, "only " + d.names(down...) + " hold every acknowledged write, and neither is up",
			"bring back both " + d.names(down...) + ": one is enough only if it has not restarted" + force}
	case !sourceUp && len(down) == 1:
		return Wait{WaitUnverified, d.names(down...) + " is not up, and its partner has restarted since they paired, so its disk may lack writes",
			"bring back " + d.names(down...) + force}
	case !sourceUp && homeSealed && standbySealed:
		return d.explainSealedPair(r)
	case sourceUp && !homeFound && (d.store(r.Home.Store).beat.DiskFault || d.store(r.Standby.Store).beat.DiskFault):
		return Wait{WaitNoCompleteCopy, "no copy that is up is both whole and readable, and the pair's disks have had faults; the data is kept",
			"check the disks of " + d.names(r.Home.Store, r.Standby.Store) + ", or bring back a store that held the cell; it reopens once one copy can be read"}
	case sourceUp && !homeFound:
		return Wait{WaitNoCompleteCopy, "the surviving copy has only the end of the log, and no complete copy that is up reaches it",
			"bring back a store that held the cell, such as " + d.names(r.Home.Store) + force}
	case sourceUp && cost >= costImpossible:
		return d.explainNoSecondSite()
	}
	return Wait{Reason: WaitSwitching, Detail: "waiting for " + d.names(r.Home.Store, r.Standby.Store) + " to seal"}
}

func (d *round) explainNoSecondSite() Wait {
	for _, s := range d.stores {
		if s.up() && !d.usable(s) {
			return Wait{WaitNoSecondSite, "no store at a second site is up and in use; " + s.Name + " is up, but retired",
				"bring up a store at another site, or run `cellgate store add " + s.Name + "`"}
		}
	}
	return Wait{WaitNoSecondSite, "no store at a second site is up", "bring up a store at another site"}
}

// explainHold names the hold's scope, since a bare release ends every hold.
func (d *round) explainHold(h *Hold) Wait {
	scope := ""
	if h.Cell != nil {
		scope = fmt.Sprint(" --cell ", *h.Cell)
	} else if h.Site != nil {
		scope = " --site " + d.topology.SiteNames[*h.Site]
	}
	return Wait{WaitHeld, fmt.Sprintf("held by %s until %s: %s", h.By, h.Until.Format(time.RFC3339), h.Reason), "run `cellgate release" + scope + "`"}
}

// names lists stores for a person to read.
func (d *round) names(ids ...cell.NodeID) string {
	const most = 6
	var names []string
	for _, id := range ids[:min(len(ids), most)] {
		if s := d.store(id); s != d.nobody {
			names = append(names, s.Name)
		} else {
			names = append(names, fmt.Sprintf("store %d", id))
		}
	}
	if len(ids) > most {
		names = append(names, fmt.Sprintf("%d more", len(ids)-most))
	}
	last := len(names) - 1
	if last < 1 {
		return strings.Join(names, "")
	}
	return strings.Join(names[:last], ", ") + " and " + names[last]
}
