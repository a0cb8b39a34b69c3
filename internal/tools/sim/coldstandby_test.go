package sim

import (
	"testing"
	"time"
)

// In this run a tenth of all reads miss in memory, however lately the row was fetched.
func TestAStandbyThatKeepsNoRowInMemoryStillTakesItsLog(t *testing.T) {
	if v := Run(127006407, Trace{}).Violation; v != nil {
		t.Fatal(v)
	}
}

func TestABurstOfWritesMovesNoCellWhoseRowsKeepLeavingMemory(t *testing.T) {
	playOnOneCell(t, 5, func(w *world, h *history, _, _, _ *storeHost) {
		w.missTime = 400 * time.Millisecond
		for _, s := range w.stores {
			if c := s.disk.Copy(h.id); c != nil {
				c.Misses = func() bool { return w.chance(0.1) }
			}
		}
		began, epoch := w.now, h.latest.Epoch
		w.depositMany(300)
		if took := w.now - began; took > 5*time.Second || h.latest.Epoch != epoch {
			t.Errorf("the writes took %v, and %d epochs", took, h.latest.Epoch-epoch)
		}
	})
}
