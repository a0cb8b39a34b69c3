package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file keeps the slower verdicts going through elections. Each boot of a member costs one, so with
// a member in a crash loop no term lasts as long as those verdicts take. Every member therefore times
// paths and plans all along, and leading only adds the right to act.

// SetLeading says whether this member leads. Call it at each change of role or
// term: what an earlier term proposed may have been lost.
func (b *Coordinator) SetLeading(leading bool) {
	b.lead = nil
	if leading {
		b.lead = new(leadership)
	}
	for id := range b.watches {
		b.watches[id].dropProposal()
	}
}

// Watch takes the place of Decide in a member that does not lead. It gathers the same evidence, and proposes nothing.
func (b *Coordinator) Watch(now time.Duration, wall time.Time, state *State) {
	d := b.newRound(now, wall, state)
	passed := d.clock - d.watchedAt
	d.watchedAt = d.clock
	if !state.Started() {
		d.storesGathered()
		return
	}
	var unheard []cell.NodeID
	for _, s := range d.stores {
		if d.missesRelays(s) {
			s.closeAt, unheard = min(s.closeAt+passed, d.clock), append(unheard, s.ID)
		}
	}
	// Only a plan's waits are so short as to need every call.
	due := d.clock-d.pathsWeighedAt >= weighEvery
	d.weighPaths()
	for id := range d.records(state) {
		r := &state.records[id]
		d.follow(r)
		switch {
		case slices.ContainsFunc(unheard, r.Names):
			d.watch(r.Cell).pause(passed, d.clock)
		case r.State.Active() && !due || !d.free(r):
		case r.State == cell.CatchingUp:
			d.judgePlan(*r)
		case r.State == cell.Open:
			d.judgePair(*r)
			d.judgeFill(*r)
		case r.State == cell.Serving:
			d.judgePair(*r)
			d.watchSpare(*r)
		}
	}
}

// missesRelays reports whether this member lacks a store's beats, which the leader may have. Members
// relay only those that the leader asks for, so the silence is no evidence against the store.
func (d *round) missesRelays(s *store) bool {
	silent := s.health != HealthDead && (!s.whole || d.now-s.wholeAt > wholeMissed)
	return silent && (d.now-d.wantedAt > wantFor || !slices.Contains(d.wanted, s.ID))
}

// pause keeps a time that has just passed from counting in a cell's waits.
func (w *watch) pause(passed, clock time.Duration) {
	for _, at := range [...]*time.Duration{&w.since, &w.progressAt, &w.sourceAt} {
		*at = min(*at+passed, clock)
	}
}
