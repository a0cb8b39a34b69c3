package failover_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// The members have lost their records. One store reports an epoch that no other has, and loses it before it has sent the record.
func TestARecoveryWaitsForNoRecordThatEveryStoreHasLost(t *testing.T) {
	c := newCluster(t, 1)
	c.run(3 * time.Second)
	r := c.state.Record(0)
	s := c.store(r.Standby.Store)
	c.newController()
	for _, member := range c.coordinators {
		member.HearBeat(c.now, s.ID, &msg.Beat{Boot: s.boot, Seq: s.seq, Reports: []msg.Report{{Epoch: r.Epoch + 1}}})
	}
	c.restart(s)
	c.run(10 * time.Second)
	if err := c.try(failover.Request{Op: failover.OpRecover}); err != nil {
		t.Fatal(err)
	}
	c.runUntilNo("closed", func(r cell.Record) bool { return !r.State.Active() })
}
