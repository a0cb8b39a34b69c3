// Package storage keeps a store's copies on disk. It implements replica.Disk.
//
// All copies share one write-ahead log (package wal), so one sync serves every
// cell. It holds their records and entries, and is the only thing that a write
// waits for. Each copy has a state of its own (package state), which reaches the
// disk later and in bulk; an entry stays in the log until it has.
//
// # The folder
//
// docs/formats.md lists what an operator meets. The log's frames are laid out in wal/format.go, and
// its records in op.go. The small files are these, with sizes in bytes and otherwise as in package codec:
//
//	state/007-12.live  empty, or generation[8] epoch[8] position[8] crc32[4]: a mark that the database must reach
//	reservation        crc32[4] history epoch, and a zero byte until a leader has vouched for the disk
//	doubts-007         crc32[4] version[1] key: what was disputed, until its table has passed an audit
//	verified/007       what verify has read, in JSON, and its SHA-256
//	scrub              cell[1] table[8]: the scrubber's place
//	traces             crc32[4] cell.Set: the cells whose entries the log's files may hold
//	ballast            empty, with blocks allotted that a full disk gets back
//	probe              written and read back, after a read has failed
//	lost/007-9.aside   in JSON, after their CRC-32, the writes that the forced plan of epoch 9 gave up
//
// A damaged reservation or doubt counts as none. A database with no file beside it that names its
// purpose is a snapshot in transit or a leftover, and is removed at a start.
//
// A release that changes a format adds its data to the tests, and never rewrites what is there:
//
//	go test ./internal/store/storage -run Opens -keep-data testdata/RELEASE
//	go test ./internal/store/storage -run OpensFormat -write-fixture testdata/v2
//	CELLGATE_LONG=1 go test ./internal/tools/lab -run KeepData -keep-data testdata/data-RELEASE.zip
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/store/storage/wal"
	"github.com/ferrowise/cellgate/kv"
)

const (
	defaultMemoryBytes = 1536 << 20
	defaultLogBytes    = 1 << 30
	defaultLogAge      = 5 * time.Minute
	// The log's size limit is split into this many segments.
	segmentsInLog = 64
	// The disk is measured at least checksInReserve times while the log writes as much as its reserve.
	checksInReserve = 32
)

// Options configures an Engine. Every field may be left zero. The callbacks run
// on the engine's goroutines, and must not wait for anything that uses a Copy.
type Options struct {
	Log *slog.Logger
	// FS is the file system, or nil for the real one.
	FS vfs.FS
	// Slowdown, if set, returns how many times longer than usual audits, and flushes that can wait, are to rest. Merges take that much longer.
	Slowdown func() time.Duration
	// ShortOfCores, if set, reports whether the store's work is waiting on a full machine.
	ShortOfCores func() bool
	// Synced says that every write through a ticket is durable. Tickets are
	// numbered across all copies.
	Synced func(replica.Ticket)
	// Failed says, once, that a write or a sync failed, or that the files are no
	// longer in their place. The process must exit.
	Failed func(error)
	// Damaged tells of damage to a copy, or of ErrUnreadable, met in the background.
	Damaged func(cell.ID, error)
	// Mended tells of a fault of the disk that has cost no copy.
	Mended func(error)
	// Banned, if set, reports whether a cell's region forbids this site. Once such a copy is erased, so is every trace of it.
	Banned func(cell.ID) bool
	// Forgetful says that the log is empty or damaged, and so may lack records that it once had. Open
	// calls it before any sign of that is dropped, and fails if it does.
	Forgetful func(damaged bool) error
	// BadSectors says that Open has failed to read for some time. If the disk reads back what it writes,
	// Open then goes on without what it cannot read.
	BadSectors bool
	// MemoryBytes is shared by the block cache, the write buffers and the
	// resident keys. The default is 1.5 GiB, taken only as it is needed.
	MemoryBytes int64
	// CachedFiles is how many tables and segments are kept open, on top of FixedFiles. The default is 8,192.
	CachedFiles int
	// AccessHints says what to keep in memory for the states that are expected to be read.
	AccessHints kv.AccessHints
	// Schema says which tables are not hot.
	Schema kv.Schema
	// History says where cold rows are.
	History state.HistoryConfig
	// FanIn is the fewest segments that are merged into one. Tests set it beneath the default of 16.
	FanIn int
	// Closing Interrupt makes Open give up a migration. The next one goes on with it. It also fails a write that waits for room.
	Interrupt <-chan struct{}
	// Entries may be trimmed once they are LogAge old (default 5 minutes), or
	// the log is above LogBytes (default 1 GiB).
	LogAge   time.Duration
	LogBytes int64
}

