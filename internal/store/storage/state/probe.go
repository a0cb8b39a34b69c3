package state

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// probeFile, beside the folder of states, exists only during a probe.
const probeFile = "probe"

// Unreadable reports whether the disk fails to read back even what it has just written. A bad
// sector costs one copy, which a snapshot mends. Such a disk could not take the snapshot either.
func (f *Folder) Unreadable() bool { return f.unreadable.Load() }

// maybeProbe tries the disk after any read has failed, and then until it works.
func (f *Folder) maybeProbe() {
	if !f.readFailed.Swap(false) && !f.unreadable.Load() {
		return
	}
	err := Probe(f.FS, f.FS.PathDir(f.Dir))
	switch fails := errors.Is(err, files.ErrUnreadable); {
	case f.unreadable.Swap(fails) == fails:
	case fails:
		f.Log.Error("the disk does not read back what it writes, so the store takes no copies", "error", err)
	default:
		f.Log.Info("the disk reads again")
	}
}

// Probe writes a file in a store's folder, and reads it back from the disk.
// It marks only a failed read with files.ErrUnreadable. A failed write is for the log or a flush to find.
func Probe(disk vfs.FS, dir string) error {
	path := disk.PathJoin(dir, probeFile)
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { _ = disk.Remove(path) }() // The next probe replaces it.
	data := []byte(probeFile)
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	file, err = disk.Open(path)
	if err != nil {
		return files.Unreadable(err)
	}
	err = files.DropCache(file)
	_, readErr := file.ReadAt(data, 0)
	return errors.Join(err, files.Unreadable(readErr), file.Close())
}
