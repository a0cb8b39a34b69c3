package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A new cluster waits at least firstBootLeast, for stores to show any
// records that they have, and up to firstBootMost for its last stores.
const firstBootLeast, firstBootMost = 300 * time.Millisecond, 10 * time.Second

// Place returns the placement with which a new cluster starts.
func Place(t *cell.Topology) place.Table {
	return place.Spread(t, t.Stores(), new(place.Table))
}

// SetAwaitsWord keeps Decide from giving a cluster its first records, while no operator has said that it is new.
func (b *Coordinator) SetAwaitsWord(awaits bool) { b.awaitsWord = awaits }

// firstSettings returns those of a new cluster, or nil if it cannot start yet.
// Members without records may instead have lost their disks, so it needs the word of the stores
// that no cell has ever got past epoch 1. A blank store's word proves nothing, so it needs all outside one site.
func (b *Coordinator) firstSettings(d *round) *meta.Settings {
	if d.CellsBehind() > 0 || !b.storesGathered(d) {
		return nil
	}
	next := d.State.Settings().Next()
	next.Respread(d.Topology)
	if slices.ContainsFunc(next.Wanted[:], func(p place.Placement) bool { return p.Standby == 0 }) {
		return nil
	}
	return next
}

// maybeStart gives a new cluster its first records, and returns its settings.
// If an earlier controller has reserved epoch 1, it begins with a leap.
func (b *Coordinator) maybeStart(d *round) *meta.Settings {
	// The wait for the last stores runs beside that for the word.
	if d.placement.Proposed(0) || !b.storesGathered(d) || b.awaitsWord {
		return nil
	}
	next := b.firstSettings(d)
	if next == nil {
		return nil
	}
	epoch, cause := d.leap.Reservation().Epoch, meta.CauseFirstBoot
	if epoch > 1 {
		cause = meta.CauseRecovered
	}
	for _, r := range d.Records {
		// A first record needs reports from both of its pair.
		at := d.placement.UpFirst(next.Wanted[r.Cell])
		first := rules.Successor(r, cell.Isolated)
		first.Epoch, first.Home.Store, first.Standby.Store, first.Spare = epoch, at.Home, at.Standby, at.Spare
		d.placement.Propose(r, meta.Reason{Cause: cause}, first)
	}
	return next
}

// storesGathered reports whether all stores are up and have accepted the reservation, or after a while all outside one site.
func (b *Coordinator) storesGathered(d *round) bool {
	if 2*len(d.AbsentStores()) >= len(d.Stores) {
		b.majorityAt = nil
		return false
	}
	if b.majorityAt == nil {
		b.majorityAt = new(d.health.Clock())
	}
	waited, awaited := d.health.Clock()-*b.majorityAt, d.leap.AwaitedStores()
	return (awaited == nil && waited >= firstBootLeast || waited >= firstBootMost) && !d.leap.MayHideLeap(awaited)
}

// explainGathering says what a cluster with no records waits for.
func (d *round) explainGathering() wait.Wait {
	if d.MayLackStores() {
		return wait.For(wait.FirstBoot, "the cluster starts once the leader has a cluster.yaml as new as that of "+d.NewerFileAt(), wait.CopyConfiguration)
	}
	if awaited := d.leap.AwaitedStores(); awaited != nil {
		return wait.For(wait.FirstBoot, "the cluster starts once its stores are up; not up: "+d.Names(awaited...), "start the stores")
	}
	return wait.For(wait.FirstBoot, "no store has any data", wait.FoundIfNew)
}
