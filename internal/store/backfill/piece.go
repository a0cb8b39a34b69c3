package backfill

import "math/bits"

// pieceBytes is the unit in which a chunk is split, and is part of the wire format. A whole
// chunk would hold a thin link for longer than a store may be silent.
const pieceBytes = 8 << 10

// pieceSet has a bit for each piece of a chunk, the lowest for the first.
type pieceSet uint64

// piecesOf returns the pieces that hold a range of a chunk's bytes.
func piecesOf(from, to int) pieceSet {
	return 1<<((to+pieceBytes-1)/pieceBytes) - 1<<(from/pieceBytes)
}

// firstRun returns the range of the set's first adjacent pieces, of up to so many bytes.
func (s pieceSet) firstRun(bytes int) (from, to int) {
	first := bits.TrailingZeros64(uint64(s))
	run := min(bits.TrailingZeros64(^uint64(s>>first)), bytes/pieceBytes)
	return first * pieceBytes, (first + run) * pieceBytes
}

// assembly is a chunk as far as it has arrived.
type assembly struct {
	data []byte
	has  pieceSet
}

func (a assembly) whole() bool { return a.has != 0 && a.has == piecesOf(0, len(a.data)) }

// with adds data that lies so far into a chunk of size bytes. It reports false if that is not new, or does not fit.
func (a assembly) with(data []byte, offset, size int) (assembly, bool) {
	end := offset + len(data)
	pieces := piecesOf(offset, end)
	if offset%pieceBytes != 0 || end%pieceBytes != 0 && end != size || a.has != 0 && len(a.data) != size || pieces&^a.has == 0 {
		return a, false
	}
	if len(data) == size {
		return assembly{data, pieces}, true
	}
	if a.has == 0 {
		a.data = make([]byte, size)
	}
	copy(a.data[offset:], data)
	a.has |= pieces
	return a, true
}
