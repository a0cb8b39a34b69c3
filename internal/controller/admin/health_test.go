package admin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func soundStatus() *Status {
	s := &Status{Leader: "m", Member: "m", Sites: []Site{{Name: "a", Alive: true, MemberAlive: true}}, Gateways: Gateways{Count: 1}}
	c := Cell{State: cell.Serving, HomeStore: "h", StandbyStore: "b", SpareStore: "s", Protected: true, Settled: true}
	for _, name := range []string{"h", "b", "s"} {
		s.Stores = append(s.Stores, Store{Name: name, Alive: true})
		c.Copies = append(c.Copies, Copy{Store: name, Last: cell.Mark{Epoch: 2, Position: 1}, Complete: true, Verified: name != "s"})
	}
	s.Cells = []Cell{c}
	s.Nodes = []Node{{Role: cell.RoleGateway, Configured: 1, Reporting: 1, Ready: 1, CertificateSeconds: 1e8}}
	return s
}

func TestWhatEachCheckLetsPass(t *testing.T) {
	move := func(c *Cell) { c.State, c.Moving, c.Protected, c.Settled = cell.CatchingUp, true, false, false }
	router := func(reporting int, ofHost bool) Node {
		return Node{Name: "r", Role: cell.RoleRouter, Site: "a", HostRouter: ofHost, Configured: 1, Reporting: reporting, CertificateSeconds: 1e8}
	}
	for name, tc := range map[string]struct {
		change func(*Status, *Cell)
		served bool
		unsafe string
	}{
		"all well":               {func(*Status, *Cell) {}, true, "<nil>"},
		"planned move":           {func(_ *Status, c *Cell) { move(c) }, true, "where they belong"},
		"not moved back":         {func(_ *Status, c *Cell) { c.Settled = false }, true, "where they belong"},
		"no gateway":             {func(s *Status, _ *Cell) { s.Gateways = Gateways{} }, false, "no gateway"},
		"no gateway ready":       {func(s *Status, _ *Cell) { s.Nodes[0].Ready = 0 }, false, "no gateway is ready"},
		"gateways unheard":       {func(s *Status, _ *Cell) { s.Nodes[0] = Node{Role: cell.RoleGateway, Configured: 1} }, true, "<nil>"},
		"requests failing":       {func(s *Status, _ *Cell) { s.FailedShare = 0.2 }, false, "20% of requests"},
		"messages stalled":       {func(s *Status, _ *Cell) { s.Nodes[0].Stalls = []Stall{{From: 1, To: 2}} }, false, "<nil>"},
		"timer failing":          {func(s *Status, _ *Cell) { s.Nodes[0].FailingTimers = []int{1} }, false, "<nil>"},
		"certificate expired":    {func(s *Status, _ *Cell) { s.Nodes[0].CertificateSeconds = 0 }, false, "has run out"},
		"certificate due":        {func(s *Status, _ *Cell) { s.Nodes[0].CertificateSeconds = 86400 }, true, "<nil>"},
		"store unheard":          {func(s *Status, _ *Cell) { s.Nodes = append(s.Nodes, Node{Name: "h"}) }, true, "no word on"},
		"router missing":         {func(s *Status, _ *Cell) { s.Nodes = append(s.Nodes, router(0, false)) }, true, "a has 0 of its 1 routers (r is missing)"},
		"router unready":         {func(s *Status, _ *Cell) { s.Nodes = append(s.Nodes, router(1, false)) }, true, "r is not ready"},
		"host's router missing":  {func(s *Status, _ *Cell) { s.Nodes = append(s.Nodes, router(0, true)) }, true, "<nil>"},
		"link cut":               {func(s *Status, _ *Cell) { s.Links = []Link{{"a", "b"}} }, true, "from a to b"},
		"disk full":              {func(s *Status, _ *Cell) { s.Stores[0].Full = true }, true, "h is short of disk"},
		"failover held":          {func(s *Status, _ *Cell) { s.Holds = []Hold{{Failover: true}} }, true, "from failing over"},
		"move with empty spare":  {func(_ *Status, c *Cell) { move(c); c.Copies[2].Last = cell.Mark{} }, true, "third copy"},
		"move, spare unindexed":  {func(_ *Status, c *Cell) { move(c); c.Copies[2].Unindexed = true }, true, "third copy"},
		"standby unindexed":      {func(_ *Status, c *Cell) { c.Copies[1].Unindexed = true }, true, "third copy"},
		"spare behind":           {func(_ *Status, c *Cell) { c.Protected = false }, true, "third copy"},
		"standby with only tail": {func(_ *Status, c *Cell) { c.State, c.Copies[1].Complete = cell.Open, false }, true, "third copy"},
		"store down":             {func(s *Status, _ *Cell) { s.Stores[2] = Store{Name: "x", Health: failover.HealthDead} }, true, "x is dead"},
		"store retired":          {func(s *Status, _ *Cell) { s.Stores[2] = Store{Mode: failover.ModeRetired} }, true, "<nil>"},
		"store leaving":          {func(s *Status, _ *Cell) { s.Stores[0].Leaving = true }, true, "shutting down"},
		"member booting":         {func(s *Status, _ *Cell) { s.Sites[0].MemberAlive = false }, true, "still starting"},
		"failover":               {func(_ *Status, c *Cell) { c.Closed = true }, false, "take no writes"},
		"no leader":              {func(s *Status, _ *Cell) { s.Leader = "" }, false, "no leader"},
		"records lost":           {func(s *Status, _ *Cell) { s.Lost = 1 }, false, "lost the records"},
	} {
		s := soundStatus()
		tc.change(s, &s.Cells[0])
		if served, restart := s.Check(), s.SafeToRestart(); (served == nil) != tc.served || !strings.Contains(fmt.Sprint(restart), tc.unsafe) {
			t.Errorf("%s: Check says %v, and SafeToRestart %v", name, served, restart)
		}
	}
}
