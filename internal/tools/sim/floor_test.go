package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/wait"
)

// The sites of all three copies lose power, and the pair return on old disks. Only the other two members know of the writes since.
func TestARestartedLeaderLearnsTheFloorFromMembersThatKeptRunning(t *testing.T) {
	shown := false
	for seed := range uint64(8) {
		result := run(seed, Trace{}, func(w *world) {
			h := w.settleCalm(1)
			home, standby := w.store(h.latest.Home.Store), w.store(h.latest.Standby.Store)
			oldHome, oldStandby := home.disk.Image(), standby.disk.Image()
			w.depositMany(10)
			w.runFor(time.Second)
			spare := w.node(h.latest.Spare)
			lost := slices.Concat(w.atSite(home.Site), w.atSite(standby.Site), w.atSite(spare.Site))
			w.stopAll(lost)
			trueHome := home.disk
			home.disk, standby.disk = oldHome, oldStandby
			for _, n := range except(lost, spare) {
				n.start()
			}
			w.giveWordWhenAsked()
			w.runFor(20 * time.Second)
			m := w.leader()
			shown = shown || slices.Contains(lost, m.node)
			if why := m.cellStatus(h.id).Wait; why == nil || why.Reason != wait.BelowFloor {
				t.Errorf("seed %d: status says %+v", seed, why)
			}
			home.stop()
			home.disk = trueHome
			home.start()
			w.reopen(w.gateways)
		})
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
	}
	if !shown {
		t.Error("no restarted member came to lead, which is the case to be tested")
	}
}
