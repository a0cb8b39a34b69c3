package route

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestARepeatIsMarkedThoughTheFirstCallerHasGone(t *testing.T) {
	s := newSite()
	next := s.truth[testCell]
	next.Epoch, next.State, next.NextHome = firstEpoch+2, cell.CatchingUp, storeOf(1)
	s.gateway.Receive(s.now, msg.To(hostRouter), &msg.Routes{Routes: []cell.Route{next}, Reach: msg.Ready})
	first := &testCaller{answer: func(Answer) {}, gone: true}
	s.gateway.Submit(s.now, Request{Cell: testCell, Write: true, Keyed: true, Timeout: 5 * time.Second}, first)
	answers := s.write(Request{})
	if s.pass(2 * goneEvery); s.gateway.Stats().Waiting != 1 || len(s.arrived) != 1 {
		t.Fatalf("%d callers wait for %d attempts", s.gateway.Stats().Waiting, len(s.arrived))
	}
	if s.answer(0, msg.Done); len(*answers) != 1 || !(*answers)[0].Merged {
		t.Errorf("the repeat got %+v", *answers)
	}
}
