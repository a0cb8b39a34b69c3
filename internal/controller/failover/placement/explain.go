package placement

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// ExplainServing says what a serving cell waits for: its next step if it has one, and
// otherwise whatever keeps it from the wanted placement.
func (d *Round) ExplainServing(r cell.Record) wait.Wait {
	if h := d.Hold(r); h != nil && !d.repairsOnly(r) {
		return d.ExplainHold(h)
	}
	if d.RegionInDoubt(r.Cell) {
		return d.ExplainRegionInDoubt()
	}
	at, wanted := place.Of(r), d.Target(r.Cell)
	if s := d.outsider(r.Cell, wanted); s != nil {
		return d.explainOutsider(r.Cell, s)
	}
	c, next := d.chore(r)
	var o obstacle
	if !at.SamePair(wanted) {
		o = d.pairObstacle(r, wanted)
	}
	if spare := d.Store(wanted.Spare); o == (obstacle{}) && wanted.Spare != 0 && d.goal(r).Spare != wanted.Spare {
		o = d.copyObstacle(r, spare)
	}
	// planned says that the leader has looked for another place for the cell as it is now.
	planned := d.detours[r.Cell].goal == d.goal(r)
	switch spare := d.Store(r.Spare); {
	case o.kind == unwelcome && (!planned || !c.empty() || next != obstacle{}):
		return d.explainObstacle("needs", next)
	case o != obstacle{}:
		w := d.explainObstacle("belongs on", o)
		if planned && c.empty() && next == (obstacle{}) && (d.spareLost(r) || !d.WithinLimits(at)) {
			w.Detail += "; no other store is up and has room to stand in"
			if !d.WithinLimits(at) && o.kind == linkDown && d.linkCost(o.store, o.other) > 0 {
				w.Reason, w.Remedy = wait.Blocked, "mend the link, "+remedyBlocked
			}
		}
		return w
	case next != obstacle{} && d.Store(r.Home.Store).Up() && d.Store(r.Standby.Store).Up():
		return d.explainObstacle("needs", next)
	case !c.empty():
		return d.explainObstacle("", obstacle{})
	case spare.Up() && !spare.HasCopy(r.Cell) && d.health.Of(spare).Has(health.Unreadable):
		return d.explainObstacle("belongs on", unfitFor(health.Unreadable, spare))
	case spare.Up() && !spare.HasCopy(r.Cell) && !d.fits(r, spare):
		return d.explainObstacle("belongs on", unfitFor(health.NoRoom, spare))
	case spare.Up() && !spare.HasCopy(r.Cell):
		return d.explainObstacle("", obstacle{kind: behind, store: spare})
	}
	if s := d.firstUnindexed(r); s != nil {
		return d.explainObstacle("", obstacle{kind: unindexed, store: s})
	}
	if s := d.outsider(r.Cell, at); s != nil {
		return d.explainOutsider(r.Cell, s)
	}
	for role, id := range at.Stores() {
		if s := d.Store(id); id != 0 && !s.Up() && wanted.Has(id) {
			return d.explainObstacle("belongs on", unfitFor(health.Absent, s))
		}
		if limit := d.State.Settings().Limit(d.Store(id).Node); planned && id != 0 && (limit == place.NoCopies || role < 2 && limit == place.SparesOnly) {
			return d.explainUnwelcome(id)
		}
	}
	return d.explainObstacle("", obstacle{})
}

