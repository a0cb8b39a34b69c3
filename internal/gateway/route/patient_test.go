package route

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestACallerWhoStaysIsSentAgainThoughPatienceHasRisen(t *testing.T) {
	s := newSite()
	s.gateway.hangUps.Saw(500*time.Millisecond, goneEvery, true)
	answers := s.write(Request{})
	s.pass(200 * time.Millisecond)
	s.gateway.hangUps.Saw(3*time.Second, goneEvery, false)
	s.answer(0, msg.Overloaded)
	s.pass(time.Second)
	if len(s.arrived) < 2 || len(*answers) != 0 {
		t.Errorf("sent %d times and answered %v, want it sent again", len(s.arrived), outcomes(answers))
	}
}

func TestRoutersPassOnASlowReplyToAHurriedAttempt(t *testing.T) {
	s := newSite()
	s.gateway.hangUps.Saw(500*time.Millisecond, goneEvery, true)
	answers := s.write(Request{})
	s.pass(4 * time.Second)
	if s.answer(0, msg.Done); !slices.Equal(outcomes(answers), []Outcome{Served}) {
		t.Errorf("the caller got %v", outcomes(answers))
	}
}