func (o Options) withDefaults() Options {
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.MemoryBytes = cmp.Or(o.MemoryBytes, defaultMemoryBytes)
	o.LogAge = cmp.Or(o.LogAge, defaultLogAge)
	o.LogBytes = cmp.Or(o.LogBytes, defaultLogBytes)
	if o.Synced == nil {
		o.Synced = func(replica.Ticket) {}
	}
	if o.Forgetful == nil {
		o.Forgetful = func(bool) error { return nil }
	}
	if o.Failed == nil {
		o.Failed = func(err error) { panic(err) }
	}
	if o.Mended == nil {
		o.Mended = func(error) {}
	}
	if o.Damaged == nil {
		o.Damaged = func(cell.ID, error) {}
	}
	return o
}

// FixedFiles is the most files that an engine keeps open whatever it caches, if its log is limited to logBytes.
func FixedFiles(logBytes int64) int { return state.FixedFiles + logFiles(logBytes) }

// logFiles is enough to keep open all the segments of a log that is at nearly twice its limit.
func logFiles(logBytes int64) int {
	return 2 * int(max(logBytes, defaultLogBytes)/(defaultLogBytes/segmentsInLog))
}

// Engine is one store's disk. It is safe for concurrent use.
type Engine struct {
	opts   Options
	dir    string
	opened time.Time
	log    *wal.Log
	states *state.Folder
	copies [cell.Count]Copy

	room      atomic.Pointer[state.Room]
	failed    sync.Once
	stop      context.CancelFunc
	collector sync.WaitGroup
	// checkRoomAt is how much the log may have written before room is measured again. It is zero until the states are open.
	checkRoomAt atomic.Uint64
	// flushesLate says that flusherShare was above zero at the last sync.
	flushesLate atomic.Bool
	// outrunSince is when the room last became Outrun, unless that is over.
	outrunSince atomic.Pointer[time.Time]
	// moveAt is how much the log must have written before the log collector moves
	// entries again.
	moveAt uint64
	// statesSynced says that the log collector has made durable the states that Open found, and statesSyncDue that a copy waits for that.
	statesSynced, statesSyncDue atomic.Bool
	// logWasDamaged says that Open found it so.
	logWasDamaged bool
	traces        traces
	lastRoom      lastRoom
}

// Open opens or creates the data in dir, which the caller has locked. Damage is
// no error: what is damaged is logged and kept out of use, and the store starts with
// the rest. After ErrUnreadable nothing has been given up for it.
func Open(dir string, opts Options) (*Engine, error) {
	e := &Engine{opts: opts.withDefaults(), dir: dir, opened: time.Now()}
	e.opts.FS = files.Patient(e.opts.FS, isVital, e.AwaitRoom)
	e.opts.BadSectors = opts.BadSectors && state.Probe(e.opts.FS, dir) == nil
	for id := range e.copies {
		e.copies[id].engine, e.copies[id].id = e, cell.ID(id)
		if err := e.copies[id].loadDoubts(); err != nil {
			return nil, fmt.Errorf("read %s: %w", e.copies[id].doubtsPath(), err)
		}
	}
	r := &recovery{Engine: e}
	if err := r.openLog(); err != nil {
		return nil, fmt.Errorf("open the log in %s: %w", dir, err)
	}
	if err := e.openStates(); err != nil {
		return nil, fmt.Errorf("open the states in %s: %w", dir, errors.Join(err, e.log.Close()))
	}
	if err := r.joinStates(); err != nil {
		e.states.Close()
		return nil, fmt.Errorf("recover from damage in %s: %w", dir, errors.Join(err, e.log.Close()))
	}
	e.checkRoom()
	e.loadTraces()
	var ctx context.Context
	ctx, e.stop = context.WithCancel(context.Background())
	e.collector.Go(func() { e.collectLog(ctx) })
	e.collector.Go(func() { e.scrub(ctx) })
	return e, nil
}

