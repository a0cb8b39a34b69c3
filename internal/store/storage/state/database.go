package state

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

func (s *State) options() *pebble.Options {
	f := s.folder
	o := tableOptions()
	o.FS, o.Cache, o.FileCache = unlockedFS{usageFS{orderedFS{bufferingFS{files.ShareDirs(s.fs)}}}}, f.cache, f.files
	o.Logger = logger{f.Log.With("cell", s.name.cell), f.fail}
	o.DisableWAL, o.MemTableSize = true, 16<<10
	o.DisableTableStats = true
	o.MaxManifestFileSize = min(256<<10, f.MemoryBytes/256) // So that small limits have it replaced too.
	o.L0CompactionThreshold, o.LBaseMaxBytes = compactAt, 512<<20
	o.L0StopWritesThreshold = compactAt // Pebble asks for no less. It holds up only memtables, which are not used.
	o.Experimental.ReadSamplingMultiplier = -1
	compactions := newGate(s)
	o.Experimental.CompactionScheduler = compactions
	o.EventListener = &pebble.EventListener{
		BackgroundError: compactions.failed,
		// The default ends the process. The read or the compaction that met the
		// damage also fails, and that is where it is handled.
		DataCorruption: func(info pebble.DataCorruptionInfo) { s.suspects.Store(info.Path, nil) },
	}
	return o
}

func (s *State) path() string { return s.folder.path(s.name, "") }

// load opens the files in the state's folder, for reading. Opening a database
// for writing takes several syncs, which a start would wait for once for each
// copy, so that is left to the first flush. The database must have reached least.
func (s *State) load(least cell.Mark) error {
	if err := s.loadDatabase(least); err != nil {
		return err
	}
	err := s.loadSegments()
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		err, s.mu.db = errors.Join(err, s.mu.db.Close()), nil
	}
	return err
}

func (s *State) loadDatabase(least cell.Mark) (err error) {
	s.place, err = files.Identify(s.fs.Stat(s.path()))
	if err != nil {
		return err
	}
	db, h, err := s.openToRead(s.fs, s.path(), least)
	if err != nil {
		return err
	}
	if h.plain {
		return errors.Join(errPlain, db.Close())
	}
	s.standAt(h)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.db, s.mu.readers = db, new(sync.WaitGroup)
	return nil
}

// standAt takes the state's place in the log from its database's header.
func (s *State) standAt(h *header) {
	s.applying.Lock()
	defer s.applying.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.digests, s.mu.total, s.mu.flushedTotal = h.digests, h.digests.Total(), h.digests.Total()
	s.mu.applied, s.mu.flushed = h.applied, h.applied
	if h.periods != nil {
		s.mu.periods, s.mu.flushedPeriods = h.periods, h.periods
	}
}

// SyncLoaded makes durable the databases that are still as a start found them. A
// killed process may have left its last flush in the page cache, so call it before
// dropping the entries that such a flush covers.
func (f *Folder) SyncLoaded() error {
	for id := range f.current {
		if s := f.current[id].Load(); s.use() {
			err := s.syncLoaded()
			s.users.Done()
			if isFault(err) {
				s.report(err)
			} else if err != nil {
				return fmt.Errorf("sync the state of cell %d: %w", id, err)
			}
		}
	}
	return nil
}

// syncManifestsLocked is enough, since Pebble syncs a table before it lists it. Opening
// for writing does as much. The caller holds s.flushing.
func (s *State) syncManifestsLocked() error {
	if s.database() == nil || s.writable.Load() {
		return nil
	}
	if err := s.eachManifest(vfs.File.Sync); err != nil {
		return err
	}
	return files.SyncDir(s.fs, s.path())
}

