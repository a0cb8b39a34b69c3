package state

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

// A mark alone does not say which history a state belongs to: a cell that is restored
// from a backup may use an epoch again. So each state keeps a digest of its entries.

// digestKey holds the digest as of the applied mark. A state without one has zero.
var digestKey = []byte("\x00digest")

const stampBytes = 8

var byteOrder = binary.LittleEndian

// Point names one state of one history of a cell. The zero Point is none.
type Point struct {
	Position cell.Position
	// Stamp is a hash of the last entry's mark and of the digest.
	Stamp uint64
}

func pointAt(mark cell.Mark, digest uint64) Point {
	return Point{mark.Position, hashWords(uint64(mark.Epoch), uint64(mark.Position), digest)}
}

func hashWords(x, y, z uint64) uint64 {
	var words [24]byte
	byteOrder.PutUint64(words[0:], x)
	byteOrder.PutUint64(words[8:], y)
	byteOrder.PutUint64(words[16:], z)
	return xxhash.Sum64(words[:])
}

// roll adds an entry to a digest. The shift forgets an entry after 64 more that
// change something, so copies that began their digests at different entries come to
// agree. Two histories are confused only if they end in dozens of the very same writes.
func roll(digest uint64, changes kv.Changes) uint64 {
	if len(changes) == 0 {
		return digest
	}
	return digest<<1 + xxhash.Sum64(changes)
}

// sum is a pair's part in the sum of a set of changes, which their order does not affect.
func (p pair) sum() uint64 { return hashWords(xxhash.Sum64(p.key), xxhash.Sum64(p.value), 0) }

func readDigest(r pebble.Reader) (uint64, error) {
	value, err := get(r, digestKey)
	switch {
	case err != nil || value == nil:
		return 0, err
	case len(value) != stampBytes:
		return 0, fmt.Errorf("%w: its digest is malformed", ErrDamaged)
	}
	return byteOrder.Uint64(value), nil
}

// point returns where the state stands, with what is only in its buffers.
func (s *State) point() Point {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.applied == (cell.Mark{}) {
		return Point{}
	}
	return pointAt(s.mu.applied, s.mu.digest)
}
