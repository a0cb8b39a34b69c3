package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/internal/sys/threads"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// These shares of the memory are for write buffers, for images and their indexes, and for the cache.
	// Open databases have the rest, and filters whatever those and the images leave.
	bufferShare, imageShare, cacheShare = 4, 2, 8
	// These are for cold history: its blocks, the rows that were fetched from them, and the filters of its indexes.
	coldBlockShare, coldRowShare, coldFilterShare = 32, 64, 32
	minColdRowBytes                               = 8 << 20
	// databaseBytes is what an open database takes however small it is, mostly in Pebble's buffers for logs.
	databaseBytes = 200 << 10

	// Tables get half of Config.CachedFiles, up to maxOpenTables, and segments the rest.
	maxOpenTables, defaultCachedFiles = 4096, 8192
	// FixedFiles is the most that the states keep open besides. Each cell has a current and a kept one,
	// and each of those a folder, a manifest, an unused log and an index.
	FixedFiles = 2 * 4 * cell.Count
	// openers is how many databases are opened or flushed at once. They mostly wait for the disk.
	openers = 16
	// Work that is not urgent is followed by a rest of restFactor times its length.
	restFactor = 7
)

// Config says where the states are and whom they tell of trouble.
type Config struct {
	FS  vfs.FS
	Dir string
	Log *slog.Logger
	// MemoryBytes covers the databases and their cache, the write buffers, the indexes, the images and the filters.
	MemoryBytes int64
	// CachedFiles is how many tables and segments are kept open. Snapshots on their way keep half as many more. Zero is the default.
	CachedFiles int
	kv.AccessHints
	Schema  kv.Schema
	History HistoryConfig
	// Slowdown, if set, multiplies the rests of audits, and of flushes that can wait, and the time that merges take.
	Slowdown func() time.Duration
	// LogOverrun, if set, reports whether the log has outgrown its limit. No flush can wait then.
	LogOverrun func() bool
	// FanIn is the fewest segments that are merged into one. Zero is the default.
	FanIn int
	// Migrating is called before any state of version 1 is rewritten. Closing Interrupt ends that work early.
	Migrating func() error
	Interrupt <-chan struct{}
	// BadSectors has Open treat a state that cannot be read like a damaged one.
	BadSectors bool
	// Failed tells of a failed write, and Damaged of a fault found in the
	// background. Neither may wait.
	Failed  func(error)
	Damaged func(cell.ID, error)
}

// Folder is the states of all of a store's copies, and what they share. It is
// safe for concurrent use, but one cell's Erase and Install are for the goroutine
// that uses that copy.
type Folder struct {
	Config
	current [cell.Count]atomic.Pointer[State]
	// kept has each cell's erased state, if any. keeping is held to flush one.
	kept    [cell.Count]atomic.Pointer[State]
	keeping sync.Mutex
	// partials has when each cell's partial folder was last added to, if it has one.
	partials [cell.Count]atomic.Pointer[time.Time]
	// expected is what the snapshots on their way have still to write. reclaim says
	// that one would fit if all that is reclaimable were gone.
	expected atomic.Int64
	reclaim  atomic.Bool
	// refusedAt is when one last would not.
	refusedAt atomic.Pointer[time.Time]
	// unsynced bounds the files that they keep open for a later sync.
	unsynced *semaphore.Weighted
	// claimed is the most that the flushes and compactions under way will write, and claimedSpare the merges, indexes and repairs.
	claimed, claimedSpare atomic.Int64
	// readFailed says that some read has failed since the disk was last probed, and unreadable that the probe failed too.
	readFailed, unreadable atomic.Bool
	// missedAt is when a copy's own read last needed the disk, unless that is long ago.
	missedAt atomic.Pointer[time.Time]
	// generation is the highest in any name.
	generation atomic.Uint64
	place      files.ID

	cache        *pebble.Cache
	segmentCache *segment.Cache
	segmentFiles *files.Pool
	coldBlocks   *cold.Cache
	coldRows     *pieceCache
	files        *pebble.FileCache
	tables       *pebble.Options
	compactions  chan struct{}

	budget   int64
	buffered atomic.Int64
	flushes  atomic.Uint64
	wake     chan struct{}
	// extraFlushers counts those that AddFlusher has started.
	extraFlushers atomic.Int32

	// remerge, reindex and readopt wake the work on segments.
	remerge, reindex, readopt    chan struct{}
	merges, indexBuilds, watches atomic.Uint64

	// hot is the result of hotTables.
	hot     []byte
	demands [cell.Count]atomic.Uint32
	replan  chan struct{}

	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	asides struct {
		sync.Mutex
		of map[cell.ID]name
	}
	// asideThrough has the last entry of each of those, if that is known.
	asideThrough [cell.Count]atomic.Pointer[cell.Mark]
}

