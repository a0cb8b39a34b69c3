package placement

import (
	"cmp"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// obstacle is what keeps a cell from a move that can wait. The zero obstacle is none.
// The same value stops the move and explains it in status, so the two cannot disagree.
type obstacle struct {
	kind         obstacleKind
	store, other *facts.Store
	// why is set if the store is unhealthy.
	why health.Reason
	// soft says that the move would work, and waits only for callers' sake. See maxStall.
	soft bool
}

type obstacleKind int

const (
	unhealthy obstacleKind = iota + 1
	unwelcome
	outsideRegion
	linkDown
	behind
	unindexed
	cold
	strained
	noTime
	unrest
	unfitHome
	noThirdSite
)

func unfitFor(why health.Reason, s *facts.Store) obstacle {
	return obstacle{kind: unhealthy, store: s, why: why}
}

// unfit says why a store should be given nothing by choice, whatever operators allow.
func (d *Round) unfit(s *facts.Store) obstacle {
	if verdict := d.health.Of(s); verdict.Grade() >= health.Avoid {
		return unfitFor(verdict.Reason(), s)
	}
	return obstacle{}
}

// barred says why a store may not join a pair by choice.
func (d *Round) barred(s *facts.Store) obstacle {
	o := d.unfit(s)
	if o == (obstacle{}) && !d.welcome(s) {
		return obstacle{kind: unwelcome, store: s}
	}
	return o
}

// untrusted says why two stores should not be relied on to reach each other yet.
func (d *Round) untrusted(a, b *facts.Store) obstacle {
	if a == facts.Nobody || b == facts.Nobody {
		return unfitFor(health.Absent, facts.Nobody)
	}
	switch link := d.health.Between(a, b); {
	case link.Failing:
		return unfitFor(health.SetBack, b)
	case link.Probation:
		return obstacle{kind: linkDown, store: a, other: b}
	}
	return obstacle{}
}

func (d *Round) trusted(a, b *facts.Store) bool { return d.untrusted(a, b) == obstacle{} }

// copyObstacle says why a cell should not be copied to a store now.
func (d *Round) copyObstacle(r cell.Record, s *facts.Store) obstacle {
	o := cmp.Or(d.unfit(s), d.untrusted(d.Store(r.Home.Store), s))
	switch {
	case o != obstacle{}:
	case !d.InRegion(r.Cell, s):
		return obstacle{kind: outsideRegion, store: s}
	case d.State.Settings().Limit(s.Node) == place.NoCopies:
		return obstacle{kind: unwelcome, store: s}
	case !d.fits(r, s):
		return unfitFor(health.NoRoom, s)
	}
	return o
}

// homeObstacle says why a store should not become a cell's home by choice.
func (d *Round) homeObstacle(r cell.Record, s *facts.Store) obstacle {
	if s.ID != r.Home.Store && d.health.UnfitHome(r.Cell, s) {
		return obstacle{kind: unfitHome, store: s}
	}
	return obstacle{}
}

// pairObstacle says why a cell should not set out for another pair.
func (d *Round) pairObstacle(r cell.Record, to place.Placement) obstacle {
	home, standby := d.Store(to.Home), d.Store(to.Standby)
	o := cmp.Or(d.barred(home), d.barred(standby), d.untrusted(home, standby), d.homeObstacle(r, home))
	for _, s := range [...]*facts.Store{home, standby} {
		if o == (obstacle{}) && !d.InRegion(r.Cell, s) {
			o = obstacle{kind: outsideRegion, store: s}
		}
		if o == (obstacle{}) && !r.Names(s.ID) && !d.fits(r, s) {
			o = unfitFor(health.NoRoom, s)
		}
	}
	if o != (obstacle{}) {
		return o
	}
	return d.routeObstacle(r, to)
}

// warmedBytes is the size from which a new copy counts as cold until its store has said otherwise.
const warmedBytes = 1 << 20

func (d *Round) isCold(r cell.Record, s *facts.Store, cause meta.Cause) bool {
	usage := s.Usage(r.Cell)
	return usage.Cold || cause.Routine() && s.Measured() && usage.Bytes == 0 && d.Store(r.Home.Store).Usage(r.Cell).Bytes >= warmedBytes
}

// switchObstacle says why two of a cell's stores should not become its pair now.
//
// One that is in the pair already may stay, or become the home, even on probation: a write
// needs both, so the cell depends on it as it is.
func (d *Round) switchObstacle(r cell.Record, home, standby *facts.Store, cause meta.Cause) obstacle {
	if o := cmp.Or(d.memberObstacle(r, home, home, standby, cause), d.memberObstacle(r, standby, home, standby, cause)); o != (obstacle{}) {
		return o
	}
	switch {
	case home.Site == standby.Site || d.linkCost(home, standby) > 0:
		return obstacle{kind: linkDown, store: home, other: standby}
	case cause.Routine():
		return cmp.Or(d.homeObstacle(r, home), d.loadObstacle(r, home, standby))
	}
	return obstacle{}
}

// memberObstacle says why s, which is a next home or one of its standbys, is not ready for that.
func (d *Round) memberObstacle(r cell.Record, s, home, standby *facts.Store, cause meta.Cause) obstacle {
	h := d.followers(r)
	current := s.ID == r.Home.Store || h != nil && (r.HasStore(s.ID) && h.Standby.Current ||
		s.ID == r.Spare && h.Spare.Current && h.Spare.Quiet < health.QuietWithCut && s.HasCopy(r.Cell))
	switch {
	case !d.Usable(s):
		return unfitFor(health.Absent, s)
	case d.health.Of(s).Has(health.Stalled):
		return unfitFor(health.Stalled, s)
	case !current:
		return obstacle{kind: behind, store: s}
	case s.ID != r.Home.Store && d.Unindexed(r, s):
		return obstacle{kind: unindexed, store: s}
	case cause == meta.CauseLeaving || s.ID == r.Home.Store:
	case !d.insisting && d.isCold(r, s, cause) && !d.relievedBy(r, home, standby):
		return obstacle{kind: cold, store: s, soft: true}
	case s.ID == r.Spare:
		return cmp.Or(d.barred(s), d.untrusted(home, standby))
	case s == home && cause.Routine() && d.health.Of(s).Has(health.Remote|health.SetBack):
		return unfitFor(health.BadLinks, s)
	}
	return obstacle{}
}
