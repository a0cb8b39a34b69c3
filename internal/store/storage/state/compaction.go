package state

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// maxCompactions bounds the compactions of all copies together. Left alone, each
// of 150 databases would start its own, and on a small machine they would take
// the processor from requests.
const maxCompactions = 4

const (
	// compactAt is the number of flushed tables by which a compaction is overdue.
	compactAt = 16
	// gatePoll is how often a compaction that is due looks whether its state can be written.
	gatePoll = 100 * time.Millisecond
)

// compactIfOverdue has a state that is only open for reading flushed, which opens it for writing.
// One that takes no changes would otherwise keep the tables that it was started or installed with.
func (s *State) compactIfOverdue() {
	if levels := s.listLevels(); !s.writable.Load() && len(levels) > 0 && len(levels[flushLevel]) >= compactAt {
		s.wantFlush()
	}
}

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
	// failure is the error of the compaction that is ending, if any.
	failure atomic.Pointer[error]
	// noRoomAt is when one last found the disk full.
	noRoomAt atomic.Pointer[time.Time]
}

func newGate(s *State) *gate {
	return &gate{state: s, asked: make(chan struct{}, 1), ended: make(chan struct{}, 1), closed: make(chan struct{})}
}

// run never drops a request: Pebble asks once, and then waits for Schedule for ever.
func (g *gate) run(db pebble.DBForCompaction) {
	slots := g.state.folder.compactions
	var retry <-chan time.Time
	for {
		select {
		case <-g.asked:
		case <-retry:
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
		retry = nil
		if !g.state.writable.Load() || !g.state.Sound() {
			retry = time.After(gatePoll)
		} else if err := g.compactInRoom(db); err != nil {
			retry = time.After(roomRetry)
		}
		g.state.compacting.Unlock()
		<-slots
		if err := g.failure.Swap(nil); err != nil {
			g.state.reportBetweenFlushes(*err)
		}
	}
}

// compactInRoom returns ErrNoRoom unless there is room to write the whole database again.
func (g *gate) compactInRoom(db pebble.DBForCompaction) error {
	if at := g.noRoomAt.Load(); at != nil && time.Since(*at) < roomRetry {
		return ErrNoRoom
	}
	return g.state.folder.withRoom(int64(g.state.hotSize.Load()), func() error {
		g.compact(db)
		return nil
	})
}

// compact runs the compaction that is due, if one still is.
func (g *gate) compact(db pebble.DBForCompaction) {
	g.state.rewrites.begun.Add(1)
	defer g.state.rewrites.ended.Add(1)
	if db.Schedule(g) {
		<-g.ended
		g.ask()
	}
}

// failed takes the error of a compaction, with the database locked. Pebble has four other sources of background
// errors, and none arises here: nothing is put in its memtables, its tables' statistics and its validation
// of ingested tables are off, and usageFS hides failures to measure the disk.
func (g *gate) failed(err error) {
	err = files.AsDamage(err)
	switch {
	case awaitsRoom(err):
		g.noRoomAt.Store(new(time.Now()))
	case isPassing(err):
		g.failure.Store(&err)
	default:
		g.state.report(err)
	}
}

func (g *gate) ask() { signal(g.asked) }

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
