package sim

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// The standby has every write, and a backup was running.
func TestACellReopensAfterAPowerCutThatLeavesItsHomesSiteDown(t *testing.T) {
	if knownbug.Shows(t, `no write within 30 s of recover: unverified`) {
		return
	}
	playOnOneCell(t, 5, func(w *world, h *history, home, _, _ *storeHost) {
		w.startArchive()
		w.depositMany(10)
		w.runFor(3 * time.Second)
		w.stopAll(w.nodes)
		w.runFor(time.Second)
		for _, n := range w.awayFrom(home.Site) {
			n.start()
		}
		w.runFor(20 * time.Second)
		w.ask(recovery)
		o := w.deposit()
		w.insist(o, w.gatewaysOutside([]cell.Site{home.Site})[0])
		if w.runFor(30 * time.Second); !o.acked {
			t.Errorf("no write within 30 s of recover: %s", w.leader().cellStatus(h.id).Wait.Reason)
		}
	})
}
