package route

import (
	"testing"
	"time"
)

func TestHostDelayIsTheWaitForTheHostsRouter(t *testing.T) {
	s := newSite()
	expect := func(want time.Duration) {
		t.Helper()
		if got := s.gateway.HostDelay(s.now); got != want {
			t.Errorf("at %v it is %v, want %v", s.now, got, want)
		}
	}
	const starved = 40 * time.Millisecond
	expect(0)
	s.now += starved
	expect(starved) // The answer need not have come.
	if len(s.inTransit) != 1 {
		t.Errorf("%d questions were sent", len(s.inTransit))
	}
	s.pass(0)
	expect(starved)
	s.pass(timingGap)
	expect(starved)
	s.pass(0)
	expect(0)
}

func TestHostDelayLeavesOutTheGatewaysOwnWait(t *testing.T) {
	const own = 40 * time.Millisecond
	s := newSite()
	s.gateway.net.Delay = func() time.Duration { return own }
	s.gateway.HostDelay(s.now)
	if got := s.gateway.HostDelay(s.now + 3*own); got != own {
		t.Errorf("it is %v, want %v", got, own)
	}
}
