package placement

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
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
	costFraying   cost = 10
	costUnwelcome cost = 20
	costSlow      cost = 25
	costNoCopy    cost = 50
	costLongLog   cost = 75
	// costRereads is for a source whose disk has failed, and a next home outside the pair, which needs more of its log.
	costRereads cost = 100
	// costOverfull is for a store that refuses writes for lack of disk, or soon may. One with room and no copy is better.
	costOverfull cost = 150
	// costExhausted is added if it does refuse them, which is worse than two that soon may.
	costExhausted cost = 180
	// costUnfitHome is for a next home that keeps standing down. Any other whole copy is better, whatever its standby.
	costUnfitHome cost = 200
	// costUnindexed is for a copy that holds up every new key for as long as it takes to index, which may be most of an hour.
	// Even a store with no copy is better, since it checks nothing until it has a snapshot, and that brings the index.
	costUnindexed cost = 350
	// costRetired is for a next home, which may be a retired store if no other will do.
	costRetired cost = 500
	// costUnsound is for each sign that the plan will fail or be undone at once.
	costUnsound cost = 1000
	costCut          = 2 * costUnsound
	// costStalled is for each time that a choice has failed since the cell closed. It outweighs any one sign, and
	// it adds up, so every other choice gets its turn.
	costStalled = 2 * costCut
	// costUnlinked is for two stores that say themselves that they have no connection. There may be too many to try each.
	costUnlinked        = 2 * costStalled
	costImpossible cost = 1 << 30
)

// Choice is the best plan for an isolated cell.
type Choice struct {
	// Plan is set if Found.
	Plan  cell.Plan
	Found bool
	// MayImprove says that waiting may allow a better one: a report has yet to come, or its next home keeps standing down.
	MayImprove bool
}

// Choose returns the best plan for an isolated cell.
func (d *Round) Choose(r cell.Record) Choice {
	plan, least := d.bestPlan(r)
	if least < costImpossible {
		plan.Second = d.firstSecond(r, plan)
	}
	unfit := d.health.UnfitHome(r.Cell, d.Store(plan.Home.Store))
	return Choice{plan, least < costImpossible, unfit || d.mayImprove(r, least)}
}

// MaybeReplace gives up a pair or a plan that may yet be working, but only for a sound one.
// A move takes several syncs, so slow disks are left only for much quicker ones.
func (d *Round) MaybeReplace(r cell.Record, why meta.Reason) {
	sealed := rules.Isolate(d.Moment, r)
	plan, cost := d.bestPlan(sealed)
	if cost >= d.worthLeavingFor(r) || plan == r.Plan || why.Cause == meta.CauseSlow && !d.relieves(r, d.Store(why.Store), plan) {
		return
	}
	if why.Cause == meta.CauseStalled && r.State.Active() && d.passesOverloadOn(r, d.Store(why.Store), plan) {
		return
	}
	// A cell on a full disk still serves reads, which moves among full disks would only interrupt.
	if why.Cause == meta.CauseFull && d.diskCost(plan.Home.Store, plan.Standby.Store) >= d.diskCost(cell.StoresOf(r.Members())...) {
		return
	}
	quicker := 2*d.health.Pace(plan.Members()) <= d.health.Pace(r.Members())
	if why.Cause != meta.CauseLeaving && why.Cause != meta.CauseFull && (d.health.Settling(r) || d.health.Plods(r) && !quicker) {
		return
	}
	d.Propose(r, why, sealed, rules.CatchingUp(sealed, plan))
}

// MaybeChooseAgain is for a cell whose own pair a cut has parted. One cut blames neither end, so the failover may have kept the
// wrong one. If that one's site has now lost more links, the other takes its place while it still can.
func (d *Round) MaybeChooseAgain(r cell.Record) {
	own := d.Target(r.Cell)
	if r.HasSecond() || r.Spare != own.Home && r.Spare != own.Standby {
		return
	}
	kept, dropped := d.Store(own.Home), d.Store(r.Spare)
	if kept == dropped {
		kept = d.Store(own.Standby)
	}
	if !r.Names(kept.ID) || !d.frays(kept) || !d.health.Parted(kept, dropped) {
		return
	}
	if h := d.HomeReport(r); h != nil && h.Disputed || d.Hold(r).BarsRepairs() || d.health.Settling(r) {
		return
	}
	sealed := rules.Isolate(d.Moment, r)
	// The cost rules out any other site that frays, and any store with no copy.
	if plan, cost := d.bestPlan(sealed); cost < costFraying {
		d.Propose(r, meta.CauseLinkCut.At(kept.ID), sealed, rules.CatchingUp(sealed, plan))
	}
}

