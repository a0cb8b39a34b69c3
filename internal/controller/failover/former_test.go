package failover_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// The latest may fail its audit, which only `cell revive` finds out.
func TestAForceNamesEveryFormerStateThatWouldLoseLess(t *testing.T) {
	s := &script{t: t}
	s.lines("new stores=1", "run 3s", "wipe a1 b1 c1 d1 e1")
	for name, position := range map[string]cell.Position{"b1": 5, "c1": 9, "d1": 7} {
		s.named(name).former = []msg.FormerState{{Applied: cell.Mark{Epoch: 2, Position: position}}}
	}
	s.lines("run 8s")
	all := regexp.MustCompile(`c1 has .* 2/9.* d1 at 2/7, b1 at 2/5`)
	if got := s.lines("ask force cell=0 confirm-stopped"); !strings.Contains(got, "refused, unsafe") || !all.MatchString(got) {
		t.Errorf("a force is answered:\n%s", got)
	}
	if got := s.lines("ask force cell=0 store=a1 confirm-stopped"); !strings.Contains(got, "ok: force") || !all.MatchString(got) {
		t.Errorf("a force onto a named store is answered:\n%s", got)
	}
}
