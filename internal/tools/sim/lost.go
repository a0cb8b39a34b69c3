package sim

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/store/replica"
)

// SetAside checks that a copy hands over only what a force has not kept.
func (s *storeHost) SetAside(lost replica.Lost) {
	c := s.copies[lost.Cell]
	h := c.history
	if !h.records[lost.Epoch].ForcedPlan() {
		h.fail("diverged", "%s sets entries aside for a force in epoch %d, and there was none", s.Name, lost.Epoch)
	}
	if lost.Missed {
		s.w.count("logs set aside in doubt")
		return
	}
	if plan := h.records[lost.Epoch].Plan; !slices.Contains(h.promoted, lost.Force) && plan.Home != c.self && plan.Standby != c.self {
		h.fail("diverged", "%s sets entries aside for the plan of epoch %d, which has lost nothing", s.Name, lost.Epoch)
	}
	s.w.logf("%s sets aside cell %d from %v to %v", s.Name, lost.Cell, lost.Kept, lost.Last)
	s.w.count("logs set aside")
	kept := h.entries[lost.Kept]
	for mark := range lost.Entries {
		if kept != nil && h.entries[mark].under(kept) {
			h.fail("diverged", "%s sets aside %v, which the force in epoch %d kept", s.Name, mark, lost.Epoch)
		}
	}
}
