package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// identityBytes of a table's end go into its identity.
const identityBytes = 512

// Export is a snapshot of a state, to be read as a stream. Its tables are hard
// links, so it takes no room at first and outlives the state that it came from.
// It is for one goroutine.
type Export struct {
	folder *Folder
	source *State
	path   string
	head   []byte
	listing
	// ends has the offset at which each file ends, counted from the end of head.
	ends   []int64
	size   int64
	sealed []string
	// unchecked has the tables that have not been checked, and how much more of each may be read first.
	unchecked map[string]int64
}

// Describe returns the last entry applied to a cell's state, and roughly its size.
func (f *Folder) Describe(id cell.ID) (applied cell.Mark, bytes uint64) {
	s := f.Current(id)
	return s.Applied(), s.tableBytes() + uint64(s.buffered.Load())
}

// Export takes a snapshot of a cell's state, at no earlier an entry than was
// applied before the call. The caller closes the Export.
func (f *Folder) Export(id cell.ID) (*Export, error) { return f.ExportSince(id, Point{}) }

// ExportSince is like Export. If the state's history reaches back to base, the
// snapshot is only the difference from there.
func (f *Folder) ExportSince(id cell.ID, base Point) (*Export, error) {
	s := f.Current(id)
	err := s.useFlushed()
	if err != nil {
		return nil, err
	}
	defer s.users.Done()
	x := &Export{folder: f, source: s, path: f.path(f.newName(id), ""), listing: listing{cell: id}, unchecked: map[string]int64{}}
	err = x.link(base)
	if err == nil {
		err = x.list()
	}
	if err != nil {
		return nil, fmt.Errorf("take a snapshot of cell %d: %w", id, errors.Join(err, x.Close()))
	}
	return x, nil
}

// link fills the export's folder with the hot state, or a difference of it, and with all the sealed files.
func (x *Export) link(base Point) error {
	s := x.source
	s.flushing.Lock() // They must be of one time [one-instant].
	defer s.flushing.Unlock()
	if base == (Point{}) || !x.linkDeltas(base) {
		if err := s.checkpoint(x.path); err != nil {
			return err
		}
	}
	x.sealed = s.sealedFiles()
	s.fetching.recheck() // If a kept file has gone, the receiver will stand down, and must not ask here again.
	for _, file := range x.sealed {
		if err := s.fs.Link(s.fs.PathJoin(s.path(), file), s.fs.PathJoin(x.path, file)); err != nil {
			return s.exportFailed(err)
		}
	}
	return nil
}

// checkpoint makes a database of the flushed state in a new folder.
func (s *State) checkpoint(path string) error {
	flushed := s.Flushed()
	err := files.AsDamage(s.database().Checkpoint(path))
	if err == nil {
		err = s.checkManifest(s.fs, path, flushed)
	}
	return s.exportFailed(err)
}

// exportFailed takes the result of linking the state's files elsewhere.
func (s *State) exportFailed(err error) error {
	if isFault(err) {
		s.report(err)
	}
	s.folder.snapshotFailed(s.name.cell, err)
	return err
}

// linkDeltas makes the export a difference, if it can.
func (x *Export) linkDeltas(base Point) bool {
	s, fs := x.source, x.folder.FS
	s.mu.Lock()
	end := pointAt(s.mu.flushed, s.mu.flushedTotal)
	s.mu.Unlock()
	chain, ok := s.deltasSince(base, end)
	ok = ok && fs.MkdirAll(x.path, 0o700) == nil
	for _, d := range chain {
		ok = ok && fs.Link(s.historyPath(d.name()), fs.PathJoin(x.path, d.name())) == nil
	}
	if ok {
		x.end = end
	} else {
		_ = x.Close() // If this fails, so will the checkpoint.
	}
	return ok
}

func (x *Export) list() error {
	names, err := x.folder.FS.List(x.path)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return listedFile{name: name}.isSealed() })
	// The oldest come first. Of a database's tables they are the likeliest to be in
	// the next snapshot too, should this one be cut short.
	slices.SortFunc(names, func(a, b string) int {
		if !x.isDifference() && len(a) != len(b) {
			return len(a) - len(b)
		}
		return strings.Compare(a, b)
	})
	// The newest sealed files come first, so that those which the asker has are one stretch at the end.
	for _, file := range slices.Backward(x.sealed) {
		names = append(names, file)
	}
	for _, name := range names {
		// Pebble makes a log even though it never writes one.
		if strings.HasSuffix(name, ".log") {
			continue
		}
		file, err := x.describe(name)
		if err != nil {
			return err
		}
		if file.isSealed() {
			x.unchecked[name] = file.size
		} else if file.isTable() {
			x.unchecked[name] = 0
		}
		x.size += file.size
		x.files, x.ends = append(x.files, file), append(x.ends, x.size)
	}
	c := codec.Writer(make([]byte, lengthBytes))
	x.code(&c)
	if err := c.Done(); err != nil {
		return fmt.Errorf("list the files in %s: %w", x.path, err)
	}
	x.head = c.Buffer()
	binary.LittleEndian.PutUint32(x.head, uint32(len(x.head)-lengthBytes))
	x.size += int64(len(x.head))
	return nil
}

