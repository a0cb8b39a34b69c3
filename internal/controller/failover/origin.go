package failover

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A restore gives the cells an origin, which is added to the epochs in their messages' names. A force can go back
// to a state from before the restore, and the stores must then be told it. So each member keeps the highest that
// any store or member has told it. A maximum needs no agreement. See journal/bugs/force-forgets-origin.md.

// Origin returns the highest origin heard, which is zero unless the cluster was restored.
func (b *Coordinator) Origin() cell.Epoch { return b.origin }

// HearOrigin takes an origin from a report, another member or this one's disk.
func (b *Coordinator) HearOrigin(origin cell.Epoch) { b.origin = max(b.origin, origin) }

// noteOrigin takes a copy's word. A home that is ready has read the origin in its cell's latest state.
func (b *Coordinator) noteOrigin(r *msg.Report) {
	b.HearOrigin(r.Origin)
	b.heardHome = b.heardHome || r.Home != nil && r.Home.Ready && !r.Home.Restoring
}

// needOrigin refuses a force while the cluster may have been restored without this member's knowing, as
// when the members are on old folders. A home settles that. Failing one, every store's copies must have told.
// An origin that is known settles nothing, as it may be that of an earlier restore.
func (d *draft) needOrigin() error {
	if d.heardHome {
		return nil
	}
	const doubt = "no cell has served since the members started, so they cannot tell whether the cluster was restored, and a force could lose later transfers; "
	for _, s := range d.stores {
		untold := func(r cell.Record) bool {
			report, fresh := d.fresh(r, s.ID)
			return s.hasCopy(r.Cell) && !r.Forcing() && (!r.Stuck || !fresh || report.Seeking)
		}
		switch {
		case s.up() && slices.ContainsFunc(d.records(d.state), untold):
			return refuse(CodeNotNow, doubt+"%s has copies of cells that may yet open, so release any hold and try again", s.Name)
		case !s.up() && !d.state.excused(s.ID):
			return refuse(CodeUnsafe, doubt+"start %s, or retire it if it is gone for good", s.Name)
		}
	}
	return nil
}
