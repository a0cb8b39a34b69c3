package files

import (
	"errors"
	"io"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// sectorBytes is the most that a disk asks a direct read to be aligned to.
	sectorBytes = 4096
	windowBytes = 256 << 10
)

// OpenDirect opens a file for one goroutine to read through, from the disk itself. That neither
// pushes what callers need out of the kernel's cache, nor takes the file's own pages from it.
func OpenDirect(fs vfs.FS, path string) (vfs.File, error) {
	file, err := fs.Open(path, PastCache{})
	if err != nil || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	d := &directFile{File: file}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err == nil {
		if _, err := unix.Pread(int(file.Fd()), aligned(sectorBytes), 0); !errors.Is(err, unix.EINVAL) {
			return d, nil
		}
	}
	// This file system has no direct reads.
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, 0)
	if err := errors.Join(err, DropCache(file)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func aligned(size int) []byte {
	buf := make([]byte, size+sectorBytes)
	return buf[-uintptr(unsafe.Pointer(&buf[0]))%sectorBytes:][:size:size]
}

// directFile keeps two windows, since a table's rows are read in turns with their index.
type directFile struct {
	vfs.File
	latest, other window
	// next is the offset for Read.
	next int64
}

type window struct {
	at    int64
	bytes []byte
}

// windows are used again, since most files are smaller, and new memory costs more than reading those.
var windows = sync.Pool{New: func() any { return (*[windowBytes]byte)(aligned(windowBytes)) }}

func (w *window) free() {
	if w.bytes != nil {
		windows.Put((*[windowBytes]byte)(w.bytes[:windowBytes]))
	}
	*w = window{}
}

func (d *directFile) Close() error {
	d.latest.free()
	d.other.free()
	return d.File.Close()
}

func (w *window) has(offset int64) bool { return w.at <= offset && offset < w.at+int64(len(w.bytes)) }

func (d *directFile) Read(p []byte) (int, error) {
	n, err := d.ReadAt(p, d.next)
	d.next += int64(n)
	return n, err
}

func (d *directFile) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		w, at := &d.latest, offset+int64(n)
		if !w.has(at) && at != w.at+int64(len(w.bytes)) {
			d.latest, d.other = d.other, d.latest
		}
		if !w.has(at) {
			if err := d.fill(w, at); err != nil {
				return n, err
			}
		}
		n += copy(p[n:], w.bytes[at-w.at:])
	}
	return n, nil
}

// fill moves a window to an offset.
func (d *directFile) fill(w *window, offset int64) error {
	if w.bytes == nil {
		w.bytes = windows.Get().(*[windowBytes]byte)[:]
	}
	w.at = offset - offset%sectorBytes
	n, err := d.File.ReadAt(w.bytes[:windowBytes], w.at)
	w.bytes = w.bytes[:n]
	if w.has(offset) {
		return nil
	} else if err == nil {
		return io.ErrUnexpectedEOF
	}
	return err
}
