package sim

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// payFor demands that each of a series of deposits takes at most a time.
func (w *world) payFor(d, most time.Duration) {
	for end := w.now + d; w.now < end; w.runFor(500 * time.Millisecond) {
		began, o := w.now, w.deposit()
		w.await("a deposit", func() bool { return o.acked })
		if took := w.now - began; took > most {
			w.fail("stuck", "a deposit took %v", took)
		}
	}
}

// returnUnindexed has a store go down, and come back as if it had missed a restore whose archive is now out of reach.
func (w *world) returnUnindexed(h *history, s *storeHost) {
	s.stop()
	w.payFor(3*time.Second, 2*time.Second)
	s.disk.Copy(h.id).Unindexed = true
	s.start()
}

func TestACellFailsBackToACopyOnlyOnceThatIsIndexed(t *testing.T) {
	for _, sites := range []int{3, 5} {
		for role := range 2 {
			playOnOneCell(t, sites, func(w *world, h *history, home, standby, _ *storeHost) {
				s := [...]*storeHost{home, standby}[role]
				w.returnUnindexed(h, s)
				w.payFor(30*time.Second, time.Second)
				s.disk.Copy(h.id).Unindexed = false
				w.await("the failback", func() bool { return h.latest.HasStore(s.ID) })
				w.awaitSettled()
			})
		}
	}
}

func TestAFailoverPrefersAnEmptyStoreToAnUnindexedCopy(t *testing.T) {
	for role := range 2 {
		playOnOneCell(t, 5, func(w *world, h *history, home, standby, spare *storeHost) {
			w.returnUnindexed(h, spare)
			w.runFor(10 * time.Second)
			[...]*storeHost{home, standby}[role].stop()
			w.payFor(10*time.Second, 2*time.Second)
		})
	}
}

func TestACellLeavesAnUnindexedCopyThatWasItsLastResort(t *testing.T) {
	playOnOneCell(t, 3, func(w *world, h *history, home, _, spare *storeHost) {
		w.returnUnindexed(h, spare)
		w.runFor(10 * time.Second)
		home.stop()
		w.await("the failover", func() bool { return h.latest.HasStore(spare.ID) && h.latest.State.Active() })
		home.start()
		w.payFor(10*time.Second, 5*time.Second)
	})
}

func TestACellLeavesAnUnindexedHome(t *testing.T) {
	playOnOneCell(t, 3, func(w *world, h *history, home, _, _ *storeHost) {
		home.disk.Copy(h.id).Unindexed = true
		w.payFor(10*time.Second, 5*time.Second)
	})
}

// The copy here takes a minute to get its index, as one does with years of history.
func TestACellOnThreeSitesTakesWritesWhileItsLastStandbyIndexes(t *testing.T) {
	if knownbug.Shows(t, "no write in 30 s") {
		return
	}
	playOnOneCell(t, 3, func(w *world, h *history, home, _, spare *storeHost) {
		w.returnUnindexed(h, spare)
		w.runFor(10 * time.Second)
		w.after(time.Minute, func() { spare.disk.Copy(h.id).Unindexed = false })
		home.stop()
		o := w.deposit()
		if w.runFor(30 * time.Second); !o.acked {
			w.fail("stuck", "no write in 30 s")
		}
	})
}
