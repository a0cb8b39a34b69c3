package segment

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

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

// mergeRows visits the rows of some segments in order of key, deletes included. replaced says that a newer segment
// has that key too. A bulk scan leaves the cache alone.
func mergeRows(segments []*Segment, from, to []byte, bulk bool, visit func(key, stored []byte, replaced bool) bool) error {
	opened, heap := make([]*cursor, 0, 32), make([]*cursor, 0, 32)
	defer func() {
		for _, c := range opened {
			c.close()
		}
	}()
	var missed error
	for _, g := range segments {
		c, err := g.openCursor(g.table, from, to, !bulk)
		opened = append(opened, c)
		switch {
		case errors.Is(err, files.ErrMiss): // The disk is then asked for all the segments' blocks at once.
			missed = cmp.Or(missed, err)
		case err != nil:
			return err
		case c.key != nil:
			heap = append(heap, c)
		}
	}
	if missed != nil {
		return missed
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

// scanNewest is mergeRows, without the rows that have been replaced.
func scanNewest(segments []*Segment, from, to []byte, bulk bool, visit func(key, stored []byte) bool) error {
	return mergeRows(segments, from, to, bulk, func(key, stored []byte, replaced bool) bool { return replaced || visit(key, stored) })
}

// scanRows leaves out the deletes too.
func scanRows(segments []*Segment, from, to []byte, bulk bool, visit func(key, stored []byte) bool) error {
	return scanNewest(segments, from, to, bulk, func(key, stored []byte) bool { return len(stored) == 0 || visit(key, stored) })
}