// explainObstacle starts with the words that lead up to the store's name, such as "belongs on".
func (d *Round) explainObstacle(lead string, o obstacle) wait.Wait {
	s := o.store
	switch o.kind {
	case unhealthy:
		clause, remedy := d.health.Describe(s, o.why)
		if o.why == health.Absent {
			remedy = d.absenceAdvice(s)
		}
		return wait.For(wait.Store, lead+" "+d.Names(s.ID)+", "+clause, remedy)
	case unwelcome:
		return d.explainUnwelcome(s.ID)
	case outsideRegion:
		return wait.For(wait.Store, lead+" "+s.Name+", which is outside the cell's region", "")
	case linkDown:
		return wait.For(wait.Store, "the link between the sites of "+d.Names(s.ID, o.other.ID)+" "+d.health.DescribeLink(s, o.other), "")
	case behind:
		return wait.For(wait.SpareCopying, "waiting for "+d.Names(s.ID)+" to catch up", "")
	case unindexed:
		return wait.For(wait.SpareCopying, "waiting for "+s.Name+" to index the history that the cell was restored with",
			"if that gets no further, see its log, and let it reach the archive that the cluster was restored from")
	case cold:
		return wait.For(wait.Turn, "waiting for "+s.Name+" to load the cell's accounts", "")
	case strained:
		return wait.For(wait.Turn, "waiting for "+d.Names(s.ID, o.other.ID)+" to keep up with their work", "")
	case noTime:
		return wait.For(wait.Turn, "waiting for "+s.Name+" to have processor time to spare", "")
	case unrest:
		return wait.For(wait.Turn, "nothing moves for balance in a storm or while a site is lost, nor just after", "")
	case unfitHome:
		return wait.For(wait.Store, lead+" "+s.Name+", which keeps standing down as its home",
			"see its log for the cause, and restart it with a program that can use the cell's state")
	case noThirdSite:
		return wait.For(wait.Blocked, "moving to "+s.Name+" within its site needs a store at a third site to stand in, and none can", remedyBlocked)
	}
	return wait.For(wait.Turn, "cells move a few at a time", "")
}

// explainUnwelcome says why a cell stays on a store that is not to have it.
func (d *Round) explainUnwelcome(id cell.NodeID) wait.Wait {
	detail := "no other store can take over from " + d.Names(id)
	switch s, mode := d.Store(id), d.State.Mode(id); {
	case s.Up() && !d.State.Added(id) && mode == meta.ModeActive:
		return wait.For(wait.Blocked, detail+", which a failover took before it was added", "run `cellgate store add "+s.Name+"`")
	case s.Up() && mode == meta.ModeRetired:
		return wait.For(wait.Blocked, detail+", which is up, but retired", "run `cellgate store add "+s.Name+"`, or add a store or disk space elsewhere")
	case mode == meta.ModeRetired:
		return wait.For(wait.Blocked, detail+", which is retired", "add a store or disk space in its place, or restore an evacuated site")
	}
	return wait.For(wait.Blocked, detail+", which is drained or evacuated", remedyBlocked)
}

const remedyBlocked = "add a store or disk space at another site, restore an evacuated site, or run `cellgate stop`"

// absenceAdvice says what to do about a store that is not up. It offers to retire only
// one that is dead, and whose data no cell may need in order to reopen.
func (d *Round) absenceAdvice(s *facts.Store) string {
	needing := 0
	for i := range d.Records {
		r := &d.Records[i]
		if r.HasStore(s.ID) || !r.State.Active() && r.Names(s.ID) {
			needing++
		}
	}
	switch {
	case s == facts.Nobody:
		return ""
	case needing > 0:
		return fmt.Sprintf("bring back %s with its data folder, which %d cells may need", s.Name, needing)
	case d.State.Mode(s.ID) == meta.ModeRetired:
		return "add a store at a third site, to take the place of " + s.Name + ", which is retired"
	case s.Health != facts.HealthDead:
		return "bring back " + s.Name
	}
	return fmt.Sprintf("bring back %s, or if it is gone for good run `cellgate store retire %[1]s --confirm-stopped`", s.Name)
}

// ExplainHold names the hold's scope, since a bare release ends every hold.
func (d *Round) ExplainHold(h *meta.Hold) wait.Wait {
	scope := ""
	if h.Cell != nil {
		scope = fmt.Sprint(" --cell ", *h.Cell)
	} else if h.Site != nil {
		scope = " --site " + d.Topology.SiteName(*h.Site)
	}
	return wait.For(wait.Held, fmt.Sprintf("held by %s until %s: %s", h.By, h.Until.Format(time.RFC3339), h.Reason), "run `cellgate release"+scope+"`")
}
