package route

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// After a pause, the route that releases a held write can come before any tick.
func TestAWriteHeldThroughAPauseIsNotSentForACallerWhoHasGone(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	move := func(state cell.State) {
		route := &w.truth[testCell]
		route.Epoch, route.State = route.Epoch+1, state
		w.Receive(w.now, msg.To(cell.Member(ownSite)), &msg.Routes{Routes: []cell.Route{*route}})
	}
	w.wait(3 * time.Second)
	move(cell.Isolated)
	outcome := Served
	caller := &testCaller{answer: func(a Answer) { outcome = a.Outcome }}
	w.Submit(w.now, Request{Cell: testCell, Write: true, Timeout: time.Minute}, caller)
	w.now, caller.gone = w.now+30*time.Second, true
	move(cell.Open)
	if w.wait(time.Second); w.Stats().Attempts != 0 || outcome != Unavailable {
		t.Errorf("%d attempts were made, and the outcome is %v", w.Stats().Attempts, outcome)
	}
}

// A caller who has closed its sending half looks just like one who has hung up.
func TestAWriteThatHasLeftIsAnsweredThoughItsCallerSeemsGoneButIsNotSentAgain(t *testing.T) {
	for delay, want := range map[time.Duration]Outcome{2 * goneEvery: Served, replyWait - sweepGap: Served, replyWait + time.Second: Unknown} {
		s := newSite()
		var got []Outcome
		caller := &testCaller{answer: func(a Answer) { got = append(got, a.Outcome) }, gone: true}
		s.gateway.Submit(s.now, Request{Cell: testCell, Write: true, Keyed: true, Timeout: time.Minute}, caller)
		s.pass(delay)
		s.answer(0, msg.Done)
		if !slices.Equal(got, []Outcome{want}) || len(s.arrived) != 1 {
			t.Errorf("with a reply after %v it got %v, and made %d attempts", delay, got, len(s.arrived))
		}
	}
}

func TestAWriteThatHasLeftIsNotReroutedForACallerWhoHasGone(t *testing.T) {
	s := newSite()
	answered := false
	caller := &testCaller{answer: func(Answer) { answered = true }}
	s.gateway.Submit(s.now, Request{Cell: testCell, Write: true, Keyed: true, Timeout: 5 * time.Second}, caller)
	s.pass(0)
	s.answer(0, msg.Queued)
	caller.gone = true
	s.pass(time.Second)

	s.truth[testCell].Epoch++
	s.gateway.Receive(s.now, msg.To(hostRouter), &msg.Routes{Routes: s.truth[:], Reach: msg.Ready})
	if s.pass(replyWait); len(s.arrived) != 1 || !answered {
		t.Errorf("it was sent %d times, and answered is %v", len(s.arrived), answered)
	}
}

func TestRoutersPassOnASlowReply(t *testing.T) {
	s := newSite()
	answers := s.write(Request{})
	s.pass(4 * time.Second)
	if s.answer(0, msg.Done); !slices.Equal(outcomes(answers), []Outcome{Served}) {
		t.Errorf("the caller got %v", outcomes(answers))
	}
}
