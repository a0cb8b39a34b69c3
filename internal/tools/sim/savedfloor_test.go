package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
)

// Everything loses power, and the pair return on old disks. Only the spare knows better, and it misses the next start.
func TestACellBelowItsFloorStaysClosedThroughAnotherPowerCut(t *testing.T) {
	for _, pairLate := range []bool{false, true} {
		t.Run(fmt.Sprint("pair late=", pairLate), func(t *testing.T) {
			result := run(1, Trace{}, func(w *world) {
				h := w.settleCalm(1)
				home, standby, spare := w.store(h.latest.Home.Store), w.store(h.latest.Standby.Store), w.node(h.latest.Spare)
				oldHome, oldStandby := home.disk.Image(), standby.disk.Image()
				w.depositMany(10)
				w.runFor(time.Second)
				w.store(spare.ID).copies[h.id].Flush() // Its state then shows the writes to be committed.
				w.stopAll(w.nodes)
				trueHome := home.disk
				home.disk, standby.disk = oldHome, oldStandby
				start := func(nodes ...*node) {
					for _, n := range nodes {
						n.start()
					}
					w.runFor(20 * time.Second)
				}
				expectClosed := func(when string) {
					m := w.leader()
					if why := m.cellStatus(h.id).Wait; why == nil || why.Reason != wait.BelowFloor {
						t.Errorf("%s, status says %+v", when, why)
					}
				}
				if pairLate { // The cell is stuck before anyone knows the floor.
					w.giveWordWhenAsked()
					start(except(except(w.nodes, spare), home.node)...)
					start(spare)
					start(home.node)
				} else {
					start(w.nodes...)
				}
				expectClosed("beside the spare")
				w.stopAll(w.nodes)
				w.runFor(time.Second) // The spare's last beats must reach no new member.
				if !pairLate {        // With every store back it has needed no operator so far.
					w.giveWordWhenAsked()
				}
				start(except(w.nodes, spare)...)
				expectClosed("without the spare")
				home.stop()
				home.disk = trueHome
				start(home.node, spare)
				w.reopen(w.gateways)
			})
			if result.Violation != nil {
				t.Error(result.Violation)
			}
		})
	}
}
