package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"strings"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/codec"
)

// A snapshot travels as one stream: the length of a listing in four bytes, the
// listing, and then the contents of each file that it names.
const (
	streamVersion   = 1
	lengthBytes     = 4
	maxListingBytes = 4 << 20
	tableSuffix     = ".sst"
)

// fileName matches the files of a Pebble checkpoint, and no path.
var fileName = regexp.MustCompile(`^([0-9]{1,20}\.sst|(MANIFEST|OPTIONS)-[0-9]{1,20}|marker\.[A-Za-z0-9.-]{1,80})$`)

type listing struct {
	cell  cell.ID
	files []listedFile
}

type listedFile struct {
	name string
	size int64
}

func (l *listing) code(c *codec.Coder) {
	version := uint8(streamVersion)
	codec.Uint(c, &version)
	codec.Uint(c, &l.cell)
	codec.Slice(c, &l.files, math.MaxUint16, func(c *codec.Coder, f *listedFile) {
		codec.String(c, &f.name)
		codec.Int(c, &f.size)
		if f.size < 0 || !fileName.MatchString(f.name) {
			c.Fail()
		}
	})
	if version != streamVersion {
		c.Fail()
	}
}

// Export is a snapshot of a state, to be read as a stream. Its tables are hard
// links, so it takes no room at first and outlives the state that it came from.
// It is for one goroutine.
type Export struct {
	folder *Folder
	source *State
	path   string
	head   []byte
	files  []listedFile
	size   int64
	// unchecked names the tables of which nothing has been read.
	unchecked map[string]bool
}

// Describe returns the last entry applied to a cell's state, and roughly its size.
func (f *Folder) Describe(id cell.ID) (applied cell.Mark, bytes uint64) {
	s := f.Current(id)
	s.mu.Lock()
	applied = s.mu.applied
	s.mu.Unlock()
	return applied, s.tableBytes() + uint64(s.buffered.Load())
}

// Export takes a snapshot of a cell's state, at no earlier an entry than was
// applied before the call. The caller closes the Export.
func (f *Folder) Export(id cell.ID) (*Export, error) {
	s, err := f.useFlushed(id)
	if err != nil {
		return nil, err
	}
	defer s.users.Done()
	x := &Export{folder: f, source: s, path: f.path(f.newName(id), ""), unchecked: map[string]bool{}}
	flushed := s.Flushed()
	if err = asDamage(s.database().Checkpoint(x.path)); err == nil {
		err = errors.Join(x.list(id), s.checkManifest(x.path, flushed))
	}
	if err != nil {
		if isFault(err) {
			s.report(err)
		}
		return nil, fmt.Errorf("take a snapshot of cell %d: %w", id, errors.Join(err, x.Close()))
	}
	return x, nil
}

func (x *Export) list(id cell.ID) error {
	fs := x.folder.FS
	names, err := fs.List(x.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		// Pebble makes a log even though it never writes one.
		if strings.HasSuffix(name, ".log") {
			continue
		}
		info, err := fs.Stat(fs.PathJoin(x.path, name))
		if err != nil {
			return err
		}
		if strings.HasSuffix(name, tableSuffix) {
			x.unchecked[name] = true
		}
		x.files = append(x.files, listedFile{name, info.Size()})
		x.size += info.Size()
	}
	c := codec.Writer(make([]byte, lengthBytes))
	(&listing{id, x.files}).code(&c)
	if err := c.Done(); err != nil {
		return fmt.Errorf("list the files %q: %w", names, err)
	}
	x.head = c.Buffer()
	binary.LittleEndian.PutUint32(x.head, uint32(len(x.head)-lengthBytes))
	x.size += int64(len(x.head))
	return nil
}

// Size is the length of the stream.
func (x *Export) Size() int64 { return x.size }

// ReadAt implements io.ReaderAt. It checks each table before it gives any of it,
// so that the checking goes at the reader's pace.
func (x *Export) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < int64(len(x.head)) {
		n = copy(p, x.head[offset:])
	}
	offset += int64(n - len(x.head))
	for _, file := range x.files {
		if n < len(p) && offset < file.size {
			part := p[n:][:min(int64(len(p)-n), file.size-offset)]
			if err := x.readFile(file.name, part, offset); err != nil {
				return n, err
			}
			n += len(part)
			offset += int64(len(part))
		}
		offset -= file.size
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (x *Export) readFile(name string, p []byte, offset int64) error {
	if x.unchecked[name] {
		if err := x.check(name); err != nil {
			return err
		}
		delete(x.unchecked, name)
	}
	file, err := x.folder.FS.Open(x.folder.FS.PathJoin(x.path, name))
	if err != nil {
		return err
	}
	_, err = io.ReadFull(io.NewSectionReader(file, offset, int64(len(p))), p)
	return errors.Join(err, file.Close())
}

// check has damage reported here, where it is, and not passed on. A table that has
// since been compacted away spoils only the snapshot: the state may be the last whole one.
func (x *Export) check(table string) error {
	fs := x.folder.FS
	err := x.source.checkTable(fs.PathJoin(x.path, table))
	if isFault(err) {
		own := fs.PathJoin(x.source.path(), table)
		if _, statErr := fs.Stat(own); statErr == nil {
			x.source.suspects.Store(own, nil)
			x.source.report(err)
		}
	}
	return err
}

// Close removes the snapshot.
func (x *Export) Close() error { return x.folder.FS.RemoveAll(x.path) }
