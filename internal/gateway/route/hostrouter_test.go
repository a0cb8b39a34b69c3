package route

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// The site's routers refuse a host's router while their files lack it.
func TestAGatewayGoesRoundAHostRouterThatIsShutOut(t *testing.T) {
	s := newSite()
	s.deaf = hostRouter
	s.pass(3 * pulsePeriod)
	if s.write(Request{}); len(s.arrived) == 0 {
		t.Error("no write reached a store")
	}
}

func TestAGatewayLeavesAHostRouterAsItIsShutOutAndReturnsLater(t *testing.T) {
	s := newSite()
	answers := s.write(Request{})
	s.deaf = hostRouter
	for _, id := range []cell.NodeID{siteRouter1, siteRouter2} {
		s.cores[hostRouter].Disconnected(s.now, id)
	}
	if s.pass(3 * firstPause); len(s.arrived) != 2 || !s.gateway.Ready() {
		t.Fatalf("%d attempts reached a store, and ready is %v", len(s.arrived), s.gateway.Ready())
	}
	if s.answer(1, msg.Done); !slices.Equal(outcomes(answers), []Outcome{Served}) {
		t.Errorf("the caller got %v", outcomes(answers))
	}
	s.deaf = 0
	s.pass(3 * pulsePeriod)
	if s.write(Request{}); s.cores[hostRouter].(*Router).Stats().Attempts != 2 {
		t.Error("the gateway has not returned to its host's router")
	}
}

// They are unready while they reconnect after a cut, when hundreds of gateways' handshakes would delay them.
func TestAGatewayKeepsToAHostRouterThatTheSitesRoutersAnswer(t *testing.T) {
	s := newSite()
	s.gateway.Receive(s.now, msg.To(hostRouter), &msg.Routes{Reach: msg.Unready})
	s.gateway.way.pulse()
	if slices.ContainsFunc(s.inTransit, func(l envelope) bool { return l.from == theGateway && l.to != hostRouter }) {
		t.Errorf("the gateway sent %v", s.inTransit)
	}
}

// With no further request, only the write that is on its way can show that the router has gone.
func TestAQuietGatewaySendsAgainWithinHalfASecondOfItsRoutersFreezing(t *testing.T) {
	const farWrite = 190 * time.Millisecond
	for frozen := time.Duration(0); frozen < farWrite; frozen += 10 * time.Millisecond {
		s := newSite()
		for i := range 20 {
			s.write(Request{})
			s.pass(farWrite)
			s.answer(i, msg.Done)
		}
		s.write(Request{})
		s.pass(frozen)
		s.dead[hostRouter], s.arrived = true, nil
		if s.pass(500 * time.Millisecond); len(s.arrived) == 0 {
			t.Errorf("frozen %v after the write, it was not sent again", frozen)
		}
	}
}
