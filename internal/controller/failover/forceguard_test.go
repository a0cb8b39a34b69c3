package failover_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestARestartedLeaderStillRefusesAForcePastAStoreThatHeldMore(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if knownbug.Shows(t, `after the restart, ok: force`) {
		return
	}
	s := &script{t: t}
	const force, refusal = "ask force cell=0 confirm-stopped", "c1 holds more"
	s.lines("new stores=1", "run 3s", "kill a1 b1 c1", "write 0 c1", "start a1", "run 5s", "start c1", "run 1s", "kill c1", "run 2s", "start b1", "run 4s")
	if said := s.lines(force); !strings.Contains(said, refusal) {
		t.Fatal("before the restart,", said)
	}
	leader := failover.NewCoordinator(cell.Member(s.leader), s.topology, s.now)
	leader.SetHistory(s.history)
	leader.SetLeading(true)
	s.coordinators[s.leader] = leader
	s.lines("run 10s")
	if said := s.lines(force); !strings.HasPrefix(said, "refused") {
		t.Error("after the restart,", said)
	}
}
