package failover

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A force is an operator's leave to reopen a cell on a log that the log source rule does not accept, provided that
// it reaches the record's Kept. It stands until a plan is promoted or the operator ends it. Each plan takes the most
// that the stores which are up then hold between them (salvage.go), and a verified member that returns in
// time is taken instead. A force may lose writes. It never allows a second home.

// force makes the first plan of a force, which replaces any that stands.
func (d *draft) force() error {
	r := d.record()
	if d.state.unconfirmed[r.Cell] {
		return refuse(CodeNotNow, "%s", d.explain(r).Detail)
	}
	if _, cost := d.bestPlan(r); !r.Stuck || cost < costImpossible || d.behind(r) {
		if r.Forcing() {
			return refuse(CodeNotNow, "a force of cell %d is under way; `cellgate stop --cell %[1]d` ends it", r.Cell)
		}
		return refuse(CodeNotNow, "cell %d does not need forcing: it is not stuck for want of a log source", r.Cell)
	}
	if err := d.needFence(r); err != nil {
		return err
	}
	if err := d.needOrigin(); err != nil {
		return err
	}
	choose, named := d.mostKept, cell.NodeID(0)
	if d.Store != "" {
		choose = d.namedCopy
	}
	way, err := choose(r)
	if err != nil {
		return err
	}
	next, ok := d.forcedPlan(r, way)
	if !ok {
		return refuse(CodeUnsafe, "no store is up at a second site to be the standby of %s", way.home.Name)
	}
	if d.Store != "" {
		named = way.source.ID
	}
	d.steps = []step{{r.Cell, r.Epoch, []cell.Record{next}, CauseForced, named}}

	onto := "the copy of " + way.source.Name
	if way.home != way.source {
		onto = "the copy of " + way.home.Name + " and the log of " + way.source.Name
	}
	d.say("force cell %d onto %s, which ends at entry %v, with standby %s", r.Cell, onto, way.kept, d.names(next.Plan.Standby.Store))
	floor, paired := d.floor(r), way.source.ID == r.Home.Store || way.source.ID == r.Standby.Store
	if !paired || way.kept.Less(r.Marker) || way.kept.Position < floor {
		d.summary = withReached(d.summary, floor)
	}
	d.warnOfLoss(r, way)
	return nil
}

func (d *draft) warnOfLoss(r cell.Record, way salvage) {
	kept := way.kept
	d.warn("every write after entry %v is lost, acknowledged or not; transfers among them may already have been credited elsewhere", kept)
	if last := r.LastForce(); kept.Epoch < last.Epoch {
		d.warn("this copy is older than the force in epoch %d: every write since is lost, and any that it gave up and this copy holds come back, though a transfer among them may never be credited", last.Epoch)
	}
	if kept.Less(r.Marker) && kept != keptNothing && kept != way.source.reports[r.Cell].Applied {
		d.warn("this copy is older than the cell's last pair: writes at the end of its log that were never acknowledged take effect too")
	}
	if known := d.floor(r); known > kept.Position {
		d.warn("position %d was committed, so at least %d entries are lost", known, known-kept.Position)
	}
	for _, s := range d.stores {
		last := d.dataEnd(r, &s.reports[r.Cell].Report)
		if _, gone := r.LostTo(last); d.keepsLess(r, kept, last) && !gone {
			d.warn("%s (%s) last reported a later entry, %v", s.Name, s.health, last)
		}
	}
}

// mostKept returns the way that keeps the most. An empty copy must be asked for by
// name, and so must one that brings back what an earlier force gave up.
func (d *draft) mostKept(r cell.Record) (salvage, error) {
	way := d.bestSalvage(r, func(w salvage) bool { return w.kept.Position > 0 })
	if way.source == d.nobody {
		return way, refuse(CodeUnsafe, "no store that is up has any sound data of cell %d; naming a store would reopen the cell empty", r.Cell)
	}
	if s := d.unsealed(r, way); s != d.nobody {
		return way, refuse(CodeNotNow, "%s holds the most of cell %d, and has not sealed yet; try again, or name a store", s.Name, r.Cell)
	}
	if f, lost := r.LostTo(way.kept); lost {
		return way, refuse(CodeUnsafe, "%s holds the most of cell %d, but the force in epoch %d gave that copy up; "+
			"naming it would undo that force, and lose every write since", way.source.Name, r.Cell, f.Epoch)
	}
	if r.MayHaveLost(way.kept) {
		return way, refuse(CodeUnsafe, "%s holds the most of cell %d, but is older than the force in epoch %d, and an earlier one may have given it up; "+
			"naming it would lose every write since", way.source.Name, r.Cell, r.Earlier.Epoch)
	}
	return way, nil
}

// namedCopy returns the way that keeps the most of the named store's log.
func (d *draft) namedCopy(r cell.Record) (salvage, error) {
	s, err := d.namedStore(d.Store)
	if err != nil {
		return salvage{}, err
	}
	if _, sealed := d.fresh(r, s.ID); !sealed || !s.up() {
		return salvage{}, refuse(CodeNotNow, "%s is not up with a sealed copy of cell %d", s.Name, r.Cell)
	}
	way := d.bestSalvage(r, func(w salvage) bool { return w.source == s })
	if way.source == d.nobody {
		return way, refuse(CodeNotNow, "the copy of cell %d on %s is damaged or cannot be read", r.Cell, s.Name)
	}
	if d.unsealed(r, way) != d.nobody {
		return way, refuse(CodeNotNow, "%s is needed to reach the log of %s, and has not sealed yet; try again", way.home.Name, s.Name)
	}
	return way, nil
}

