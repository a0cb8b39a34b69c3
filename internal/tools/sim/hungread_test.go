package sim

import (
	"testing"
	"time"
)

// The home has the only complete copy that is up.
func TestAHungReadClosesNoCellThatHasNowhereToGo(t *testing.T) {
	playOnOneCell(t, 5, func(w *world, h *history, home, standby, spare *storeHost) {
		w.copyTime = time.Hour
		spare.stop()
		standby.stop()
		w.depositMany(1)
		home.readHungAt = w.now
		w.runFor(20 * time.Second)
		w.depositMany(1)
		m := w.leader()
		if status := m.cellStatus(h.latest.Cell); status.Closed {
			w.fail("status", "a cell that takes writes is called closed: %+v", status.Wait)
		}
	})
}

func TestACellLeavesAHungReadEvenForSlowDisks(t *testing.T) {
	playOnOneCell(t, 5, func(w *world, h *history, home, _, _ *storeHost) {
		for _, s := range w.stores {
			s.readHungAt = w.now
		}
		w.repeat(10*time.Millisecond, func() bool {
			for _, s := range w.stores {
				if s != home { // Its reads take 1.2 s.
					s.readHungAt = max(s.readHungAt, w.now-1200*time.Millisecond)
				}
			}
			return true
		})
		w.await("another pair", func() bool { return h.latest.Home.Store != home.ID && h.latest.Standby.Store != home.ID })
		w.depositMany(1)
	})
}
