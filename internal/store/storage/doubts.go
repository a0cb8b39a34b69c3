package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// A copy's replica.Doubts are a file of their own, after their CRC-32. They seldom change,
// and must outlast both its log and its state.
const (
	doubtsPrefix  = "doubts-"
	doubtsPattern = doubtsPrefix + "%03d"
	doubtsVersion = 1
)

func (c *Copy) doubtsPath() string {
	return c.engine.opts.FS.PathJoin(c.engine.dir, fmt.Sprintf(doubtsPattern, c.id))
}

// SaveDoubts implements replica.Disk. It waits for the sync of a file and of a folder.
func (c *Copy) SaveDoubts(d replica.Doubts) {
	c.savingDoubts.Lock()
	defer c.savingDoubts.Unlock()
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

var errDoubts = errors.New("a copy's doubts are damaged")

// loadDoubts takes a damaged file for none, as on an older disk.
func (c *Copy) loadDoubts() (err error) {
	o := c.engine.opts
	c.doubts, err = c.readDoubts(o.FS)
	if errors.Is(err, errDoubts) || o.BadSectors && errors.Is(err, ErrUnreadable) {
		o.Log.Error("a copy's doubts are damaged, and are forgotten", "file", c.doubtsPath(), "error", err)
		return nil
	}
	return err
}

// mendDoubts writes the doubts again if the disk has lost them, and then returns what was wrong.
func (c *Copy) mendDoubts() error {
	c.savingDoubts.Lock()
	defer c.savingDoubts.Unlock()
	found, err := c.readDoubts(files.FromDisk(c.engine.opts.FS))
	if err == nil && bytes.Equal(found.Suspect, c.doubts.Suspect) {
		return nil
	}
	return fmt.Errorf("%s: %w", c.doubtsPath(), errors.Join(cmp.Or(err, errDoubts), c.writeDoubts(c.doubts)))
}

func (c *Copy) readDoubts(disk vfs.FS) (d replica.Doubts, _ error) {
	data, err := files.ReadFile(disk, c.doubtsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return d, nil
	} else if err != nil {
		return d, err
	}
	if len(data) <= crc32.Size || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
		return d, errDoubts
	}
	if v := data[crc32.Size]; v != doubtsVersion {
		return d, fmt.Errorf("it has format version %d, and this program reads version %d", v, doubtsVersion)
	}
	r := codec.WireReader(data[crc32.Size+1:]) // It passes over the further fields that earlier releases wrote.
	codec.Bytes(&r, &d.Suspect)
	return d, r.Done()
}
