package state

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const stampBytes = 8

var byteOrder = binary.LittleEndian

// Point names one state of a cell. A mark alone does not, since a cell that is restored from
// a backup may use an epoch again. The zero Point is none.
type Point struct {
	Position cell.Position
	// Stamp is a hash of the last entry's mark and of the total of the digests.
	Stamp uint64
}

func pointAt(mark cell.Mark, total uint64) Point {
	return Point{mark.Position, hashWords(uint64(mark.Epoch), uint64(mark.Position), total)}
}

func hashWords(x, y, z uint64) uint64 {
	var words [24]byte
	byteOrder.PutUint64(words[0:], x)
	byteOrder.PutUint64(words[8:], y)
	byteOrder.PutUint64(words[16:], z)
	return xxhash.Sum64(words[:])
}

// point returns where the state stands, with what is only in its buffers.
func (s *State) point() Point {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.applied == (cell.Mark{}) {
		return Point{}
	}
	return pointAt(s.mu.applied, s.mu.total)
}
