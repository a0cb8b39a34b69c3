package files

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrUnreadable means that the system failed a read. That says nothing about the
// bytes on the disk, and the same read may work later.
var ErrUnreadable = errors.New("the disk cannot be read")

// Unreadable marks the error of a read with ErrUnreadable. The end of a file, its
// absence, or its having been closed, is an answer and not a failure, and stays as it is.
func Unreadable(err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrClosed) || errors.Is(err, ErrUnreadable) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}

// WatchReads returns a file system that tells failed of each read that fails, and
// marks its error with ErrUnreadable. A library that both reads and writes gives
// one error for either, and only a failed write must stop a store.
func WatchReads(inner vfs.FS, failed func(path string, err error)) vfs.FS {
	return &watchedFS{inner, failed}
}

type watchedFS struct {
	vfs.FS
	failed func(string, error)
}

func (w *watchedFS) note(path string, err error) error {
	err = Unreadable(err)
	if errors.Is(err, ErrUnreadable) {
		w.failed(path, err)
	}
	return err
}

func (w *watchedFS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.Open(path, opts...)
	if err != nil {
		return nil, w.note(path, err)
	}
	return &watchedFile{file, w, path}, nil
}

// OpenReadWrite has written nothing when it fails.
func (w *watchedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.OpenReadWrite(path, category, opts...)
	return file, w.note(path, err)
}

func (w *watchedFS) OpenDir(path string) (vfs.File, error) {
	dir, err := w.FS.OpenDir(path)
	return dir, w.note(path, err)
}

func (w *watchedFS) List(path string) ([]string, error) {
	names, err := w.FS.List(path)
	return names, w.note(path, err)
}

func (w *watchedFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := w.FS.Stat(path)
	return info, w.note(path, err)
}

type watchedFile struct {
	vfs.File
	fs   *watchedFS
	path string
}

func (f *watchedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, f.fs.note(f.path, err)
}

func (f *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, f.fs.note(f.path, err)
}

func (f *watchedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.fs.note(f.path, err)
}
