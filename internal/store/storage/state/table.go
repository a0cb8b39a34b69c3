package state

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

const (
	// tableBytes is the same on every level, and small: a table has one filter
	// block, which a lookup must read whole if it has left the cache.
	tableBytes   = 8 << 20
	filterPolicy = bloom.FilterPolicy(10) // bits for each key
	flushLevel   = 0
	bottomLevel  = 6
	// tableFormat goes with the FormatMajorVersion in options.
	tableFormat = sstable.TableFormatPebblev6
)

// tableOptions returns the settings that decide what is in a table.
func tableOptions() *pebble.Options {
	o := &pebble.Options{FormatMajorVersion: pebble.FormatTableFormatV6}
	for level := range o.Levels {
		o.Levels[level].FilterPolicy = filterPolicy
		o.Levels[level].IndexBlockSize = 32 << 10
		o.TargetFileSizes[level] = tableBytes
	}
	// Hot tables are small, and soon rewritten.
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return o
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

func (s *State) newTableWriter(level int) *tableWriter {
	return &tableWriter{fs: s.folder.FS, dir: s.path(), options: s.folder.tables.MakeWriterOptions(level, tableFormat)}
}

func (w *tableWriter) put(key, value []byte) error {
	if w.bytes >= tableBytes {
		if err := w.finish(); err != nil {
			return err
		}
	}
	if w.table == nil {
		path := w.fs.PathJoin(w.dir, fmt.Sprintf("incoming-%d", len(w.paths)))
		// A flush that failed may have left this name to a table of the history.
		if err := w.fs.RemoveAll(path); err != nil {
			return err
		}
		file, err := w.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.paths = append(w.paths, path)
		w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(files.Buffered(file)), w.options)
	}
	w.bytes += len(key) + len(value)
	if len(value) == 0 {
		// Pebble queues a table with many plain deletes for its statistics, and so, with those off, keeps its entry for ever.
		return w.table.Raw().Add(pebble.MakeInternalKey(key, 0, pebble.InternalKeyKindDeleteSized), nil, false)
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

// discard gives back the room of tables that have been finished, and are of no use.
func (w *tableWriter) discard() {
	for _, path := range w.paths {
		_ = w.fs.Remove(path) // The next flush tries again.
	}
}

// checkTable verifies the checksum of every block in a table, past Pebble's cache.
func (s *State) checkTable(path string) error { return s.checkTableIn(s.fs, path) }

// checkTableOnDisk also passes by the kernel's.
func (s *State) checkTableOnDisk(path string) error {
	return s.checkTableIn(files.FromDisk(s.fs), path)
}

func (s *State) checkTableIn(disk vfs.FS, path string) error {
	err := s.readTable(disk, path, (*sstable.Reader).ValidateBlockChecksums)
	if isFault(err) && !errors.Is(err, fs.ErrNotExist) {
		s.suspects.Store(path, nil)
	}
	return err
}

func (s *State) tablePath(t pebble.SSTableInfo) string {
	return s.folder.FS.PathJoin(s.path(), t.BackingSSTNum.String()+tableSuffix)
}

// readTable opens a table apart from its database.
func (s *State) readTable(disk vfs.FS, path string, read func(*sstable.Reader) error) error {
	f := s.folder
	file, err := disk.Open(path)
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
		err = read(table)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, files.AsDamage(err))
	}
	return nil
}
