package failover_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// The members' folders may hold the origin of an earlier restore, and the absent store that of the latest.
func TestAForceWaitsForAnAbsentStoreThoughTheMembersKnowAnEarlierOrigin(t *testing.T) {
	s := &script{t: t}
	s.lines("new stores=1", "run 3s", "kill e1", "wipe a1 b1 c1 d1", "restart-controller")
	for _, coordinator := range s.coordinators {
		coordinator.HearOrigin(5)
	}
	if got := s.lines("run 8s", "ask recover", "run 3s", "ask force cell=0 store=a1 confirm-stopped"); !strings.Contains(got, "refused, unsafe") || !strings.Contains(got, "start e1") {
		t.Errorf("the force is answered:\n%s", got)
	}
}

func TestAForceWaitsForACopyThatStillSeeksItsOrigin(t *testing.T) {
	long.Test(t)
	s := &script{t: t}
	// With only spares left, no cell opens to tell the origin.
	s.lines("new stores=1", "run 3s", "ask evacuate site=e", "run 60s", "kill e1", "wipe a1 b1 c1 d1", "restart-controller")
	s.named("e1").seeking = true
	s.lines("start e1", "run 10s")
	if got := s.lines("ask force cell=0 store=a1 confirm-stopped"); !strings.Contains(got, "refused, not_now") || !strings.Contains(got, "e1") {
		t.Errorf("while e1 reads its logs, the force is answered:\n%s", got)
	}
	s.named("e1").seeking = false
	if got := s.lines("run 200ms", "ask force cell=0 store=a1 confirm-stopped"); !strings.Contains(got, "ok: force") {
		t.Errorf("once it has, the force is answered:\n%s", got)
	}
}
