package store

import (
	"time"

	"github.com/ferrowise/cellgate/internal/msg"
)

// These use the shedder as a real store does.

func (s *modelStore) start(hostDelay func(time.Duration) time.Duration) {
	s.shedder = newShedder(s.id, []*inbox{&s.inbox}, hostDelay)
}

func (s *modelStore) tick(now time.Duration) { s.shedder.tick(now) }

func (s *modelStore) receive(a arrival) {
	s.shedder.hear(a.at, a.from, []msg.Message{a.m})
	s.inbox.put(a)
}

func (s *modelStore) judge(r *msg.Request, wait time.Duration) verdict {
	return s.shedder.judge(&s.inbox, r, wait)
}

func (s *modelStore) stamp(to msg.Addr, r *msg.Reply) *msg.Reply {
	r.Bulletins = s.shedder.tell(to)
	return r
}
