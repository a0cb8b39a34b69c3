package failover_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// The stores have eight cores, and a trickle of requests. Their CPU time is nearly all fixed costs.
func TestLargeIdleStoresKeepTheirCellsWhateverTheirFixedCosts(t *testing.T) {
	s := &script{t: t}
	s.lines("new stores=1", "watch", "rate 3", "fixed 70ms a1 c1 d1 e1", "fixed 140ms b1", "run 3s")
	if got := s.lines("run 90s", "stores"); strings.Contains(got, "isolated") {
		t.Errorf("cells moved:\n%s", got)
	}
}

func TestAStrainedStoreAmongIdleOnesGivesUpHomesUntilItIsMended(t *testing.T) {
	long.Test(t)
	s := &script{t: t}
	homes := func() (n int) {
		for _, r := range s.state.Records() {
			if r.Home.Store == s.named("b1").ID {
				n++
			}
		}
		return n
	}
	s.lines("new stores=1", "watch", "rate 20", "fixed 1ms a1 b1 c1 d1 e1", "run 3s", "speed 0.5 b1", "load b1 wait=60ms shedding work=700")
	if got := s.lines("run 45s", "stores"); homes() > 40 {
		t.Fatalf("it kept its homes:\n%s", got)
	}
	kept := homes()
	if got := s.lines("speed 1 b1", "load b1", "run 60s", "stores"); homes() <= kept {
		t.Errorf("it got none back:\n%s", got)
	}
}
