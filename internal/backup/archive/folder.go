package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

// folder is a bucket in a file system, which every store and member must share.
type folder struct {
	root string
	// marker is a file that it has from its beginning. An unmounted folder is still there, but lacks that.
	marker string
}

func (f folder) path(name string) string { return filepath.Join(f.root, filepath.FromSlash(name)) }

// detached runs work that a dead network file system may block for ever, so that the
// caller can give up. maxBlocked bounds what is left behind in each folder.
func detached[T any](ctx context.Context, f folder, work func() (T, error)) (result T, err error) {
	type outcome struct {
		result T
		err    error
	}
	slots, _ := fileCalls.LoadOrStore(f.root, make(chan struct{}, maxBlocked))
	done, calls := make(chan outcome, 1), slots.(chan struct{})
	select {
	case calls <- struct{}{}:
	case <-ctx.Done():
		return result, ctx.Err()
	}
	go func() {
		defer func() { <-calls }()
		result, err := work()
		done <- outcome{result, err}
	}()
	select {
	case o := <-done:
		return o.result, o.err
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

const maxBlocked = 16

// fileCalls has a semaphore for each folder, so that a dead one holds up no other.
var fileCalls sync.Map

func (f folder) put(ctx context.Context, name string, data []byte) error {
	_, err := detached(ctx, f, func() (_ struct{}, err error) {
		if name == f.marker || strings.HasPrefix(name, claimPrefix) {
			return struct{}{}, f.begin(name, data)
		}
		return struct{}{}, f.add(name, data)
	})
	return err
}

func (f folder) begin(name string, data []byte) error {
	if err := os.MkdirAll(f.root, 0o700); err != nil {
		return err
	}
	return atomicfile.Write(f.path(name), data, 0o600)
}

// add writes only beside the marker.
func (f folder) add(name string, data []byte) error {
	if err := f.mounted(); err != nil {
		return err
	}
	if err := f.makeDir(filepath.Dir(f.path(name))); err != nil {
		return err
	}
	if err := atomicfile.Write(f.path(name), data, 0o600); err != nil {
		return err
	}
	return f.mounted()
}

var errUnmounted = errors.New("the folder may be unmounted")

func (f folder) mounted() error {
	if _, err := os.Stat(f.path(f.marker)); err != nil {
		return fmt.Errorf("%w: %s", errUnmounted, err.Error()) // Not wrapped, as it is no verdict on an object.
	}
	return nil
}

// explainMissing looks again for an object that was not found. It returns ErrMissing only if the folder has its marker on both sides of that look.
func (f folder) explainMissing(ctx context.Context, name string) error {
	_, err := detached(ctx, f, func() (_ struct{}, err error) {
		before := f.mounted()
		_, err = os.Stat(f.path(name))
		if errors.Is(err, fs.ErrNotExist) {
			err = ErrMissing
		}
		return struct{}{}, cmp.Or(before, f.mounted(), err, errGarbled)
	})
	return err
}

// makeDir makes a folder durably. It never makes the root.
func (f folder) makeDir(dir string) error {
	_, err := os.Stat(dir)
	if !errors.Is(err, fs.ErrNotExist) || dir == f.root {
		return err
	}
	if err := f.makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return atomicfile.SyncDir(filepath.Dir(dir))
}

func (f folder) get(ctx context.Context, name string) ([]byte, error) {
	return f.getSpan(ctx, name, span{size: maxObjectBytes})
}

// getSpan reads past the kernel's cache, since a restore on another machine will lack that.
func (f folder) getSpan(ctx context.Context, name string, s span) ([]byte, error) {
	return detached(ctx, f, func() ([]byte, error) {
		file, err := vfs.Default.Open(f.path(name))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, ErrMissing
		} else if err != nil {
			return nil, err
		}
		defer file.Close()
		_ = files.DropCache(file) // A file system that takes no advice can still be read.
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		data := bytes.NewBuffer(make([]byte, 0, min(info.Size(), int64(s.size))+bytes.MinRead))
		_, err = data.ReadFrom(io.NewSectionReader(file, int64(s.offset), int64(s.size)))
		return data.Bytes(), err
	})
}

func (f folder) find(ctx context.Context, name string) error {
	_, err := detached(ctx, f, func() (fs.FileInfo, error) { return os.Stat(f.path(name)) })
	if errors.Is(err, fs.ErrNotExist) {
		return ErrMissing
	}
	return err
}

// confirm has nothing to do: a file system gives a file's bytes, or an error.
func (folder) confirm(context.Context, string, []byte) error { return nil }

func (f folder) list(ctx context.Context, l listing, visit func(string) bool) error {
	_, err := f.walk(ctx, l.folder, l, visit)
	return err
}

func (f folder) walk(ctx context.Context, dir string, l listing, visit func(string) bool) (more bool, err error) {
	files, err := detached(ctx, f, func() ([]os.DirEntry, error) { return os.ReadDir(f.path(dir)) })
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	more = true
	for i := 0; i < len(files) && more && err == nil; i++ {
		switch name := dir + files[i].Name(); {
		case strings.HasPrefix(files[i].Name(), "."), name == "lost+found":
		case !files[i].IsDir():
			more = visit(name)
		case l.shallow:
			more = visit(name + "/")
		case name+"/" > l.after || strings.HasPrefix(l.after, name+"/"):
			more, err = f.walk(ctx, name+"/", l, visit)
		}
	}
	return more, err
}

func (f folder) remove(ctx context.Context, names []string) error {
	_, err := detached(ctx, f, func() (struct{}, error) {
		for _, name := range names {
			if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return struct{}{}, err
			}
			if strings.Contains(name, "/") {
				_ = os.Remove(filepath.Dir(f.path(name))) // It goes with its last file.
			}
		}
		return struct{}{}, nil
	})
	return err
}
