package failover_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func newServingScript(t *testing.T) *script {
	c := &script{cluster: newClusterAt(t, "abc", 1), t: t}
	c.runUntilNo("not serving", notServing)
	return c
}

// rememberLost has the leader know a commit of cell 0, as if it had kept running while all else went back to folders from before some leaps.
func (c *script) rememberLost(position cell.Position) {
	lost := cell.Mark{Epoch: c.state.Record(0).Epoch + 4*msg.LeapSpan, Position: position}
	earlier := failover.NewCoordinator(1, c.topology, c.now)
	earlier.HearBeat(c.now, c.stores[0].ID, &msg.Beat{Boot: 1, Seq: 1, Whole: true, Reports: []msg.Report{{Boot: 1, Epoch: lost.Epoch, Applied: lost}}})
	c.coordinators[c.leader].KeepCommits(earlier)
}

// reopens restarts every store, and reports whether cell 0 opens again.
func (c *script) reopens() bool {
	for _, s := range c.stores {
		c.restart(s)
	}
	c.run(8 * time.Second)
	return c.state.Record(0).State.Active()
}

func (c *script) forceOutLostHistory() {
	c.rememberLost(1000)
	if c.reopens() {
		c.t.Fatal("the cell opened without the writes that the member knew of")
	}
	said := c.lines("ask force cell=0 confirm-stopped")
	if c.run(8 * time.Second); !c.state.Record(0).State.Active() {
		c.t.Fatalf("the force opened nothing: %s", said)
	}
}

// leap restarts the members on their true folders, and has them keep what they knew to be committed.
func (c *script) leap() {
	earlier := c.coordinators
	c.restartController(c.state.Snapshot())
	for i, b := range c.coordinators {
		b.KeepCommits(earlier[i])
	}
}

func TestAForceEndsWhatAMemberKnowsOfALostHistory(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := newServingScript(t)
	c.forceOutLostHistory()
	if !c.reopens() {
		t.Error("the cell is closed again, on its true disks")
	}
	if c.leap(); !c.reopens() {
		t.Error("the cell is closed again after a leap")
	}
}

func TestAForceEndsNoHistoryThatIsLostAfterIt(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := newServingScript(t)
	c.forceOutLostHistory()
	c.leap()
	c.rememberLost(1000)
	if c.reopens() {
		t.Error("the cell opened without the writes that the member knew of")
	}
}

func TestACommitOfALostHistoryHidesNoLaterWrite(t *testing.T) {
	t.Parallel()
	c := newServingScript(t)
	c.rememberLost(1)
	c.lines("write 0 a1 b1 c1", "run 1s", "unwrite 0 a1 b1 c1")
	// Only the other members know of that write now.
	c.coordinators[c.leader] = failover.NewCoordinator(cell.Member(c.leader), c.topology, c.now)
	c.coordinators[c.leader].SetHistory(c.history)
	if c.lines("kill a1 b1 c1", "run 1s"); c.reopens() {
		t.Error("the cell opened without a write that members knew of")
	}
}
