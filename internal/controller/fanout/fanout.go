// Package fanout keeps subscribers informed of a table that only moves forward.
// Members use it for stores and gateways, and stores for gateways.
//
// A table is known by the sum of its epochs, so one number says whether a
// subscriber has missed anything.
package fanout

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// Life is how long a subscription lasts: several of the subscribers' cycles.
	Life = 5 * time.Second
	// AnswersPerTick bounds the work that a storm of Subscribes can cause. It
	// answers 2,000 gateways in a fifth of a second.
	AnswersPerTick = 100
	maxSubscribers = 1 << 14
)

type subscriber struct {
	addr  msg.Addr
	heard time.Duration
	// sum is that of its last Subscribe, which is unanswered if owed is set.
	sum  uint64
	owed bool
	// pushed says that it was sent the latest change, and has yet to confirm it.
	pushed bool
	// below is a store's or a router's word on the gateways that subscribe to it in turn, or a
	// gateway's on itself.
	below msg.RouteCoverage
}

// Set is the stores, or the gateways, that a node keeps informed.
type Set struct {
	byAddr map[msg.Addr]*subscriber
	// list has the same subscribers in the order of their arrival, and owed those
	// who await an answer, each once.
	list, owed []*subscriber
	// sum is the table's at the latest push, at pushedAt. spread is the time from
	// then to the latest confirmation.
	sum              uint64
	pushedAt, spread time.Duration
	// firstPush is when there was first a table.
	firstPush time.Duration
}

// Sum returns the table's sum at the latest Push.
func (s *Set) Sum() uint64 { return s.sum }

// Age returns how long there has been a table.
func (s *Set) Age(now time.Duration) time.Duration {
	if s.sum == 0 {
		return 0
	}
	return now - s.firstPush
}

// Include has a node told of changes ahead of its next Subscribe.
func (s *Set) Include(now time.Duration, node msg.Addr) {
	if s.byAddr[node] != nil || len(s.list) >= maxSubscribers {
		return
	}
	if s.byAddr == nil {
		s.byAddr = map[msg.Addr]*subscriber{}
	}
	sub := &subscriber{addr: node, heard: now}
	s.byAddr[node], s.list = sub, append(s.list, sub)
}

// Subscribe takes a subscription, a renewal or a confirmation.
func (s *Set) Subscribe(now time.Duration, from msg.Addr, m *msg.Subscribe) {
	s.Include(now, from)
	sub := s.byAddr[from]
	if sub == nil {
		return
	}
	// A gateway confirms each push, and needs no answer to that. If it has missed
	// one, its next Subscribe has the same sum, and is answered.
	confirms := sub.pushed && m.Sum > sub.sum && from.Node.Role() == cell.RoleGateway
	sub.heard, sub.sum, sub.below = now, m.Sum, m.Gateways
	if from.Node >= cell.FirstGuest && from.Node < cell.FirstRouterGuest {
		one := min(max(m.Gateways.Count, 0), 1) // A gateway speaks only for itself.
		sub.below = msg.RouteCoverage{Count: one, Current: one, Later: m.Gateways.Later}
	}
	if m.Sum < s.sum {
		sub.below.Current = 0
	} else if sub.pushed {
		sub.pushed = false
		if sub.below.Count > 0 { // The others confirm only when they next renew.
			s.spread = now - s.pushedAt
		}
	}
	if !sub.owed && !confirms {
		sub.owed, s.owed = true, append(s.owed, sub)
	}
}

// Push notes a change of the table, and returns everyone who is to be told.
func (s *Set) Push(now time.Duration, sum uint64) []msg.Addr {
	if s.sum == 0 {
		s.firstPush = now
	}
	s.sum, s.pushedAt = sum, now
	to := make([]msg.Addr, len(s.list))
	for i, sub := range s.list {
		to[i], sub.pushed = sub.addr, sub.sum < sum
	}
	return to
}

// Due returns the next subscribers to answer: those who have the table, and the others.
func (s *Set) Due() (level, differing []msg.Addr) {
	n := min(len(s.owed), AnswersPerTick)
	for _, sub := range s.owed[:n] {
		sub.owed = false
		if sub.sum == s.sum {
			level = append(level, sub.addr)
		} else {
			differing = append(differing, sub.addr)
		}
	}
	s.owed = s.owed[n:]
	return level, differing
}

// Owes reports whether any subscriber waits for an answer.
func (s *Set) Owes() bool { return len(s.owed) > 0 }

// Expire forgets those who have not renewed, and those who are no longer connected.
// A gateway that has restarted comes back at another address. connected may be nil.
func (s *Set) Expire(now time.Duration, connected func(cell.NodeID) bool) {
	for _, sub := range s.list {
		if now-sub.heard > Life || connected != nil && !connected(sub.addr.Node) {
			delete(s.byAddr, sub.addr)
		}
	}
	gone := func(sub *subscriber) bool { return s.byAddr[sub.addr] == nil }
	s.list, s.owed = slices.DeleteFunc(s.list, gone), slices.DeleteFunc(s.owed, gone)
}

// RouteCoverage says how many of the gateways that are counted here have the latest routes.
func (s *Set) RouteCoverage() msg.RouteCoverage {
	var c msg.RouteCoverage
	for _, sub := range s.list {
		below := sub.below
		if sub.sum < s.sum {
			below.Current = 0
		} else if sub.sum > s.sum {
			below.Ahead = max(below.Ahead, sub.sum)
		}
		c = c.Plus(below)
	}
	c.Spread += s.spread
	return c
}

// Below says how current the subscribers' own subscribers were, when each last renewed.
func (s *Set) Below() (all msg.RouteCoverage) {
	for _, sub := range s.list {
		all = all.Plus(sub.below)
	}
	return all
}
