package failover

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// obstacle is what keeps a cell from a move that can wait. The zero obstacle is none.
// The same value stops the move and explains it in status, so the two cannot disagree.
type obstacle struct {
	kind         obstacleKind
	store, other *store
}

type obstacleKind int

const (
	down obstacleKind = iota + 1
	unwelcome
	leaving
	stalled
	badLinks
	onProbation
	wasSlow
	crowded
	setBack
	linkDown
	noRoom
	behind
	cold
	strained
	noThirdSite
	unreadable
)

// unfit says why a store should be given nothing by choice, whatever operators allow.
func (d *round) unfit(s *store) obstacle {
	o := obstacle{store: s}
	switch {
	case !s.up():
		o.kind = down
	case s.beat.Unreadable:
		o.kind = unreadable
	case s.overfull:
		o.kind = noRoom
	case s.remote || d.badlyLinked(s):
		o.kind = badLinks
	case d.penalties.inForce(offenceDown.by(s)):
		o.kind = onProbation
	case s.slow:
		o.kind = wasSlow
	case s.beat.Crowded:
		o.kind = crowded
	case s.beat.Leaving:
		o.kind = leaving
	case !s.calm():
		o.kind = stalled
	case d.atFault(s):
		o.kind = setBack
	default:
		return obstacle{}
	}
	return o
}

// barred says why a store may not join a pair by choice.
func (d *round) barred(s *store) obstacle {
	o := d.unfit(s)
	if o == (obstacle{}) && !d.welcome(s) {
		return obstacle{unwelcome, s, nil}
	}
	return o
}

// untrusted says why two stores should not be relied on to reach each other yet.
func (d *round) untrusted(a, b *store) obstacle {
	switch {
	case a == d.nobody || b == d.nobody:
		return obstacle{down, d.nobody, nil}
	case d.apart(a, b):
		return obstacle{setBack, b, nil}
	case d.penalties.inForce(cutBetween(a.Site, b.Site)):
		return obstacle{linkDown, a, b}
	}
	return obstacle{}
}

func (d *round) trusted(a, b *store) bool { return d.untrusted(a, b) == obstacle{} }

// copyObstacle says why a cell should not be copied to a store now.
func (d *round) copyObstacle(r cell.Record, s *store) obstacle {
	o := cmp.Or(d.unfit(s), d.untrusted(d.store(r.Home.Store), s))
	switch {
	case o != obstacle{}:
	case d.state.settings.limit(s.Node) == place.NoCopies:
		return obstacle{unwelcome, s, nil}
	case !d.fits(r, s):
		return obstacle{noRoom, s, nil}
	}
	return o
}

// pairObstacle says why a cell should not set out for another pair.
func (d *round) pairObstacle(r cell.Record, to Placement) obstacle {
	home, standby := d.store(to.Home), d.store(to.Standby)
	o := cmp.Or(d.barred(home), d.barred(standby), d.untrusted(home, standby))
	for _, s := range [...]*store{home, standby} {
		if o == (obstacle{}) && !r.Names(s.ID) && !d.fits(r, s) {
			o = obstacle{noRoom, s, nil}
		}
	}
	if o != (obstacle{}) {
		return o
	}
	return d.routeObstacle(r, to)
}

// switchObstacle says why two of a cell's stores should not become its pair now.
//
// One that is in the pair already may stay, or become the home, even on probation: a write
// needs both, so the cell depends on it as it is.
func (d *round) switchObstacle(r cell.Record, home, standby *store, cause Cause) obstacle {
	h := d.homeReport(r)
	for _, s := range [...]*store{home, standby} {
		current := s.ID == r.Home.Store || h != nil && (s.ID == r.Standby.Store && h.Standby.Current ||
			s.ID == r.Spare && h.Spare.Current && h.Spare.Quiet < quietWithCut && s.hasCopy(r.Cell))
		switch {
		case !d.usable(s):
			return obstacle{down, s, nil}
		case !s.calm():
			return obstacle{stalled, s, nil}
		case !current:
			return obstacle{behind, s, nil}
		case cause == CauseLeaving || s.ID == r.Home.Store:
		case s.copies[r.Cell].Cold:
			return obstacle{cold, s, nil}
		case s.ID == r.Spare:
			if o := cmp.Or(d.barred(s), d.untrusted(home, standby)); o != (obstacle{}) {
				return o
			}
		case s == home && cause.Routine() && (s.remote || d.atFault(s)):
			return obstacle{badLinks, s, nil}
		}
	}
	switch {
	case home.Site == standby.Site || d.linkCost(home, standby) > 0:
		return obstacle{linkDown, home, standby}
	case cause.Routine() && burdens(r, home, standby):
		return obstacle{strained, home, standby}
	}
	return obstacle{}
}