// frays reports whether a store's site may be about to go. One cut blames neither end.
func (d *Round) frays(s *facts.Store) bool { return d.health.Cuts(s) > 1 }

// worthLeavingFor is the cost that a plan must be under to replace a pair, or a next pair. Two stores
// with no connection get nowhere, so for them a plan on slow disks is better, unless it has failed already.
// So it is for a store whose reads hang.
func (d *Round) worthLeavingFor(r cell.Record) cost {
	members := r.Members()
	if r.State == cell.CatchingUp {
		members = r.Plan.Members()
	}
	for _, standby := range members[1:] {
		if a, b := d.Store(members[0].Store), d.Store(standby.Store); d.health.Between(a, b).Unlinked || d.health.Hung(a) || d.health.Hung(b) {
			return costStalled
		}
	}
	return costUnsound
}

// bestPlan returns the cheapest plan for an isolated cell.
func (d *Round) bestPlan(r cell.Record) (cell.Plan, cost) {
	best, least := cell.Plan{}, costImpossible
	for _, source := range rules.LogSources(d.Moment, r) {
		from := d.Store(source.Store)
		if !from.Up() {
			continue
		}
		for _, home := range d.nextHomes(r, source) {
			standby, c := d.bestStandby(r, home)
			c += d.retryCost(r, from, from) + when(from != home, d.retryCost(r, from, home)) + when(!d.Usable(home), costRetired)
			c += d.fitness(r, home) + when(d.health.Of(home).Has(health.Slow), costUnsound) + d.linkCost(from, home)
			c += when(d.lastToStandDown(r, home), costFlapping) + when(d.health.UnfitHome(r.Cell, home), costUnfitHome)
			c += when(from.Report(r.Cell).Unsound && !r.HasStore(home.ID), costRereads)
			if c < least {
				best, least = cell.Plan{Source: source, Home: home.Proc(r.Cell), Standby: standby.Proc(r.Cell)}, c
			}
		}
	}
	return best, least
}

// lastToStandDown reports whether a store's copy has met an error since the pair was made, and neither of the
// pair has since. What failed it may do so again, so the other gets a turn as home.
func (d *Round) lastToStandDown(r cell.Record, s *facts.Store) bool {
	latest := r.Marker.Epoch
	for _, member := range r.Members() {
		latest = max(latest, d.Store(member.Store).Report(r.Cell).StoodDown)
	}
	return s.StoodDownSince(r.Cell, latest)
}

// mayImprove reports whether the best plan is unsound, while a possible log source that holds only a tail
// has not yet reported where the tail begins. No plan can use that source until it does.
// Likewise, a member whose disk has failed may be spared reading its log once its partner has reported.
func (d *Round) mayImprove(r cell.Record, best cost) bool {
	for _, partner := range r.Members() {
		unsound := func(p cell.Proc) bool { return p != partner && d.Store(p.Store).Report(r.Cell).Unsound }
		if _, reported := d.Fresh(r, partner.Store); best >= costRereads && slices.ContainsFunc(r.Members(), unsound) && d.Store(partner.Store).Up() && !reported {
			return true
		}
	}
	return best >= costUnsound && slices.ContainsFunc(rules.LogSources(d.Moment, r), func(source cell.Proc) bool {
		s := d.Store(source.Store)
		_, reported := d.FreshFrom(r, source)
		return s.Up() && !reported && !d.seemsComplete(r, s)
	})
}

