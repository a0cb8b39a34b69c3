package admin

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestAWrongClockIsNamedAndHoldsUpNoRestart(t *testing.T) {
	s := soundStatus()
	add := func(name string, role cell.Role, skewMillis int64) {
		s.Nodes = append(s.Nodes, Node{Name: name, Role: role, Reporting: 1, CertificateSeconds: 1e8, ClockSkewMillis: &skewMillis})
	}
	add("near", cell.RoleStore, -1500)
	if detail := clocksWrong(s); detail != "" {
		t.Errorf("a clock that is in use is called wrong: %s", detail)
	}
	add("h", cell.RoleStore, 365*86400_000)
	add("m1", cell.RoleController, -90_000)
	if detail := clocksWrong(s); !strings.HasSuffix(detail, "in its place: h is 365 days fast, m1 is 1m30s slow") || s.SafeToRestart() != nil {
		t.Errorf("it says %q, and of a restart %v", detail, s.SafeToRestart())
	}
	add("m2", cell.RoleController, -90_000)
	add("m3", cell.RoleController, -90_000)
	if detail := clocksWrong(s); !strings.HasPrefix(detail, "most members' wall clocks") {
		t.Errorf("it says %q", detail)
	}
}
