package state

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// A live marker may hold the mark of a flush that had been synced:
//
//	generation[8] epoch[8] position[8] crc32[4]
//
// Pebble takes a damaged record in its manifest for the end of the file, and opens
// an older database without a word. This mark shows that. It is only a lower bound,
// so anything else in the marker counts as no mark.
const lowMarkBytes = 28

func (n name) encodeLowMark(m cell.Mark) (data []byte) {
	for _, v := range []uint64{n.generation, uint64(m.Epoch), uint64(m.Position)} {
		data = binary.LittleEndian.AppendUint64(data, v)
	}
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// writeLowMarkLocked needs s.marker locked, and the marker to exist.
func (s *State) writeLowMarkLocked(m cell.Mark) error {
	file, err := s.fs.OpenReadWrite(s.folder.path(s.name, liveSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(s.name.encodeLowMark(m), 0)
	return errors.Join(err, file.SyncData(), file.Close())
}

// readLowMark returns a mark that the state's database has reached.
func (s *State) readLowMark(disk vfs.FS) (cell.Mark, error) {
	file, err := disk.Open(s.folder.path(s.name, liveSuffix))
	if err != nil {
		return cell.Mark{}, err
	}
	data := make([]byte, lowMarkBytes)
	_, err = file.ReadAt(data, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	m := cell.Mark{Epoch: cell.Epoch(binary.LittleEndian.Uint64(data[8:])), Position: cell.Position(binary.LittleEndian.Uint64(data[16:]))}
	if string(s.name.encodeLowMark(m)) != string(data) {
		m = cell.Mark{}
	}
	return m, errors.Join(err, file.Close())
}

// checkLowMark makes sure that the disk can read the marker of a state that is published.
func (s *State) checkLowMark() (err error) {
	s.marker.Lock()
	defer s.marker.Unlock()
	if s.marker.live && !s.marker.never {
		_, err = s.readLowMark(files.FromDisk(s.fs))
	}
	return err
}
