package failover_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestALeaderThatMayOnlyTrailItsLogHaltsNoPlan(t *testing.T) {
	long.Test(t)
	for _, mayTrail := range []bool{true, false} {
		c := newCluster(t, 1)
		c.run(3 * time.Second)
		earlier := c.state.Snapshot()
		c.restart(c.store(c.state.Record(0).Home.Store))
		var standby *puppetCopy
		for end := c.now + time.Second; standby == nil || standby.last.Epoch != standby.record.Epoch; c.run(tick) {
			if c.now > end {
				t.Fatal("no plan has its marker")
			}
			if next := c.state.Record(0).Plan.Standby.Store; next != 0 {
				standby = &c.store(next).cells[0]
			}
		}
		c.state, c.proposals = failover.NewState(), nil
		if err := c.state.Restore(earlier); err != nil {
			t.Fatal(err)
		}
		c.coordinators[c.leader].SetMayTrail(mayTrail)
		c.run(5 * time.Second)
		if standby.halted == mayTrail {
			t.Errorf("when it is %t that the state may only trail, halted is %t", mayTrail, standby.halted)
		}
	}
}
