package failover_test

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// The members' folders may hold the origin of an earlier restore, and the absent store that of the latest.
func TestAForceWaitsForAnAbsentStoreThoughTheMembersKnowAnEarlierOrigin(t *testing.T) {
	if knownbug.Shows(t, `ok: force cell 0`) {
		return
	}
	s := &script{t: t}
	for line := range strings.Lines("new stores=1\nrun 3s\nkill e1\nwipe a1 b1 c1 d1\nrestart-controller") {
		s.do(strings.Fields(line))
	}
	for _, coordinator := range s.coordinators {
		coordinator.HearOrigin(5)
	}
	s.do(strings.Fields("run 8s"))
	s.out.Reset()
	s.do(strings.Fields("ask force cell=0 store=a1"))
	if got := s.out.String(); !strings.Contains(got, "refused, unsafe") || !strings.Contains(got, "start e1") {
		t.Errorf("the force is answered:\n%s", got)
	}
}
