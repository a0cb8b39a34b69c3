package wal

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"
)

// To a Prepare that is held up for a moment, the writer's taking of the spare looks
// like this: the same tail, and no spare. It must not make that file anew.
func TestPrepareNeverReplacesASpareThatWasTaken(t *testing.T) {
	fs := vfs.NewMem()
	l, err := Open(config(fs), nil)
	must(t, err)
	defer l.Close()
	l.Append([]byte(strings.Repeat("a", 150)))
	must(t, l.Sync())
	must(t, l.Prepare())
	taken := <-l.spares
	file, err := fs.OpenReadWrite(taken, vfs.WriteCategoryUnspecified)
	must(t, err)
	must(t, errors.Join(writeSynced(file, []byte("acknowledged"), 0), file.Close(), l.Prepare()))
	if data, err := fs.UnsafeGetFileDataBuffer(taken); err != nil || !strings.HasPrefix(string(data), "acknowledged") {
		t.Fatalf("the writer's file has been replaced: %v", err)
	}
}

// This one is for the race detector too.
func TestPrepareAndReadRunBesideTheWriter(t *testing.T) {
	fs := vfs.NewMem()
	l, err := Open(config(fs), nil)
	must(t, err)
	var stop atomic.Bool
	done := make(chan error)
	go func() {
		var err error
		for err == nil && !stop.Load() {
			err = errors.Join(l.Prepare(), l.Check())
		}
		done <- err
	}()
	var want []string
	for i := range 2000 {
		want = append(want, strings.Repeat("x", 1+i%140))
		l.Append([]byte(want[i]))
		must(t, l.Sync())
	}
	stop.Store(true)
	must(t, errors.Join(<-done, l.Close()))
	if got, err := replay(fs); err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d of %d synced records, and %v", len(got), len(want), err)
	}
}

// Only a failing disk leaves clean pages that differ from it, so this checks that
// there are no pages at all by the time of the first read.
func TestStartReadsTheLastSegmentFromTheDisk(t *testing.T) {
	cfg := config(vfs.Default)
	cfg.Dir = t.TempDir()
	var mount unix.Statfs_t
	if must(t, unix.Statfs(cfg.Dir, &mount)); mount.Type == unix.TMPFS_MAGIC {
		t.Skip("the page cache is this file system's only store")
	}
	l, err := Open(cfg, nil)
	must(t, err)
	l.Append([]byte("record"))
	must(t, l.Close())
	if !cached(t, l.path(1)) {
		t.Skip("the page has already left the cache")
	}

	var fromCache []bool
	cfg.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			fromCache = append(fromCache, cached(t, op.Path))
		}
		return nil
	}))
	l, err = Open(cfg, func(Addr, []byte) error { return nil })
	must(t, err)
	must(t, l.Close())
	if len(fromCache) == 0 || fromCache[0] {
		t.Fatalf("whether each read met cached pages: %v", fromCache)
	}
}

// cached reports whether a file's first page is in the page cache.
func cached(t *testing.T, path string) bool {
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	page, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	must(t, err)
	defer func() { must(t, unix.Munmap(page)) }()
	var resident byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&resident))); errno != 0 {
		t.Fatal(errno)
	}
	return resident&1 == 1
}
