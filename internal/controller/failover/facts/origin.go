package facts

import (
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A restore gives the cells an origin, which is added to the epochs in their messages' names. A force can go back
// to a state from before the restore, and the stores must then be told it. So each member keeps the highest that
// any store or member has told it. A maximum needs no agreement. See journal/bugs/force-forgets-origin.md.

// Origin returns the highest origin heard, which is zero unless the cluster was restored.
func (h *Heard) Origin() cell.Epoch { return h.origin }

// HearOrigin takes an origin from a report, another member or this one's disk.
func (h *Heard) HearOrigin(origin cell.Epoch) { h.origin = max(h.origin, origin) }

// noteOrigin takes a copy's word. A home that is ready has read the origin in its cell's latest state.
func (h *Heard) noteOrigin(r *msg.Report) {
	h.HearOrigin(r.Origin)
	h.heardHome = h.heardHome || r.Home != nil && r.Home.Ready && !r.Home.Restoring
}

// OriginSettled reports whether a home has vouched for Origin.
func (h *Heard) OriginSettled() bool { return h.heardHome }
