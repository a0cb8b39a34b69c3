package failover

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// cost ranks the plans that are safe. One that looks likely to fail ("unsound") is still tried when there
// is no other, because the signs may be wrong and the cell is down anyway.
type cost int

const (
	costNotInPair cost = 1
	costFlapping  cost = 2
	costStranger  cost = 3
	costUnnamed   cost = 4
	costSaturated cost = 6
	costUnwelcome cost = 20
	costSlow      cost = 25
	costNoCopy    cost = 50
	// costRereads is for a source whose disk has failed, and a next home outside the pair, which needs more of its log.
	costRereads cost = 100
	// costRetired is for a next home, which may be a retired store if no other will do.
	costRetired cost = 500
	// costUnsound is for each sign that the plan will fail or be undone at once.
	costUnsound    cost = 1000
	costCut             = 2 * costUnsound
	costImpossible cost = 1 << 30
)

// bestPlan returns the cheapest plan for an isolated cell.
func (d *round) bestPlan(r cell.Record) (cell.Plan, cost) {
	best, least := cell.Plan{}, costImpossible
	for _, source := range d.logSources(r) {
		from := d.store(source.Store)
		if !from.up() {
			continue
		}
		for _, home := range d.nextHomes(r, source) {
			standby, c := d.bestStandby(r, home)
			c += when(from.ID == d.watch(r.Cell).blamed, costUnsound) + when(!d.usable(home), costRetired)
			c += d.fitness(r, home) + when(home.slow, costUnsound) + d.linkCost(from, home)
			c += when(d.lastToStandDown(r, home), costFlapping)
			c += when(from.reports[r.Cell].Unsound && home.ID != r.Home.Store && home.ID != r.Standby.Store, costRereads)
			if c < least {
				best, least = cell.Plan{Source: source, Home: home.proc(r.Cell), Standby: standby.proc(r.Cell)}, c
			}
		}
	}
	return best, least
}

// lastToStandDown reports whether a store's copy has met an error since the pair was made, and neither of the
// pair has since. What failed it may do so again, so the other gets a turn as home.
func (d *round) lastToStandDown(r cell.Record, s *store) bool {
	return s.stoodDownSince(r.Cell, max(r.Marker.Epoch, d.store(r.Home.Store).reports[r.Cell].StoodDown, d.store(r.Standby.Store).reports[r.Cell].StoodDown))
}

// mayImprove reports whether the best plan is unsound, while a possible log source that holds only a tail
// has not yet reported where the tail begins. No plan can use that source until it does.
// Likewise, a member whose disk has failed may be spared reading its log once its partner has reported.
func (d *round) mayImprove(r cell.Record, best cost) bool {
	pair := [...]*store{d.store(r.Home.Store), d.store(r.Standby.Store)}
	for i, partner := range pair {
		if _, reported := d.fresh(r, partner.ID); best >= costRereads && pair[1-i].reports[r.Cell].Unsound && partner.up() && !reported {
			return true
		}
	}
	return best >= costUnsound && slices.ContainsFunc(d.logSources(r), func(source cell.Proc) bool {
		s := d.store(source.Store)
		_, reported := d.freshFrom(r, source)
		return s.up() && !reported && !d.seemsComplete(r, s)
	})
}

// nextHomes lists the complete copies that seem to reach the source's log, and a relay if there are none
// or the source may fail to read it. Each checks for itself, and says so if it does not reach. A retired
// store that is up counts too: it may have the only such copy, and is moved out once the cell serves.
func (d *round) nextHomes(r cell.Record, source cell.Proc) []*store {
	from := d.store(source.Store)
	if d.mayFollow(r, source, from) && d.seemsComplete(r, from) {
		return []*store{from}
	}
	// The seal will not move the start of an open cell's tail. Were its standby's report not taken
	// until then, a home that is the pair's only complete copy would look impossible to replace.
	if was := d.state.records[r.Cell]; was.State == cell.Open {
		r = was
	}
	log, ok := d.freshFrom(r, source)
	if !ok {
		return nil
	}
	homes := d.reaching(r, source, log)
	if homes == nil || log.Unsound {
		homes = append(homes, d.relay(r, source, log)...)
	}
	return homes
}

// mayFollow reports whether a store is up, and has not lately failed as next home with this source.
func (d *round) mayFollow(r cell.Record, source cell.Proc, s *store) bool {
	return s.up() && !d.isDeadEnd(r.Cell, source, s.proc(r.Cell))
}

// reaching lists the complete copies that seem to reach a source's log.
func (d *round) reaching(r cell.Record, source cell.Proc, log *msg.Report) []*store {
	var homes []*store
	for _, s := range d.stores {
		// A store that the record does not name may not have sealed, but it
		// follows nobody, so its last report still holds.
		c := &s.reports[r.Cell]
		if c.Complete && !c.Last.Less(log.Beneath) && d.mayFollow(r, source, s) {
			homes = append(homes, s)
		}
	}
	return homes
}

// relay returns the source's partner, if its log bridges the gap between a complete copy and the source's
// [relay]. Damage can leave the later log of a restarted pair with only its last entries readable. As next home,
// the partner copies those and gives the plan up. Its log is then as late, so it is a log source itself.
func (d *round) relay(r cell.Record, source cell.Proc, log *msg.Report) []*store {
	partner := d.store(r.Home.Store)
	if partner.ID == source.Store {
		partner = d.store(r.Standby.Store)
	}
	own, sealed := d.fresh(r, partner.ID)
	verified := (source == r.Home || source == r.Standby) && !log.Unsound // then it stays the only log source
	if !sealed || verified || !d.mayFollow(r, source, partner) {
		return nil
	}
	bridges := !own.Last.Less(log.Beneath) && d.reaching(r, partner.proc(r.Cell), own) != nil
	if !bridges || !own.Last.Less(log.Last) {
		return nil
	}
	return []*store{partner}
}

