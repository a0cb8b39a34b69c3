package rules

import (
	"cmp"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// KeptNothing is where an empty log ends, in a record. The zero Mark there means that the end is not known.
var KeptNothing = cell.Mark{Epoch: 1}

// Salvage is a way for a force to go on from one copy's log.
type Salvage struct {
	// Home copies the log of Source, unless they are one. If it has a gap, and its own log goes as far, it
	// gives that up first. If it is still not complete it only relays the log, and a later force goes on from there.
	Source, Home *facts.Store
	// Kept is the log's own end. The next home drops what lies above it.
	Kept cell.Mark
}

// DataEnd is a log's last entry, not counting what the latest force or a plan on two restarted members has added.
func DataEnd(m *facts.Moment, r cell.Record, c *msg.Report) cell.Mark {
	if r.Forcing() && c.Last.Epoch == r.Forced {
		return r.Kept
	}
	return OwnEnd(m, r, c)
}

// salvages lists, for each store that is up, the most that a force could keep by taking its log.
func (v *Salvager) salvages(r cell.Record) []Salvage {
	report := func(s *facts.Store) *msg.Report { return s.Report(r.Cell) }
	var ways []Salvage
	var rest []*facts.Store
	for _, s := range v.Stores {
		switch c := report(s); {
		case !s.Up() || c.Boot == 0:
		case c.Complete:
			ways = append(ways, Salvage{s, s, DataEnd(v.Moment, r, c)})
		default:
			rest = append(rest, s)
		}
	}
	// A tail, or the log of a damaged state, is of use if a complete copy reaches it, or else a log that is of use.
	reachFrom := func(states []Salvage) {
		for found := true; found; {
			found = false
			homes := slices.Concat(ways, states)
			rest = slices.DeleteFunc(rest, func(s *facts.Store) bool {
				home := v.nextHomeAmong(r, s, homes)
				if home != facts.Nobody {
					ways, found = append(ways, Salvage{s, home, DataEnd(v.Moment, r, report(s))}), true
				}
				return home != facts.Nobody
			})
		}
	}
	// A state alone comes last, as it may lose the tail.
	reachFrom(nil)
	reachFrom(statesAlone(r, rest))
	return append(ways, statesAlone(r, rest)...)
}

// statesAlone lists the ways in which a copy with a gap gives its tail up, and is then complete.
func statesAlone(r cell.Record, stores []*facts.Store) (ways []Salvage) {
	for _, s := range stores {
		if c := s.Report(r.Cell); s.Up() && c.Boot != 0 && !c.Complete && !c.Unsound {
			ways = append(ways, Salvage{s, s, c.Applied})
		}
	}
	return ways
}

// nextHomeAmong returns the copy with the least to fetch among those that meet a source's log, or nobody.
func (v *Salvager) nextHomeAmong(r cell.Record, source *facts.Store, ways []Salvage) *facts.Store {
	log := source.Report(r.Cell)
	sourceLost := r.LastForce().GivesUp(log.Last)
	best := Salvage{Source: facts.Nobody}
	for _, w := range ways {
		c := w.Source.Report(r.Cell)
		// What a force gave up is on another branch, however far it goes.
		lost := r.LastForce().GivesUp(c.Applied)
		meets := !w.Kept.Less(log.Beneath) && w.Kept.Less(DataEnd(v.Moment, r, log))
		fits := w.Source != source && meets && (sourceLost || !lost)
		// A plan that has relayed the log to a copy with a gap has failed only by design.
		relayed := !c.Complete && !c.Unsound && !c.Last.Less(log.Last)
		if fits && (relayed || v.MayFollow(r, source.Proc(r.Cell), w.Source)) && (best.Source == facts.Nobody || best.Kept.Less(w.Kept)) {
			best = w
		}
	}
	return best.Source
}

// Best returns the way that keeps the most, and the simplest of equals. Its source is nobody if there is none.
func (v *Salvager) Best(r cell.Record, allowed func(Salvage) bool) Salvage {
	best := Salvage{facts.Nobody, facts.Nobody, cell.Mark{}}
	for _, w := range v.salvages(r) {
		w.Kept = cmp.Or(w.Kept, KeptNothing)
		if allowed(w) && (best.Source == facts.Nobody || best.Kept.Less(w.Kept)) {
			best = w
		}
	}
	return best
}

// Relays reports whether a way's next home has a gap that it will not close, so that the plan can only hand it the source's log.
func (w Salvage) Relays(id cell.ID) bool {
	home := w.Home.Report(id)
	return w.Home != w.Source && (home.Unsound || !home.Complete && home.Last.Less(w.Kept))
}

// Unsealed returns a store of a way that has not reported in the record's epoch, or nobody.
func (v *Salvager) Unsealed(r cell.Record, w Salvage) *facts.Store {
	for _, s := range [...]*facts.Store{w.Source, w.Home} {
		if _, sealed := v.Fresh(r, s.ID); !sealed {
			return s
		}
	}
	return facts.Nobody
}
