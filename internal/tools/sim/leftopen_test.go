package sim

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// The members are lost just after the stores have heard that a planned move has opened the cell.
func TestACellThatIsLeftOpenTrimsItsLog(t *testing.T) {
	if knownbug.Shows(t, `the pair has trimmed none of the writes`) {
		return
	}
	playOnOneCell(t, 5, func(w *world, h *history, home, standby, _ *storeHost) {
		w.beginMove(h, failover.Request{Home: standby.Name, Standby: home.Name}, time.Second)
		for limit := w.now + 5*time.Second; h.latest.State != cell.Open && w.now < limit; {
			w.runFor(time.Millisecond)
		}
		w.runFor(100 * time.Millisecond)
		w.stopAll(w.inRole(cell.RoleController))
		w.payFor(time.Second, time.Second)
		first := h.tip().Position
		w.payFor(5*time.Minute, time.Second)
		if h.latest.State != cell.Open {
			t.Fatalf("the cell is %v, and not open, which is the case to be tested", h.latest.State)
		}
		if min(home.disk.Copy(h.id).Span.Beneath.Position, standby.disk.Copy(h.id).Span.Beneath.Position) < first {
			t.Error("the pair has trimmed none of the writes")
		}
	})
}
