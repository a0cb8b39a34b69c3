package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

// folder is a bucket in a file system, which every store and member must share.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// detached runs work that a dead network file system may block for ever, so that the
// caller can give up. maxBlocked bounds what is left behind.
func detached[T any](ctx context.Context, work func() (T, error)) (result T, err error) {
	type outcome struct {
		result T
		err    error
	}
	done := make(chan outcome, 1)
	select {
	case fileCalls <- struct{}{}:
	case <-ctx.Done():
		return result, ctx.Err()
	}
	go func() {
		defer func() { <-fileCalls }()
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

var fileCalls = make(chan struct{}, maxBlocked)

func (f folder) put(ctx context.Context, name string, data []byte) error {
	_, err := detached(ctx, func() (_ struct{}, err error) {
		if name == labelName {
			err = os.MkdirAll(string(f), 0o700)
		} else {
			err = f.makeDir(filepath.Dir(f.path(name)))
		}
		if err == nil {
			err = atomicfile.Write(f.path(name), data, 0o600)
		}
		return struct{}{}, err
	})
	return err
}

// makeDir makes a folder durably. It never makes the archive's own, which may be unmounted.
func (f folder) makeDir(dir string) error {
	_, err := os.Stat(dir)
	if !errors.Is(err, fs.ErrNotExist) || dir == string(f) {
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
	data, err := detached(ctx, func() ([]byte, error) { return os.ReadFile(f.path(name)) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrMissing
	}
	return data, err
}

func (f folder) list(ctx context.Context, dir, after string, visit func(string) bool) error {
	_, err := f.walk(ctx, dir, after, visit)
	return err
}

func (f folder) walk(ctx context.Context, dir, after string, visit func(string) bool) (more bool, err error) {
	files, err := detached(ctx, func() ([]os.DirEntry, error) { return os.ReadDir(f.path(dir)) })
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	more = true
	for i := 0; i < len(files) && more && err == nil; i++ {
		switch name := dir + files[i].Name(); {
		case strings.HasPrefix(files[i].Name(), "."), name == "lost+found":
		case !files[i].IsDir():
			more = name <= after || visit(name)
		case name+"/" > after || strings.HasPrefix(after, name+"/"):
			more, err = f.walk(ctx, name+"/", after, visit)
		}
	}
	return more, err
}

func (f folder) remove(ctx context.Context, names []string) error {
	_, err := detached(ctx, func() (struct{}, error) {
		for _, name := range names {
			if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return struct{}{}, err
			}
			_ = os.Remove(filepath.Dir(f.path(name))) // It goes with its last file.
		}
		return struct{}{}, nil
	})
	return err
}
