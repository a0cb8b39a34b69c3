package failover_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
)

func TestAStoreIsNotTakenForSlowBecauseItsClockIs(t *testing.T) {
	for _, loses := range []float64{0.02, 0.1} {
		s := &script{t: t}
		foundSlow := func(lines ...string) (found bool) {
			s.lines(lines...)
			for _, e := range s.state.Events(0) {
				found = found || e.Cause == meta.CauseSlow
			}
			return found
		}
		s.lines("new stores=1", "watch")
		s.named("a1").clockLoses = loses
		if foundSlow("load a1 work=100", "run 20s") {
			t.Errorf("a store whose clock loses %v is failed over", loses)
		} else if foundSlow("load a1 work=100 late=1s", "run 300ms", "load a1 work=100", "run 8s") {
			t.Errorf("a store whose clock loses %v is failed over after a brief delay", loses)
		} else if !foundSlow("load a1 work=100 late=400ms", "run 3s") {
			t.Errorf("a clock that loses %v hides a queue", loses)
		}
	}
}
