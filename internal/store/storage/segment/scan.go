package segment

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// cursor stands at a row of a segment, or at the end if key is nil.
type cursor struct {
	segment     *Segment
	iterator    sstable.Iterator
	buffers     *block.BufferPool
	key, stored []byte
}

// open goes to the first row of a range, either end of which may be nil. The caller closes the cursor in any case.
func (c *cursor) open(from, to []byte, bulk bool) error {
	r, err := c.segment.reader(bulk)
	if err == nil {
		c.buffers = c.segment.cache.takeBuffers(bulk)
		c.iterator, err = r.NewPointIter(context.Background(), sstable.IterOptions{
			Upper: to, Env: sstable.ReadEnv{Block: block.ReadEnv{BufferPool: c.buffers}},
		})
	}
	if err != nil {
		c.iterator = nil
		return c.segment.failed(err)
	}
	if row := c.iterator.SeekGE(from, 0); row != nil {
		return c.standAt(row.K.UserKey, row.InPlaceValue())
	}
	return c.end()
}

func (c *cursor) advance() error {
	if row := c.iterator.Next(); row != nil {
		return c.standAt(row.K.UserKey, row.InPlaceValue())
	}
	return c.end()
}

func (c *cursor) standAt(key, stored []byte) error {
	if len(key) == 0 {
		return c.segment.failed(errors.New("a row has no key"))
	}
	c.key, c.stored = key, stored
	return nil
}

func (c *cursor) end() error {
	c.key = nil
	return c.segment.failed(c.iterator.Error())
}

func (c *cursor) close() error {
	if c.segment == nil {
		return nil
	}
	defer c.segment.cache.giveBack(c.buffers)
	if c.iterator == nil {
		return nil
	}
	return c.segment.failed(c.iterator.Close())
}

// before orders cursors by key, and then from the newest segment.
func (c *cursor) before(o *cursor) bool {
	order := bytes.Compare(c.key, o.key)
	return order < 0 || order == 0 && c.segment.To > o.segment.To
}

// sink moves an item down a heap to its place. container/heap would cost calls through an interface for each row.
func sink[T any](heap []T, i int, before func(a, b T) bool) {
	for child := 2*i + 1; child < len(heap); i, child = child, 2*child+1 {
		if child+1 < len(heap) && before(heap[child+1], heap[child]) {
			child++
		}
		if !before(heap[child], heap[i]) {
			return
		}
		heap[i], heap[child] = heap[child], heap[i]
	}
}

func heapify[T any](heap []T, before func(a, b T) bool) {
	for i := len(heap)/2 - 1; i >= 0; i-- {
		sink(heap, i, before)
	}
}

// dropTop leaves the last item at the top, to be sunk.
func dropTop[T any](heap []T) []T {
	heap[0] = heap[len(heap)-1]
	return heap[:len(heap)-1]
}

// mergeRows visits the rows of some segments in order of key, deletes included. replaced says that a newer segment has that key too.
func mergeRows(segments []*Segment, from, to []byte, bulk bool, visit func(key, stored []byte, replaced bool) bool) (err error) {
	cursors := make([]cursor, len(segments))
	heap := make([]*cursor, 0, 32)
	defer func() {
		for i := range cursors {
			err = cmp.Or(err, cursors[i].close())
		}
	}()
	for i, g := range segments {
		c := &cursors[i]
		c.segment = g
		if err := c.open(from, to, bulk); err != nil {
			return err
		}
		if c.key != nil {
			heap = append(heap, c)
		}
	}
	heapify(heap, (*cursor).before)
	last := make([]byte, 0, 128)
	for len(heap) > 0 {
		c := heap[0]
		if !visit(c.key, c.stored, bytes.Equal(c.key, last)) {
			return nil
		}
		last = append(last[:0], c.key...)
		if err := c.advance(); err != nil {
			return err
		}
		if c.key == nil {
			heap = dropTop(heap)
		}
		sink(heap, 0, (*cursor).before)
	}
	return nil
}

// scanRows is mergeRows, of only the rows that exist.
func scanRows(segments []*Segment, from, to []byte, bulk bool, visit func(key, stored []byte) bool) error {
	return mergeRows(segments, from, to, bulk, func(key, stored []byte, replaced bool) bool {
		return replaced || len(stored) == 0 || visit(key, stored)
	})
}
