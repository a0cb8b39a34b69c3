package operator

import (
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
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
		if d.State.Unconfirmed(*d.Cell) {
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
	for _, r := range d.Records {
		if !d.Covers(scope, r) {
			continue
		}
		if r.Forcing() && d.State.Unconfirmed(r.Cell) {
			d.warn("the force of cell %d goes on, as its record is unconfirmed", r.Cell)
		} else if r.Forcing() {
			d.warn("this ends the force of cell %d, which stays closed", r.Cell)
			d.endForce(r)
		}
		at, before := d.placement.NextPlacement(r), d.State.Before(r.Cell)
		switch {
		case d.State.Asked(r.Cell) == "" || at == d.next.Target(d.Topology, r.Cell):
		case d.State.Displaced(r.Cell) && before.Home != 0:
			d.next.Wanted[r.Cell] = before
		default:
			d.next.Wanted[r.Cell] = at
		}
		if at != d.next.Target(d.Topology, r.Cell) {
			away++
		}
	}
	if away > 0 {
		d.warn("%d cells that a fault has moved still go back; a hold keeps them where they are", away)
	}
	if d.Cell == nil {
		d.endDrains()
		d.next.Paused = true
		return nil
	}
	d.next.Pinned[*d.Cell] = true
	if !d.placement.WithinLimits(d.placement.NextPlacement(d.record())) {
		return refuse(CodeNotNow, "cell %d is leaving a store that is drained, retired or evacuated; hold it, or stop all cells", *d.Cell)
	}
	return nil
}

// endEvacuations leaves in force those that have finished, even if a fault has since put the site in a pair.
func (d *draft) endEvacuations() {
	for _, r := range d.Records {
		at := d.placement.NextPlacement(r)
		for _, s := range [...]*facts.Store{d.store(at.Home), d.store(at.Standby), d.store(r.Second.Store)} {
			if d.next.Evacuated.Has(s.Site) && !d.State.Displaced(r.Cell) {
				d.next.Evacuated.Set(s.Site, false)
				d.warn("site %s is no longer being evacuated", d.Topology.SiteNames[s.Site])
			}
		}
	}
}

// endDrains leaves in force those that have finished.
func (d *draft) endDrains() {
	for _, p := range d.next.Wanted[:d.Topology.Cells()] {
		for _, id := range p.Stores() {
			if d.next.Mode(id) == meta.ModeDraining {
				d.next.SetMode(id, meta.ModeActive)
				d.warn("%s is no longer draining", d.Names(id))
			}
		}
	}
}
