// Package integrity lets a copy of a cell tell by itself that its state is wrong.
//
// Each row has a hash of its key and value. A stored row ends in a checksum, which is part of that hash, and
// shows a row that was altered. A table's digest is the sum of its rows' hashes, and shows a row that is stale,
// missing or surplus. The home works the digests out as it makes each entry, and the entry carries
// them. So the reference is the log, and a copy of a wrong state inherits the evidence against it.
//
// The hashes guard against accidents, not forgery. Stored data depends on them, so they can never change.
package integrity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// ErrWrong means that a state or an entry is not what the cell's home made.
var ErrWrong = errors.New("the copy differs from what the cell's log says")

// ChecksumBytes is what a stored row has after its value.
const ChecksumBytes = 4

var byteOrder = binary.LittleEndian

// Hash returns a row's hash. An empty value is no row, and has zero.
func Hash(key, value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	return mix(xxhash.Sum64(key), xxhash.Sum64(value))
}

// mix joins two hashes with SplitMix64's finalizer. Were it linear, two rows could swap values under the same digest.
func mix(a, b uint64) uint64 {
	x := a + bits.RotateLeft64(b, 31)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// AppendChecksum appends the checksum of a row with this hash. After the row's value, that makes its stored form.
func AppendChecksum(dst []byte, hash uint64) []byte { return byteOrder.AppendUint32(dst, uint32(hash)) }

// CheckRow checks a row in its stored form. It returns the value, which points into stored, and the row's hash.
func CheckRow(key, stored []byte) (value []byte, hash uint64, err error) {
	if n := len(stored) - ChecksumBytes; n > 0 {
		if hash := Hash(key, stored[:n]); uint32(hash) == byteOrder.Uint32(stored[n:]) {
			return stored[:n:n], hash, nil
		}
	}
	return nil, 0, fmt.Errorf("%w: row %q fails its checksum", ErrWrong, string(key))
}