// explainObstacle starts with the words that lead up to the store's name, such as "belongs on".
func (d *round) explainObstacle(lead string, o obstacle) Wait {
	s := o.store
	store := func(which, remedy string) Wait {
		return Wait{WaitStore, lead + " " + d.names(s.ID) + ", " + which, remedy}
	}
	switch o.kind {
	case down:
		return store("which is "+string(s.health), d.absenceAdvice(s))
	case unwelcome:
		return Wait{WaitBlocked, "no other store can take over from " + s.Name + ", which is drained, retired or evacuated", remedyBlocked}
	case leaving:
		return store("which is shutting down", "")
	case stalled:
		return store(fmt.Sprint("whose work has waited for ", s.beat.Stall.Round(time.Second)), "")
	case badLinks:
		return store("whose links to other sites are failing", "mend its links, or run `cellgate store drain "+s.Name+"`")
	case onProbation:
		return store(fmt.Sprint("which must stay up for another ", d.penalties.left(offenceDown.by(s)).Round(time.Second)), "")
	case wasSlow:
		return store(fmt.Sprint("which was slow and must be well for another ", d.penalties.left(offenceSlow.by(s)).Round(time.Second)),
			"if its machine is well again, restart the store to end the wait")
	case crowded:
		return store("to which many gateways are connecting", "")
	case setBack:
		return store("which has lately failed to exchange a cell's log with other stores", "")
	case linkDown:
		return Wait{Reason: WaitStore, Detail: "the link between the sites of " + d.names(s.ID, o.other.ID) + " is cut, or only just back"}
	case noRoom:
		return store("whose disk has no room for it", "free some of its disk, or run `cellgate store drain "+s.Name+"`")
	case unreadable:
		return store("whose disk cannot be read", "mend its disk, or run `cellgate store drain "+s.Name+"`")
	case behind:
		return Wait{Reason: WaitSpareCopying, Detail: "waiting for " + d.names(s.ID) + " to catch up"}
	case cold:
		return Wait{Reason: WaitTurn, Detail: "waiting for " + s.Name + " to load the cell's accounts"}
	case strained:
		return Wait{Reason: WaitTurn, Detail: "waiting for " + d.names(s.ID, o.other.ID) + " to keep up with their work"}
	case noThirdSite:
		return Wait{WaitBlocked, "moving to " + s.Name + " within its site needs a store at a third site to stand in, and none can", remedyBlocked}
	}
	return Wait{Reason: WaitTurn, Detail: "cells move a few at a time"}
}

const remedyBlocked = "add a store or disk space at another site, restore an evacuated site, or run `cellgate stop`"

// explainServing says what a serving cell waits for: its next step if it has one, and
// otherwise whatever keeps it from the wanted placement.
func (d *round) explainServing(r cell.Record) Wait {
	if h := d.hold(r); h != nil {
		return d.explainHold(h)
	}
	at, wanted := place.Of(r), d.target(r.Cell)
	c, next := d.chore(r)
	var o obstacle
	if !at.SamePair(wanted) {
		o = d.pairObstacle(r, wanted)
	}
	if spare := d.store(wanted.Spare); o == (obstacle{}) && wanted.Spare != 0 && d.goal(r).Spare != wanted.Spare {
		o = d.copyObstacle(r, spare)
	}
	// planned says that the leader has looked for another place for the cell as it is now.
	planned := d.detours[r.Cell].goal == d.goal(r)
	switch spare := d.store(r.Spare); {
	case o.kind == unwelcome && (!planned || !c.empty() || next != obstacle{}):
		return d.explainObstacle("needs", next)
	case o != obstacle{}:
		w := d.explainObstacle("belongs on", o)
		if planned && c.empty() && next == (obstacle{}) && (d.spareLost(r) || !d.withinLimits(at)) {
			w.Detail += "; no other store is up and has room to stand in"
			if !d.withinLimits(at) && o.kind == linkDown {
				w.Reason, w.Remedy = WaitBlocked, "mend the link, "+remedyBlocked
			}
		}
		return w
	case next != obstacle{} && d.store(r.Home.Store).up() && d.store(r.Standby.Store).up():
		return d.explainObstacle("needs", next)
	case !c.empty():
		return d.explainObstacle("", obstacle{})
	case spare.up() && !spare.hasCopy(r.Cell) && spare.beat.Unreadable:
		return d.explainObstacle("belongs on", obstacle{unreadable, spare, nil})
	case spare.up() && !spare.hasCopy(r.Cell) && !d.fits(r, spare):
		return d.explainObstacle("belongs on", obstacle{noRoom, spare, nil})
	case spare.up() && !spare.hasCopy(r.Cell):
		return d.explainObstacle("", obstacle{behind, spare, nil})
	}
	for role, id := range at.Stores() {
		if s := d.store(id); id != 0 && !s.up() && wanted.Has(id) {
			return d.explainObstacle("belongs on", obstacle{down, s, nil})
		}
		if limit := d.state.settings.limit(d.store(id).Node); planned && id != 0 && (limit == place.NoCopies || role < 2 && limit == place.SparesOnly) {
			return Wait{WaitBlocked, "no other store can take over from " + d.names(id) + ", which is drained, retired or evacuated", remedyBlocked}
		}
	}
	return d.explainObstacle("", obstacle{})
}

// quietBroken is the silence of a standby after which callers have begun to notice.
const quietBroken = 2 * time.Second

// pairBroken reports whether an active cell's pair can commit nothing. That lasts
// while a hold keeps the cell from failing over, or no better pair can be found.
func (d *round) pairBroken(r cell.Record) bool {
	if !r.State.Active() {
		return false
	}
	h := d.homeReport(r)
	return d.firstFault(r.Cell, r.Home, r.Standby).cause != "" || h != nil && h.Standby.Quiet >= quietBroken || d.homeTrails(r)
}

// homeTrails reports whether an active cell's home has long gone on reporting an earlier epoch, in which gateways no longer ask.
func (d *round) homeTrails(r cell.Record) bool {
	home := d.store(r.Home.Store)
	report := &home.reports[r.Cell]
	return r.State.Active() && home.up() && report.Boot == r.Home.Boot && report.Epoch < r.Epoch && d.pairQuiet(r) >= quietBroken
}
