// Package immutable writes and opens the files of a state that never change, such as segments and indexes.
// Each appears whole or not at all, ends in a footer with a checksum, and stays readable for as long as it is held.
package immutable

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

// A file ends with:  version[1] footer length[4] crc32c[4]
const (
	formatVersion = 1
	trailerBytes  = 8
	// DraftPrefix begins the name of a file that is being written.
	DraftPrefix = "incoming-draft-"
	bufferBytes = 64 << 10
)

var (
	byteOrder    = binary.LittleEndian
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errFooter    = errors.New("its footer is malformed, or of another version or file")
	errDisplaced = fmt.Errorf("%w: %w", files.ErrDamaged, files.ErrDisplaced)
	drafts       atomic.Uint64
)

// File can be read until its last holder releases it.
type File struct {
	*files.Pooled
	FS      vfs.FS
	Path    string
	id      files.ID
	size    int64
	holders atomic.Int64
	// obsolete has the last release remove the file.
	obsolete atomic.Bool
}

// Open reads a file's footer. The caller holds the result.
func Open(fs vfs.FS, path string, footer func(*codec.Coder)) (*File, error) {
	file, err := fs.Open(path, vfs.RandomReadsOption) // Or a lookup that misses would read up to megabytes, and push out as much.
	if err != nil {
		return nil, &Error{path, err}
	}
	f := &File{Pooled: files.NewPooled(file), FS: fs, Path: path}
	f.Hold()
	if err := f.readFooter(file, footer); err != nil {
		f.Release()
		return nil, f.Failed(err)
	}
	return f, nil
}

func (f *File) readFooter(file vfs.File, code func(*codec.Coder)) error {
	info, err := file.Stat()
	f.id, err = files.Identify(info, err)
	if err != nil {
		return err
	}
	f.size = info.Size()
	var trailer [trailerBytes]byte
	if err := ReadFull(f, trailer[:], max(0, f.size-trailerBytes)); err != nil {
		return err
	}
	length := int64(byteOrder.Uint32(trailer[:]))
	if length == 0 || length > f.size-trailerBytes {
		return errFooter
	}
	footer := make([]byte, length)
	if err := ReadFull(f, footer, f.size-trailerBytes-length); err != nil {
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

// Size is the file's.
func (f *File) Size() int64 { return f.size }

// Remove has the last Release remove the file. Until then it may have to be opened again.
func (f *File) Remove() { f.obsolete.Store(true) }

// Obsolete reports whether Remove has been called.
func (f *File) Obsolete() bool { return f.obsolete.Load() }

// Share lets a pool, which may be nil, close the file while it is idle.
func (f *File) Share(p *files.Pool) { f.Join(p, f.reopen) }

// CheckPlace makes sure that the file's name still leads to it.
func (f *File) CheckPlace() error {
	err := files.CheckPlace(f.FS, f.Path, f.id)
	if errors.Is(err, files.ErrDisplaced) {
		return f.Failed(errDisplaced)
	}
	return err
}

// reopen refuses another file that has taken the name.
func (f *File) reopen() (vfs.File, error) {
	file, err := f.FS.Open(f.Path, vfs.RandomReadsOption)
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

// Hold keeps the file readable until one more Release.
func (f *File) Hold() { f.holders.Add(1) }

// Release undoes a Hold, or the opening.
func (f *File) Release() {
	if f.holders.Add(-1) == 0 {
		f.Close()
		if f.obsolete.Load() {
			_ = f.FS.Remove(f.Path) // The next start tries again.
		}
	}
}

// Error is a failure to read a File, or a fault in what was read.
type Error struct {
	Path string
	Err  error
}

func (e *Error) Error() string { return fmt.Sprintf("read %s: %v", e.Path, e.Err) }
func (e *Error) Unwrap() error { return e.Err }

// Failed takes the result of a read.
func (f *File) Failed(err error) error {
	if err == nil {
		return nil
	}
	return &Error{f.Path, files.AsDamage(err)}
}

// ReadFull fills buf, or fails.
func ReadFull(file io.ReaderAt, buf []byte, offset int64) error {
	n, err := file.ReadAt(buf, offset)
	if err == nil && n < len(buf) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Draft is a file that is being written, and that a start would remove. It is a Pebble table's objstorage.Writable.
type Draft struct {
	fs   vfs.FS
	path string
	file vfs.File
	buf  *bufio.Writer
	size int64
}

// NewDraft begins a file in a folder.
func NewDraft(fs vfs.FS, dir string) (*Draft, error) {
	path := fs.PathJoin(dir, fmt.Sprint(DraftPrefix, drafts.Add(1)))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = files.WriteBack(file)
	return &Draft{fs: fs, path: path, file: file, buf: bufio.NewWriterSize(file, bufferBytes)}, nil
}

// Write keeps its first error, which Seal gives too.
func (w *Draft) Write(p []byte) error {
	w.size += int64(len(p))
	_, err := w.buf.Write(p)
	return err
}

// Size is what has been written.
func (w *Draft) Size() int64 { return w.size }

// Finish leaves the file open, since more follows a table.
func (*Draft) Finish() error { return nil }

// Abort leaves the work to Discard.
func (*Draft) Abort() {}

// Seal ends the file with a footer, syncs it, and opens it for reading.
func (w *Draft) Seal(footer func(*codec.Coder)) (*File, error) {
	c := codec.Writer([]byte{formatVersion})
	footer(&c)
	end := byteOrder.AppendUint32(c.Buffer(), uint32(len(c.Buffer())))
	end = byteOrder.AppendUint32(end, crc32.Checksum(c.Buffer(), castagnoli))
	err := errors.Join(w.Write(end), w.buf.Flush(), w.file.Sync(), w.file.Close())
	w.file = nil
	if err != nil {
		return nil, err
	}
	return Open(w.fs, w.path, footer)
}

// Publish durably gives a sealed draft its name.
func (w *Draft) Publish(sealed *File, name string) error {
	sealed.Path = w.fs.PathJoin(w.fs.PathDir(w.path), name)
	if err := w.fs.Rename(w.path, sealed.Path); err != nil {
		return err
	}
	w.path = ""
	return files.Uncertain(files.SyncDir(w.fs, w.fs.PathDir(sealed.Path)))
}

// Discard removes the draft, unless it has been published.
func (w *Draft) Discard() {
	if w.file != nil {
		_ = w.file.Close()
	}
	if w.path != "" {
		_ = w.fs.Remove(w.path) // The next start tries again.
	}
	w.file, w.path = nil, ""
}