// eachManifest passes over those that no marker names. Pebble keeps the last such one, and never reads it.
func (s *State) eachManifest(do func(vfs.File) error) error {
	names, err := s.fs.List(s.path())
	if err != nil {
		return err
	}
	for _, name := range names {
		namesIt := func(marker string) bool {
			return strings.HasPrefix(marker, manifestMarkerPrefix) && strings.HasSuffix(marker, name)
		}
		if !strings.HasPrefix(name, manifestPrefix) || !slices.ContainsFunc(names, namesIt) {
			continue
		}
		file, err := s.fs.Open(s.fs.PathJoin(s.path(), name))
		if err == nil {
			err = errors.Join(do(file), file.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *State) openToRead(disk vfs.FS, path string, least cell.Mark) (*pebble.DB, *header, error) {
	o := s.options()
	o.FS, o.ReadOnly = unlockedFS{usageFS{files.ShareDirs(disk)}}, true
	return s.openExisting(path, o, least)
}

// openExisting opens a database that is known to have reached least. Pebble takes a
// damaged record in a manifest for its end, and would open an older one.
func (s *State) openExisting(path string, o *pebble.Options, least cell.Mark) (db *pebble.DB, h *header, err error) {
	o.ErrorIfNotExists = true
	err = s.reading(func() (err error) {
		db, err = openDatabase(path, o)
		if err != nil {
			return err
		}
		h, err = readHeader(db)
		if err == nil && h.applied.Less(least) {
			return fmt.Errorf("%w: the manifest in %s ends at %v, beneath %v", ErrDamaged, path, h.applied, least)
		}
		return err
	})
	if err != nil && db != nil {
		return nil, nil, errors.Join(err, db.Close())
	}
	return db, h, err
}

// openToWrite returns the database ready for writing, and creates it if there is
// none. Reads go on meanwhile, from the one that load opened.
func (s *State) openToWrite() (*pebble.DB, error) {
	old := s.database()
	if s.writable.Load() {
		return old, nil
	}
	open := s.reopenToWrite
	if old == nil {
		open = s.create
	}
	db, err := open()
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	s.dropSeekerLocked()
	readers := s.mu.readers
	s.mu.db, s.mu.readers = db, nil
	s.mu.Unlock()
	if old != nil {
		signal(s.reopened)
		readers.Wait()
		err = old.Close()
	}
	s.writable.Store(true)
	return db, err
}

func (s *State) create() (db *pebble.DB, err error) {
	// An attempt that met a failed read may have left a part of one.
	if err := errors.Join(s.fs.RemoveAll(s.path()), s.fs.MkdirAll(s.path(), 0o700), files.SyncDir(s.fs, s.folder.Dir)); err != nil {
		return nil, err
	}
	s.place, err = files.Identify(s.fs.Stat(s.path()))
	if err != nil {
		return nil, err
	}
	o := s.options()
	if err := markFormat(s.fs, s.path(), o.FormatMajorVersion); err != nil {
		return nil, err
	}
	return openDatabase(s.path(), o)
}

// markFormat has Pebble create a folder's database in a format. Left to itself it would
// begin with its oldest, and make a file and two syncs for each later one.
func markFormat(fs vfs.FS, path string, format pebble.FormatMajorVersion) error {
	marker, _, err := atomicfs.LocateMarkerInListing(fs, path, "format-version", nil)
	if err != nil {
		return err
	}
	return errors.Join(marker.Move(format.String()), marker.Close())
}

// reopenToWrite checks the manifest first, because opening for writing deletes the
// tables that it does not list.
func (s *State) reopenToWrite() (*pebble.DB, error) {
	if err := s.checkOwnManifest(); err != nil {
		return nil, err
	}
	db, _, err := s.openExisting(s.path(), s.options(), s.Flushed())
	return db, err
}

// ingest adds changes, in key order and in their stored form, to the database together with its
// next header, durably and as one step.
func (s *State) ingest(h *header, t *trail, fill func(put func(key, stored []byte) error) error) error {
	db, err := s.openToWrite()
	if err != nil {
		return err
	}
	w, trailed := s.newTableWriter(flushLevel), codec.Writer(nil)
	t.code(&trailed)
	err = w.put(headerKey, h.encode())
	if err == nil {
		err = w.put(trailKey, trailed.Buffer())
	}
	if err == nil {
		err = fill(w.put)
	}
	if err := errors.Join(err, w.finish()); err != nil {
		w.discard()
		return err
	}
	if err := s.adopt(db, t, w.paths); err != nil {
		return files.Uncertain(err)
	}
	return files.Uncertain(s.publish(h.applied))
}

// adopt moves a delta's tables into the database, and into the history.
func (s *State) adopt(db *pebble.DB, t *trail, paths []string) error {
	if len(t.stamps) > 0 {
		if err := s.remember(t.to(), paths); err != nil {
			s.folder.Log.Warn("could not add to a copy's history", "cell", s.name.cell, "error", err)
		}
	}
	s.rewrites.begun.Add(1)
	defer s.rewrites.ended.Add(1)
	return files.AsDamage(db.Ingest(context.Background(), paths)) // It reads the tables that are there.
}

// orderedFS syncs a folder before Pebble puts a marker in it. Pebble creates a new
// manifest and the marker that names it with no sync of the folder between them,
// so a crash could keep the marker alone, and the database would not open.
type orderedFS struct{ vfs.FS }

func (o orderedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(o.PathBase(path), manifestMarkerPrefix) {
		if err := files.SyncDir(o.FS, o.PathDir(path)); err != nil {
			return nil, err
		}
	}
	return o.FS.Create(path, category)
}

// bufferingFS has the tables of compactions written in large pieces.
type bufferingFS struct{ vfs.FS }

func (b bufferingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := b.FS.Create(path, category)
	if err == nil && strings.HasSuffix(path, tableSuffix) {
		file = files.Buffered(file)
	}
	return file, err
}

// usageFS keeps a failure to measure the disk from Pebble, which would report it as it does a failed
// compaction. Pebble only paces its work by that figure, and goes on with the last one.
type usageFS struct{ vfs.FS }

func (u usageFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := u.FS.GetDiskUsage(path)
	if err != nil {
		return usage, vfs.ErrUnsupported
	}
	return usage, nil
}

// unlockedFS lets a database be opened for writing while it is still open for
// reading, and saves a file. The store's lock on its whole folder keeps other processes out.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// logger adapts Pebble's logging.
type logger struct {
	log  *slog.Logger
	fail func(error)
}

func (l logger) Infof(format string, args ...any) {
	l.log.Debug("pebble", "text", fmt.Sprintf(format, args...))
}

func (l logger) Errorf(format string, args ...any) {
	l.log.Error("pebble", "text", fmt.Sprintf(format, args...))
}

// Fatalf is how Pebble tells of a failed write to its manifest. It must not return.
func (l logger) Fatalf(format string, args ...any) {
	l.fail(fmt.Errorf(format, args...))
	select {} // The process is exiting.
}
