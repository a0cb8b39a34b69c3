package route

import (
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// The plan of epoch 7 would have opened in 9. That is now the epoch of the next plan's entries, which the write cannot be among.
func TestAnInquiryAfterAFailedPlanDoesNotCoverTheNextPlan(t *testing.T) {
	s := newScript(t)
	for _, line := range []string{"move 7 catching_up next=b", "write w stamp=7", "move 9 catching_up next=c", "move 11 open home=c standby=a"} {
		s.step(strings.Fields(line))
		s.settle()
	}
	if len(s.requests) != 2 || s.requests[1].m.(*msg.Request).AsOf != 7 {
		t.Errorf("the second of two requests should ask as of epoch 7:\n%s", &s.out)
	}
}

// A home that serves jointly ends the plan's epoch on this word, so a prediction must not give it.
func TestARequestSaysWhetherItsEpochIsKnownToBeOpen(t *testing.T) {
	s := newScript(t)
	for _, line := range []string{"move 7 catching_up next=b", "read early", "move 9 open home=b standby=a", "read late"} {
		s.step(strings.Fields(line))
		s.settle()
	}
	early, late := s.requests[0].m.(*msg.Request), s.requests[len(s.requests)-1].m.(*msg.Request)
	if early.Epoch != 9 || early.Opened || late.Epoch != 9 || !late.Opened {
		t.Errorf("before the opening it sent %+v, and after it %+v", early, late)
	}
}
