package admin

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover"
)

func TestACellThatHasLeftNeedNotWaitForAnotherStore(t *testing.T) {
	s := soundStatus()
	c := &s.Cells[0]
	c.Home, c.Standby, c.Settled, c.Wait = "a", "b", false, failover.WaitStore
	for req, want := range map[*failover.Request]int{
		{Op: failover.OpDrain, Store: "gone"}: 1, {Op: failover.OpDrain, Store: "s"}: 0,
		{Op: failover.OpEvacuate, Site: "c"}: 1, {Op: failover.OpEvacuate, Site: "b"}: 0, {Op: failover.OpRebalance}: 0,
	} {
		if p, err := progress(*req, []int{0}, s, s); err != nil || p.Done != want {
			t.Errorf("%+v: %+v, %v", req, p, err)
		}
	}
}

func TestOnlyARecoveryWaitsForACellWhoseRecordIsLost(t *testing.T) {
	s := soundStatus()
	s.Cells[0].Settled, s.Cells[0].Wait = false, failover.WaitRecordsLost
	for op, waits := range map[failover.Op]bool{failover.OpRecover: true, failover.OpDrain: false, failover.OpRetire: false} {
		if _, err := progress(failover.Request{Op: op}, []int{0}, s, s); (err == nil) != waits {
			t.Errorf("%s: %v", op, err)
		}
	}
}
