package failover

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
)

// A status describes every cell within the member's loop, which must not miss the leader's heartbeats meanwhile.
func TestAFollowerDescribesACellAsCheaplyAsTheLeader(t *testing.T) {
	b, state := NewCoordinator(1, celltest.Topology(5, 1), 0), NewState()
	describe := func() { b.Cell(time.Second, time.Time{}, state, 0) }
	following := testing.AllocsPerRun(100, describe)
	b.SetLeading(true)
	if leading := testing.AllocsPerRun(100, describe); following > leading {
		t.Errorf("a follower makes %v allocations, and the leader %v", following, leading)
	}
}
