package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Five members that have all restarted cannot tell their disks from backups, so
// each record may have successors that they have lost. They mark every record
// unconfirmed, and move no such cell until the stores have shown that it is the
// newest. A pair acts only on a record that two sites have on disk, so the stores
// outside any one site are enough to show it.

// Restarted returns the command that marks every record unconfirmed.
func Restarted(wall time.Time) []byte {
	return encode(&command{time: wall, restarted: true}, codeCommand)
}

// Unconfirmed reports whether a cell's record is from before a restart of four or five
// members, and has yet to be shown to be the newest.
func (s *State) Unconfirmed(id cell.ID) bool { return s.unconfirmed[id] }

// NothingToConfirm reports whether the state is safe to act on however old it is:
// it has no records, or none that is taken for the newest.
func (s *State) NothingToConfirm() bool {
	return !s.Started() || !slices.Contains(s.unconfirmed[:], false)
}

// DoubtReports has every store count as unreported until it is heard again. It is for a member that
// may have lived through the others' restart out of their reach, and so have reports as old as their disks.
func (b *Coordinator) DoubtReports(now time.Duration) {
	b.doubtedAt = now
	for id := range b.cells {
		b.cells[id].epochAt = now
	}
}

// Unreported lists the stores that are not retired, and have not told this member
// of their records.
func (b *Coordinator) Unreported(state *State) []cell.NodeID {
	var ids []cell.NodeID
	for _, s := range b.stores {
		if (!s.whole || s.wholeAt < b.doubtedAt) && state.Mode(s.ID) != ModeRetired {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// confirm leaps over the epochs that lost records may have used, once no store
// can be acting on one. A cell of which a store knows more is left to an operator.
func (d *round) confirm(r cell.Record) {
	if d.clock < d.watch(r.Cell).busyUntil || d.behind(r) || d.rivalled(d.state, r) {
		return
	}
	missing := d.missingFor(r.Cell)
	if h := d.hold(r); h != nil && h.Failover || d.mayHideRecord(r, missing) {
		return
	}
	// A site that is only slow to report should not lose its cells, and a plan's
	// promotion may still be on its way to the stores.
	if (missing != nil || d.promotable(r, missing) != nil) && d.now-d.cells[r.Cell].epochAt < recoverAfter {
		return
	}
	highest, doubted := d.highestEpochs()
	if epoch, due := leapFrom(highest, doubted, d.wall); due {
		d.propose(r, reason{cause: CauseRecovered}, d.leap(r, epoch))
	}
}

// missingFor lists the stores that may hold a record of the cell which this member has not seen.
func (d *round) missingFor(id cell.ID) []cell.NodeID {
	missing := append(d.Unreported(d.state), d.Unseen(d.state, id)...)
	slices.Sort(missing)
	return slices.Compact(missing)
}

// mayHideRecord reports whether the missing stores could hold a successor or a rival of r that
// has had an effect, or can yet have one.
func (d *round) mayHideRecord(r cell.Record, missing []cell.NodeID) bool {
	var sites siteSet
	for _, id := range missing {
		sites.add(d.store(id).Site)
	}
	if sites.count() > 1 {
		return true
	}
	// One store that knows of a promotion is enough to open the cell with the other.
	return slices.ContainsFunc(d.promotable(r, missing), func(p cell.Plan) bool {
		return slices.Contains(missing, p.Home.Store) || slices.Contains(missing, p.Standby.Store)
	})
}

// promotable lists the plans that may have been promoted without the state's knowing:
// r's own, and one that r gave up, unless a store has shown that r was committed.
func (d *round) promotable(r cell.Record, missing []cell.NodeID) (plans []cell.Plan) {
	if d.mayBePromoted(r, missing) {
		plans = append(plans, r.Plan)
	}
	if held := d.Held(r.Cell); held.Epoch == d.state.from[r.Cell] && held.Epoch != r.Marker.Epoch && d.mayBePromoted(held, missing) {
		plans = append(plans, held.Plan)
	}
	return plans
}

// mayBePromoted reports whether r is a plan whose marker may be on both disks.
func (d *round) mayBePromoted(r cell.Record, missing []cell.NodeID) bool {
	mayHaveMarker := func(p cell.Proc) bool {
		return slices.Contains(missing, p.Store) || d.store(p.Store).reports[r.Cell].Last.Epoch == r.Epoch
	}
	return r.State == cell.CatchingUp && mayHaveMarker(r.Plan.Home) && mayHaveMarker(r.Plan.Standby)
}

func (d *round) explainUnconfirmed(r cell.Record) Wait {
	const cause = "four or five members have restarted, so the cell cannot move until "
	if missing := d.missingFor(r.Cell); d.mayHideRecord(r, missing) {
		return Wait{WaitUnconfirmed, cause + "more stores have reported their records; missing: " + d.names(missing...),
			"start them, or run `cellgate store retire NAME` for each that is gone for good"}
	}
	if h := d.hold(r); h != nil && h.Failover {
		return d.explainHold(h)
	}
	return Wait{Reason: WaitUnconfirmed, Detail: cause + "its record is confirmed, which takes a few seconds"}
}
