package route

import (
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

// The write waits for its caller to outlast a guess, and nothing looks for the caller meanwhile.
func TestAHurriedWriteIsNotReroutedForACallerWhoHasGone(t *testing.T) {
	s := newSite()
	s.gateway.hangUps.Saw(4*time.Second, goneEvery, true)
	answered := false
	caller := &testCaller{answer: func(Answer) { answered = true }}
	s.gateway.Submit(s.now, Request{Cell: testCell, Write: true, Timeout: 5 * time.Second}, caller)
	s.pass(0)
	s.answer(0, msg.Queued)
	s.pass(s.gateway.hangUps.Worth() / 2)
	s.answer(0, msg.Overloaded)
	caller.gone = true
	s.pass(2 * time.Second)

	s.truth[testCell].Epoch++
	s.gateway.Receive(s.now, msg.To(hostRouter), &msg.Routes{Routes: s.truth[:], Reach: msg.Ready})
	if s.pass(100 * time.Millisecond); len(s.arrived) != 1 || !answered {
		t.Errorf("it was sent %d times, and answered is %v", len(s.arrived), answered)
	}
}
