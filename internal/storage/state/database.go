package state

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/codec"
)

// markKey holds the last entry whose changes are in a database.
var markKey = []byte("\x00applied")

func (s *State) options() *pebble.Options {
	f := s.folder
	o := tableOptions()
	o.FS, o.Cache, o.FileCache = orderedFS{f.FS}, f.cache, f.files
	o.Logger = logger{f.Log.With("cell", s.name.cell), f.fail}
	o.DisableWAL, o.MemTableSize = true, 16<<10
	o.DisableTableStats = true
	o.MaxManifestFileSize = 256 << 10
	o.L0CompactionThreshold, o.LBaseMaxBytes = 8, 32<<20
	o.Experimental.ReadSamplingMultiplier = -1
	o.Experimental.CompactionScheduler = newGate(s)
	o.EventListener = &pebble.EventListener{
		BackgroundError: s.report,
		// The default ends the process. The read or the compaction that met the
		// damage also fails, and that is where it is handled.
		DataCorruption: func(pebble.DataCorruptionInfo) {},
	}
	return o
}

func (s *State) path() string { return s.folder.path(s.name, "") }

// load opens the database that is in the state's folder, for reading. Opening it
// for writing takes several syncs, which a start would wait for once for each
// copy, so that is left to the first flush.
func (s *State) load() error {
	db, mark, err := s.openToRead(s.path())
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.db, s.mu.readers, s.mu.applied, s.mu.flushed = db, new(sync.WaitGroup), mark, mark
	return nil
}

// SyncLoaded makes durable the databases that are still as a start found them. A
// killed process may have left its last flush in the page cache, so call it before
// dropping the entries that such a flush covers.
func (f *Folder) SyncLoaded() error {
	for id := range f.current {
		if s := f.current[id].Load(); s.use() {
			err := s.syncManifests()
			if s.users.Done(); isDamage(err) {
				s.report(err)
			} else if err != nil {
				return fmt.Errorf("sync the state of cell %d: %w", id, err)
			}
		}
	}
	return nil
}

// syncManifests is enough, since Pebble syncs a table before it lists it. Opening
// for writing does as much.
func (s *State) syncManifests() error {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	if s.database() == nil || s.writable.Load() {
		return nil
	}
	fs := s.folder.FS
	names, err := fs.List(s.path())
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		file, err := fs.Open(fs.PathJoin(s.path(), name))
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if err != nil {
			return err
		}
	}
	return SyncDir(fs, s.path())
}

func (s *State) openToRead(path string) (*pebble.DB, cell.Mark, error) {
	o := s.options()
	o.FS, o.ReadOnly = unlockedFS{o.FS}, true
	db, err := pebble.Open(path, o)
	if err != nil {
		return nil, cell.Mark{}, asDamage(err)
	}
	mark, err := readMark(db)
	if err != nil {
		return nil, cell.Mark{}, errors.Join(asDamage(err), db.Close())
	}
	return db, mark, nil
}

func readMark(r pebble.Reader) (cell.Mark, error) {
	var mark cell.Mark
	value, err := get(r, markKey)
	if err != nil {
		return mark, err
	}
	c := codec.Reader(value)
	if cell.CodeMark(&c, &mark); c.Done() != nil {
		return mark, fmt.Errorf("%w: it has no applied mark", ErrDamaged)
	}
	return mark, nil
}

// openToWrite returns the database ready for writing, and creates it if there is
// none. Reads go on meanwhile, from the one that load opened.
func (s *State) openToWrite() (*pebble.DB, error) {
	old := s.database()
	if s.writable.Load() {
		return old, nil
	}
	o := s.options()
	o.ErrorIfNotExists = old != nil
	db, err := pebble.Open(s.path(), o)
	if err != nil && old != nil {
		return nil, asDamage(err)
	} else if err != nil {
		return nil, err
	}
	s.mu.Lock()
	s.dropSeekerLocked()
	readers := s.mu.readers
	s.mu.db, s.mu.readers = db, nil
	s.mu.Unlock()
	if old != nil {
		readers.Wait()
		err = old.Close()
	}
	s.writable.Store(true)
	return db, err
}

// ingest adds changes, in key order, and their mark to the database, durably and
// as one step.
func (s *State) ingest(mark cell.Mark, level int, fill func(put func(key, value []byte) error) error) error {
	db, err := s.openToWrite()
	if err != nil {
		return err
	}
	w := tableWriter{fs: s.folder.FS, dir: s.path(), options: s.folder.tables.MakeWriterOptions(level, tableFormat)}
	c := codec.Writer(nil)
	cell.CodeMark(&c, &mark)
	if err = w.put(markKey, c.Buffer()); err == nil {
		err = fill(w.put)
	}
	if err = errors.Join(err, w.finish()); err != nil {
		return err
	}
	if err = db.Ingest(context.Background(), w.paths); err != nil {
		return err
	}
	return s.publish()
}

// orderedFS syncs a folder before Pebble puts a marker in it. Pebble creates a new
// manifest and the marker that names it with no sync of the folder between them,
// so a crash could keep the marker alone, and the database would not open.
type orderedFS struct{ vfs.FS }

func (o orderedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(o.PathBase(path), "marker.manifest.") {
		if err := SyncDir(o.FS, o.PathDir(path)); err != nil {
			return nil, err
		}
	}
	return o.FS.Create(path, category)
}

// unlockedFS lets a database be opened for writing while it is still open for
// reading. The store's lock on its whole folder keeps other processes out.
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