// nextHomes lists the complete copies that seem to reach the source's log, and a relay if there are none
// or the source may fail to read it. Each checks for itself, and says so if it does not reach. A retired
// store that is up counts too: it may have the only such copy, and is moved out once the cell serves.
func (d *Round) nextHomes(r cell.Record, source cell.Proc) []*facts.Store {
	from := d.Store(source.Store)
	if d.health.MayFollow(r, source, from) && d.seemsComplete(r, from) {
		homes := []*facts.Store{from}
		if d.health.UnfitHome(r.Cell, from) || d.lagsInIndex(r, from) {
			homes = append(homes, d.reaching(r, source, from.Report(r.Cell))...)
		}
		return homes
	}
	// The seal will not move the start of an open cell's tail. Were its standby's report not taken
	// until then, a home that is the pair's only complete copy would look impossible to replace.
	if was := d.State.Record(r.Cell); was.State == cell.Open {
		r = was
	}
	log, ok := d.FreshFrom(r, source)
	if !ok {
		return nil
	}
	homes := d.reaching(r, source, log)
	if homes == nil || log.Unsound {
		homes = append(homes, d.relay(r, source, log)...)
	}
	if homes == nil {
		homes = d.bridging(r, source, log)
	}
	if homes == nil && rules.Skipped(r, log) {
		homes = d.nextLinks(r, source, log)
	}
	return homes
}

// reaching lists the complete copies that seem to reach a source's log.
func (d *Round) reaching(r cell.Record, source cell.Proc, log *msg.Report) []*facts.Store {
	var homes []*facts.Store
	for _, s := range d.Stores {
		// A store that the record does not name may not have sealed, but it
		// follows nobody, so its last report still holds.
		c := s.Report(r.Cell)
		if c.Complete && !c.Last.Less(log.Beneath) && d.health.MayFollow(r, source, s) && d.mayBeHome(r.Cell, s) {
			homes = append(homes, s)
		}
	}
	return homes
}

// bridging lists the copies with a gap that a source's log seems to fill [bridge].
func (d *Round) bridging(r cell.Record, source cell.Proc, log *msg.Report) (homes []*facts.Store) {
	for _, s := range d.Stores {
		if !r.Forcing() && fillsGap(log, s.Report(r.Cell)) && d.health.MayFollow(r, source, s) && d.mayBeHome(r.Cell, s) {
			homes = append(homes, s)
		}
	}
	return homes
}

// Bridge returns a store whose copy has a gap and one whose log seems to fill it, or nil. Both are up.
// A store of 7952cbfe can play neither part.
func (d *Round) Bridge(r cell.Record) []cell.NodeID {
	for _, s := range d.Stores {
		for _, source := range d.Stores {
			if s.Up() && source.Up() && fillsGap(source.Report(r.Cell), s.Report(r.Cell)) && !source.Report(r.Cell).Last.Less(s.Report(r.Cell).Beneath) {
				return []cell.NodeID{s.ID, source.ID}
			}
		}
	}
	return nil
}

// fillsGap reports whether a log begins as early as the sound state of a copy that has a gap.
func fillsGap(log, c *msg.Report) bool {
	return !c.Unsound && c.Applied.Position < c.Beneath.Position && !c.Applied.Less(log.Beneath)
}

// relay returns the source's partner, if its log bridges the gap between a complete copy and the source's
// [relay]. Damage can leave the later log of a restarted pair with only its last entries readable. As next home,
// the partner copies those and gives the plan up. Its log is then as late, so it is a log source itself.
func (d *Round) relay(r cell.Record, source cell.Proc, log *msg.Report) (partners []*facts.Store) {
	if r.Has(source) && !log.Unsound { // It is verified, and stays the only log source.
		return nil
	}
	for _, member := range r.Members() {
		partner := d.Store(member.Store)
		own, sealed := d.Fresh(r, partner.ID)
		if !sealed || partner.ID == source.Store || !r.HasStore(source.Store) && member != r.Home || !d.health.MayFollow(r, source, partner) {
			continue
		}
		if bridges := !own.Last.Less(log.Beneath) && d.reaching(r, partner.Proc(r.Cell), own) != nil; bridges && own.Last.Less(log.Last) {
			partners = append(partners, partner)
		}
	}
	return partners
}

// nextLinks lists the copies that would bring a tail nearer to a complete copy [chain]. As next home, one copies
// the source's log and gives the plan up. It is then a log source itself, whose log begins earlier.
func (d *Round) nextLinks(r cell.Record, source cell.Proc, log *msg.Report) (links []*facts.Store) {
	for _, s := range d.Stores {
		if own, sealed := d.Fresh(r, s.ID); sealed && d.health.MayFollow(r, source, s) && !own.Covers(log.Last) && d.leadsDown(r, own, log) {
			links = append(links, s)
		}
	}
	return links
}

