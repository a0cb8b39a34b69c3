package sim

import (
	"fmt"
	"time"
)

// checkRest demands that, with no more work to do, every account of bytes and of callers returns to zero.
// One that leaks would in the end have its node refuse everything.
func (w *world) checkRest() {
	for limit := w.now + reopenLimit; w.leftovers() != ""; w.runFor(50 * time.Millisecond) {
		if w.now >= limit {
			w.fail("leak", "at rest, %s", w.leftovers())
		}
	}
}

func (w *world) leftovers() string {
	for _, s := range w.stores {
		if s.group != nil && s.group.Leftovers() != "" {
			return s.Name + ": " + s.group.Leftovers()
		}
	}
	for _, g := range w.gateways {
		if g.core != nil && g.core.Stats().Waiting != 0 {
			return fmt.Sprintf("%s counts %d callers", g.Name, g.core.Stats().Waiting)
		}
	}
	for _, r := range w.routers {
		if r.core != nil && r.core.Stats().Waiting != 0 {
			return fmt.Sprintf("%s counts %d attempts", r.Name, r.core.Stats().Waiting)
		}
	}
	return ""
}
