package sim

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// The seeds from LostPromotions on, for the length of a range, lose a store's disk together with the members' latest records.
const LostPromotions = 71 * LargeSites

func (w *world) maybeLosePromotions(s *scenario, seed uint64) {
	if seed/LargeSites != LostPromotions/LargeSites {
		return
	}
	s.mode, s.firstFault, s.emptiesStores = modeRestore, faultKind{"lost promotions", losePromotions}, true
	s.storesPerSite, s.faultTime = 1, s.faultTime+15*time.Second
	s.faultGap, s.ambush, s.restoreGap = pick(w, 4*time.Second, time.Minute), 0, pick(w, 25*time.Second, time.Hour)
}

// losePromotions asks for one move after another, and has the members forget each soon after its promotion.
func losePromotions(w *world, _ *node) (string, func()) {
	h := pick(w, w.histories...)
	var seen cell.Record
	var askAt time.Duration
	var beforePlan, inPlan backup
	w.repeat(time.Millisecond, func() bool {
		switch r := h.latest; {
		case !w.faults.on:
		case r.State == cell.Serving && w.now >= askAt:
			askAt, beforePlan = w.now+time.Second, w.backUpMembers()
			w.askForAnyMove(h)
		case r.State == cell.CatchingUp && r != seen:
			inPlan = w.backUpMembers()
		case r.State == cell.Open && seen.State == cell.CatchingUp && w.now < askAt:
			w.forgetPromotion(r, pick(w, beforePlan, inPlan, backup{}))
		}
		seen = h.latest
		return w.faults.on
	})
	return fmt.Sprint("cell ", h.id), nil
}

// forgetPromotion lets one or both of a new pair hear of their promotion, and no other store. Then one that
// has heard loses its disk, and the members go back to a backup. Its partner may stay out of reach for a while.
func (w *world) forgetPromotion(r cell.Record, to backup) {
	pair := []*node{w.node(r.Home.Store), w.node(r.Standby.Store)}
	if w.chance(0.3) {
		slices.Reverse(pair)
	}
	told := pair[:pick(w, 1, 1, 2)]
	heal := sync.OnceFunc(w.cut(except(w.inRole(cell.RoleStore), told...), w.nodes, inward))
	w.faults.ends = append(w.faults.ends, heal)
	w.after(w.upTo(400*time.Millisecond), func() {
		defer heal()
		s := w.store(pair[0].ID)
		if !w.faults.on || !w.mayLose(s, w.histories...) {
			return
		}
		w.count("promotions lost with a disk")
		s.stop()
		w.expose(s, w.histories...)
		s.disk = &memdisk.Disk{}
		w.restartMembersOn(to)
		w.injectFor(w.upTo(time.Second), "members restored, and an empty disk", s.node, s.start)
		w.injectFor(w.upTo(pick(w, 0, 8*time.Second)), "node cut", pair[1], w.cut(pair[1:], w.nodes, bothWays))
	})
}

func (w *world) restartMembersOn(images backup) {
	for i, m := range w.members {
		m.stop()
		m.disk = slices.Clone(images[i].disk)
		w.after(w.upTo(300*time.Millisecond), m.start)
	}
}