// Copy returns a cell's disk, and what it holds. No crash can lose that if the copy
// has not been used since Open. A cell with no data costs nothing.
func (e *Engine) Copy(id cell.ID) (*Copy, replica.Saved) {
	c := &e.copies[id]
	c.mu.Lock()
	defer c.mu.Unlock()
	return c, replica.Saved{Record: c.record, Log: c.index.span.Clone(), Applied: c.state().Flushed(), Doubts: c.doubts, Unsound: c.state().IsUnopened()}
}

// States gives access to the copies' states from any goroutine, for views and
// snapshots.
func (e *Engine) States() *state.Folder { return e.states }

// Submit starts to make the copies' writes durable. Until then they gather, to
// share one sync. It reports whether any were new.
func (e *Engine) Submit() bool { return e.log.Submit() }

// Stall is the age of the oldest write that is not yet durable.
func (e *Engine) Stall() time.Duration { return e.log.Stall() }

// Full reports whether the disk has too little room for more copies, or is too slow for those that it has.
func (e *Engine) Full() bool {
	r := e.Room()
	return r.Free < r.Reserve() || r.Refusing || r.Unflushed || r.Outrun
}

// Room returns the disk's space, as of a moment ago.
func (e *Engine) Room() state.Room { return *e.room.Load() }

func (e *Engine) checkRoom() {
	r := e.states.Room()
	if e.lastRoom.starved() {
		r.Free = 0
	}
	lasted, outrun := e.outrunFor()
	r.Outrun, r.Unflushed = outrun, r.Unflushed || lasted >= hopelessAfter
	e.checkRoomAt.Store(e.log.Written() + r.Reserve()/checksInReserve)
	switch old := e.room.Swap(&r); {
	case r.RefusesWrites() == (old != nil && old.RefusesWrites()):
	case r.Outrun:
		e.opts.Log.Error("the disk is too slow to keep the log within --log-mib, so this store's cells take no writes until flushes have caught up")
	case r.Exhausted():
		e.opts.Log.Error("the disk is out of space or inodes, so this store's cells take no writes until it has room or they have moved", "free_mib", r.Free>>20)
	default:
		e.opts.Log.Info("the disk has room for writes again")
	}
}

// onSynced also looks whether flushes are late, and measures the disk if the log has grown by much.
// A burst could use up the log's slack, or the reserve, between two of the collector's rounds.
func (e *Engine) onSynced(ticket uint64) {
	e.opts.Synced(replica.Ticket(ticket))
	at := e.checkRoomAt.Load()
	if at == 0 {
		return
	}
	e.flushesLate.Store(e.logIsOverLimit() && e.flusherShare() > 0)
	if e.log.Written() >= at || e.flushesLate.Load() && !e.Room().Outrun && e.isOutrun() {
		e.checkRoom()
	}
}

// Stats is an engine's metrics.
type Stats struct {
	// LogBytes is the log's size now. The other two count from Open.
	LogBytes, LogWrittenBytes, Syncs uint64
	state.Stats
}

// Stats returns the engine's metrics.
func (e *Engine) Stats() Stats {
	s := Stats{Stats: e.states.Stats()}
	s.LogBytes, s.LogWrittenBytes, s.Syncs = e.log.Stats()
	return s
}

// Flush makes all that has been applied durable, so that the next process has
// nothing to apply again. Failures go to Options.Failed and Options.Damaged.
func (e *Engine) Flush() { e.states.Flush() }

// Close syncs the log and releases everything. The copies must be idle, and every
// view and snapshot closed. It does not flush states: the log has their entries.
func (e *Engine) Close() error {
	e.stop()
	e.collector.Wait()
	e.states.Close()
	return e.log.Close()
}

func (e *Engine) fail(err error) { e.failed.Do(func() { e.opts.Failed(err) }) }
