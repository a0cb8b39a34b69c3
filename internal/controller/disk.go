package controller

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
)

// The Raft log is one file of frames: a CRC-32C of the rest of the frame and a
// length, each four bytes little-endian, and then a record. The first frame holds
// diskHeader, under a checksum so that damage is not taken for another version.
const (
	diskName        = "raft.log"
	diskHeader      = "cellgate raft log, version 2"
	diskHeaderV1    = "cellgate raft log, version 1"
	frameHeadBytes  = 8
	privateFileMode = 0o600
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// fileDisk is the Raft log in a member's data folder. Each change is durable on return.
type fileDisk struct {
	path string
	log  *slog.Logger
	// file is open for appending, from the first Replace on. A member
	// begins every life with one, which also removes a damaged end.
	file  *os.File
	place files.ID
	// written is all that the file holds. Compaction keeps that to about a MiB.
	written []byte
}

func newFileDisk(dir string, log *slog.Logger) *fileDisk {
	return &fileDisk{path: filepath.Join(dir, diskName), log: log}
}

// Load returns the records before the first bad frame. After a crash that frame
// was never vouched for. After damage the rest is an old or empty disk, which
// the boot rule repairs from the other members.
func (d *fileDisk) Load() ([][]byte, error) {
	data, err := os.ReadFile(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	records, rest := splitFrames(data)
	if len(rest) > 0 {
		d.log.Warn("the end of the Raft log is torn or damaged; the other members will supply it", "file", d.path, "ignored_bytes", len(rest))
		if err := atomicfile.Write(d.path+".damaged", data, privateFileMode); err != nil {
			return nil, err
		}
	}
	if len(records) == 0 {
		return nil, nil
	}
	if header := string(records[0]); header != diskHeader && header != diskHeaderV1 {
		return nil, fmt.Errorf("%s is %.64q, and this program reads %q", d.path, records[0], diskHeader)
	}
	return records[1:], nil
}

// Append adds records and syncs them.
func (d *fileDisk) Append(records ...[]byte) error {
	held := len(d.written)
	d.written = appendFrames(d.written, records)
	if _, err := d.file.Write(d.written[held:]); err != nil {
		return err
	}
	if err := d.file.Sync(); err != nil {
		return err
	}
	return d.checkPlace()
}

// checkPlace fails if a restart would not find the open file.
func (d *fileDisk) checkPlace() error {
	if d.file == nil {
		return nil
	}
	return files.CheckPlace(vfs.Default, d.path, d.place)
}

// Replace swaps in a file that holds only these records.
func (d *fileDisk) Replace(records ...[]byte) error {
	d.written = appendFrames(appendFrame(nil, []byte(diskHeader)), records)
	return d.rewrite()
}

// mend writes the file again if the disk does not give it back. A running member never reads it otherwise.
// It returns what was wrong with the file, and an error if the member cannot go on.
func (d *fileDisk) mend() (fault, err error) {
	if d.file == nil {
		return nil, nil
	}
	fault = files.CheckContents(d.path, d.written)
	if err := d.checkPlace(); err != nil || fault == nil {
		return fault, err
	}
	d.log.Error("the Raft log is damaged on the disk, and is being replaced", "error", fault)
	return fault, d.rewrite()
}

func (d *fileDisk) rewrite() error {
	err := atomicfile.Write(d.path, d.written, privateFileMode)
	err = errors.Join(err, d.Close())
	if err != nil {
		return err
	}
	d.file, err = os.OpenFile(d.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	d.place, err = files.Identify(vfs.Default.Stat(d.path))
	return err
}

// Close closes the file.
func (d *fileDisk) Close() error {
	if d.file == nil {
		return nil
	}
	file := d.file
	d.file = nil
	return file.Close()
}

func appendFrames(buf []byte, records [][]byte) []byte {
	for _, record := range records {
		buf = appendFrame(buf, record)
	}
	return buf
}

func appendFrame(buf, record []byte) []byte {
	body := append(binary.LittleEndian.AppendUint32(nil, uint32(len(record))), record...)
	return append(binary.LittleEndian.AppendUint32(buf, crc32.Checksum(body, castagnoli)), body...)
}

// splitFrames returns the records of the good frames that data starts with.
func splitFrames(data []byte) (records [][]byte, rest []byte) {
	for len(data) >= frameHeadBytes {
		end := frameHeadBytes + uint64(binary.LittleEndian.Uint32(data[4:]))
		if end > uint64(len(data)) || crc32.Checksum(data[4:end], castagnoli) != binary.LittleEndian.Uint32(data) {
			break
		}
		records, data = append(records, data[frameHeadBytes:end]), data[end:]
	}
	return records, data
}