func newFolder(cfg Config) *Folder {
	procs, cached := threads.Most, cmp.Or(cfg.CachedFiles, defaultCachedFiles)
	tables := min(cached/2, maxOpenTables)
	f := &Folder{
		Config:      cfg,
		cache:       pebble.NewCache(cfg.MemoryBytes / cacheShare),
		files:       pebble.NewFileCache(min(procs, 4), tables),
		tables:      tableOptions(),
		unsynced:    semaphore.NewWeighted(int64(cached / 2)),
		compactions: make(chan struct{}, min((procs+1)/2, maxCompactions)),
		budget:      cfg.MemoryBytes / bufferShare,
		wake:        make(chan struct{}, flushers),
		remerge:     make(chan struct{}, 1),
		reindex:     make(chan struct{}, 1),
		readopt:     make(chan struct{}, adopters),
		coldBlocks:  cold.NewCache(int(cfg.MemoryBytes / coldBlockShare)),
		coldRows:    newPieceCache(max(cfg.MemoryBytes/coldRowShare, minColdRowBytes)),
		replan:      make(chan struct{}, 1),
	}
	f.tables.EnsureDefaults()
	f.hot = f.hotTables()
	f.segmentCache, f.segmentFiles = segment.NewCache(f.cache), files.NewPool(cached-tables)
	f.FanIn = cmp.Or(f.FanIn, segment.DefaultFanIn)
	f.asides.of = make(map[cell.ID]name)
	f.ctx, f.stop = context.WithCancel(context.Background())
	return f
}

// Open opens the states in an existing folder, and first migrates those of version 1. One that is
// damaged is kept with a fault (unopened.go). A read that fails is files.ErrUnreadable.
func Open(cfg Config) (*Folder, error) {
	f := newFolder(cfg)
	if err := f.reopenAll(); err != nil {
		f.Close()
		return nil, err
	}
	for range flushers {
		f.workers.Go(f.runFlusher)
	}
	for range mergers {
		f.workers.Go(f.runMerger)
	}
	for range adopters {
		f.workers.Go(f.runAdopter)
	}
	for range fetchers {
		f.workers.Go(f.runFetcher)
	}
	f.workers.Go(f.runIndexer)
	f.workers.Go(f.runScrubber)
	f.workers.Go(f.runLoader)
	f.workers.Go(f.runAuditor)
	f.workers.Go(f.retryWrong)
	return f, nil
}

func (f *Folder) reopenAll() error {
	live, kept, err := f.tidy()
	if err == nil {
		f.place, err = files.Identify(f.FS.Stat(f.Dir))
		err = files.Unreadable(err)
	}
	for id := range f.current {
		f.current[id].Store(f.newState(cell.ID(id)))
	}
	var plain [cell.Count]name
	var opening errgroup.Group
	opening.SetLimit(openers)
	for _, n := range live {
		opening.Go(func() error {
			err := f.reopen(n)
			if errors.Is(err, errPlain) {
				plain[n.cell] = n
				return nil
			}
			return f.keepIfUnopened(n, err)
		})
	}
	for id, n := range kept {
		if n != live[id] {
			opening.Go(func() error { f.reopenKept(n); return nil })
		}
	}
	for _, n := range f.asides.of {
		opening.Go(func() error { f.recallAside(n); return nil })
	}
	if err := errors.Join(err, opening.Wait()); err != nil {
		return err
	}
	return f.migrate(slices.DeleteFunc(plain[:], func(n name) bool { return n == name{} }))
}

// liveState returns a state that has a live marker and is not open, and a mark that its database has reached.
func (f *Folder) liveState(n name) (*State, cell.Mark, error) {
	s := f.stateNamed(n)
	s.marker.live = true
	least, err := s.readLowMark(s.fs)
	if err == nil {
		// A manifest is the one file that is relied on before its sync has returned.
		err = s.eachManifest(files.DropCache)
	}
	return s, least, err
}

func (f *Folder) reopen(n name) error {
	s, least, err := f.liveState(n)
	if err == nil {
		err = s.recallWrong()
	}
	if err == nil {
		err = s.load(least)
	}
	if err == nil {
		f.current[n.cell].Store(s)
	}
	return err
}

func (f *Folder) newName(id cell.ID) name { return name{id, f.generation.Add(1)} }

func (f *Folder) newState(id cell.ID) *State { return f.stateNamed(f.newName(id)) }

func (f *Folder) stateNamed(n name) *State {
	s := &State{folder: f, name: n, reopened: make(chan struct{}, 1)}
	s.fs = s.prober.Wrap(files.WatchReads(f.FS, s.noteUnreadable))
	s.mu.segments = s.segmentDir().Empty(f.Schema)
	s.mu.periods, s.mu.flushedPeriods = noPeriods, noPeriods
	return s
}

// CheckPlace returns files.ErrDisplaced if a restart would not find the folder.
func (f *Folder) CheckPlace() error { return files.CheckPlace(f.FS, f.Dir, f.place) }

func (f *Folder) fail(err error) {
	f.stop()
	f.Failed(err)
}

// rest waits for a time, a signal or Close.
func (f *Folder) rest(d time.Duration, signal <-chan struct{}) {
	select {
	case <-time.After(d):
	case <-signal:
	case <-f.ctx.Done():
	}
}

// giveWay lengthens a rest while callers need the machine.
func (f *Folder) giveWay(rest time.Duration) time.Duration {
	if f.Slowdown == nil {
		return rest
	}
	return rest * f.Slowdown()
}

