package failover

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// keptNothing is where an empty log ends, in a record. The zero Mark there means that the end is not known.
var keptNothing = cell.Mark{Epoch: 1}

// salvage is a way for a force to go on from one copy's log.
type salvage struct {
	// home copies the log of source, unless they are one. If it has a gap, and its own log goes as far, it
	// gives that up first. If it is still not complete it only relays the log, and a later plan goes on from there.
	source, home *store
	// kept is where the log ends.
	kept cell.Mark
}

// dataEnd is a log's last entry, not counting what the standing force's plans have added.
func (d *round) dataEnd(r cell.Record, c *msg.Report) cell.Mark {
	if !r.Forcing() || c.Last.Epoch <= r.Marker.Epoch {
		return c.Last
	}
	// A store cuts a failed plan's entries, so only a late report has those of any but the latest.
	_, first := d.state.forceEvents(r.Cell, r.Epoch)
	if c.Last.Epoch == r.Forced || c.Epoch < r.Epoch && first.Epoch != 0 && c.Last.Epoch >= first.Epoch {
		return r.Kept
	}
	return c.Last
}

// salvages lists, for each store that is up, the most that a force could keep by taking its log.
func (d *round) salvages(r cell.Record) []salvage {
	report := func(s *store) *msg.Report { return &s.reports[r.Cell].Report }
	var ways []salvage
	var rest []*store
	for _, s := range d.stores {
		switch c := report(s); {
		case !s.up() || c.Boot == 0:
		case c.Complete:
			ways = append(ways, salvage{s, s, d.dataEnd(r, c)})
		default:
			rest = append(rest, s)
		}
	}
	// A tail, or the log of a damaged state, is of use if a complete copy reaches it, or else a log that is of use.
	reachFrom := func(states []salvage) {
		for found := true; found; {
			found = false
			homes := slices.Concat(ways, states)
			rest = slices.DeleteFunc(rest, func(s *store) bool {
				home := d.nextHomeAmong(r, s, homes)
				if home != d.nobody {
					ways, found = append(ways, salvage{s, home, d.dataEnd(r, report(s))}), true
				}
				return home != d.nobody
			})
		}
	}
	// A copy with a gap can give its tail up, and is then complete. That comes last, as it may lose the tail.
	statesAlone := func() (states []salvage) {
		for _, s := range rest {
			if c := report(s); !c.Unsound {
				states = append(states, salvage{s, s, c.Applied})
			}
		}
		return states
	}
	reachFrom(nil)
	reachFrom(statesAlone())
	ways = append(ways, statesAlone()...)
	for i := range ways {
		ways[i].kept = cmp.Or(ways[i].kept, keptNothing)
	}
	return ways
}

// nextHomeAmong returns the copy with the least to fetch among those that meet a source's log, or nobody.
func (d *round) nextHomeAmong(r cell.Record, source *store, ways []salvage) *store {
	log := &source.reports[r.Cell].Report
	_, sourceLost := r.LostTo(log.Last)
	best := salvage{source: d.nobody}
	for _, w := range ways {
		c := &w.source.reports[r.Cell].Report
		// What a force gave up is on another branch, however far it goes.
		_, lost := r.LostTo(c.Applied)
		// The entries of an unpromoted plan are later than any log, and bring a copy no nearer to one.
		fits := w.source != source && !w.kept.Less(log.Beneath) && w.kept.Less(d.dataEnd(r, log)) && (sourceLost || !lost)
		// A plan that has relayed the log to a copy with a gap has failed only by design.
		relayed := !c.Complete && !c.Unsound && !c.Last.Less(log.Last)
		if fits && (relayed || d.mayFollow(r, source.proc(r.Cell), w.source)) && (best.source == d.nobody || best.kept.Less(w.kept)) {
			best = w
		}
	}
	return best.source
}

// bestSalvage returns the way that keeps the most, and the simplest of equals. Its source is nobody if there is none.
func (d *round) bestSalvage(r cell.Record, allowed func(salvage) bool) salvage {
	best := salvage{d.nobody, d.nobody, cell.Mark{}}
	for _, w := range d.salvages(r) {
		if allowed(w) && (best.source == d.nobody || d.keepsLess(r, best.kept, w.kept)) {
			best = w
		}
	}
	return best
}

// keepsLess orders logs by their ends. One that is later than a committed entry, and yet too short to hold
// it, ends in the marker of a plan on two old disks. That was never promoted, so only its length counts.
func (d *round) keepsLess(r cell.Record, a, b cell.Mark) bool {
	committed := d.cells[r.Cell].applied
	short := func(m cell.Mark) bool { return committed.Less(m) && m.Position <= committed.Position }
	if !committed.Less(r.Marker) && !a.Less(r.Marker) && !b.Less(r.Marker) && short(a) != short(b) {
		return a.Position < b.Position || a.Position == b.Position && short(a)
	}
	return a.Less(b)
}

// unsealed returns a store of a way that has not reported in the record's epoch, or nobody.
func (d *round) unsealed(r cell.Record, w salvage) *store {
	for _, s := range [...]*store{w.source, w.home} {
		if _, sealed := d.fresh(r, s.ID); !sealed {
			return s
		}
	}
	return d.nobody
}

// forcedPlan returns the record that tries a way, if a store at a second site can be its standby.
func (d *round) forcedPlan(r cell.Record, w salvage) (cell.Record, bool) {
	// A standby's log is overwritten even if the plan then fails, so one that has more comes last.
	standby, least := d.cheapest(r.Cell, func(s *store) cost {
		if s.Site == w.home.Site || !d.usable(s) {
			return costImpossible
		}
		return d.fitness(r, s) + d.slowCost(r, s) + d.linkCost(w.home, s) + when(w.kept.Less(d.dataEnd(r, &s.reports[r.Cell].Report)), costUnsound/2)
	})
	plan := cell.Plan{Source: w.source.proc(r.Cell), Home: w.home.proc(r.Cell), Standby: standby.proc(r.Cell)}
	// The plan may overwrite the only logs that show the floor, so that goes into the record.
	r = rebased(r, cell.Mark{Epoch: r.Epoch, Position: d.floor(r)})
	return forced(r, plan, w.kept), least < costImpossible
}
