package failover

import (
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// force reopens a stuck cell on a copy that the log source rule does not accept.
// It may lose writes. It never allows a second home.
func (d *draft) force() error {
	r := d.record()
	if d.state.unconfirmed[r.Cell] {
		return refuse(CodeNotNow, "%s", d.explain(r).Detail)
	}
	if _, cost := d.bestPlan(r); !r.Stuck || cost < costImpossible || d.behind(r) {
		return refuse(CodeNotNow, "cell %d does not need forcing: it is not stuck for want of a log source", r.Cell)
	}
	if err := d.needFence(r); err != nil {
		return err
	}
	chosen, report, err := d.forcedCopy(r)
	if err != nil {
		return err
	}
	standby, cost := d.bestStandby(r, chosen)
	if cost == costImpossible {
		return refuse(CodeUnsafe, "no store is up at a second site to be the standby of %s", chosen.Name)
	}
	next := catchingUp(r, cell.Plan{Source: chosen.proc(r.Cell), Home: chosen.proc(r.Cell), Standby: standby.proc(r.Cell)})
	next.Forced, next.Base = next.Epoch, report.Applied.Position
	kept := keptByForce(report)
	next.Kept, next.Earlier = kept, cell.Force{Epoch: r.Forced, Kept: r.Kept}
	d.steps = []step{{r.Cell, r.Epoch, []cell.Record{next}, CauseForced, chosen.ID}}

	d.say("force cell %d onto the copy of %s, which ends at entry %v, with standby %s", r.Cell, chosen.Name, kept, standby.Name)
	d.warn("every write after entry %v is lost, acknowledged or not; transfers among them may already have been credited elsewhere", kept)
	if kept.Epoch < r.Forced && r.Forced <= r.Marker.Epoch {
		d.warn("this copy is older than the force in epoch %d: every write since is lost, and any that it gave up and this copy holds come back", r.Forced)
	}
	if kept.Less(r.Marker) && kept != report.Applied {
		d.warn("this copy is older than the cell's last pair: writes at the end of its log that were never acknowledged take effect too")
	}
	if known := max(r.Base, r.Marker.Position, d.cells[r.Cell].base.Position); known > kept.Position {
		d.warn("position %d was committed, so at least %d entries are lost", known, known-kept.Position)
	}
	for _, s := range d.stores {
		if last := s.reports[r.Cell].Last; kept.Less(last) && s != chosen {
			d.warn("%s (%s) last reported a later entry, %v", s.Name, s.health, last)
		}
	}
	return nil
}

// needFence refuses unless the old pair can neither commit nor serve a read. One
// sealed member ensures that, once its promises have run out.
func (d *draft) needFence(r cell.Record) error {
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
	d.signed = &signOff{r.Cell, r.Forced}
	d.say("sign off the force of cell %d in epoch %d: %s", r.Cell, r.Forced, d.Reason)
	if absent := d.absentStores(); absent != nil {
		d.warn("a store that is not up may hold lost writes that have not been listed: %s", d.names(absent...))
	}
	return nil
}

// keptByForce is where a forced copy's log ends. It keeps all but a tail that it
// cannot reach: what it has applied says little, as a restart undoes that.
func keptByForce(c *msg.Report) cell.Mark {
	if c.Beneath.Position <= c.Applied.Position {
		return c.Last
	}
	return c.Applied
}

// forcedCopy returns the named sealed copy, or else the one that keeps the most.
// An empty copy must be asked for by name, and an unsound one could never open the cell.
func (d *draft) forcedCopy(r cell.Record) (*store, *msg.Report, error) {
	if d.Store != "" {
		s, err := d.namedStore(d.Store)
		if err != nil {
			return nil, nil, err
		}
		report, sealed := d.fresh(r, s.ID)
		if !sealed || !s.up() {
			return nil, nil, refuse(CodeNotNow, "%s is not up with a sealed copy of cell %d", s.Name, r.Cell)
		}
		if report.Unsound {
			return nil, nil, refuse(CodeNotNow, "the copy of cell %d on %s is damaged or cannot be read", r.Cell, s.Name)
		}
		return s, report, nil
	}
	best, most := d.nobody, new(msg.Report)
	better := func(s *store, report *msg.Report) bool {
		return s.up() && !report.Unsound && keptByForce(most).Less(keptByForce(report))
	}
	for _, s := range d.stores {
		if report, sealed := d.fresh(r, s.ID); sealed && better(s, report) {
			best, most = s, report
		}
	}
	for _, s := range d.stores {
		if report, sealed := d.fresh(r, s.ID); !sealed && better(s, report) {
			return nil, nil, refuse(CodeNotNow, "%s holds the most of cell %d, and has not sealed yet; try again, or name a store", s.Name, r.Cell)
		}
	}
	if best == d.nobody {
		return nil, nil, refuse(CodeUnsafe, "no store that is up has any sound data of cell %d; naming a store would reopen the cell empty", r.Cell)
	}
	return best, most, nil
}