// Current returns a cell's state.
func (f *Folder) Current(id cell.ID) *State { return f.current[id].Load() }

// Erase durably empties a cell's state. If aside is true its files are kept, in
// place of any that were set aside for that cell before. Otherwise it stays
// for a time, as a base for a difference.
func (f *Folder) Erase(id cell.ID, aside bool) error {
	old := f.current[id].Swap(f.newState(id))
	var err error
	keep := !aside && old.Sound() && old.point() != Point{} && !f.Room().short()
	if keep {
		err = f.keep(old)
	} else {
		err = old.withdraw(aside)
	}
	switch {
	case err != nil:
		old.retire(keepFiles)
		return fmt.Errorf("erase the state of cell %d: %w", id, err)
	case aside:
		if applied := old.Applied(); applied != (cell.Mark{}) {
			f.asideThrough[id].Store(&applied)
		}
		old.retire(setAside)
		f.dropKept(f.kept[id].Load()) // It may be wrong in the same way.
	case !keep:
		old.retire(deleteFiles)
	}
	return nil
}

// fate is what becomes of a retired state's files.
type fate int

const (
	keepFiles fate = iota
	deleteFiles
	setAside
)

// retire closes the state in the background, once nothing uses it.
func (s *State) retire(its fate) {
	s.mu.Lock()
	s.mu.retired = true
	s.mu.Unlock()
	s.folder.workers.Go(func() {
		s.users.Wait()
		if err := s.release(its); err != nil {
			s.folder.Log.Warn("could not release a state", "path", s.path(), "error", err)
		}
	})
}

func (s *State) release(its fate) error {
	f := s.folder
	if its == setAside && s.buffered.Load() > 0 {
		_ = s.flush() // If it is damaged, what was flushed before is all there is.
	}
	s.mu.Lock()
	s.dropSeekerLocked()
	for _, b := range []*buffer{s.mu.active, s.mu.frozen} {
		if b != nil {
			f.buffered.Add(-b.bytes)
		}
	}
	db := s.mu.db
	s.mu.segments.Release()
	s.mu.Unlock()

	var err error
	if db != nil {
		err = db.Close()
	}
	if its != keepFiles && !s.Sound() {
		err = errors.Join(err, f.FS.RemoveAll(f.path(s.name, wrongSuffix)))
	}
	switch {
	case its == setAside && (db != nil || s.IsUnopened()):
		return errors.Join(err, f.mark(s.name, asideSuffix), f.keepAside(s.name, s.Flushed()))
	case its != keepFiles:
		return errors.Join(err, s.remove())
	}
	return err
}

// Stats is a folder's metrics.
type Stats struct {
	// BufferedBytes is in memory only, TableBytes on disk and the others in both.
	BufferedBytes, TableBytes, CacheBytes, ImageBytes uint64
	// These count from Open.
	Flushes, Merges, IndexBuilds, CacheHits, CacheMisses uint64
	// Segments counts those of all current states.
	Segments uint64
}

// Stats returns the folder's metrics.
func (f *Folder) Stats() Stats {
	cache := f.cache.Metrics()
	stats := Stats{
		BufferedBytes: uint64(max(0, f.buffered.Load())),
		CacheBytes:    uint64(cache.Size),
		Flushes:       f.flushes.Load(),
		Merges:        f.merges.Load(),
		IndexBuilds:   f.indexBuilds.Load(),
		CacheHits:     uint64(cache.Hits),
		CacheMisses:   uint64(cache.Misses),
	}
	for id := range f.current {
		s := f.current[id].Load()
		stats.TableBytes += s.tableBytes()
		_, filterBytes := s.segments().FilterBytes()
		stats.ImageBytes += uint64(s.loadedBytes() + filterBytes)
		stats.Segments += uint64(len(s.segments().Segments()))
	}
	return stats
}

func (s *State) tableBytes() uint64 { return s.hotBytes() + uint64(s.segments().Size()) }

func (s *State) hotBytes() (total uint64) {
	for _, t := range s.listTables() {
		total += t.Size
	}
	return total
}

func (s *State) measure() {
	hot := s.hotBytes()
	s.hotSize.Store(hot)
	s.size.Store(hot + uint64(s.segments().Size()+s.keptBytes.Load()))
}

func (s *State) listTables() []pebble.SSTableInfo { return slices.Concat(s.listLevels()...) }

func (s *State) listLevels() (levels [][]pebble.SSTableInfo) {
	if !s.use() {
		return nil
	}
	defer s.users.Done()
	s.mu.Lock()
	defer s.mu.Unlock()
	if db := s.mu.db; db != nil {
		levels, _ = db.SSTables() // Without options it reads no file.
	}
	return levels
}

// Close waits for the work in the background. What is only in buffers is dropped.
func (f *Folder) Close() {
	f.stop()
	for id := range f.current {
		if s := f.current[id].Load(); s != nil {
			s.retire(keepFiles)
		}
		if s := f.kept[id].Swap(nil); s != nil {
			s.retire(keepFiles)
		}
	}
	f.workers.Wait()
	f.files.Unref()
	f.segmentCache.Close()
	f.cache.Unref()
}
