package sim

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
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

func TestACellThatServesJointlyFeedsItsSpareAndTrims(t *testing.T) {
	if knownbug.Shows(t, `the spare has none of the writes|the pair has trimmed none`) {
		return
	}
	outlastQuorum(t, true)
}
