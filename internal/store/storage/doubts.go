package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// A copy's replica.Doubts are a file of their own, after their CRC-32. They seldom change,
// and must outlast both its log and its state.
const (
	doubtsPattern = "doubts-%03d"
	doubtsVersion = 1
)

func (c *Copy) doubtsPath() string {
	return c.engine.opts.FS.PathJoin(c.engine.dir, fmt.Sprintf(doubtsPattern, c.id))
}

// SaveDoubts implements replica.Disk. It waits for the sync of a file and of a folder.
func (c *Copy) SaveDoubts(d replica.Doubts) {
	if err := c.writeDoubts(d); err != nil {
		c.engine.log.Stop()
		c.engine.fail(fmt.Errorf("write %s: %w", c.doubtsPath(), err))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.doubts = d
}

func (c *Copy) writeDoubts(d replica.Doubts) error {
	w := codec.Writer([]byte{doubtsVersion})
	codec.Bytes(&w, &d.Suspect)
	disk, next := c.engine.opts.FS, c.doubtsPath()+".new"
	file, err := disk.Create(next, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(w.Buffer())), w.Buffer()...))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := disk.Rename(next, c.doubtsPath()); err != nil {
		return err
	}
	return files.SyncDir(disk, c.engine.dir)
}

// loadDoubts takes a damaged file for none, as on an older disk.
func (c *Copy) loadDoubts() error {
	file, err := c.engine.opts.FS.Open(c.doubtsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return files.Unreadable(err)
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return files.Unreadable(err)
	}
	if len(data) <= crc32.Size || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
		c.engine.opts.Log.Error("a copy's doubts are damaged, and are forgotten", "file", c.doubtsPath())
		return nil
	}
	if v := data[crc32.Size]; v != doubtsVersion {
		return fmt.Errorf("it has format version %d, and this program reads version %d", v, doubtsVersion)
	}
	r := codec.WireReader(data[crc32.Size+1:]) // It passes over the further fields that earlier releases wrote.
	codec.Bytes(&r, &c.doubts.Suspect)
	return r.Done()
}
