package operator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// force makes the one plan of a force.
func (d *draft) force() error {
	r := d.record()
	if d.State.Unconfirmed(r.Cell) {
		return refuse(CodeNotNow, "%s", d.explain(r).Detail)
	}
	if !r.Stuck || d.placement.Choose(r).Found || d.Behind(r) {
		if r.ForcedPlan() {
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
	if err := d.needShown(r, way); err != nil {
		return err
	}
	next, ok := d.placement.ForcedPlan(r, way)
	if d.Topology.Locality(r.Cell).Sites != 0 && !ok {
		return refuse(CodeUnsafe, "going on from %s needs stores that are up at two sites of %s", way.Home.Name, d.placement.DescribeRegion(r.Cell))
	}
	if !ok {
		return refuse(CodeUnsafe, "no store is up at a second site to be the standby of %s", way.Home.Name)
	}
	if d.Store != "" {
		named = way.Source.ID
	}
	d.steps = []meta.Step{meta.NewStep(r, meta.CauseForced.At(named), next)}
	d.forced = &meta.Force{Cell: r.Cell, First: next.Epoch, Onto: named}

	onto := "the copy of " + way.Source.Name
	if way.Home != way.Source {
		onto = "the copy of " + way.Home.Name + " and the log of " + way.Source.Name
	}
	d.say("force cell %d onto %s, which ends at entry %v, with standby %s", r.Cell, onto, way.Kept, d.Names(next.Plan.Standby.Store))
	floor, paired := rules.Floor(d.Moment, r), r.HasStore(way.Source.ID)
	short := !paired || way.Kept.Less(r.Marker) || way.Kept.Position < floor
	if short || !rules.Verified(d.Moment, r.Cell, memberOn(r, way.Source)) {
		d.forced.GivesUp, d.forced.Reached = true, floor
	}
	if short {
		d.summary += fmt.Sprint("; its pair had reached at least position ", floor)
	}
	d.warnOfLoss(r, way)
	if standby := d.store(next.Plan.Standby.Store); givesUp(r, way.Kept, standby.Report(r.Cell).Applied) {
		d.warn("%s must first set its own state aside, which will probably end this plan; if the cell is then stuck, force it again", standby.Name)
	}
	return nil
}

// givesUp reports whether a force that keeps one entry is known to go on without another.
func givesUp(r cell.Record, kept, entry cell.Mark) bool {
	lostEarlier := func(f cell.Force) bool { return f.Epoch <= kept.Epoch && f.GivesUp(entry) }
	return kept.Less(entry) || slices.ContainsFunc(r.Forces(), lostEarlier)
}

// memberOn returns the process that was paired on a store of the pair.
func memberOn(r cell.Record, s *facts.Store) cell.Proc {
	switch s.ID {
	case r.Home.Store:
		return r.Home
	case r.Second.Store:
		return r.Second
	}
	return r.Standby
}

// needShown refuses a way that keeps any other log than the operator was shown. It rests on nothing that a leader remembers.
func (d *draft) needShown(r cell.Record, way rules.Salvage) error {
	var shown cell.Mark
	_, _ = fmt.Sscanf(d.Keeps, "%d/%d", &shown.Epoch, &shown.Position) // What it has read must print as it was given.
	d.kept = fmt.Sprint(way.Kept)
	switch {
	case d.Keeps == "" || d.Keeps == d.kept:
		return nil
	case fmt.Sprint(shown) != d.Keeps:
		return refuse(CodeInvalid, "the entry to keep is written as the dry run shows it, such as 5/7")
	}
	return refuse(CodeUnsafe, "a force of cell %d would now end at entry %v, and not at %v; bring back any store that has gone down, or make a new dry run", r.Cell, way.Kept, shown)
}

func (d *draft) warnOfLoss(r cell.Record, way rules.Salvage) {
	kept := way.Kept
	d.warn("every write after entry %v is lost, acknowledged or not; transfers among them may already have been credited elsewhere", kept)
	if last := r.LastForce(); kept.Epoch < last.Epoch {
		d.warn("this copy is older than the force in epoch %d: every write since is lost, and any that it gave up and this copy holds come back, though a transfer among them may never be credited", last.Epoch)
	}
	if kept.Less(r.Marker) && kept != rules.KeptNothing && kept != way.Source.Report(r.Cell).Applied {
		d.warn("this copy is older than the cell's last pair: writes at the end of its log that were never acknowledged take effect too")
	}
	if known := rules.Floor(d.Moment, r); known > kept.Position {
		d.warn("position %d was committed, so at least %d entries are lost", known, known-kept.Position)
	}
	for _, s := range d.holdingMore(r, kept) {
		d.warn("%s (%s) last reported a later entry, %v", s.Name, s.Health, rules.DataEnd(d.Moment, r, s.Report(r.Cell)))
	}
	if s := d.revivable(r, kept); s != nil {
		d.warn("%s", adviseRevival(r.Cell, s))
	}
	if way.Relays(r.Cell) {
		d.warn("this only hands the log of %s to %s, which has a gap, and the cell stays closed; force it again after that", way.Source.Name, way.Home.Name)
	}
}

// revivable returns the stores with a former state that goes on past an entry, and which the last force has not given up. The latest comes first.
func (d *draft) revivable(r cell.Record, kept cell.Mark) (stores []*facts.Store) {
	for _, s := range d.Stores {
		last := s.FormerState(r.Cell)
		if kept.Less(last) && !r.LastForce().GivesUp(last) && (s.Up() || d.State.Mode(s.ID) != meta.ModeRetired) {
			i := 0
			for i < len(stores) && !stores[i].FormerState(r.Cell).Less(last) {
				i++
			}
			stores = slices.Insert(stores, i, s)
		}
	}
	return stores
}

// Revival returns advice on a former state with which a force of a cell would lose less, or nothing.
func Revival(c Cluster, id cell.ID) string {
	d := c.draft(Request{Op: OpForce, Cell: &id})
	if s := d.revivable(d.record(), d.bestWay(d.record()).Kept); s != nil {
		return adviseRevival(id, s)
	}
	return ""
}

// adviseRevival names every one of the stores, since a state is audited only as it is revived.
func adviseRevival(id cell.ID, stores []*facts.Store) string {
	s := stores[0]
	advice := fmt.Sprintf("%s has erased or set aside a later state of cell %d, at entry %v; "+
		"to use that, stop the store, run `cellgate cell revive %[2]d --name %[1]s --confirm` on its machine, and start it", s.Name, id, s.FormerState(id))
	lead := "; if that is refused, try "
	for _, s := range stores[1:] {
		advice += fmt.Sprintf("%s%s at %v", lead, s.Name, s.FormerState(id))
		lead = ", "
	}
	return advice
}

// holdingMore lists the stores that last reported a log which goes on past an entry, and which the last force has not given up.
func (d *draft) holdingMore(r cell.Record, kept cell.Mark) (stores []*facts.Store) {
	for _, s := range d.Stores {
		last := rules.DataEnd(d.Moment, r, s.Report(r.Cell))
		if kept.Less(last) && !r.LastForce().GivesUp(last) {
			stores = append(stores, s)
		}
	}
	return stores
}

func (d *draft) bestWay(r cell.Record) rules.Salvage {
	return d.salvager.Best(r, func(w rules.Salvage) bool { return w.Kept.Position > 0 })
}

// mostKept returns the way that keeps the most. An empty copy must be asked for by
// name, and so must one from before the last force.
func (d *draft) mostKept(r cell.Record) (rules.Salvage, error) {
	way := d.bestWay(r)
	if s := d.revivable(r, way.Kept); s != nil {
		return way, refuse(CodeUnsafe, "%s; or name a store to go on without it", adviseRevival(r.Cell, s))
	}
	if way.Source == facts.Nobody {
		return way, refuse(CodeUnsafe, "no store that is up has any sound data of cell %d; naming a store would reopen the cell empty", r.Cell)
	}
	if s := d.salvager.Unsealed(r, way); s != facts.Nobody {
		return way, refuse(CodeNotNow, "%s holds the most of cell %d, and has not sealed yet; try again, or name a store", s.Name, r.Cell)
	}
	if spare := d.store(r.Spare); d.needsSpare(r, way, spare) {
		return way, refuse(CodeUnsafe, "both of the pair of cell %d lack committed entries, and their spare %s may hold them; start it, or name a store to go on without it", r.Cell, spare.Name)
	}
	if f := r.LastForce(); way.Kept.Epoch < f.Epoch {
		return way, refuse(CodeUnsafe, "%s holds the most of cell %d, but is older than the force in epoch %d; "+
			"naming it would undo that force, and lose every write since", way.Source.Name, r.Cell, f.Epoch)
	}
	return way, nil
}

// needsSpare reports whether the pair are back without entries that are known to be committed, and their spare, which is
// away, is not known to lack them too. A leader that has never heard from it thus refuses whatever one that has would.
func (d *draft) needsSpare(r cell.Record, way rules.Salvage, spare *facts.Store) bool {
	away := spare != facts.Nobody && !spare.Up() && d.State.Mode(spare.ID) != meta.ModeRetired
	mayHold := spare.Report(r.Cell).Boot == 0 || slices.Contains(d.holdingMore(r, way.Kept), spare)
	return away && mayHold && d.PairSealed(r) && way.Kept.Position < rules.Floor(d.Moment, r)
}

// namedCopy returns the way that keeps the most of the named store's log.
func (d *draft) namedCopy(r cell.Record) (rules.Salvage, error) {
	s, err := d.namedStore(d.Store)
	if err != nil {
		return rules.Salvage{}, err
	}
	if _, sealed := d.Fresh(r, s.ID); !sealed || !s.Up() {
		return rules.Salvage{}, refuse(CodeNotNow, "%s is not up with a sealed copy of cell %d", s.Name, r.Cell)
	}
	way := d.salvager.Best(r, func(w rules.Salvage) bool { return w.Source == s })
	if way.Source == facts.Nobody {
		return way, refuse(CodeNotNow, "the copy of cell %d on %s is damaged or cannot be read", r.Cell, s.Name)
	}
	all := d.salvager.Best(r, func(w rules.Salvage) bool { return d.salvager.KeepsAll(r, w) })
	if all.Source != facts.Nobody && way.Kept.Less(all.Kept) {
		return way, refuse(CodeUnsafe, "%s is up with every acknowledged write of cell %d, and %s has fewer; name no store", all.Source.Name, r.Cell, s.Name)
	}
	if d.salvager.Unsealed(r, way) != facts.Nobody {
		return way, refuse(CodeNotNow, "%s is needed to reach the log of %s, and has not sealed yet; try again", way.Home.Name, s.Name)
	}
	return way, nil
}

// needFence refuses unless the old pair can neither commit nor serve a read. One
// sealed member ensures that, once its promises have run out.
func (d *draft) needFence(r cell.Record) error {
	if r.Forcing() {
		return nil // The force that failed has seen to that.
	}
	var awaited bool
	var unproven []cell.NodeID
	for _, member := range r.Members() {
		report, sealed := d.Fresh(r, member.Store)
		switch fences := rules.Fences(d.Moment, r, member); {
		case fences && report.LeaseOver:
			return nil
		case d.store(member.Store).Health == facts.HealthDead:
		case sealed && report.LeaseOver:
			unproven = append(unproven, member.Store)
		default:
			awaited = true
		}
	}
	pair := d.Names(cell.StoresOf(r.Members())...)
	switch {
	case awaited && (unproven == nil || !d.ConfirmStopped):
		return refuse(CodeNotNow, "one of %s is running but has not sealed; wait for it, or stop it", pair)
	case d.ConfirmStopped:
		return nil
	case unproven != nil:
		return refuse(CodeUnsafe, "what now runs as %s is not the process that was paired, which may still be serving cell %d on another machine; "+
			"make sure that it has ended, and confirm that it is stopped", d.Names(unproven...), r.Cell)
	}
	return refuse(CodeUnsafe, "%s may be serving cell %d out of the controller's reach; stop both, and confirm that they are stopped", pair, r.Cell)
}

// signOff records that an operator has dealt with what a cell's forces have lost.
func (d *draft) signOff() error {
	r := d.record()
	switch {
	case strings.TrimSpace(d.Reason) == "":
		return refuse(CodeInvalid, "a sign-off needs a reason")
	case !d.State.UnsignedForce(r.Cell):
		return refuse(CodeNotNow, "cell %d has no force to sign off", r.Cell)
	}
	d.signed = &meta.SignOff{Cell: r.Cell, Forced: r.LastForce().Epoch}
	d.say("sign off the force of cell %d in epoch %d: %s", r.Cell, r.LastForce().Epoch, d.Reason)
	if absent := d.AbsentStores(); absent != nil {
		d.warn("a store that is not up may hold lost writes that have not been listed: %s", d.Names(absent...))
	}
	return nil
}

// endForce withdraws a force that has not been promoted, and leaves the cell stuck.
func (d *draft) endForce(r cell.Record) {
	next := rules.Unforced(rules.Isolate(d.Moment, r))
	next.Stuck = true
	d.steps = append(d.steps, meta.NewStep(r, meta.Reason{Cause: meta.CauseStuck}, next))
}

// needOrigin refuses a force while the cluster may have been restored without this member's knowing, as
// when the members are on old folders. A home settles that. Failing one, every store's copies must have told.
// An origin that is known settles nothing, as it may be that of an earlier restore.
func (d *draft) needOrigin() error {
	if d.OriginSettled() {
		return nil
	}
	const doubt = "no cell has served since the members started, so they cannot tell whether the cluster was restored, and a force could lose later transfers; "
	for _, s := range d.Stores {
		untold := func(r cell.Record) bool {
			report, fresh := d.Fresh(r, s.ID)
			return s.HasCopy(r.Cell) && !r.Forcing() && (!r.Stuck || !fresh || report.Seeking)
		}
		switch {
		case s.Up() && slices.ContainsFunc(d.Records, untold):
			return refuse(CodeNotNow, doubt+"%s has copies of cells that may yet open, so release any hold and try again", s.Name)
		case !s.Up() && !d.State.Excused(s.ID):
			return refuse(CodeUnsafe, doubt+"start %s, or retire it if it is gone for good", s.Name)
		}
	}
	return nil
}