// describe knows a table, which never changes, by its name, size, time and last bytes. A sealed file's name is enough.
func (x *Export) describe(name string) (listedFile, error) {
	info, err := x.folder.FS.Stat(x.folder.FS.PathJoin(x.path, name))
	if err != nil {
		return listedFile{}, err
	}
	file := listedFile{name: name, size: info.Size()}
	if file.isSealed() && file.size == 0 { // No read would come to check it.
		return file, x.check(name)
	}
	if file.isTable() && !file.isSealed() {
		tail := make([]byte, min(file.size, identityBytes))
		err = x.readFile(name, tail, file.size-int64(len(tail)))
		if err != nil {
			return file, err
		}
		file.identity = hashWords(xxhash.Sum64(append(tail, name...)), uint64(file.size), uint64(info.ModTime().UnixNano()))
	}
	return file, nil
}

// Size is the length of the stream.
func (x *Export) Size() int64 { return x.size }

// ReadAt implements io.ReaderAt. It checks a hot table before it gives any of it, a segment before it gives the last,
// and a run page by page. So the checking goes at the reader's pace, and leaves out the files that the reader skips.
func (x *Export) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < int64(len(x.head)) {
		n = copy(p, x.head[offset:])
	}
	offset += int64(n - len(x.head))
	for i := sort.Search(len(x.ends), func(i int) bool { return x.ends[i] > offset }); i < len(x.files) && n < len(p); i++ {
		file, left := x.files[i], x.ends[i]-offset
		part := p[n:][:min(int64(len(p)-n), left)]
		if err := x.readFile(file.name, part, file.size-left); err != nil {
			return n, err
		}
		n += len(part)
		offset += int64(len(part))
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (x *Export) readFile(name string, p []byte, offset int64) error {
	if index.IsFile(name) {
		if err := x.checkRun(name, offset, len(p)); err != nil {
			return err
		}
	} else if left, unchecked := x.unchecked[name]; left > int64(len(p)) {
		x.unchecked[name] -= int64(len(p))
	} else if unchecked {
		if err := x.check(name); err != nil {
			return err
		}
		delete(x.unchecked, name)
	}
	file, err := x.source.fs.Open(x.folder.FS.PathJoin(x.path, name))
	if err == nil {
		_, err = io.ReadFull(io.NewSectionReader(file, offset, int64(len(p))), p)
		err = errors.Join(err, file.Close())
	}
	return x.readFailed(name, files.AsDamage(err))
}

// check has damage reported here, where it is, and not passed on.
func (x *Export) check(table string) error {
	if n, isSegment := segment.ParseName(table); isSegment {
		return x.readFailed(table, segment.Dir{FS: x.source.fs, Path: x.path}.CheckBlocks(n))
	} else if index.IsFile(table) { // It is empty.
		return x.checkRun(table, 0, 0)
	} else if cold.IsKept(table) {
		return x.readFailed(table, cold.CheckKept(x.source.fs, x.folder.FS.PathJoin(x.path, table)))
	}
	return x.readFailed(table, x.source.checkTable(x.folder.FS.PathJoin(x.path, table)))
}

func (x *Export) checkRun(file string, offset int64, length int) error {
	return x.readFailed(file, index.Dir{FS: x.source.fs, Path: x.path}.CheckPages(file, offset, length))
}

// readFailed takes the result of every read of the snapshot's files, or each attempt would end at the same fault. A table
// that has since been compacted away spoils only the snapshot: the state may be the last whole one.
func (x *Export) readFailed(file string, err error) error {
	switch _, isDelta := parseDeltaTable(file); {
	case !isFault(err):
	case isDelta:
		x.source.shortenHistory(0, 0)
	default:
		x.source.reportLinked(file, err)
	}
	return err
}

// Close removes the snapshot.
func (x *Export) Close() error { return x.folder.FS.RemoveAll(x.path) }
