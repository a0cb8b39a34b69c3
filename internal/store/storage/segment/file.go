package segment

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// A segment and an index each end with:  version[1] footer length[4] crc32c[4]
const (
	formatVersion = 1
	trailerBytes  = 8
	// draftPrefix begins the name of a file that is being written.
	draftPrefix = "incoming-draft-"
	bufferBytes = 64 << 10
)

var (
	byteOrder    = binary.LittleEndian
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errFooter    = errors.New("its footer is malformed, or of another version or segment")
	errDisplaced = fmt.Errorf("%w: %w", files.ErrDamaged, files.ErrDisplaced)
	drafts       atomic.Uint64
)

// sharedFile can be read until the last Set that has it is released.
type sharedFile struct {
	file    *files.Pooled
	fs      vfs.FS
	path    string
	id      files.ID
	size    int64
	holders atomic.Int64
	// obsolete has the last release remove the file.
	obsolete atomic.Bool
}

// openFile reads a file's footer. The caller holds the result.
func openFile(fs vfs.FS, path string, footer func(*codec.Coder)) (*sharedFile, error) {
	file, err := fs.Open(path, vfs.RandomReadsOption) // Or a lookup that misses would read up to megabytes, and push out as much.
	if err != nil {
		return nil, &FileError{path, err}
	}
	f := &sharedFile{file: files.NewPooled(file), fs: fs, path: path}
	f.hold()
	if err := f.readFooter(file, footer); err != nil {
		f.release()
		return nil, f.failed(err)
	}
	return f, nil
}

func (f *sharedFile) readFooter(file vfs.File, code func(*codec.Coder)) error {
	info, err := file.Stat()
	f.id, err = files.Identify(info, err)
	if err != nil {
		return err
	}
	f.size = info.Size()
	var trailer [trailerBytes]byte
	if err := readFull(f.file, trailer[:], max(0, f.size-trailerBytes)); err != nil {
		return err
	}
	length := int64(byteOrder.Uint32(trailer[:]))
	if length == 0 || length > f.size-trailerBytes {
		return errFooter
	}
	footer := make([]byte, length)
	if err := readFull(f.file, footer, f.size-trailerBytes-length); err != nil {
		return err
	}
	if crc32.Checksum(footer, castagnoli) != byteOrder.Uint32(trailer[4:]) || footer[0] != formatVersion {
		return errFooter
	}
	c := codec.Reader(footer[1:])
	code(&c)
	if c.Done() != nil {
		return errFooter
	}
	return nil
}

// reopen makes sure that the file's name still leads to it.
func (f *sharedFile) reopen() (vfs.File, error) {
	file, err := f.fs.Open(f.path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	id, err := files.Identify(file.Stat())
	if err == nil && id != f.id {
		err = errDisplaced
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f *sharedFile) hold() { f.holders.Add(1) }

func (f *sharedFile) release() {
	if f.holders.Add(-1) == 0 {
		f.file.Close()
		if f.obsolete.Load() {
			_ = f.fs.Remove(f.path) // The next start tries again.
		}
	}
}

// FileError is a failure to read a segment or an index, or a fault in what was read.
type FileError struct {
	Path string
	Err  error
}

func (e *FileError) Error() string { return fmt.Sprintf("read %s: %v", e.Path, e.Err) }
func (e *FileError) Unwrap() error { return e.Err }

// failed takes the result of a read.
func (f *sharedFile) failed(err error) error {
	if err == nil {
		return nil
	}
	return &FileError{f.path, files.AsDamage(err)}
}

func readFull(file io.ReaderAt, buf []byte, offset int64) error {
	n, err := file.ReadAt(buf, offset)
	if err == nil && n < len(buf) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// draft is a file that is being written, and that a start would remove. It is a Pebble table's objstorage.Writable.
type draft struct {
	dir  Dir
	path string
	file vfs.File
	buf  *bufio.Writer
	size int64
}

func (d Dir) newDraft() (*draft, error) {
	path := d.FS.PathJoin(d.Path, fmt.Sprint(draftPrefix, drafts.Add(1)))
	file, err := d.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = files.WriteBack(file)
	return &draft{dir: d, path: path, file: file, buf: bufio.NewWriterSize(file, bufferBytes)}, nil
}

func (w *draft) Write(p []byte) error {
	w.size += int64(len(p))
	_, err := w.buf.Write(p)
	return err
}

func (*draft) Finish() error { return nil }
func (*draft) Abort()        {}

// seal ends the file with a footer, syncs it, and opens it for reading.
func (w *draft) seal(footer func(*codec.Coder)) (*sharedFile, error) {
	c := codec.Writer([]byte{formatVersion})
	footer(&c)
	end := byteOrder.AppendUint32(c.Buffer(), uint32(len(c.Buffer())))
	end = byteOrder.AppendUint32(end, crc32.Checksum(c.Buffer(), castagnoli))
	err := errors.Join(w.Write(end), w.buf.Flush(), w.file.Sync(), w.file.Close())
	w.file = nil
	if err != nil {
		return nil, err
	}
	return openFile(w.dir.FS, w.path, footer)
}

// publish durably gives a sealed draft its name.
func (w *draft) publish(sealed *sharedFile, name string) error {
	sealed.path = w.dir.FS.PathJoin(w.dir.Path, name)
	if err := w.dir.FS.Rename(w.path, sealed.path); err != nil {
		return err
	}
	w.path = ""
	return files.Uncertain(files.SyncDir(w.dir.FS, w.dir.Path))
}

// discard removes the draft, unless it has been published.
func (w *draft) discard() {
	if w.file != nil {
		_ = w.file.Close()
	}
	if w.path != "" {
		_ = w.dir.FS.Remove(w.path) // The next start tries again.
	}
	w.file, w.path = nil, ""
}
