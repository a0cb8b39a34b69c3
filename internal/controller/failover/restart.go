package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Members that have founded a new history cannot tell their disks from backups, so
// each record may have successors that they have lost. They mark every record
// unconfirmed, and move no such cell until the stores have shown that it is the
// newest. A pair acts only on a record that two sites have on disk, so the stores
// outside any one site are enough to show it.
//
// The list of those stores is as doubtful as the records. A retired store may have been added
// again, so it is waited for until it is retired again. For stores that the members'
// configuration lacks, see revision.go.

// Doubt says that the state may be a backup's.
func (s *State) Doubt() {
	s.doubtRecords()
	s.settings.modes = slices.Clone(s.settings.modes)
	for i, m := range s.settings.modes {
		if m.mode == ModeRetired {
			s.settings.modes[i].mode = modeOnceRetired
		}
	}
}

func (s *State) doubtRecords() {
	for id := range s.records {
		s.unconfirmed[id] = s.records[id].Epoch != 0
	}
}

// Unconfirmed reports whether a cell's record is from an earlier history, and has yet to be shown to be the newest.
func (s *State) Unconfirmed(id cell.ID) bool { return s.unconfirmed[id] }

// excused reports whether an operator has said, in this history, that a store is gone for good.
func (s *State) excused(store cell.NodeID) bool { return s.settings.savedMode(store) == ModeRetired }

// Unreported lists the stores that are not excused, and have not told this member of their
// records since they accepted the reservation.
func (b *Coordinator) Unreported(now time.Duration, state *State) []cell.NodeID {
	return b.newRound(now, time.Time{}, state).unreported()
}

func (d *round) unreported() []cell.NodeID {
	var ids []cell.NodeID
	for _, s := range d.stores {
		if s.reserved != d.reservation() && !d.state.excused(s.ID) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// awaitedStores lists the stores that are not excused, and are down or unreported.
func (d *round) awaitedStores() []cell.NodeID {
	var ids []cell.NodeID
	for _, s := range d.stores {
		if (!s.up() || s.reserved != d.reservation()) && !d.state.excused(s.ID) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// confirm leaps over the epochs that lost records may have used, once no store
// can be acting on one. A cell of which a store knows more is left to an operator.
func (d *round) confirm(r cell.Record) {
	if d.clock >= d.watch(r.Cell).busyUntil && !d.needsRecover(r) && d.leapsOnceHalted(r) && !d.unhalted(r.Cell) {
		d.propose(r, reason{cause: CauseRecovered}, d.leap(r))
	}
}

// needsRecover reports whether only an operator's recovery may leap a cell: a store
// holds a successor or a rival of its record, or its failovers are held.
func (d *round) needsRecover(r cell.Record) bool {
	h := d.hold(r)
	return d.behind(r) || d.rivalled(d.state, r) || h != nil && h.Failover
}

// leapsOnceHalted reports whether nothing but a plan under way keeps a cell from its leap.
// A halt closes the cell until then, so it must not come sooner.
func (d *round) leapsOnceHalted(r cell.Record) bool {
	missing, still := d.missingFor(r.Cell), d.now-d.cells[r.Cell].epochAt >= recoverAfter
	switch {
	case d.mayHideRecord(r, missing):
		return false
	case d.needsRecover(r):
		return missing == nil && still && d.Behind(d.state) > 0
	}
	// A site that is only slow to report should not lose its cells.
	return r.Epoch != 0 && (missing == nil || still)
}

// unhalted reports whether the stores hold a plan that may have been promoted, and one of its
// pair would still take the outcome. A member that was left behind may yet send them that.
func (d *round) unhalted(id cell.ID) bool {
	held := d.Held(id)
	takesRecords := func(p cell.Proc) bool {
		report, ok := d.freshFrom(held, p)
		return ok && !report.Halted && d.store(p.Store).reserved == d.reservation()
	}
	return d.mayBePromoted(held, d.unreported()) && (takesRecords(held.Plan.Home) || takesRecords(held.Plan.Standby))
}

// missingFor lists the stores that may hold a record of the cell which this member has not seen.
func (d *round) missingFor(id cell.ID) []cell.NodeID {
	missing := append(d.unreported(), d.Unseen(d.state, id)...)
	slices.Sort(missing)
	return slices.Compact(missing)
}

// mayHideLeap reports whether an earlier history could have reserved or used epochs without
// any but the missing stores' knowing.
func (d *round) mayHideLeap(missing []cell.NodeID) bool {
	var away, heard siteSet
	for _, s := range d.stores {
		if slices.Contains(missing, s.ID) {
			away.add(s.Site)
		} else if s.reserved == d.reservation() {
			heard.add(s.Site)
		}
	}
	return away.count() > 1 || heard.count() < 2 || d.laterRevision() != nil
}

// mayHideRecord reports whether the missing stores could hold a successor or a rival of r that
// has had an effect, or can yet have one.
func (d *round) mayHideRecord(r cell.Record, missing []cell.NodeID) bool {
	// One store that knows of a promotion is enough to open the cell with the other.
	return d.mayHideLeap(missing) || slices.ContainsFunc(d.promotable(r, missing), func(p cell.Plan) bool {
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
	const cause = "most members have restarted, so the cell cannot move until "
	if later := d.laterRevision(); later != nil {
		return Wait{WaitUnconfirmed, cause + "the leader has a cluster.yaml as new as that of " + d.names(later...), copyConfiguration}
	}
	if missing := d.missingFor(r.Cell); d.mayHideRecord(r, missing) {
		if missing != nil && !slices.ContainsFunc(missing, func(id cell.NodeID) bool { return !d.store(id).up() }) {
			return Wait{WaitUnconfirmed, cause + "more stores have saved its next epoch; these are up, and have not: " + d.names(missing...),
				"if this lasts, check their logs and disks, and that they run the members' release"}
		}
		return Wait{WaitUnconfirmed, cause + "more stores have reported their records; missing: " + d.names(missing...),
			"start them, or run `cellgate store retire NAME` for each that is gone for good, even if it was retired before"}
	}
	if h := d.hold(r); h != nil && h.Failover {
		return d.explainHold(h)
	}
	return Wait{Reason: WaitUnconfirmed, Detail: cause + "its record is confirmed, which takes a few seconds"}
}
