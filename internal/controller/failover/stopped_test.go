package failover_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestACellThatRefusesEveryWriteIsStoppedThoughItsStandbyIsLevel(t *testing.T) {
	for refusing, want := range map[time.Duration]bool{0: false, time.Second: false, 6 * time.Second: true} {
		status := failover.CellStatus{Home: &msg.HomeReport{Ready: true, Standby: msg.Follower{Current: true}, Refusing: refusing}}
		if status.Stopped() != want {
			t.Errorf("after %v of refusals, stopped is %t", refusing, !want)
		}
	}
}
