package state

import (
	"bytes"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table's Bloom filter is some hundreds of KiB, which Pebble reads whole. But it is
// made of lines, and all of a key's bits lie in one. So a filter that has no room in
// memory is asked by reading only the page with that line.
const (
	lineBytes = 64
	pageLines = 16
	// A filter ends with its number of probes in one byte, and of lines in four.
	filterEndBytes = 5
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// filter is one table's Bloom filter. It never changes.
type filter struct {
	// data is the whole filter, if that is in memory.
	data []byte
	path string
	// offset is where the filter lies in the table.
	offset int64
	lines  uint32
	probes byte
	// sums has a checksum of each page, since one wrong bit could hide an
	// idempotency key and so let a write apply twice.
	sums []uint32
}

func (f *filter) bytes() int64 { return int64(f.lines) * lineBytes }

// readFilter returns a table's filter, in memory, or nil if it has none of this kind.
func (s *State) readFilter(path string) (f *filter, err error) {
	err = s.readTable(path, func(table *sstable.Reader) error {
		layout, err := table.Layout()
		if err != nil {
			return err
		}
		at, ok := layout.FilterByName("fullfilter." + filterPolicy.Name())
		if !ok {
			return nil
		}
		noMetadata := func(*block.Metadata, []byte) error { return nil }
		buf, err := table.BlockReader().Read(s.folder.ctx, block.NoReadEnv, nil, at, blockkind.Filter, noMetadata)
		if err != nil {
			return err
		}
		defer buf.Release()
		f = newFilter(path, int64(at.Offset), bytes.Clone(buf.BlockData()))
		return nil
	})
	return f, err
}

func newFilter(path string, offset int64, data []byte) *filter {
	end := len(data) - filterEndBytes
	if end <= 0 || int(byteOrder.Uint32(data[end+1:]))*lineBytes != end {
		return nil
	}
	f := &filter{data: data, path: path, offset: offset, lines: uint32(end / lineBytes), probes: data[end]}
	for at := 0; at < end; at += pageLines * lineBytes {
		f.sums = append(f.sums, crc32.Checksum(data[at:min(at+pageLines*lineBytes, end)], castagnoli))
	}
	return f
}

// filterPage is room for a page, and for the end of a filter after it.
type filterPage [pageLines*lineBytes + filterEndBytes]byte

// ask reads a key's line from the table. If it cannot, the table may have the key.
func (f *filter) ask(table vfs.File, key []byte, buf *filterPage) (mayHave bool) {
	line := bloomHash(key) % f.lines
	first := line - line%pageLines
	page := buf[:min(pageLines, f.lines-first)*lineBytes]
	if _, err := table.ReadAt(page, f.offset+int64(first)*lineBytes); err != nil || crc32.Checksum(page, castagnoli) != f.sums[line/pageLines] {
		return true
	}
	// Which bits of its line a key has does not depend on the number of lines.
	alone := append(buf[line%pageLines*lineBytes:][:lineBytes], f.probes, 1, 0, 0, 0)
	return filterPolicy.MayContain(pebble.TableFilter, alone, key)
}

// bloomHash chooses a key's line. Pebble does not export it, but it is part of the
// table format that Pebble shares with RocksDB, which takes the last bytes as signed.
func bloomHash(key []byte) uint32 {
	const seed, factor = 0xbc9f1d34, 0xc6a4a793
	sum, words := seed^uint32(len(key))*factor, len(key)&^3
	for at := 0; at < words; at += 4 {
		sum = (sum + byteOrder.Uint32(key[at:])) * factor
		sum ^= sum >> 16
	}
	if words == len(key) {
		return sum
	}
	for i, b := range key[words:] {
		sum += uint32(int8(b)) << (8 * i)
	}
	sum *= factor
	return sum ^ sum>>24
}
