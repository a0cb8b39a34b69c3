package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// outlastQuorum takes writes for five minutes with no members, who are lost in a swap of the pair's roles if there
// is one. The spare must get those writes, and the pair must trim them.
func outlastQuorum(t *testing.T, inMove bool) {
	result := run(1, Trace{}, func(w *world) {
		h := w.settleCalm(1)
		was := h.latest
		if inMove {
			w.beginMove(h, failover.Request{Home: w.name(was.Standby.Store), Standby: w.name(was.Home.Store)}, time.Second)
		}
		_, restart := w.stopAll(w.inRole(cell.RoleController))
		var first cell.Position
		for range 100 {
			o := w.deposit()
			w.runFor(3 * time.Second)
			if !o.acked {
				w.fail("stuck", "a write was not taken, with the cell %s", h.latest.State)
			}
			if first == 0 {
				first = h.tip().Position
			}
		}
		log := func(store cell.NodeID) cell.Span { return w.store(store).disk.Copy(h.id).Span }
		if log(was.Spare).Last().Position < first {
			t.Error("the spare has none of the writes")
		}
		if min(log(was.Home.Store).Beneath.Position, log(was.Standby.Store).Beneath.Position) < first {
			t.Error("the pair has trimmed none of the writes")
		}
		restart()
		w.await("the end of the move", w.allServing)
		w.closeBooks()
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}

func TestAServingCellFeedsItsSpareAndTrimsWithoutAQuorum(t *testing.T) { outlastQuorum(t, false) }

func TestACellThatServesJointlyFeedsItsSpareAndTrims(t *testing.T) { outlastQuorum(t, true) }

// Any move serves jointly until its marker is trimmed. Any of its stores then meets a fault, before the members return or just after.
func TestAPlanThatHasTrimmedItsMarkerOutlastsAFault(t *testing.T) {
	for seed := range long.Pick[uint64](6, *trimmedPlans) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if v := run(seed, Trace{}, (*world).failTrimmedPlan).Violation; v != nil {
				t.Fatal(v)
			}
		})
	}
}

var trimmedPlans = flag.Uint64("trimmed-plans", 30, "the number of seeds in which a plan trims its marker")

func (w *world) failTrimmedPlan() {
	h := w.settleCalm(1)
	var stores []cell.NodeID
	for h.latest.State == cell.Serving {
		stores = w.askForAnyMove(h)
		for limit := w.now + time.Second; h.latest.State == cell.Serving && w.now < limit; {
			w.runFor(time.Millisecond)
		}
	}
	_, restart := w.stopAll(w.inRole(cell.RoleController))
	plan, spare := h.latest, w.store(h.latest.Spare)
	away := !slices.Contains(stores[:2], spare.ID) && w.chance(0.5)
	if away {
		spare.stop()
	}
	w.depositMany(20)
	w.runFor(time.Second)
	for _, id := range stores {
		if s := w.store(id); s.up {
			s.disk.Copy(h.id).Flush()
			s.disk.Copy(h.id).Compact()
		}
	}
	if away {
		spare.start()
	}
	w.runFor(3 * time.Second)
	if home := w.store(plan.Plan.Home.Store).disk.Copy(h.id); home.Span.Beneath.Epoch != plan.Epoch || spare.disk.Copy(h.id).State().Mark != home.State().Mark {
		w.fail("stuck", "the plan has not trimmed its marker, or its spare is behind:%s", w.describeCells())
	}
	w.deposit()
	w.runFor(w.upTo(100 * time.Millisecond))
	if w.chance(0.5) {
		restart()
		w.await("the end of the plan", func() bool { return h.latest.Epoch != plan.Epoch })
	} else {
		w.after(w.upTo(2*time.Second), restart)
	}
	victim := w.store(pick(w, stores...))
	victim.stop()
	switch w.rand.IntN(3) {
	case 0:
		w.expose(victim, h)
		victim.disk = &memdisk.Disk{}
		victim.start()
	case 1:
		_, startStores := w.stopAll(w.inRole(cell.RoleStore))
		startStores()
	default:
		if h.latest.Epoch != plan.Epoch { // Otherwise restarted members wait for the plan's stores [leap-waits].
			w.reopen(w.gateways)
		}
		w.runFor(5 * time.Second)
		victim.start()
	}
	w.reopen(w.gateways)
	w.await("the end of the move", w.allServing)
	w.closeBooks()
}
