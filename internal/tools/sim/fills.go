package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// The seeds from DamagedFills on, for the length of a range, have a bad disk while a standby
// is being filled. Only then is no single copy outside the pair's home enough to reopen the cell.
const DamagedFills = 13 * LargeSites

func (w *world) maybeDamageFills(s *scenario, seed uint64) {
	if seed/LargeSites != DamagedFills/LargeSites {
		return
	}
	s.mode, s.storesPerSite, s.logsSurvive = modeSafe, pick(w, 1, 1, 2), w.chance(0.7)
	s.copyTime, s.faultTime = 6*time.Second, s.faultTime+5*time.Second
	s.firstFault = faultKind{"damaged fill", damageFill}
}

// damageFill has a cell reopen on a store with no copy. One of the new pair then loses
// its log and its state, in any order and many times, while both crash.
func damageFill(w *world, _ *node) (string, func()) {
	return w.reopenOnEmpty(w.faultTime, w.batter)
}

// batter aims faults at a cell's present pair until the faults end.
func (w *world) batter(h *history) {
	home, standby := w.store(h.latest.Home.Store), w.store(h.latest.Standby.Store)
	bad := pick(w, home, home, home, standby)
	if w.chance(0.5) {
		h.unreadable = h.tip().Position
	}
	kinds := []faultKind{
		{"lost log", func(*world, *node) (string, func()) { return w.loseLog(bad, h), nil }},
		{"damage", func(*world, *node) (string, func()) { return w.damage(bad, h), nil }},
		{"brief crash", func(_ *world, n *node) (string, func()) {
			n.stop()
			w.after(w.upTo(300*time.Millisecond), n.start)
			return n.Name, nil
		}},
	}
	w.repeat(pick(w, 300*time.Millisecond, time.Second, 2*time.Second), func() bool {
		w.inject(pick(w, kinds...), pick(w, home, standby, standby).node)
		return w.faults.on
	})
}

// loseLog has a copy find its log damaged, and its state as it was.
func (w *world) loseLog(s *storeHost, h *history) string {
	if !s.up || s.pauses > 0 || !w.mayLose(s, h) {
		return ""
	}
	s.run(event{call: func() { s.group.Discard(s.clock(), h.id, errLogDamaged) }})
	return fmt.Sprintf("cell %d on %s", h.id, s.Name)
}

var errLogDamaged = errors.Join(memdisk.ErrDamaged, replica.ErrLogLost)
