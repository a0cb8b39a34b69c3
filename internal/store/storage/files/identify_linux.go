package files

import "golang.org/x/sys/unix"

// identifyOnDisk returns the ID at a path, or zero. It does not ask for the file's times: once
// those have been read, Linux gives the next write a finer one, and must then write the inode too.
func identifyOnDisk(path string) ID {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO, &stat) != nil {
		return ID{}
	}
	return ID{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}
}
