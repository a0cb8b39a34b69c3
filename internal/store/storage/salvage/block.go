package salvage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// Pebble finds a table's blocks through its footer and index, and so reads none if either is damaged. Here they are
// found by their own headers and checksums. That relies on the columnar format, with no compression.

const (
	// A block of rows begins with the length of its longest key, a version, and the numbers of columns and rows.
	versionAt, rowsAt, columnsAt = 4, 7, 11
	// The type and the offset of each column follow. The last has a bit for each row, and some padding.
	columns, columnBytes = 7, 5
	headerBytes          = columnsAt + columns*columnBytes
	maxPadding           = 64

	keyColumn, trailerColumn, valueColumn, elsewhereColumn = 0, 2, 4, 5
)

var (
	signature  = []byte{byte(colblk.Version1), columns, 0}
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// extent is where a block of rows lies, with its trailer. The zero one stands for a stretch in which rows may be lost.
type extent struct{ offset, length int }

// findBlocks returns the extents in a table's file, in order.
func findBlocks(file []byte) (found []extent) {
	end := 0
	for at := 0; at < len(file); {
		length := rowBlockLength(file[at:])
		if length == 0 {
			at++
			continue
		}
		if at > end {
			found = append(found, extent{})
		}
		found = append(found, extent{at, length})
		at += length
		end = at
	}
	if blockLength(file[end:], 0) == 0 { // Only a sound block of another kind shows that the rows have ended.
		found = append(found, extent{})
	}
	return found
}

// rowBlockLength returns the length of the block of rows with which data begins, or zero if there is no sound one.
func rowBlockLength(data []byte) int {
	if len(data) < headerBytes || !bytes.HasPrefix(data[versionAt:], signature) {
		return 0
	}
	number := func(at int) int { return int(binary.LittleEndian.Uint32(data[at:])) }
	rows, firstColumn, lastColumn := number(rowsAt), number(columnsAt+1), number(headerBytes-4)
	if firstColumn != headerBytes || lastColumn > len(data) || rows > lastColumn {
		return 0
	}
	return blockLength(data[:min(len(data), lastColumn+rows+maxPadding)], lastColumn)
}

// blockLength looks, from an offset on, for a trailer with the checksum of all before it. It returns its end, or zero.
func blockLength(data []byte, from int) int {
	sum := crc32.Update(0, castagnoli, data[:from])
	for at := from; at+block.TrailerLen <= len(data); at++ {
		sum = crc32.Update(sum, castagnoli, data[at:at+1])
		const uncompressed, mask = 0, 0xa282ead8
		if data[at] == uncompressed && (sum>>15|sum<<17)+mask == binary.LittleEndian.Uint32(data[at+1:]) {
			return at + block.TrailerLen
		}
	}
	return 0
}

// row has an empty stored value for a delete.
type row struct{ key, stored []byte }

// decodeBlock takes the contents of an extent, in memory that is aligned to 8 bytes. It returns nil unless they are sound.
func decodeBlock(data []byte) (rows []row) {
	if len(data) == 0 || rowBlockLength(data) != len(data) {
		return nil
	}
	// A value in a damaged block may itself look like a block, and Pebble panics at one that is malformed.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			rows = nil
		}
	}()
	d := colblk.DecodeBlock(data[:len(data)-block.TrailerLen], versionAt)
	keys, trailers, values, elsewhere := d.PrefixBytes(keyColumn), d.Uints(trailerColumn), d.RawBytes(valueColumn), d.Bitmap(elsewhereColumn)
	for i := range d.Rows() {
		switch kind := pebble.InternalKeyTrailer(trailers.At(i)).Kind(); {
		case elsewhere.At(i): // Only a key's older versions have their values in other blocks.
		case kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete:
			rows = append(rows, row{keys.At(i), bytes.Clone(values.At(i))})
		default:
			rows = append(rows, row{key: keys.At(i)})
		}
	}
	return rows
}
