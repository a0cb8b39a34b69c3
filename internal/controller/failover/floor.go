package failover

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Two restarted members may both be on old disks, and only others can tell. rules.go holds them
// to the floor. This file gathers it, and explains it.

// sparePatience is how long two restarted members wait for their spare's report.
const sparePatience = time.Second

// noteCommitted takes what a report shows to be committed: its state, and the entry beneath its log, which is all that a tail shows.
func (h *cellNews) noteCommitted(r *msg.Report) {
	for _, committed := range [...]cell.Mark{r.Applied, r.Beneath} {
		if h.applied.Less(committed) {
			h.applied = committed
		}
	}
}

// awaitsSpare reports whether a plan should be put off because it rests on
// two restarted members alone, while their spare may be about to show more.
func (d *round) awaitsSpare(r cell.Record) bool {
	_, sealed := d.fresh(r, r.Spare)
	if sealed || r.Spare == 0 || r.Marker.Epoch == 0 || d.verified(r.Cell, r.Home) || d.verified(r.Cell, r.Standby) {
		return false
	}
	w := d.watch(r.Cell)
	if w.sourceEpoch != r.Epoch {
		w.sourceEpoch, w.sourceAt = r.Epoch, d.clock
	}
	return d.clock-w.sourceAt < sparePatience
}

// explainSealedPair says why two restarted members that have both reported give no log source.
func (d *round) explainSealedPair(r cell.Record) Wait {
	pair, last := d.names(r.Home.Store, r.Standby.Store), d.store(r.Home.Store).reports[r.Cell].Last
	if other := d.store(r.Standby.Store).reports[r.Cell].Last; last.Less(other) {
		last = other
	}
	floor, later := d.floor(r), d.laterCopy(r, last)
	var detail string
	switch {
	case last.Less(r.Marker):
		detail = fmt.Sprintf("%s have both lost data: neither log reaches entry %v", pair, r.Marker)
	case last.Position < floor:
		detail = fmt.Sprintf("%s have both lost data: position %d was committed, and their logs end at entry %v", pair, floor, last)
	default:
		return Wait{Reason: WaitSwitching, Detail: "waiting for " + later.Name + " to seal, as its log is later than those of " + pair}
	}
	if end := later.reports[r.Cell].Last; !end.Less(r.Marker) && end.Position >= floor {
		detail += "; " + later.Name + " has every entry that is known to be committed, though the pair may have had more"
	}
	return Wait{WaitBelowFloor, detail, "restart either on its latest data folder" + d.forceAdvice(r)}
}
