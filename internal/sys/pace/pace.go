// Package pace says how long a node's loop should gather work before it goes round.
//
// On a small machine a packet, a wake-up and a sync each cost as much as several
// requests, and most of that is spent outside the process: in the kernel, a tunnel
// or the hypervisor. So the window follows how busy the process's cores are,
// whoever keeps them so. An idle machine sends at once. One with many cores has
// time for more packets, and so a shorter window.
package pace

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

// The window of each role on a busy machine. A read waits twice at each router
// and once at a store: 28 ms at most, or 40 with a concentrator, and half of that on average. On a
// machine that is full they double, since waiting there for the core would take longer.
const (
	HostRouter = 4 * time.Millisecond
	SiteRouter = 6 * time.Millisecond
	Store      = 8 * time.Millisecond
)

const (
	sampleEvery = 250 * time.Millisecond
	// The window grows from nothing to its usual length between these shares of busy time.
	calm, busy = 0.15, 0.55
	// It doubles between these, where a virtual machine's quota begins to stop it.
	throttled, full = 0.65, 0.85
	// manyCores make the window too short to be worth measuring for.
	manyCores = 8
)

// Window follows the machine's load. It is safe for concurrent use.
type Window struct {
	usual   time.Duration
	present atomic.Int64
}

// New returns a Window that is zero until Follow has measured the load.
func New(usual time.Duration) *Window { return &Window{usual: usual} }

// Get returns the present length.
func (w *Window) Get() time.Duration { return time.Duration(w.present.Load()) }

// Follow keeps the window up to date until ctx ends.
func (w *Window) Follow(ctx context.Context) {
	if threads.Most > manyCores {
		return
	}
	meter := NewMeter()
	for range clock.Every(ctx, sampleEvery) {
		w.adjust(meter.Load(), threads.Most)
	}
}

func (w *Window) adjust(load float64, cores int) {
	want := time.Duration(float64(w.usual) * (ramp(load, calm, busy) + ramp(load, throttled, full)) / float64(cores))
	w.present.Store(int64(follow(w.Get(), want)))
}

// follow lengthens a wait at once and shortens it slowly, since a longer one lowers the load.
func follow(present, want time.Duration) time.Duration { return max(want, present*3/4) }

func ramp(load, from, to float64) float64 { return min(max((load-from)/(to-from), 0), 1) }

// Meter measures how busy the process's cores are. It is for one goroutine.
type Meter struct{ last reading }

// NewMeter starts measuring.
func NewMeter() *Meter { return &Meter{read()} }

// Load returns the busy share of the time since the last call.
func (m *Meter) Load() float64 {
	before := m.last
	m.last = read()
	return m.last.loadSince(before)
}

// reading is the time that has been spent so far.
type reading struct {
	at time.Time
	// own is the process's CPU time. all and idle are those of the cores that it may run on.
	own       time.Duration
	all, idle float64
}

func read() reading {
	r := reading{at: time.Now(), own: threads.CPUTime()}
	r.all, r.idle = coreTicks()
	return r
}

// loadSince is the busy share of the cores, or of the process's own quota if that is higher.
func (r reading) loadSince(before reading) float64 {
	load := float64(r.own-before.own) / float64(r.at.Sub(before.at)) / float64(threads.Most)
	if all := r.all - before.all; all > 0 {
		load = max(load, 1-(r.idle-before.idle)/all)
	}
	return load
}
