package files

import (
	"errors"
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func threadID() int64 { return int64(unix.Gettid()) }

// readFromMemory fills buf from the page cache, or fails.
//
// Where reads have lately missed, it first asks what that holds. Recent kernels start to read what RWF_NOWAIT has
// missed, so requests that are then refused would still fill the disk's queue.
func (f *probedFile) readFromMemory(buf []byte, offset int64) error {
	if f.prober.hits < trustAfter && f.lacks(offset, len(buf)) {
		return ErrMiss
	}
	_, err := readNoWait(f.fd, buf, offset)
	return err
}

// TryReadAt is like a file's ReadAt, but ends with ErrMiss at the first byte that is not in the page cache, or at the file's end.
func TryReadAt(file vfs.File, buf []byte, offset int64) (int, error) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		if n, err := readNoWait(fd, buf, offset); err == nil || errors.Is(err, ErrMiss) {
			return n, err
		}
	}
	return file.ReadAt(buf, offset)
}

func readNoWait(fd uintptr, buf []byte, offset int64) (int, error) {
	into := unix.Iovec{Base: unsafe.SliceData(buf)}
	into.SetLen(len(buf))
	// It cannot wait, so the scheduler need not be told.
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	switch {
	case errno == unix.EAGAIN:
		return 0, ErrMiss
	case errno != 0:
		return 0, errno
	case int(n) < len(buf):
		return int(n), ErrMiss
	}
	return len(buf), nil
}

// lacks reports whether Linux can say that some bytes are not in the page cache.
func (f *probedFile) lacks(offset int64, length int) bool {
	var held unix.Cachestat_t
	page, end := int64(os.Getpagesize()), offset+int64(length)
	return unix.Cachestat(uint(f.fd), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &held, 0) == nil &&
		int64(held.Cache) <= (end-1)/page-offset/page && !f.isOverlaid()
}

// isOverlaid reports whether the file's pages may be cached elsewhere than under its own name.
func (f *probedFile) isOverlaid() bool {
	var fs unix.Statfs_t
	_ = unix.Fstatfs(int(f.fd), &fs) // If it fails, the type is none of these.
	kind := uint32(fs.Type)
	return kind != unix.EXT4_SUPER_MAGIC && kind != unix.XFS_SUPER_MAGIC && kind != unix.BTRFS_SUPER_MAGIC
}
