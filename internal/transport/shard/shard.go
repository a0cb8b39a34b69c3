// Package shard runs a gateway's or a router's pure core once for each of its event loops.
//
// The shards share the process's links, so a further one needs no handshake and costs its peers
// nothing. Whichever begins a turn reads what has arrived, and sorts it into their inboxes. Each writes
// what it has to send as its turn ends. They meet at a lock once for a batch, and never for a message.
//
// The first shard always runs, and speaks for the process. Another sleeps while its loop is not needed,
// and takes the first one's routes when it wakes.
package shard

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
)

// Core is a route.Dispatcher or a route.Router, with what its process keeps beside it. It is called only within a step.
type Core[C any] interface {
	// Renew gives up whatever it holds, and starts again knowing nothing.
	Renew(now time.Duration, layout route.Layout, net route.Network)
	// Awaken takes what the first shard knows, and Idle reports whether it holds nothing.
	Awaken(now time.Duration, first C)
	Idle() bool
	Take(now time.Duration, letters []Letter)
	// EndStep returns what is to be done once the shard is free again, or nil.
	EndStep(now time.Duration) Sequel

	Tick(now time.Duration)
	Due() time.Duration
	SetLayout(route.Layout)
	Disconnected(now time.Duration, peer cell.NodeID)
	Route(cell.ID) cell.Route
	Ready() bool
	Collector() cell.NodeID
	Stats() route.Stats
}

// Sequel is work that a step has left, whose system calls would take far longer than the step.
type Sequel interface{ Do() }

// Port is a shard's use of the links. See wire.Port.
type Port interface {
	Read()
	Send(to msg.Addr, m msg.Message)
	Commit()
	Flush()
	EndTurn()
	Lull() time.Duration
}

// Shard is a core and its loop, whose eventloop.Worker it is.
type Shard[C Core[C]] struct {
	Loop *eventloop.Loop
	set  *Set[C]
	port Port

	// mu is the loop's own, but for the rare step of another goroutine, such as a scrape of the metrics.
	mu      sync.Mutex
	core    C
	asleep  bool
	letters []Letter
}

// BeginTurn gives the core its messages and its tick. What it says leaves as the turn ends.
func (s *Shard[C]) BeginTurn() (worked bool) {
	s.port.Read()
	sequel := s.lend(func(core C, now time.Duration) {
		worked = s.take(now)
		if now >= core.Due() {
			core.Tick(now)
		}
	})
	if sequel != nil {
		sequel.Do()
	}
	return worked
}

func (s *Shard[C]) take(now time.Duration) (some bool) {
	s.letters = s.set.inboxes.take(s.Loop.Index(), s.letters)
	s.core.Take(now, s.letters)
	return len(s.letters) > 0
}

// EndTurn implements eventloop.Worker.
func (s *Shard[C]) EndTurn() { s.port.EndTurn() }

// Lull implements eventloop.Worker.
func (s *Shard[C]) Lull(vacant bool) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch index := s.Loop.Index(); {
	case s.set.inboxes.waiting(index):
		return 0
	case vacant && s.core.Idle():
		s.asleep = true
		s.set.inboxes.close(index)
		return poll.Forever
	}
	rest := max(s.core.Due()-s.set.Now(), 0)
	if s == s.set.First {
		if links := s.port.Lull(); links != poll.Forever {
			return min(rest, links)
		}
	}
	return rest
}

// Step lends the core to f, and then sends what it has said. Any goroutine may call it.
func (s *Shard[C]) Step(f func(core C, now time.Duration)) {
	sequel := s.lend(f)
	s.port.Flush()
	if sequel != nil {
		sequel.Do()
	}
}

func (s *Shard[C]) lend(f func(core C, now time.Duration)) (sequel Sequel) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, due := s.set.Now(), s.core.Due()
	if s.asleep {
		s.guard(now, s.awaken)
	}
	s.guard(now, f)
	if !s.guard(now, func(core C, now time.Duration) { sequel = core.EndStep(now) }) {
		sequel = s.core.EndStep(now)
	}
	s.port.Commit()
	if s.core.Due() < due {
		s.Loop.Wake()
	}
	return sequel
}

// guard runs f, and renews the core if that panics.
func (s *Shard[C]) guard(now time.Duration, f func(core C, now time.Duration)) (ok bool) {
	defer node.Survive(s.set.cfg.Log, "routing caused a panic, and starts afresh", func() { s.renew(now) })
	f(s.core, now)
	return true
}

func (s *Shard[C]) renew(now time.Duration) {
	cfg := &s.set.cfg
	net := route.Network{Seed: rand.Uint64(), Loop: s.Loop.Index(), Agree: s.set.agree, Send: s.port.Send, Encodes: true, Connected: cfg.Connected, RouterReady: cfg.RouterReady, Delay: s.Loop.Delay}
	if net.Loop == 0 {
		net.Learned = func(sum uint64) { cfg.Log.Debug("routes changed", "epoch_sum", sum) }
	}
	layout, _ := cfg.Layout()
	s.core.Renew(now, layout, net)
}

// awaken is the only place where one loop waits for another's step.
func (s *Shard[C]) awaken(core C, now time.Duration) {
	first := s.set.First
	first.mu.Lock()
	defer first.mu.Unlock()
	s.asleep = false
	s.set.inboxes.open(s.Loop.Index())
	s.Loop.Wake()
	core.Awaken(now, first.core)
}

// Ready reports whether requests should come here.
func (s *Shard[C]) Ready() (ready bool) {
	s.Step(func(core C, _ time.Duration) { ready = core.Ready() })
	return ready
}
