package sim

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// SetAside checks what a copy hands over, and what `cell lost` would make of it, against the true history of each entry.
func (s *storeHost) SetAside(lost replica.Lost) {
	c := s.copies[lost.Cell]
	h := c.history
	plan := h.records[lost.Epoch]
	if !plan.ForcedPlan() {
		h.fail("diverged", "%s sets entries aside for a force in epoch %d, and there was none", s.Name, lost.Epoch)
	}
	if !slices.Contains(h.promoted, lost.Force) && !slices.Contains([]cell.Proc{plan.Plan.Source, plan.Plan.Home, plan.Plan.Standby}, c.self) {
		h.fail("diverged", "%s sets entries aside for the plan of epoch %d, which has lost nothing", s.Name, lost.Epoch)
	}
	s.w.logf("%s sets aside cell %d from %v to %v", s.Name, lost.Cell, lost.Kept, lost.Last)
	s.w.count("logs set aside")
	h.logs = append(h.logs, lost.Log)
	lineage, kept := cell.LineageOf(lost.Kept, h.logs...), h.kept(plan)
	disk := s.disk.Copy(h.id)
	var listed []cell.Mark
	for mark := range lost.Entries {
		listed = append(listed, mark)
	}
	for p := lost.Log.Beneath.Position + 1; p <= lost.Log.Last().Position; p++ {
		mark, _ := lost.Log.At(p)
		e := h.entries[mark] // It is nil if no disk has had it yet: a home sends its entries to the standby first.
		switch has := e != nil && e.under(kept); {
		case h.neverMade[mark]:
			h.fail("refused-applied", "a write that was refused is set aside as %v", mark)
		case has && lineage.Lacks(mark), !has && lineage.Has(mark):
			h.fail("force", "the entry %v of %s is misjudged: the force in epoch %d kept it is %t", mark, s.Name, lost.Epoch, has)
		case !has && !slices.Contains(listed, mark) && !disk.Damaged && p > disk.Span.Beneath.Position: // A disk trims by itself.
			h.fail("force", "%s does not set aside %v, which the force in epoch %d lost", s.Name, mark, lost.Epoch)
		}
	}
}
