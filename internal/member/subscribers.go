package member

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	// subscriptionLife is several of the subscribers' one-second cycles.
	subscriptionLife = 5 * time.Second
	maxSubscribers   = 1 << 14
	// answersPerTick bounds the work that a storm of Subscribes can cause. It
	// answers 2,000 gateways in a fifth of a second.
	answersPerTick = 100
)

type subscriber struct {
	addr  msg.Addr
	heard time.Duration
	// sum is that of its last Subscribe, which is unanswered if owed is set.
	sum  uint64
	owed bool
	// pushed says that it was sent the latest change, and has yet to confirm it.
	pushed bool
}

// subscribers is the set of stores, or of gateways, that a member keeps informed.
type subscribers struct {
	byAddr map[msg.Addr]*subscriber
	// list has the same subscribers in the order of their arrival, and owed those
	// who await an answer, each once.
	list, owed []*subscriber
	// sum is the table's at the latest push, at pushedAt. spread is the time from
	// then to the latest confirmation.
	sum              uint64
	pushedAt, spread time.Duration
}

// Currency says how current a set of gateways is.
type Currency struct {
	// Current of the Count gateways have confirmed the present table.
	Count, Current int
	// Spread is the time from the latest change to its latest confirmation.
	Spread time.Duration
}

func (s *subscribers) subscribe(now time.Duration, from msg.Addr, sum uint64) {
	sub := s.byAddr[from]
	if sub == nil {
		if len(s.list) >= maxSubscribers {
			return
		}
		if s.byAddr == nil {
			s.byAddr = map[msg.Addr]*subscriber{}
		}
		sub = &subscriber{addr: from}
		s.byAddr[from], s.list = sub, append(s.list, sub)
	}
	// A gateway confirms each push, and needs no answer to that. If it has missed
	// one, its next Subscribe has the same sum, and is answered.
	confirms := sub.pushed && sum > sub.sum && from.Node.Role() == cell.RoleGateway
	sub.heard, sub.sum = now, sum
	if sub.pushed && sum >= s.sum {
		sub.pushed, s.spread = false, now-s.pushedAt
	}
	if !sub.owed && !confirms {
		sub.owed, s.owed = true, append(s.owed, sub)
	}
}

// push notes a change of the table, and returns everyone who is to be told.
func (s *subscribers) push(now time.Duration, sum uint64) []msg.Addr {
	s.sum, s.pushedAt = sum, now
	to := make([]msg.Addr, len(s.list))
	for i, sub := range s.list {
		to[i], sub.pushed = sub.addr, sub.sum < sum
	}
	return to
}

// due returns the next subscribers to answer: those who have the table, and the others.
func (s *subscribers) due() (level, differing []msg.Addr) {
	n := min(len(s.owed), answersPerTick)
	for _, sub := range s.owed[:n] {
		if sub.owed = false; sub.sum == s.sum {
			level = append(level, sub.addr)
		} else {
			differing = append(differing, sub.addr)
		}
	}
	s.owed = s.owed[n:]
	return level, differing
}

func (s *subscribers) expire(now time.Duration) {
	silent := func(sub *subscriber) bool { return now-sub.heard > subscriptionLife }
	for _, sub := range s.list {
		if silent(sub) {
			delete(s.byAddr, sub.addr)
		}
	}
	s.list, s.owed = slices.DeleteFunc(s.list, silent), slices.DeleteFunc(s.owed, silent)
}

func (s *subscribers) currency() Currency {
	c := Currency{Count: len(s.list), Spread: s.spread}
	for _, sub := range s.list {
		if sub.sum >= s.sum {
			c.Current++
		}
	}
	return c
}
