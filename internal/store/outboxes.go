package store

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

const outboxSampleInterval = time.Second

// outboxSample is a worker's latest count of its outboxes, which any goroutine may read.
type outboxSample struct {
	latest atomic.Pointer[replica.Outboxes]
	stalls atomic.Pointer[[]msg.Stall]
	// failingTimers has the cells with one.
	failingTimers atomic.Pointer[[]cell.ID]
	due           time.Duration
}

func (s *outboxSample) maybeSample(now time.Duration, g *replica.Group) {
	if now >= s.due {
		o := g.Outboxes(now)
		s.latest.Store(&o)
		s.stalls.Store(new(g.Stalls(now)))
		s.failingTimers.Store(new(g.FailingTimers()))
		s.due = now + outboxSampleInterval
	}
}

func (s *store) outboxTotals() (all replica.Outboxes) {
	for _, w := range s.workers {
		if o := w.outboxes.latest.Load(); o != nil {
			all.Pending += o.Pending
			all.Stalled = max(all.Stalled, o.Stalled)
		}
	}
	return all
}

// tellHealth adds the longest stalls and the failing timers to the store's Health, and sends that to the members.
func (s *store) tellHealth(m msg.Message) {
	var stalls []msg.Stall
	var failing []cell.ID
	for _, w := range s.workers {
		if own := w.outboxes.stalls.Load(); own != nil {
			stalls = append(stalls, *own...)
		}
		if own := w.outboxes.failingTimers.Load(); own != nil {
			failing = append(failing, *own...)
		}
	}
	slices.SortFunc(stalls, func(a, b msg.Stall) int { return cmp.Compare(b.For, a.For) })
	m.(*msg.Health).Stalls = stalls[:min(len(stalls), msg.MaxStalls)]
	slices.Sort(failing)
	m.(*msg.Health).FailingTimers = slices.Compact(failing)
	m.(*msg.Health).Traces = s.engine.Traces()
	m.(*msg.Health).History = s.history.Health()
	s.controlPlane.tell(m)
}

// On the grid most batches take two hops. That saves packets only if it has at most 1/gridSaving of
// the links, and if the store has work enough for several batches to meet on each.
const gridSaving, gridWork = 3, busyWork / 2

// gridSwitch has the store's part of the grid for as long as that is worth using.
type gridSwitch struct {
	inUse atomic.Pointer[replica.Grid]
	// Only the ticker uses these.
	made   *replica.Grid
	madeOf *cell.Topology
}

func (g *gridSwitch) follow(t *cell.Topology, self cell.NodeID, work uint64) {
	if t != g.madeOf {
		g.made, g.madeOf = new(replica.NewGrid(t, self)), t
	}
	if work >= gridWork && gridSaving*g.made.Links < len(t.Stores()) {
		g.inUse.Store(g.made)
	} else {
		g.inUse.Store(nil)
	}
}

// Relay implements replica.Host.
func (w *worker) Relay(to cell.NodeID) cell.NodeID {
	if g := w.grid.inUse.Load(); g != nil {
		if relay := g.Relays[to]; relay != 0 && w.net.Connected(relay) {
			return relay
		}
	}
	return 0
}
