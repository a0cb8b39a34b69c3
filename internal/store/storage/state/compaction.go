package state

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// maxCompactions bounds the compactions of all copies together. Left alone, each
// of 150 databases would start its own, and on a small machine they would take
// the processor from requests.
const maxCompactions = 4

// openDatabase is pebble.Open, which leaves its scheduler running when it fails.
func openDatabase(path string, o *pebble.Options) (*pebble.DB, error) {
	db, err := pebble.Open(path, o)
	if err != nil {
		o.Experimental.CompactionScheduler.Unregister()
	}
	return db, err
}

// gate is one database's pebble.CompactionScheduler. It runs one compaction at a
// time, each in its turn for one of the folder's slots.
type gate struct {
	state *State
	// Each of these holds at most one signal.
	asked, ended chan struct{}
	closed       chan struct{}
	closing      sync.Once
	running      sync.WaitGroup
}

func newGate(s *State) *gate {
	return &gate{state: s, asked: make(chan struct{}, 1), ended: make(chan struct{}, 1), closed: make(chan struct{})}
}

func (g *gate) run(db pebble.DBForCompaction) {
	slots := g.state.folder.compactions
	for {
		select {
		case <-g.asked:
		case <-g.closed:
			return
		}
		select {
		case slots <- struct{}{}:
		case <-g.closed:
			return
		}
		// A damaged database would fail the same compaction for ever.
		g.state.compacting.Lock()
		if g.state.writable.Load() && g.state.Sound() && db.Schedule(g) {
			<-g.ended
			g.ask()
		}
		g.state.compacting.Unlock()
		<-slots
	}
}

func (g *gate) ask() {
	select {
	case g.asked <- struct{}{}:
	default:
	}
}

func (g *gate) Register(_ int, db pebble.DBForCompaction) { g.running.Go(func() { g.run(db) }) }

func (g *gate) Unregister() {
	g.closing.Do(func() { close(g.closed) })
	g.running.Wait()
}

// TrySchedule is called with the database locked, so the answer comes later.
func (g *gate) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	g.ask()
	return false, nil
}

func (g *gate) Done() { g.ended <- struct{}{} }

func (*gate) UpdateGetAllowedWithoutPermission()                {}
func (*gate) Started()                                          {}
func (*gate) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*gate) CumulativeStats(pebble.CompactionGrantHandleStats) {}
