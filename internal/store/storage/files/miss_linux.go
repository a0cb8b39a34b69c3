package files

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func threadID() int64 { return int64(unix.Gettid()) }

// readFromMemory fills buf from the page cache, or fails.
//
// It first asks what that holds, where Linux can say. Recent kernels start to read what RWF_NOWAIT has
// missed, so requests that are then refused would still fill the disk's queue.
func (f *probedFile) readFromMemory(buf []byte, offset int64) error {
	var held unix.Cachestat_t
	page, end := int64(os.Getpagesize()), offset+int64(len(buf))
	if unix.Cachestat(uint(f.fd), &unix.CachestatRange{Off: uint64(offset), Len: uint64(len(buf))}, &held, 0) == nil &&
		int64(held.Cache) <= (end-1)/page-offset/page && !f.isOverlaid() {
		return ErrMiss
	}
	n, err := unix.Preadv2(int(f.fd), [][]byte{buf}, offset, unix.RWF_NOWAIT)
	if errors.Is(err, unix.EAGAIN) || err == nil && n < len(buf) {
		return ErrMiss
	}
	return err
}

// isOverlaid reports whether the file's pages may be cached elsewhere than under its own name.
func (f *probedFile) isOverlaid() bool {
	var fs unix.Statfs_t
	_ = unix.Fstatfs(int(f.fd), &fs) // If it fails, the type is none of these.
	kind := uint32(fs.Type)
	return kind != unix.EXT4_SUPER_MAGIC && kind != unix.XFS_SUPER_MAGIC && kind != unix.BTRFS_SUPER_MAGIC
}
