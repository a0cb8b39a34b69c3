package admission

import (
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// Those with under one in leastSender of the messages are forgotten.
	leastSender = 4096
	// keptTime is how long a write that has sent messages is known when it comes again. It is as long as the band takes to go round.
	keptTime = bandTurn
)

// senders says whose writes of one size a store has lately taken. Its maps never change, so all queues can read them.
type senders struct{ tenants, accounts usage }

// headroom is how far past its bound on messages a store still takes a party's writes, as a part of that bound, from 0 to 1.
//
// The heaviest tenant has none, and the others the more as they are lighter. So tenants that ask for too much get equal
// shares, and leave room for the rest. An account has headroom only as far as one other is the cause, or else a flood
// from many accounts, of which each has sent little, would have it all.
func (s *senders) headroom(p msg.Party) float64 {
	t, a := &s.tenants, &s.accounts
	return max((t.most-t.of[p.Tenant])/max(t.most, 1), (a.most-a.of[p.Account])/max(a.total, 1))
}

// usage counts messages by the hash of a party. The counts fade over fanOutTime.
type usage struct {
	of          map[uint32]float64
	most, total float64
}

// after returns the usage after a step, in which fresh was counted. It takes over the map of that.
func (u usage) after(length time.Duration, fresh usage) usage {
	left := math.Exp(-length.Seconds() / fanOutTime.Seconds())
	total := fresh.total + u.total*left
	if total < 1 {
		return usage{}
	}
	for party, n := range u.of {
		fresh.add(party, n*left)
	}
	next := usage{of: map[uint32]float64{}, total: total}
	for party, n := range fresh.of {
		if n >= total/leastSender {
			next.of[party], next.most = n, max(next.most, n)
		}
	}
	return next
}

func (u *usage) add(party uint32, messages float64) {
	if u.of == nil {
		u.of = map[uint32]float64{}
	}
	u.of[party], u.total = u.of[party]+messages, u.total+messages
}

// sending is a write that a queue has taken, with the guess at its messages.
type sending struct {
	msg.Party
	size, messages int
}

// sendersBySize has the senders of each size of write.
type sendersBySize [len(FanOut{})]senders

func (all *sendersBySize) add(s sending) {
	all[s.size].tenants.add(s.Tenant, float64(s.messages))
	all[s.size].accounts.add(s.Account, float64(s.messages))
}

// step takes in what has been counted during one, and empties that.
func (all *sendersBySize) step(length time.Duration, fresh *sendersBySize) {
	for size, s := range all {
		all[size] = senders{s.tenants.after(length, fresh[size].tenants), s.accounts.after(length, fresh[size].accounts)}
	}
	*fresh = sendersBySize{}
}

// FannedOut remembers the keyed writes that have lately sent one cell's messages. A retry of one sends no more. The zero value is empty.
type FannedOut struct{ writes seenWrites }

// Add notes a write that has sent some.
func (f *FannedOut) Add(now time.Duration, r *msg.Request) {
	if r.MayShare {
		f.writes.note(now, keptTime, hashOfWrite(r))
	}
}

// Has reports whether a write is the retry of one.
func (f *FannedOut) Has(r *msg.Request) bool {
	if !r.MayShare {
		return false
	}
	_, seen := f.writes.seen[hashOfWrite(r)]
	return seen
}
