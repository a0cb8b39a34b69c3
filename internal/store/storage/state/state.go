// Package state holds the applied state of each of a store's copies.
//
// A state is a write buffer in memory over a small Pebble database, which has the hot
// tables, and over segments, which have the append-only ones (package segment). Changes go
// only to the buffer. In the background the largest buffers are sorted and flushed: first a
// segment, and then a table with the applied mark, which is ingested as one step. So the
// files are always the state at some entry. Pebble's own log and memtables are
// not used: the store's log already has the entries, and one budget can then
// cover all the copies. A database is created by its state's first flush, so an
// empty copy has no files and nothing that serves a request waits to make them.
//
// Most reads are of a few tables, the resident ones. A state that is being read keeps
// an image of those in memory, so that they do not reach Pebble.
//
// Every row is stored with a checksum, which every read checks. The digests that the log gives are
// flushed with the mark. The hot tables are checked against them at each read (index.go), and all
// tables by audits (audit.go).
//
// Old append-only rows go cold, a period at a time (adopt.go). A read then finds them by a local index (coldread.go).
//
// The tables of the latest flushes are kept, so that a copy that was away can be sent
// only the difference (history.go).
//
// # Layout
//
// The database is in Pebble's format 21 (FormatTableFormatV6). Every value but the trail ends in a
// checksum of 4 bytes. Beside the application's keys it has these:
//
//	\x00header  the last entry's mark, each table's digest, and their total over the segments and the cold rows
//	\x00trail   the last flush: the stamp before its entries, and after each
//	\x01        the latest cut of the backup, and any restore
//	\x01\x01    the least that a force in a restored cluster adds to the epochs in messages' ids
//
// Version 1 has no checksums, and \x00applied for a header.
//
// A snapshot travels as one stream:
//
//	length[4]  version=3 cell position stamp count (name size identity)...  the contents of each file
//
// The files are a database or, if the position is not zero, the tables of each flush since the asker's
// old state. The segments follow. A stamp is a hash of a mark and its digests. The source follows the
// trails back from its own state, and sends a whole database unless it meets the asker's stamp.
package state

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// ErrReplaced means that a state was erased or replaced before it could be read.
var ErrReplaced = errors.New("the state has been replaced")

