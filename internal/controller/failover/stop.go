package failover

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// stop ends the moves and forces that were asked for. Their cells then belong where they are, or where a
// switch is taking them. It never cancels a failback: a cell that a fault has moved belongs
// where it did before.
func (d *draft) stop() error {
	if d.Site != "" {
		return refuse(CodeInvalid, "stop takes a cell, or nothing for all; restore ends one site's evacuation")
	}
	scope, what, _ := d.scope()
	if d.Cell != nil && d.record().Forcing() {
		if d.state.unconfirmed[*d.Cell] {
			return refuse(CodeNotNow, "%s", d.explain(d.record()).Detail)
		}
		d.say("end the force of cell %d, which stays closed", *d.Cell)
		d.endForce(d.record())
		return nil
	}
	d.say("stop moving %s; rebalance evens them out again", what)
	if d.Cell == nil {
		d.endEvacuations()
	}
	away := 0
	for _, r := range d.records(d.state) {
		if !d.covers(scope, r) {
			continue
		}
		if r.Forcing() && d.state.unconfirmed[r.Cell] {
			d.warn("the force of cell %d stands, as its record is unconfirmed", r.Cell)
		} else if r.Forcing() {
			d.warn("this ends the force of cell %d, which stays closed", r.Cell)
			d.endForce(r)
		}
		at, before := d.nextPlacement(r), d.state.before[r.Cell]
		switch {
		case d.state.asked[r.Cell] == "" || at == d.next.target(d.topology, r.Cell):
		case d.state.displaced[r.Cell] && before.Home != 0:
			d.next.wanted[r.Cell] = before
		default:
			d.next.wanted[r.Cell] = at
		}
		if at != d.next.target(d.topology, r.Cell) {
			away++
		}
	}
	if away > 0 {
		d.warn("%d cells that a fault has moved still go back; a hold keeps them where they are", away)
	}
	if d.Cell == nil {
		d.endDrains()
		d.next.paused = true
		return nil
	}
	d.next.pinned[*d.Cell] = true
	if !d.withinLimits(d.nextPlacement(d.record())) {
		return refuse(CodeNotNow, "cell %d is leaving a store that is drained, retired or evacuated; hold it, or stop all cells", *d.Cell)
	}
	return nil
}

// endEvacuations leaves in force those that have finished, even if a fault has since put the site in a pair.
func (d *draft) endEvacuations() {
	for _, r := range d.records(d.state) {
		at := d.nextPlacement(r)
		for _, s := range [...]*store{d.store(at.Home), d.store(at.Standby)} {
			if s != d.nobody && d.next.evacuated[s.Site] && !d.state.displaced[r.Cell] {
				d.next.evacuated[s.Site] = false
				d.warn("site %s is no longer being evacuated", d.topology.SiteNames[s.Site])
			}
		}
	}
}

// endDrains leaves in force those that have finished.
func (d *draft) endDrains() {
	for _, p := range d.next.wanted[:d.topology.Cells()] {
		for _, id := range p.Stores() {
			if d.next.mode(id) == ModeDraining {
				d.next.setMode(id, ModeActive)
				d.warn("%s is no longer draining", d.names(id))
			}
		}
	}
}

// nextPlacement is where a cell is, or where a switch is taking it.
func (d *round) nextPlacement(r cell.Record) Placement {
	if r.State == cell.CatchingUp {
		r = promoted(r, cell.Mark{}, d.nextSpare(r))
	}
	return place.Of(r)
}
