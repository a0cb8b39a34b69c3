package failover_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// A member kept running while all else went back to folders from before a leap. It rightly stops the cell, until a force gives those writes up.
func TestAForceEndsWhatAMemberKnowsOfALostHistory(t *testing.T) {
	if knownbug.Shows(t, `closed again`) {
		return
	}
	c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
	c.runUntilNo("not serving", notServing)
	lost := cell.Mark{Epoch: 1 << 22, Position: 1000}
	earlier := failover.NewCoordinator(1, c.topology, c.now)
	earlier.HearBeat(c.now, c.stores[0].ID, &msg.Beat{Boot: 1, Seq: 1, Whole: true, Reports: []msg.Report{{Boot: 1, Epoch: lost.Epoch, Applied: lost}}})
	c.coordinators[c.leader].KeepCommits(earlier)
	reopens := func() bool {
		for _, s := range c.stores {
			c.restart(s)
		}
		c.run(8 * time.Second)
		return c.state.Record(0).State.Active()
	}
	if reopens() {
		t.Fatal("the cell opened without the writes that the member knew of")
	}
	said := c.lines("ask force cell=0 confirm-stopped")
	if c.run(8 * time.Second); !c.state.Record(0).State.Active() {
		t.Fatalf("the force opened nothing: %s", said)
	}
	if !reopens() {
		t.Error("the cell is closed again, on its true disks")
	}
}
