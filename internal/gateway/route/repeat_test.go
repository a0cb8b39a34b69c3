package route

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func (s *site) request(i int) *msg.Request { return s.arrived[i].m.(*msg.Request) }

func (s *site) reply(i int, m msg.Reply) {
	m.ID, m.Cell = s.request(i).ID, s.request(i).Cell
	s.inTransit = append(s.inTransit, envelope{s.arrived[i].to, s.arrived[i].from, &m})
	s.pass(0)
}

func TestOnlyKeyedWritesShareResults(t *testing.T) {
	s := newSite()
	mayShare := func(keyed bool) bool {
		s.arrived = nil
		s.gateway.Submit(s.now, Request{Cell: testCell, Write: true, Keyed: keyed, Timeout: time.Second}, &testCaller{answer: func(Answer) {}})
		s.pass(0)
		s.answer(0, msg.Done)
		return s.request(0).MayShare
	}
	if keyed, unkeyed := mayShare(true), mayShare(false); !keyed || unkeyed {
		t.Errorf("with a key %v, and without %v", keyed, unkeyed)
	}
}

func TestASharedResultIsAReplay(t *testing.T) {
	s := newSite()
	answers := s.write(Request{})
	s.reply(0, msg.Reply{Body: []byte("paid"), Shared: true})
	if a := *answers; len(a) != 1 || a[0].Outcome != Served || !a[0].Shared || string(a[0].Body) != "paid" {
		t.Errorf("the caller got %+v", a)
	}
}

// The account may have been opened since the first write found none.
func TestASharedResultThatDoesNotLastIsNotPassedOn(t *testing.T) {
	s := newSite()
	answers := s.write(Request{})
	s.reply(0, msg.Reply{Body: []byte(missing), Shared: true})
	if len(*answers) != 0 || len(s.arrived) != 2 || s.request(1).MayShare {
		t.Fatalf("the caller got %v, after %d attempts", outcomes(answers), len(s.arrived))
	}
	s.reply(1, msg.Reply{Body: []byte(missing)})
	if a := *answers; len(a) != 1 || a[0].Outcome != Served || a[0].Shared {
		t.Errorf("the caller got %+v", a)
	}
}

// An application may change something and yet call the result not final, as for a write with no key.
func TestAWriteThatWasRunIsNeverCalledRefused(t *testing.T) {
	for _, refusal := range []msg.Status{msg.Overloaded, msg.Unavailable, msg.Behind} {
		s := newSite()
		var answers []Answer
		s.gateway.Submit(s.now, Request{Cell: testCell, Write: true, Timeout: 3 * time.Second}, &testCaller{answer: func(a Answer) { answers = append(answers, a) }})
		for len(s.arrived) < 2 {
			s.pass(10 * time.Millisecond)
		}
		s.reply(0, msg.Reply{Status: msg.Done, Body: []byte(missing)})
		for next := 1; len(answers) == 0; s.pass(time.Millisecond) {
			for ; next < len(s.arrived); next++ {
				s.reply(next, msg.Reply{Status: refusal})
			}
		}
		if a := answers[0]; a.Outcome != Served || string(a.Body) != missing {
			t.Errorf("after a result and then %v, the caller got %v %q", refusal, a.Outcome, a.Body)
		}
	}
}
