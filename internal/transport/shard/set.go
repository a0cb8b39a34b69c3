package shard

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/threads"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

// Config is what the shards take from their process.
type Config struct {
	Log *slog.Logger
	// Layout and RouterReady are as wire.Net's Layout and TurnToRouters.
	Layout      func() (route.Layout, <-chan struct{})
	RouterReady func()
	Connected   func(cell.NodeID) bool
	// Threads returns how many the load needs.
	Threads func() int
	NewPort func(*eventloop.Loop) Port
}

// OnWire returns the Config of a real node. poller is for its links, and round is the time between a busy loop's turns.
func OnWire(n *node.Node, links *wire.Net, poller poll.Poller, round func() time.Duration) Config {
	var pump *wire.SharedPump
	return Config{
		Log: n.Log, Connected: links.Connected, Threads: threads.Needed,
		Layout: links.Layout, RouterReady: links.TurnToRouters,
		NewPort: func(loop *eventloop.Loop) Port {
			if pump == nil {
				pump = links.SharePump(poller, loop, round)
			}
			return pump.NewPort()
		},
	}
}

// Set is a process's shards.
type Set[C Core[C]] struct {
	First *Shard[C]
	// Origin starts the cores' clock. They time no lease, so Go's own clock will do, which takes no system call.
	Origin  time.Time
	cfg     Config
	inboxes inboxes
	count   atomic.Pointer[route.Count]

	mu     sync.Mutex
	shards []*Shard[C]
}

// NewSet returns a Set with no shard yet.
func NewSet[C Core[C]](cfg Config) *Set[C] { return &Set[C]{cfg: cfg, Origin: time.Now()} }

// Now reads the cores' clock.
func (set *Set[C]) Now() time.Duration { return time.Since(set.Origin) }

// Add makes the shard of a new loop.
func (set *Set[C]) Add(loop *eventloop.Loop, core C) *Shard[C] {
	s := &Shard[C]{Loop: loop, set: set, port: set.cfg.NewPort(loop), core: core, asleep: loop.Index() > 0}
	s.renew(set.Now())
	if loop.Index() == 0 {
		set.First = s
	}
	set.inboxes.boxes[loop.Index()].loop = loop
	set.mu.Lock()
	defer set.mu.Unlock()
	set.shards = append(set.shards, s)
	return s
}

func (set *Set[C]) all() []*Shard[C] {
	set.mu.Lock()
	defer set.mu.Unlock()
	return slices.Clip(set.shards)
}

// Needed is for eventloop.Config.Loops.
func (set *Set[C]) Needed() int {
	loops := min(set.cfg.Threads(), route.MaxLoops)
	set.inboxes.dealTo(min(loops, len(set.shards))) // Only this goroutine adds one.
	return loops
}

// Post is a wire.Handler.
func (set *Set[C]) Post(from msg.Addr, batch []msg.Message) { set.inboxes.post(from, batch) }

// Tell has f change each core, once that has had the messages which came before.
func (set *Set[C]) Tell(f func(core C, now time.Duration)) {
	set.tell(func(s *Shard[C], now time.Duration) { f(s.core, now) })
}

func (set *Set[C]) tell(f func(s *Shard[C], now time.Duration)) {
	for i := 0; i < len(set.all()); i++ { // One that starts later follows the first, which has been told.
		s := set.all()[i]
		s.Step(func(_ C, now time.Duration) {
			s.take(now)
			f(s, now)
		})
	}
}

// Renew has each core start again.
func (set *Set[C]) Renew() { set.tell((*Shard[C]).renew) }

// Disconnected is for wire.Net.OnDisconnect.
func (set *Set[C]) Disconnected(peer cell.NodeID) {
	set.Tell(func(core C, now time.Duration) { core.Disconnected(now, peer) })
}

// FollowLayout keeps the cores in step with the node's configuration until ctx ends.
func (set *Set[C]) FollowLayout(ctx context.Context) {
	for {
		layout, changed := set.cfg.Layout()
		set.Tell(func(core C, _ time.Duration) { core.SetLayout(layout) })
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// Cores lends each core for a look. It wakes none.
func (set *Set[C]) Cores(yield func(C) bool) {
	for _, s := range set.all() {
		s.mu.Lock()
		more := yield(s.core)
		s.mu.Unlock()
		if !more {
			return
		}
	}
}

// Sum returns a function that adds up one of the cores' counts.
func (set *Set[C]) Sum(count func(route.Stats) uint64) func() uint64 {
	return func() (total uint64) {
		for core := range set.Cores {
			total += count(core.Stats())
		}
		return total
	}
}

// Waiting adds up route.Stats.Waiting.
func (set *Set[C]) Waiting() (total int) {
	for core := range set.Cores {
		total += core.Stats().Waiting
	}
	return total
}

// Route returns the newest that the first shard knows for a cell.
func (set *Set[C]) Route(id cell.ID) (known cell.Route) {
	set.First.Step(func(core C, _ time.Duration) { known = core.Route(id) })
	return known
}

// Report sends the site's collector a report. While that is a member and out of reach, one with tallies goes to all
// the members, since a gateway may stop before the collector returns.
func (set *Set[C]) Report(m *msg.Traffic) {
	set.First.Step(func(core C, _ time.Duration) {
		collector := core.Collector()
		set.First.port.Send(msg.To(collector), m)
		if len(m.Tallies) == 0 || collector == 0 || collector.Role() != cell.RoleController || set.cfg.Connected(collector) {
			return
		}
		for id := range cell.AllMembers {
			if id != collector {
				set.First.port.Send(msg.To(id), m)
			}
		}
	})
}

// agree gives each loop the first one's latest count.
func (set *Set[C]) agree(loop int, own route.Count) route.Count {
	if loop == 0 {
		set.count.Store(&own)
	}
	return *cmp.Or(set.count.Load(), &route.Count{})
}
