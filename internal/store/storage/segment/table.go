package segment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

// A segment's rows are a Pebble table, which is read here a block at a time, with Pebble's decoders. Its own iterator
// costs more to set up than a page costs to read, and cannot cache the index of the blocks without the blocks.

// tableOptions has no compression. Most of a row is random, so a fast one saves a twentieth,
// and what shrinks it by a quarter triples the cost of merges and pages.
var tableOptions = sstable.WriterOptions{
	TableFormat: sstable.TableFormatPebblev6, Compression: sstable.NoCompression, Checksum: block.ChecksumTypeCRC32c,
	KeySchema: new(colblk.DefaultKeySchema(sstable.DefaultComparer, 16)),
}

var errTable = errors.New("its table is malformed")

// table is the start of a segment's file. It is Pebble's objstorage.Readable, and holds nothing that must be closed.
type table struct {
	file io.ReaderAt
	size int64
	// root is the top block of its index.
	root block.Handle
	// cached, if set, reads the index through the cache.
	cached *block.Reader
}

// openTable reads the table's footer, which begins:  checksum's type[1] metaindex root
func openTable(file io.ReaderAt, size int64, cache *Cache) (*table, error) {
	footer := make([]byte, tableOptions.TableFormat.FooterSize())
	if err := immutable.ReadFull(file, footer, max(0, size-int64(len(footer)))); err != nil {
		return nil, err
	}
	t := &table{file: file, size: size}
	_, skipped := block.DecodeHandle(footer[1:])
	t.root, _ = block.DecodeHandle(footer[1+max(0, skipped):]) // A wrong one leads to no block that passes its checksum.
	if cache != nil {
		t.cached = new(block.Reader)
		t.cached.Init(t, cache.nextOptions(), tableOptions.Checksum)
	}
	return t, nil
}

// check has Pebble read what no cursor does, and if all is set, every block.
func (t *table) check(all bool) error {
	r, err := sstable.NewReader(context.Background(), t, sstable.ReaderOptions{})
	if err != nil || !all {
		return err
	}
	return r.ValidateBlockChecksums()
}

func (t *table) holds(h block.Handle) bool {
	return h.Length > 0 && max(h.Offset, h.Length) < uint64(t.size) && h.Offset+h.Length < uint64(t.size)
}

// maxAheadBytes bounds what is read ahead of blocks that are read in turn.
const maxAheadBytes = 128 << 10

// blockReader has a block, aligned as the decoders need it, and what has been read ahead of that.
type blockReader struct {
	buf []byte
	// ahead is the unused end of window, and begins at the offset next.
	window, ahead []byte
	next          int64
}

// fill reads only the first of a run of blocks by itself, and then twice as much each time.
func (r *blockReader) fill(t *table, offset int64) error {
	if offset != r.next || offset == 0 {
		r.window, r.ahead, r.next = r.window[:0], nil, offset+int64(len(r.buf))
		return immutable.ReadFull(t.file, r.buf, offset)
	}
	if len(r.ahead) < len(r.buf) {
		size := max(len(r.buf), int(min(2*int64(len(r.window)), maxAheadBytes, t.size-offset)))
		r.window, r.ahead = slices.Grow(r.window[:0], size)[:size], nil
		if err := immutable.ReadFull(t.file, r.window, offset); err != nil {
			return err
		}
		r.ahead = r.window
	}
	r.ahead, r.next = r.ahead[copy(r.buf, r.ahead):], offset+int64(len(r.buf))
	return nil
}

// read checks a block, and gives it to a decoder. It lasts until the next.
func (r *blockReader) read(t *table, h block.Handle, decode func([]byte)) (err error) {
	if !t.holds(h) {
		return errTable
	}
	size := int(h.Length + block.TrailerLen)
	r.buf = slices.Grow(r.buf[:0], size)[:size]
	if err := r.fill(t, int64(h.Offset)); err != nil {
		return err
	}
	if err := block.ValidateChecksum(tableOptions.Checksum, r.buf, h); err != nil {
		return err
	}
	defer func() { // That is how the decoders refuse a block.
		if refusal := recover(); refusal != nil {
			err = fmt.Errorf("%w: %v", errTable, refusal)
		}
	}()
	decode(r.buf[:h.Length])
	return nil
}

func (t *table) ReadAt(_ context.Context, buf []byte, offset int64) error {
	return immutable.ReadFull(t.file, buf, offset)
}

func (t *table) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(t))
}

func (t *table) Size() int64 { return t.size }
func (*table) Close() error  { return nil }

// indexBlock stands at one of the blocks that it lists.
type indexBlock struct {
	colblk.IndexIter
	blocks blockReader
}

// seek reads an index block, and goes to the first block that may have a key or a greater one, if there is any.
func (x *indexBlock) seek(t *table, h block.Handle, cached bool, key []byte) (err error) {
	if cached && t.cached != nil && t.holds(h) {
		var held block.BufferHandle
		held, err = t.cached.Read(context.Background(), block.NoReadEnv, nil, h, blockkind.SSTableIndex, colblk.InitIndexBlockMetadata)
		if err == nil {
			err = x.InitHandle(sstable.DefaultComparer, held, block.NoTransforms)
		}
	} else {
		err = x.blocks.read(t, h, func(data []byte) { _ = x.Init(sstable.DefaultComparer, data, block.NoTransforms) })
	}
	if err == nil {
		x.SeekGE(key)
	}
	return err
}

func (x *indexBlock) handle() block.Handle {
	h, _ := x.BlockHandleWithProperties() // It has no error to give.
	return h.Handle
}

// listsIndexBlocks reports whether a root does, and not blocks of rows. The first of those begins the file.
func (x *indexBlock) listsIndexBlocks() bool {
	first := x.IndexIter
	if !first.First() {
		return false
	}
	h, _ := first.BlockHandleWithProperties()
	return h.Offset != 0
}
