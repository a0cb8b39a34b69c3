package wal

import (
	"os"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"
)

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
