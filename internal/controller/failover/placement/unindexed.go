package placement

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A restore waits only for the pairs to index the history that their cells inherit. Any other copy does so later.
// Until then no planned move puts it in a pair. A failover does if nothing else will do, and the cell leaves it as soon as it can.

// unindexedFor outlasts the reports that were on their way as a restore opened the cell.
const unindexedFor = time.Second

// firstUnindexed returns one of a cell's stores that is up and has such a copy, or nil.
func (d *Round) firstUnindexed(r cell.Record) *facts.Store {
	for _, id := range place.Of(r).Stores() {
		if s := d.Store(id); s.Up() && d.Unindexed(r, s) {
			return s
		}
	}
	return nil
}

// lagsInIndex reports whether a store has such a copy while another has a better one.
func (d *Round) lagsInIndex(r cell.Record, s *facts.Store) bool {
	return d.Unindexed(r, s) && slices.ContainsFunc(d.Stores, func(o *facts.Store) bool { return o.Up() && o.HasCopy(r.Cell) && !d.Unindexed(r, o) })
}

func (d *Round) laggingInIndex(r cell.Record, members []cell.Proc) (stores []cell.NodeID) {
	for _, p := range members {
		if d.lagsInIndex(r, d.Store(p.Store)) {
			stores = append(stores, p.Store)
		}
	}
	return stores
}

// MaybeLeaveUnindexed gives up an active cell's pair for a sound one with fewer such copies.
func (d *Round) MaybeLeaveUnindexed(r cell.Record) {
	lagging, since := d.laggingInIndex(r, r.Members()), &d.unindexedAt[r.Cell]
	if h := d.HomeReport(r); lagging == nil || h == nil || h.Restoring || h.Disputed || d.Hold(r).BarsRepairs() {
		*since = 0
		return
	} else if *since == 0 {
		*since = d.clock
	}
	if d.clock-*since < unindexedFor || d.Proposed(r.Cell) {
		return
	}
	*since = d.clock
	sealed := rules.Isolate(d.Moment, r)
	if plan, cost := d.bestPlan(sealed); cost < costUnsound && len(d.laggingInIndex(r, plan.Members())) < len(lagging) {
		d.Propose(r, meta.CauseNoProgress.At(lagging[0]), sealed, rules.CatchingUp(sealed, plan))
	}
}
