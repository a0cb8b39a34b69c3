package failover_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// The next home has done its part, and then hears nothing more. It goes on beating, but never learns that the cell is open.
func TestAnOpenCellWhoseHomeHasNotTakenTheRecordIsShownAsBroken(t *testing.T) {
	long.Test(t)
	s := &script{t: t}
	s.lines("new stores=1", "watch", "run 3s", "start b1", "run 100ms")
	s.lines("cut b a one-way", "cut c a one-way", "cut d a one-way", "cut e a one-way", "run 100ms")
	s.lines("ask hold failover=true for=1h reason=test", "run 10s")
	status := s.coordinators[s.leader].Cell(s.now, s.wall(), s.state, 0)
	if !status.Record.State.Active() || status.Home != nil {
		t.Fatalf("the cell should be open with no word from its home:\n%s", &s.out)
	}
	if !status.PairBroken || status.Wait.Reason != failover.WaitHeld {
		t.Errorf("nothing shows that the cell takes no writes: %+v", status.Wait)
	}
}
