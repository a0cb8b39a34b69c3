package salvage

import (
	"bytes"
	"context"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// table is one file of a copy's database.
type table struct {
	fs      vfs.FS
	path    string
	options sstable.ReaderOptions
	// asOf is the last flush whose rows it has. dated says that its own header tells that.
	asOf  cell.Position
	dated bool
	holes []hole
}

// hole lies between two keys of a table, where rows cannot be read. A nil before is past the last key.
type hole struct{ after, before []byte }

func (h hole) has(key []byte) bool {
	return bytes.Compare(h.after, key) < 0 && (h.before == nil || bytes.Compare(key, h.before) < 0)
}

// rows gives, in order, each key that can be read with its stored value, which is empty for a delete. It gives a nil key wherever rows are lost.
func (t *table) rows() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, stored []byte) bool) {
		file, reader, err := t.open()
		if err != nil {
			yield(nil, nil)
			return
		}
		defer func() { _ = reader.Close() }() // It was only read.
		var from, last []byte
		for ends := blockEnds(file, reader); ; ends = ends[1:] {
			more := true
			err := scanFrom(reader, from, func(key, stored []byte) bool {
				if bytes.Compare(key, last) > 0 { // Otherwise it is an older version.
					last, more = append(last[:0], key...), yield(key, stored)
				}
				return more
			})
			if err == nil || !more || !yield(nil, nil) {
				return
			}
			for len(ends) > 0 && bytes.Compare(ends[0], last) < 0 {
				ends = ends[1:]
			}
			if len(ends) == 0 {
				return
			}
			from = append(bytes.Clone(ends[0]), 0)
		}
	}
}

// open returns a reader that closes the file.
func (t *table) open() (vfs.File, *sstable.Reader, error) {
	file, err := t.fs.Open(t.path)
	if err != nil {
		return nil, nil, err
	}
	var reader *sstable.Reader
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		reader, err = sstable.NewReader(context.Background(), readable, t.options)
	}
	if err != nil {
		_ = file.Close() // It was only read.
	}
	return file, reader, err
}

// scanFrom ends with an error at the first block that fails its checksum.
func scanFrom(reader *sstable.Reader, from []byte, visit func(key, stored []byte) bool) error {
	rows, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer func() { _ = rows.Close() }() // It only repeats Error.
	for row := rows.SeekGE(from, 0); row != nil; row = rows.Next() {
		stored, _, err := row.Value(nil)
		if kind := row.Kind(); kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete {
			stored = nil
		}
		if err != nil || !visit(row.K.UserKey, stored) {
			return err
		}
	}
	return rows.Error()
}

// blockEnds returns an upper bound of the keys in each block, since Pebble has no way to step over one. It needs the table's index to be whole.
func blockEnds(file vfs.File, reader *sstable.Reader) (ends [][]byte) {
	layout, err := reader.Layout() // That checks the index's checksums.
	if err != nil || !layout.Format.BlockColumnar() {
		return nil
	}
	for _, at := range layout.Index {
		block := make([]byte, at.Length)
		if _, err := file.ReadAt(block, int64(at.Offset)); err != nil {
			continue
		}
		var index colblk.IndexIter
		if err := index.Init(reader.Comparer, block, sstable.NoTransforms); err != nil {
			continue
		}
		for more := index.First(); more; more = index.Next() {
			ends = append(ends, bytes.Clone(index.Separator()))
		}
	}
	return ends
}
