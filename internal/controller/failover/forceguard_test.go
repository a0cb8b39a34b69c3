package failover_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestARestartedLeaderStillRefusesAForcePastAStoreThatHeldMore(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := &script{t: t}
	refuses := func(when string) {
		for force, refusal := range map[string]string{
			"ask force cell=0 confirm-stopped":                    "c1 may hold them",
			"ask force cell=0 confirm-stopped store=a1 keeps=2/2": "and not at 2/2", // as a dry run showed while c1 was up
		} {
			if said := s.lines(force); !strings.HasPrefix(said, "refused") || !strings.Contains(said, refusal) {
				t.Error(when, "the restart,", said)
			}
		}
	}
	s.lines("new stores=1", "run 3s", "kill a1 b1 c1", "write 0 c1", "start a1", "run 5s", "start c1", "run 1s", "kill c1", "run 2s", "start b1", "run 4s")
	refuses("before")
	leader := failover.NewCoordinator(cell.Member(s.leader), s.topology, s.now)
	leader.SetHistory(s.history)
	leader.SetLeading(true)
	s.coordinators[s.leader] = leader
	s.lines("run 10s")
	refuses("after")
}
