package salvage

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// table is one file of a copy's database.
type table struct {
	fs   vfs.FS
	path string
	// blocks is set by the first reading.
	blocks []extent
	// asOf is the last flush whose rows it has. dated says that its own header tells that.
	asOf  cell.Position
	dated bool
	// latest is above asOf if it may be of a later flush, whose header is lost.
	latest cell.Position
	holes  []hole
}

// hole lies between two keys of a table, where rows cannot be read. A nil before is past the last key.
type hole struct{ after, before []byte }

func (h hole) has(key []byte) bool {
	return bytes.Compare(h.after, key) < 0 && (h.before == nil || bytes.Compare(key, h.before) < 0)
}

// rows gives, in order, each key that can be read with its stored value, which is empty for a delete. It gives a nil key wherever rows are lost.
func (t *table) rows() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, stored []byte) bool) {
		file, err := t.fs.Open(t.path)
		if err != nil {
			yield(nil, nil)
			return
		}
		defer func() { _ = file.Close() }() // It was only read.
		if t.blocks == nil {
			t.blocks = findBlocks(readAll(file))
		}
		var last []byte
		for _, at := range t.blocks {
			data := make([]byte, at.length)
			files.ReadOrZero(file, data, int64(at.offset))
			rows := decodeBlock(data)
			if rows == nil && !yield(nil, nil) {
				return
			}
			for _, r := range rows {
				if bytes.Compare(r.key, last) <= 0 {
					continue // It is an older version.
				}
				last = r.key
				if !yield(r.key, r.stored) {
					return
				}
			}
		}
	}
}

func readAll(file vfs.File) []byte {
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	data := make([]byte, info.Size())
	files.ReadOrZero(file, data, 0)
	return data
}
