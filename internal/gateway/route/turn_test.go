package route

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Stores refuse new routers until they have the new file, so one may still seem cut off when another is ready.
func TestAGatewayThatTurnsToRoutersBeginsWithTheOneThatWasReady(t *testing.T) {
	s := newSite()
	routed := s.gateway.layout
	routed.HostRouter = 0
	s.gateway.net.RouterReady = func() {}
	s.gateway.SetLayout(routed.Direct())
	s.gateway.Receive(s.now, msg.To(siteRouter1), &msg.Routes{Reach: msg.Ready})
	s.gateway.SetLayout(routed)
	s.gateway.Receive(s.now, msg.To(siteRouter2), &msg.Routes{Reach: msg.CutOff})
	if answers := s.write(Request{}); len(*answers) > 0 || len(s.arrived) != 1 {
		t.Errorf("the caller got %v, and %d attempts reached a store", outcomes(answers), len(s.arrived))
	}
}
