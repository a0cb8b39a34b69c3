package route

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// await submits a read that awaits a result, which the home then keeps.
func (s *site) await(timeout time.Duration) *[]Answer {
	var answers []Answer
	s.gateway.Submit(s.now, Request{Cell: testCell, Await: true, Declared: true, Timeout: timeout}, &testCaller{answer: func(a Answer) { answers = append(answers, a) }})
	s.pass(0)
	s.answer(0, msg.Awaiting)
	return &answers
}

func TestAKeptReadIsOnlyRenewedAndDoesNotCountAsLatency(t *testing.T) {
	s := newSiteWith(concentrator)
	answers := s.await(time.Minute)
	for renewals := range 3 {
		if s.pass(msg.AwaitTime - 100*time.Millisecond); len(s.arrived) != renewals+1 {
			t.Fatalf("after %d renewals, the home has had %d attempts", renewals, len(s.arrived))
		}
		s.pass(120 * time.Millisecond)
		s.answer(renewals+1, msg.Awaiting)
	}
	s.pass(2 * time.Second)
	if s.answer(3, msg.Done); !slices.Equal(outcomes(answers), []Outcome{Served}) || !s.arrived[3].m.(*msg.Request).Await || s.gateway.attempts.len() > 0 {
		t.Errorf("got %v, with %d attempts left over", outcomes(answers), s.gateway.attempts.len())
	}
	s.pass(2 * (msg.AwaitTime + 2*replyGrace))
	home, router := s.truth[testCell].Home, s.cores[s.arrived[0].from].(*Router)
	if latency := max(s.gateway.link(home).latency, router.link(home).latency); latency > firstLatency || router.attempts.len() > 0 {
		t.Errorf("the home's latency is %v, and the router has %d attempts left over", latency, router.attempts.len())
	}
}

func TestAKeptReadFollowsItsCellAndEndsWithItsTime(t *testing.T) {
	s := newSite()
	answers := s.await(2 * time.Second)
	moved := &s.truth[testCell]
	moved.Epoch, moved.Home, moved.Standby = moved.Epoch+switchEpochs, moved.Standby, moved.Spare
	s.pass(1500 * time.Millisecond)
	if len(s.arrived) < 2 || s.arrived[1].to != moved.Home {
		t.Fatalf("the stores have had %+v", s.arrived)
	}
	s.answer(len(s.arrived)-1, msg.Awaiting)
	if s.pass(550 * time.Millisecond); !slices.Equal(outcomes(answers), []Outcome{Unavailable}) {
		t.Errorf("got %v", outcomes(answers))
	}
}
