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

func (s *modelStore) receive(now time.Duration, from msg.Addr, batch ...msg.Message) {
	s.shedder.hear(now, from, batch)
	for _, m := range batch {
		s.inbox.put(arrival{from, m, now})
	}
}

// readBacklog takes all that is unread, a connection at a time.
func (s *modelStore) readBacklog(now time.Duration) {
	var senders []msg.Addr
	batches := map[msg.Addr][]msg.Message{}
	for _, a := range s.unread {
		if batches[a.from] == nil {
			senders = append(senders, a.from)
		}
		batches[a.from] = append(batches[a.from], a.m)
	}
	for _, from := range senders {
		s.receive(now, from, batches[from]...)
	}
	s.unread = nil
}

func (s *modelStore) judge(r *msg.Request, wait time.Duration) verdict {
	return s.shedder.judge(&s.inbox, r, wait)
}

func (s *modelStore) stamp(to msg.Addr, r *msg.Reply) *msg.Reply {
	r.Bulletins = s.shedder.tell(to)
	return r
}
