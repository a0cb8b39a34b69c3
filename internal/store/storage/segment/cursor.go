package segment

import (
	"bytes"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// cursor stands at a row of a segment, or at the end if key is nil. Blocks of rows
// are never cached here: few are read again soon, and the kernel has them. Only a cached cursor must be closed.
type cursor struct {
	segment     *Segment
	table       *table
	cached      bool
	to          []byte
	key, stored []byte

	// leaf lists blocks of rows. It is root, or else lower, which is one of the blocks that root lists.
	root, lower indexBlock
	leaf        *indexBlock
	rows        colblk.DataBlockIter
	decoder     colblk.DataBlockDecoder
	blocks      blockReader
}

var cursors = sync.Pool{New: func() any { return new(cursor) }}

// openCursor goes to the first row of a range, either end of which may be nil. It returns a cursor even if it fails.
func (g *Segment) openCursor(t *table, from, to []byte, cached bool) (*cursor, error) {
	c := cursors.Get().(*cursor)
	c.segment, c.table, c.cached, c.to, c.key, c.leaf = g, t, cached, to, nil, &c.root
	c.root.blocks.next, c.lower.blocks.next, c.blocks.next = 0, 0, 0 // What they have read ahead is of another table.
	c.rows.InitOnce(tableOptions.KeySchema, sstable.DefaultComparer, nil)
	err := c.root.seek(t, t.root, cached, from)
	if err == nil && c.root.Valid() && c.root.listsIndexBlocks() {
		c.leaf = &c.lower
		err = c.lower.seek(t, c.root.handle(), cached, from)
	}
	if err == nil {
		err = c.seekRow(from)
	}
	return c, g.Failed(err)
}

// seekRow goes to the first row from a key on, in the leaf's present block or a later one.
func (c *cursor) seekRow(from []byte) error {
	for c.key = nil; ; c.leaf.Next() {
		for !c.leaf.Valid() {
			if c.leaf == &c.root || !c.root.Next() {
				return nil
			}
			if err := c.lower.seek(c.table, c.root.handle(), c.cached, from); err != nil {
				return err
			}
		}
		if err := c.blocks.read(c.table, c.leaf.handle(), c.decode); err != nil {
			return err
		}
		if row := c.rows.SeekGE(from, 0); row != nil {
			return c.standAt(row.K.UserKey, row.InPlaceValue())
		}
		if c.inLastBlock() {
			return nil
		}
	}
}

func (c *cursor) decode(data []byte) {
	c.decoder.Init(tableOptions.KeySchema, data)
	_ = c.rows.Init(&c.decoder, block.NoTransforms) // It has no error to give.
}

// inLastBlock reports whether all later blocks are past the range.
func (c *cursor) inLastBlock() bool { return c.to != nil && !c.leaf.SeparatorLT(c.to) }

func (c *cursor) advance() error {
	if row := c.rows.Next(); row != nil {
		return c.segment.Failed(c.standAt(row.K.UserKey, row.InPlaceValue()))
	}
	if c.inLastBlock() {
		c.key = nil
		return nil
	}
	c.leaf.Next()
	return c.segment.Failed(c.seekRow(nil))
}

func (c *cursor) standAt(key, stored []byte) error {
	c.key, c.stored = key, stored
	if len(key) == 0 {
		return errors.New("a row has no key")
	}
	if c.to != nil && bytes.Compare(key, c.to) >= 0 {
		c.key = nil
	}
	return nil
}

func (c *cursor) close() {
	_, _ = c.root.Close(), c.lower.Close() // They only let go of the cache's blocks.
	c.segment, c.table, c.to = nil, nil, nil
	cursors.Put(c)
}

// before orders cursors by key, and then from the newest segment.
func (c *cursor) before(o *cursor) bool {
	order := bytes.Compare(c.key, o.key)
	return order < 0 || order == 0 && c.segment.To > o.segment.To
}
