package admin

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestNoNodeIsTakenToHaveTheConfigurationUnheard(t *testing.T) {
	for want, change := range map[string]func(*Status){
		"": func(s *Status) {
			s.Stores[0].Mode = failover.ModeRetired
			s.Nodes = append(s.Nodes, Node{Name: "h", Role: cell.RoleStore, Configured: 1})
		},
		"not known to have revision 2: a-router-2": func(s *Status) {
			s.Sites[0].MemberAlive, s.Sites[0].Unreported = false, true
			s.Nodes = append(s.Nodes, Node{Name: "a-router-2", Role: cell.RoleRouter, Site: "a", Configured: 1})
		},
		"2 of the 3 gateways at a": func(s *Status) { s.Nodes[0].Name, s.Nodes[0].Configured = "gateways at a", 3 },
		"init's folder: s":         func(s *Status) { s.Rollout.IDs["s"] = "y" },
		"older than revision 2: b": func(s *Status) { s.Rollout.Revisions["b"] = 1 },
	} {
		s := soundStatus()
		s.Rollout = Rollout{Revision: 2, Revisions: map[string]uint64{"h": 2, "b": 2, "s": 2}, IDs: map[string]string{"h": "x", "b": "x", "s": "x"}}
		change(s)
		if got := configOld(s); !strings.HasSuffix(got, want) || (got == "") != (want == "") {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