// leadsDown reports whether a log seems to reach one that begins later, and to be reached by some copy's state, if only through others.
func (d *Round) leadsDown(r cell.Record, own, later *msg.Report) bool {
	if own.Last.Less(later.Beneath) || own.Beneath.Position >= later.Beneath.Position {
		return false
	}
	return slices.ContainsFunc(d.Stores, func(s *facts.Store) bool {
		c := s.Report(r.Cell)
		return s.Up() && (c.Complete && !c.Last.Less(own.Beneath) || fillsGap(own, c) || d.leadsDown(r, c, own))
	})
}

// seemsComplete reports whether a member of the pair is thought to be complete.
func (d *Round) seemsComplete(r cell.Record, s *facts.Store) bool {
	// A serving pair is complete until it meets an error, whatever an older report says.
	if was := d.State.Record(r.Cell); was.State == cell.Serving || was.State == cell.Open && s.ID == r.Home.Store {
		return !s.StoodDownSince(r.Cell, was.Term()) || s.Report(r.Cell).Complete
	}
	return s.Report(r.Cell).Complete
}

// bestStandby returns the cheapest next standby for a next home.
func (d *Round) bestStandby(r cell.Record, home *facts.Store) (*facts.Store, cost) {
	var partners map[cell.NodeID]bool
	among := func(anyStore bool) (*facts.Store, cost) {
		return d.cheapest(r.Cell, func(s *facts.Store) cost {
			if s.Site == home.Site || !anyStore && !s.HasCopy(r.Cell) || !d.Usable(s) || !d.mayServe(r, s) || rules.DisputeBars(d.Moment, r, home, s) {
				return costImpossible
			}
			c := d.fitness(r, s) + d.slowCost(r, s) + d.linkCost(home, s) + d.retryCost(r, home, s) + when(d.mustCatchUp(r, home, s), costLongLog)
			if !s.HasCopy(r.Cell) && !r.Names(s.ID) {
				// A snapshot takes time that a saturated store lacks, and a new partner costs both ends packets.
				c += when(d.health.Of(s).Has(health.Saturated), costSaturated) + when(!partners[s.ID], costStranger)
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

// longLog is how many entries take longer to send than a failover does.
const longLog = 1 << 14

// mustCatchUp reports whether a next standby would keep the cell closed while it took a long stretch of log, which it may not skip.
func (d *Round) mustCatchUp(r cell.Record, home, s *facts.Store) bool {
	last := s.Report(r.Cell).Last.Position
	return r.Holders.MayHave(s.ID) && last > 0 && max(last, r.Base)+longLog < home.Report(r.Cell).Last.Position
}

// partners returns the stores that follow one of a store's cells, or that it follows.
func (d *Round) partners(s *facts.Store) map[cell.NodeID]bool {
	found := make(map[cell.NodeID]bool)
	for id := range d.Records {
		switch r := &d.Records[id]; s.ID {
		case r.Home.Store:
			found[r.Standby.Store], found[r.Second.Store], found[r.Spare] = true, true, true
		case r.Standby.Store, r.Second.Store, r.Spare:
			found[r.Home.Store] = true
		}
	}
	return found
}

// cheapest returns the store that costs least, or nobody. Ties go by a hash, so
// that cells which need a new store spread over all that will do.
func (d *Round) cheapest(id cell.ID, price func(*facts.Store) cost) (*facts.Store, cost) {
	best, least := facts.Nobody, costImpossible
	for _, s := range d.Stores {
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

// Usable reports whether a store may be given a copy, or be put in a pair by choice.
func (d *Round) Usable(s *facts.Store) bool {
	return s.Up() && d.State.Mode(s.ID) != meta.ModeRetired && (d.State.Added(s.ID) || d.mayUseUnasked(s.ID))
}

// welcome reports whether a store's operators, and the room on its disk, let it be in a pair.
func (d *Round) welcome(s *facts.Store) bool {
	return !d.leaving(s) && d.limit(s) == place.AnyRole
}

func (d *Round) leaving(s *facts.Store) bool { return d.health.Of(s).Has(health.Leaving) }

// fitness is the cost of putting a store in a cell's pair.
func (d *Round) fitness(r cell.Record, s *facts.Store) cost {
	inPair := r.HasStore(s.ID)
	hasCopy, verdict := s.HasCopy(r.Cell), d.health.Of(s)
	return when(!inPair, costNotInPair) +
		when(!inPair && s.ID != r.Spare, costUnnamed) +
		when(verdict.Repeats(health.Probation), costFlapping) +
		when(d.frays(s), costFraying) +
		when(!d.welcome(s), costUnwelcome) +
		when(!hasCopy, costNoCopy) +
		when(d.lagsInIndex(r, s), costUnindexed) +
		d.diskCost(s.ID) +
		when(!d.fits(r, s), costUnsound) +
		when(verdict.Has(health.Remote), costCut) +
		when(d.health.Hung(s), costStalled) +
		when(verdict.Unreliable(), costUnsound)
}

// linkCost is the cost of relying on two stores to reach each other both ways.
func (d *Round) linkCost(a, b *facts.Store) cost {
	if a == b {
		return 0
	}
	link := d.health.Between(a, b)
	return when(link.Cut, costCut) + when(link.Failing, costUnsound) + when(link.Unlinked, costUnlinked)
}

// retryCost is what a cell's failed plans hold against sending its log from one store to another.
func (d *Round) retryCost(r cell.Record, from, to *facts.Store) cost {
	return costStalled * (cost(d.health.Stalls(r.Cell, to, to)) + when(from != to, cost(d.health.Stalls(r.Cell, from, to))))
}

func when(condition bool, c cost) cost {
	if condition {
		return c
	}
	return 0
}

// NextSpare chooses the spare of a cell being promoted, from the stores that
// drop out. Even a dead one is named, so that it keeps its copy for its return. Three members need no spare.
func (d *Round) NextSpare(r cell.Record) cell.NodeID {
	if r.Plan.Second.Store != 0 {
		return 0
	}
	home, standby := d.Store(r.Plan.Home.Store), d.Store(r.Plan.Standby.Store)
	was, target := place.Of(r), d.Target(r.Cell)
	s, _ := d.cheapest(r.Cell, func(s *facts.Store) cost {
		if !was.Has(s.ID) && s.ID != r.Spare || s.Site == home.Site || s.Site == standby.Site || !d.mayServe(r, s) || d.State.Mode(s.ID) == meta.ModeRetired {
			return costImpossible
		}
		return when(!s.HasCopy(r.Cell) || d.lagsInIndex(r, s), costNoCopy) + when(!s.Up(), costUnwelcome) +
			when(!target.Has(s.ID), costUnnamed) + when(s.ID == r.Spare, costNotInPair)
	})
	return s.ID
}

// ForcedPlan returns the record that tries a way, if a store at a second site can be its standby.
func (d *Round) ForcedPlan(r cell.Record, w rules.Salvage) (cell.Record, bool) {
	// A standby's log is overwritten even if the plan then fails, so one that has more comes last.
	standby, least := d.cheapest(r.Cell, func(s *facts.Store) cost {
		if s.Site == w.Home.Site || !d.Usable(s) || !d.mayServe(r, s) {
			return costImpossible
		}
		c := d.fitness(r, s) + d.slowCost(r, s) + d.linkCost(w.Home, s) + d.retryCost(r, w.Home, s)
		return c + when(w.Kept.Less(rules.DataEnd(d.Moment, r, s.Report(r.Cell))), costUnsound/2)
	})
	plan := cell.Plan{Source: w.Source.Proc(r.Cell), Home: w.Home.Proc(r.Cell), Standby: standby.Proc(r.Cell)}
	// The plan may overwrite the only logs that show the floor, so that goes into the record.
	r = rules.OnFloor(d.Moment, r)
	return rules.Forced(r, plan, w.Kept), least < costImpossible && d.mayBeHome(r.Cell, w.Home)
}

// HasNextHome reports whether any copy that is up could go on from a source's log.
func (d *Round) HasNextHome(r cell.Record, source cell.Proc) bool {
	return len(d.nextHomes(r, source)) > 0
}

// Pick returns the store that would best take a cell, among the allowed ones that have room, or facts.Nobody.
func (d *Round) Pick(r cell.Record, allowed func(*facts.Store) bool) *facts.Store {
	s, _ := d.cheapest(r.Cell, func(s *facts.Store) cost {
		if !allowed(s) || !d.fits(r, s) {
			return costImpossible
		}
		return when(!r.Names(s.ID), costNoCopy)
	})
	return s
}