// needFence refuses unless the old pair can neither commit nor serve a read. One
// sealed member ensures that, once its promises have run out.
func (d *draft) needFence(r cell.Record) error {
	if r.Forcing() {
		return nil // The standing force has seen to that.
	}
	running := false
	for _, id := range [...]cell.NodeID{r.Home.Store, r.Standby.Store} {
		if report, ok := d.fresh(r, id); ok && report.LeaseOver {
			return nil
		}
		running = running || d.store(id).health != HealthDead
	}
	pair := d.names(r.Home.Store, r.Standby.Store)
	switch {
	case running:
		return refuse(CodeNotNow, "one of %s is running but has not sealed; wait for it, or stop it", pair)
	case !d.ConfirmStopped:
		return refuse(CodeUnsafe, "%s may be serving cell %d out of the controller's reach; stop both, and confirm that they are stopped", pair, r.Cell)
	}
	return nil
}

// signOff records that an operator has dealt with what a cell's forces have lost.
func (d *draft) signOff() error {
	r := d.record()
	switch {
	case strings.TrimSpace(d.Reason) == "":
		return refuse(CodeInvalid, "a sign-off needs a reason")
	case !d.state.UnsignedForce(r.Cell):
		return refuse(CodeNotNow, "cell %d has no force to sign off", r.Cell)
	}
	d.signed = &signOff{r.Cell, r.LastForce().Epoch}
	d.say("sign off the force of cell %d in epoch %d: %s", r.Cell, r.LastForce().Epoch, d.Reason)
	if absent := d.absentStores(); absent != nil {
		d.warn("a store that is not up may hold lost writes that have not been listed: %s", d.names(absent...))
	}
	return nil
}

// standingWay returns the best way that a standing force allows, whose source is nobody if there is none.
func (d *round) standingWay(r cell.Record) salvage {
	named := d.forcedOnto(r.Cell)
	if s := d.store(named); s.up() && s.reports[r.Cell].Boot == 0 {
		named = 0 // It holds nothing, and so does not report. Any copy keeps as much.
	}
	_, goesBack := r.LostTo(r.Kept)
	return d.bestSalvage(r, func(w salvage) bool {
		_, lost := r.LostTo(w.kept)
		// Another copy stands in for a named one that has relayed its log.
		asked := named == 0 || w.source.ID == named || w.kept == r.Kept
		return asked && !d.keepsLess(r, w.kept, r.Kept) && (goesBack || !lost)
	})
}

// forcedOnto returns the store that the operator named in a cell's latest force, or zero. Should
// that event be gone, the force takes the copy with the most, which loses no more than was accepted.
func (d *round) forcedOnto(id cell.ID) cell.NodeID {
	_, plan := d.state.forceEvents(id, d.state.records[id].Epoch)
	return plan.Store
}

// forceEvents returns the command and the first plan of a cell's last force up to an epoch. They are zero once they are gone.
func (s *State) forceEvents(id cell.ID, through cell.Epoch) (command, plan Event) {
	for i, e := range slices.Backward(s.events) {
		if i > 0 && e.Cell == id && e.Cause == CauseForced && e.By != "" && e.Epoch <= through {
			return s.events[i-1], e
		}
	}
	return Event{}, Event{}
}

// resumeForce starts the next plan of a standing force, and reports whether there is one.
func (d *round) resumeForce(r cell.Record) bool {
	if !r.Forcing() {
		return false
	}
	way := d.standingWay(r)
	if way.source == d.nobody || d.unsealed(r, way) != d.nobody {
		return false
	}
	next, ok := d.forcedPlan(r, way)
	if ok {
		d.propose(r, reason{cause: CauseForced}, next)
	}
	return ok
}

// outdone says why a forced plan should give way: a store has come up with more than it keeps.
func (d *round) outdone(r cell.Record) reason {
	if !r.ForcedPlan() {
		return reason{}
	}
	if way := d.standingWay(r); way.source != d.nobody && d.keepsLess(r, r.Kept, way.kept) {
		return reason{CauseForced, way.source.ID}
	}
	return reason{}
}

// endForce withdraws a standing force, and leaves the cell stuck.
func (d *draft) endForce(r cell.Record) {
	next := unforced(d.isolate(r))
	next.Stuck = true
	d.steps = append(d.steps, step{r.Cell, r.Epoch, []cell.Record{next}, CauseStuck, 0})
}

// explainForce says what a standing force waits for.
func (d *round) explainForce(r cell.Record) Wait {
	remedy := fmt.Sprintf(", or end the force with `cellgate stop --cell %d`", r.Cell)
	way := d.standingWay(r)
	if way.source == d.nobody {
		return Wait{WaitForced, fmt.Sprintf("a force stands, and no store that is up has the log that it was to keep, through entry %v", r.Kept),
			"bring back the store that it chose" + remedy + d.forceAdvice(r)}
	}
	if s := d.unsealed(r, way); s != d.nobody {
		return Wait{Reason: WaitForced, Detail: "a force stands, and waits for " + s.Name + " to seal"}
	}
	if _, ok := d.forcedPlan(r, way); !ok {
		return Wait{WaitForced, "a force stands, and no store at a second site is up", "bring up a store at another site" + remedy}
	}
	return Wait{Reason: WaitForced, Detail: "a force stands, and is about to be tried again"}
}