// State is one generation of a copy's state: erasing or replacing it starts
// another. Apply, Get and Scan are for the one goroutine that uses the copy.
type State struct {
	// What every read needs comes first, here and in mu, so that it shares a line of the processor's cache.
	folder *Folder
	fault  atomic.Pointer[error]
	// trying says that reads are not to wait for the disk, and missed is the first thing that they lacked.
	trying bool
	missed *files.Miss
	// localOnly says that they are not to look in cold history.
	localOnly bool
	// buffered is the size of active, for choosing what to flush.
	buffered atomic.Int64

	name name
	// fs is the folder's, with its failed reads told to noteUnreadable.
	fs vfs.FS
	// place is the database's folder. It is set before db.
	place files.ID
	// users counts the work in the background that needs db to stay open.
	users sync.WaitGroup
	// wantedAt is since when a flush has been asked for, whatever the size. claimed says that a flusher has it.
	wantedAt atomic.Pointer[time.Time]
	claimed  atomic.Bool
	// putOff is set from when the frozen buffer has not fitted on the disk, until it or a larger one has.
	putOff atomic.Pointer[putOffFlush]
	// writable says that db is open for writing, and that nothing else has its files open.
	writable       atomic.Bool
	lastUnreadable atomic.Pointer[error]
	// suspects has, as its keys, the paths of files whose reads or checks have failed.
	suspects sync.Map

	// size is that of all the files, and hotSize that of the database, when they were last measured.
	size, hotSize atomic.Uint64
	// checkedAsOf is the time that its folder had when its names were last found right.
	checkedAsOf atomic.Int64
	// distrusted says that a difference has failed on this state, so no other is tried. segmentsDistrusted
	// says as much of a snapshot that reused its segments.
	distrusted, segmentsDistrusted atomic.Bool
	// doubts counts the audits that were asked for, and have not passed.
	doubts   atomic.Int64
	rewrites rewrites
	// keptAt is when the state was erased, if it is a kept one, and keptThrough its last entry.
	keptAt      time.Time
	keptThrough cell.Mark
	history     struct {
		sync.Mutex
		listed bool
		// tables is in the order of their deltas.
		tables []deltaTable
		bytes  atomic.Int64
	}

	prober files.Prober
	// scanning says that a scan is under way.
	scanning bool

	// reopened signals that the database has been opened for writing.
	reopened chan struct{}
	// digests are as of the applied mark, and cutRank is that of the active buffer's cut. They are guarded by applying.
	digests integrity.Digests
	cutRank int

	// merging is held for a merge, and guards mergedThrough: the flush as of which none was due.
	merging       sync.Mutex
	mergedThrough cell.Position

	// adoption's lock is taken before merging.
	adoption adoption
	fetching fetching
	// keptBytes is the size of the inherited objects in its folder.
	keptBytes atomic.Int64
	// indexUnused says that the index of the segments covers only some that have gone cold.
	indexUnused atomic.Bool

	// Locks are taken in this order. Each of these is held for the whole of its work.
	auditing, flushing, compacting, applying sync.Mutex
	marker                                   struct {
		sync.Mutex
		// live says that the marker file exists, and never that it must not.
		live, never bool
	}
	mu struct {
		sync.Mutex
		// active lies over frozen, which is being flushed, and that over db.
		// frozen ends at frozenAt, and outlasts a flush that fails.
		active, frozen *buffer
		// segments lies beside db, and is replaced only by one who holds flushing.
		segments *segment.Set
		// These are as of applied and of flushed.
		periods, flushedPeriods *periods
		// image, if it is loaded, stands in for db's resident keys. imageBytes is the room that it took when last seen, or tried.
		image      *image
		imageBytes int64
		// index has the hot tables that are loaded, which lately took indexBytes. They
		// were last tried at indexedAt, for the demand indexedFor.
		index      *checksumIndex
		indexBytes int64
		indexedAt  time.Time
		indexedFor Demand
		frozenAt   *header
		db         *pebble.DB
		// readers counts the reads of db while it is read-only, and so to be replaced.
		readers *sync.WaitGroup
		// seeker is an iterator that no read is using. Opening one costs more
		// than a lookup, and db's contents change only with a flush. seekers
		// counts the times that they have been dropped.
		seeker  *pebble.Iterator
		seekers uint64
		// lastKeys are loaded with the index, and changed only by one who holds flushing.
		lastKeys         lastKeys
		applied, flushed cell.Mark
		// These are the totals of the digests, as of applied and of flushed.
		total, flushedTotal uint64
		// ingested says that db has been written since it was opened. Before
		// that, Pebble's checkpoint of it has an empty manifest.
		ingested bool
		retired  bool
	}
}

// Applied is the last entry whose changes are in the state.
func (s *State) Applied() cell.Mark {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.applied
}

// Flushed is the last entry that no crash can undo, once Folder.SyncLoaded has run.
func (s *State) Flushed() cell.Mark {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.flushed
}

// FlushSoon asks for whatever has been applied to be flushed.
func (s *State) FlushSoon() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.active != nil || s.mu.frozen != nil {
		s.wantFlush()
	}
}

// FlushNow is like FlushSoon, for a flush that a failover waits for. That counts as long overdue, and so goes first, with no rest.
func (s *State) FlushNow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.active != nil || s.mu.frozen != nil {
		s.wantedAt.Store(new(time.Time))
		s.folder.wakeFlusher()
	}
}

// use keeps the database open until users.Done, unless the state is retired.
func (s *State) use() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.mu.retired {
		s.users.Add(1)
	}
	return !s.mu.retired
}

func (s *State) database() *pebble.DB {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.db
}

// hasFlushed reports whether there are files to check. The first flush makes the database before it gives that a header.
func (s *State) hasFlushed() bool { return s.Flushed() != cell.Mark{} }
