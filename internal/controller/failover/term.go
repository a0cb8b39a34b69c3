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
	b.leading = leading
	b.placement.EndTerm()
}

// Watch takes the place of Decide in a member that does not lead. It gathers the same evidence, and proposes nothing.
func (b *Coordinator) Watch(now time.Duration, wall time.Time, state *State) {
	d := b.newRound(now, wall, state)
	b.forgetGivenUp(d.Moment)
	passed := d.health.Clock() - b.watchedAt
	b.watchedAt = d.health.Clock()
	if !state.Started() {
		b.storesGathered(d)
		return
	}
	unheard := d.health.Overlook(passed, b.relayed(now))
	// Only a plan's waits are so short as to need every call.
	due := d.health.PathsDue()
	d.health.WeighPaths()
	for id := range d.Records {
		r := &d.Records[id]
		d.follow(r)
		switch {
		case slices.ContainsFunc(unheard, r.Names):
			d.health.Pause(r.Cell, passed)
		case r.State.Active() && !due || !d.placement.Free(r):
		case r.State == cell.CatchingUp:
			d.judgePlan(*r)
		case r.State == cell.Open:
			d.judgePair(*r)
			d.health.FillFailed(*r)
		case r.State == cell.Serving:
			d.judgePair(*r)
			d.health.WatchSpare(*r)
		}
	}
}
