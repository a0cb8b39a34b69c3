package failover_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A failed plan may have given a store more than it has reported, and the next could overwrite that.
func TestAStandingForceWaitsForALateReportBeforeItsNextPlan(t *testing.T) {
	s := &script{t: t}
	s.lines("new stores=1", "run 3s", "kill a1 b1", "run 5s", "deafen d1 e1")
	late := s.named("d1")
	late.cells[0].last = s.named("c1").cells[0].last
	await := func(state cell.State) {
		for limit := s.now + 10*time.Second; s.state.Record(0).State != state; s.run(tick) {
			if s.now > limit {
				t.Fatalf("the cell is not %s: %+v", state, s.state.Record(0))
			}
		}
	}
	s.lines("ask force cell=0 confirm-stopped")
	await(cell.CatchingUp)
	await(cell.Isolated)
	s.run(500 * time.Millisecond)
	late.deaf = false
	late.cells[0].last.Position += 5
	most := late.cells[0].last
	await(cell.CatchingUp)
	if kept := s.state.Record(0).Kept; kept != most {
		t.Errorf("the next plan keeps %v, and a store that is up has %v", kept, most)
	}
}
