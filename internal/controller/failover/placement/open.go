package placement

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file looks after a cell that is open while its standby waits for a snapshot, which may take hours. Its base stays put
// meanwhile [tail-from-base], so any later standby needs all the log since then before the cell can reopen. A spare that
// follows from the base already has it.

// openChore returns what an open cell can do for itself while its standby is not complete.
func (d *Round) openChore(r cell.Record) chore {
	c, home := chore{record: r, why: meta.Reason{Cause: meta.CauseFailback}}, d.Store(r.Home.Store)
	report, reported := d.FreshFrom(r, r.Standby)
	if h := d.HomeReport(r); r.HasSecond() || !reported || report.Complete || h == nil || h.Disputed || !d.welcome(home) || d.Hold(r).BarsRepairs() {
		return c
	}
	// With a spare that is whole and current, the pair is whole at once, and the copy can take its time.
	if d.switchTo(&c, home, d.Store(r.Spare)) == (obstacle{}) {
		return c
	}
	// A standby that gets nowhere is about to be replaced, and would then take the spare's place.
	lost := d.spareLost(r) && d.health.FillMoves(r) && d.clock-d.health.Since(r.Cell) >= swapAfter
	if !lost && (r.Spare == 0 || d.Store(r.Spare).HasCopy(r.Cell)) {
		return c
	}
	if s := d.bestOpenSpare(r); s != facts.Nobody && lost {
		c.spare, c.why = s, meta.CauseSpareLost.At(r.Spare)
	} else if s != facts.Nobody && d.reachesHome(r, s) {
		c.spare = s
	}
	return c
}

// bestOpenSpare prefers a store that can catch up from the log. Any other takes only the tail until the cell serves.
func (d *Round) bestOpenSpare(r cell.Record) *facts.Store {
	home, standby := d.Store(r.Home.Store), d.Store(r.Standby.Store)
	s, _ := d.cheapest(r.Cell, func(s *facts.Store) cost {
		if s.ID == r.Spare || s.Site == home.Site || s.Site == standby.Site || !d.Usable(s) || d.copyObstacle(r, s) != (obstacle{}) {
			return costImpossible
		}
		return when(!d.reachesHome(r, s), costNoCopy) + when(!d.welcome(s), costUnwelcome) + when(!d.Target(r.Cell).Has(s.ID), costUnnamed)
	})
	return s
}

func (d *Round) reachesHome(r cell.Record, s *facts.Store) bool {
	return s.HasCopy(r.Cell) && !s.Report(r.Cell).Last.Less(d.Store(r.Home.Store).Report(r.Cell).Beneath)
}