// seemsComplete reports whether a member of the pair is thought to be complete.
func (d *round) seemsComplete(r cell.Record, s *store) bool {
	// A serving pair is complete until it meets an error, whatever an older report says.
	if was := &d.state.records[r.Cell]; was.State == cell.Serving || was.State == cell.Open && s.ID == r.Home.Store {
		return !s.stoodDownSince(r.Cell, was.Term()) || s.reports[r.Cell].Complete
	}
	return s.reports[r.Cell].Complete
}

// bestStandby returns the cheapest next standby for a next home.
func (d *round) bestStandby(r cell.Record, home *store) (*store, cost) {
	var partners map[cell.NodeID]bool
	among := func(anyStore bool) (*store, cost) {
		return d.cheapest(r.Cell, func(s *store) cost {
			if s.Site == home.Site || !anyStore && !s.hasCopy(r.Cell) || !d.usable(s) || d.disputeBars(r, home, s) {
				return costImpossible
			}
			c := d.fitness(r, s) + d.slowCost(r, s) + d.linkCost(home, s)
			if !s.hasCopy(r.Cell) && !r.Names(s.ID) {
				// A snapshot takes time that a saturated store lacks, and a new partner costs both ends packets.
				c += when(d.clock < s.saturatedUntil, costSaturated) + when(!partners[s.ID], costStranger)
			}
			return c
		})
	}
	// Usually a store with a copy will do, and the many others need not be priced.
	if s, c := among(false); c < costNoCopy {
		return s, c
	}
	partners = d.partners(home)
	return among(true)
}

// partners returns the stores that follow one of a store's cells, or that it follows.
func (d *round) partners(s *store) map[cell.NodeID]bool {
	found := make(map[cell.NodeID]bool)
	for id := range d.records(d.state) {
		switch r := &d.state.records[id]; s.ID {
		case r.Home.Store:
			found[r.Standby.Store], found[r.Spare] = true, true
		case r.Standby.Store, r.Spare:
			found[r.Home.Store] = true
		}
	}
	return found
}

// cheapest returns the store that costs least, or nobody. Ties go by a hash, so
// that cells which need a new store spread over all that will do.
func (d *round) cheapest(id cell.ID, price func(*store) cost) (*store, cost) {
	best, least := d.nobody, costImpossible
	for _, s := range d.stores {
		if c := price(s); c < least || c == least && c < costImpossible && lot(id, s.ID) < lot(id, best.ID) {
			best, least = s, c
		}
	}
	return best, least
}

func lot(id cell.ID, store cell.NodeID) uint64 {
	const golden = 0x9e3779b97f4a7c15
	x := (uint64(store)<<8 | uint64(id)) * golden
	return (x ^ x>>32) * golden
}

// usable reports whether a store may be given a copy, or be put in a pair by choice.
func (d *round) usable(s *store) bool {
	return s.up() && d.state.Mode(s.ID) != ModeRetired && (d.state.Added(s.ID) || d.rolledOut())
}

// welcome reports whether a store's operators, and the room on its disk, let it be in a pair.
func (d *round) welcome(s *store) bool {
	return !s.beat.Leaving && d.limit(s) == place.AnyRole
}

// fitness is the cost of putting a store in a cell's pair.
func (d *round) fitness(r cell.Record, s *store) cost {
	inPair := s.ID == r.Home.Store || s.ID == r.Standby.Store
	hasCopy := s.hasCopy(r.Cell)
	return when(!inPair, costNotInPair) +
		when(!inPair && s.ID != r.Spare, costUnnamed) +
		when(d.penalties.repeated(offenceDown.by(s)), costFlapping) +
		when(!d.welcome(s), costUnwelcome) +
		when(!hasCopy, costNoCopy) +
		when(!d.fits(r, s), costUnsound) +
		when(s.remote, costCut) +
		when(s.beat.Leaving || s.beat.Unreadable || !s.calm() || d.atFault(s), costUnsound)
}

// linkCost is the cost of relying on two stores to reach each other both ways.
func (d *round) linkCost(a, b *store) cost {
	if a == b {
		return 0
	}
	return when(d.LinkCut(a.Site, b.Site) || d.LinkCut(b.Site, a.Site), costCut) + when(d.apart(a, b), costUnsound)
}

func when(condition bool, c cost) cost {
	if condition {
		return c
	}
	return 0
}

// nextSpare chooses the spare of a cell being promoted, from the stores that
// drop out. Even a dead one is named, so that it keeps its copy for its return.
func (d *round) nextSpare(r cell.Record) cell.NodeID {
	home, standby := d.store(r.Plan.Home.Store), d.store(r.Plan.Standby.Store)
	was, target := place.Of(r), d.target(r.Cell)
	s, _ := d.cheapest(r.Cell, func(s *store) cost {
		if !was.Has(s.ID) || s.Site == home.Site || s.Site == standby.Site || d.state.Mode(s.ID) == ModeRetired {
			return costImpossible
		}
		return when(!s.hasCopy(r.Cell), costNoCopy) + when(!s.up(), costUnwelcome) +
			when(!target.Has(s.ID), costUnnamed) + when(s.ID == r.Spare, costNotInPair)
	})
	return s.ID
}

// target is where a cell belongs.
func (d *round) target(id cell.ID) Placement { return d.state.settings.target(d.topology, id) }
