package state

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/codec"
)

const (
	// tableBytes is the same on every level, and small: a table has one filter
	// block, which a lookup must read whole if it has left the cache.
	tableBytes       = 8 << 20
	filterBitsPerKey = 10
	flushLevel       = 0
	bottomLevel      = 6
	// tableFormat goes with the FormatMajorVersion in options.
	tableFormat = sstable.TableFormatPebblev6
)

// markKey holds the last entry whose changes are in a database.
var markKey = []byte("\x00applied")

// ErrDamaged means that files are not as they were written.
var ErrDamaged = errors.New("the state is damaged")

// isDamage tells bad or missing data, which a good copy can replace, from a
// failed write or a lack of resources, which it cannot.
func isDamage(err error) bool {
	if path, ok := errors.AsType[*fs.PathError](err); ok && path.Op == "read" && errors.Is(err, syscall.EIO) {
		return true
	}
	return errors.Is(err, ErrDamaged) || pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist)
}

// asDamage classes an error from reading files. Pebble does not mark every
// failure to parse as corruption, so all are, but for the system's own refusals.
func asDamage(err error) error {
	if _, refused := errors.AsType[syscall.Errno](err); err == nil || refused {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// tableOptions returns the settings that decide what is in a table.
func tableOptions() *pebble.Options {
	o := &pebble.Options{FormatMajorVersion: pebble.FormatTableFormatV6}
	for level := range o.Levels {
		o.Levels[level].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey)
		o.Levels[level].IndexBlockSize = 32 << 10
		o.TargetFileSizes[level] = tableBytes
	}
	compression := pebble.DBCompressionFastest
	// A flushed table is soon rewritten, and much read until then.
	compression.Levels[flushLevel] = sstable.NoCompression
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return compression })
	return o
}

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

// load opens the database that is in the state's folder.
func (s *State) load() error {
	db, mark, err := openExisting(s.path(), s.options())
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.db, s.mu.applied, s.mu.flushed = db, mark, mark
	return nil
}

func openExisting(path string, o *pebble.Options) (*pebble.DB, cell.Mark, error) {
	o.ErrorIfNotExists = true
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

// ingest adds changes, in key order, and their mark to the database, durably and
// as one step. It creates the database if there is none.
func (s *State) ingest(mark cell.Mark, level int, fill func(put func(key, value []byte) error) error) (err error) {
	db := s.database()
	if db == nil {
		if db, err = pebble.Open(s.path(), s.options()); err != nil {
			return err
		}
		s.mu.Lock()
		s.mu.db = db
		s.mu.Unlock()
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

// tableWriter writes rising keys to as many tables as they need.
type tableWriter struct {
	fs      vfs.FS
	dir     string
	options sstable.WriterOptions
	table   *sstable.Writer
	bytes   int
	paths   []string
}

func (w *tableWriter) put(key, value []byte) error {
	if w.bytes >= tableBytes {
		if err := w.finish(); err != nil {
			return err
		}
	}
	if w.table == nil {
		path := w.fs.PathJoin(w.dir, fmt.Sprintf("incoming-%d", len(w.paths)))
		file, err := w.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.paths = append(w.paths, path)
		w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), w.options)
	}
	w.bytes += len(key) + len(value)
	if len(value) == 0 {
		return w.table.Delete(key)
	}
	return w.table.Set(key, value)
}

// finish syncs and closes the table being written.
func (w *tableWriter) finish() error {
	table := w.table
	if table == nil {
		return nil
	}
	w.table, w.bytes = nil, 0
	return table.Close()
}

// checkTable verifies the checksum of every block in a table, past the cache.
func (f *Folder) checkTable(path string) error {
	file, err := f.FS.Open(path)
	if err != nil {
		return err
	}
	var closer io.Closer = file
	defer func() { _ = closer.Close() }() // It was only read.
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	table, err := sstable.NewReader(f.ctx, readable, f.tables.MakeReaderOptions())
	if err == nil {
		closer = table
		err = table.ValidateBlockChecksums()
	}
	if err != nil {
		return fmt.Errorf("check %s: %w", path, asDamage(err))
	}
	return nil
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
