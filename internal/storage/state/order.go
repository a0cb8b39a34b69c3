package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// A scan puts in order at most orderStep keys, or 1/orderShare of those not yet
// in order, and picks through the rest. Sorting them all would make a new home's
// first scan of each cell take many milliseconds, just when it is reopening them.
const (
	orderStep  = 1024
	orderShare = 16
)

// numbers lists the items from first up to end.
func numbers(first, end int) []uint32 {
	run := make([]uint32, end-first)
	for i := range run {
		run[i] = uint32(first + i)
	}
	return run
}

// sorted puts items in key order. It does not change the buffer, so a flush can
// call it while the buffer is being read.
func (b *buffer) sorted(run []uint32) []uint32 {
	// Most comparisons are settled by a key's first bytes, kept here so that
	// they need no trip to its page.
	type prefixed struct {
		high, low uint64
		item      uint32
	}
	keys := make([]prefixed, len(run))
	for i, item := range run {
		var p [16]byte
		copy(p[:], b.key(item))
		keys[i] = prefixed{binary.BigEndian.Uint64(p[:]), binary.BigEndian.Uint64(p[8:]), item}
	}
	slices.SortFunc(keys, func(x, y prefixed) int {
		switch {
		case x.high != y.high:
			return cmp.Compare(x.high, y.high)
		case x.low != y.low:
			return cmp.Compare(x.low, y.low)
		}
		return bytes.Compare(b.key(x.item), b.key(y.item))
	})
	for i, k := range keys {
		run[i] = k.item
	}
	return run
}

// order brings the runs closer to date.
func (b *buffer) order() {
	left := len(b.items) - b.ordered
	if left == 0 {
		return
	}
	end := b.ordered + min(left, max(orderStep, left/orderShare))
	run := b.sorted(numbers(b.ordered, end))
	b.ordered = end
	for n := len(b.runs); n > 0 && len(b.runs[n-1]) <= 2*len(run); n-- {
		run, b.runs = b.merge(b.runs[n-1], run), b.runs[:n-1]
	}
	b.runs = append(b.runs, run)
}

func (b *buffer) merge(x, y []uint32) []uint32 {
	run := make([]uint32, 0, len(x)+len(y))
	for len(x) > 0 && len(y) > 0 {
		if bytes.Compare(b.key(x[0]), b.key(y[0])) > 0 {
			x, y = y, x
		}
		run, x = append(run, x[0]), x[1:]
	}
	return append(append(run, x...), y...)
}

// cursor walks one run, as far as the key to.
type cursor struct {
	buffer *buffer
	rest   []uint32
	to     []byte
}

func (c cursor) key() []byte { return c.buffer.key(c.rest[0]) }

func (c cursor) ended() bool { return len(c.rest) == 0 || bytes.Compare(c.key(), c.to) >= 0 }

// appendCursors adds cursors that together cover the buffer's keys in [from, to).
func (b *buffer) appendCursors(cursors []cursor, from, to []byte) []cursor {
	if b == nil {
		return cursors
	}
	add := func(run []uint32) {
		if c := (cursor{b, run, to}); !c.ended() {
			cursors = append(cursors, c)
		}
	}
	b.order()
	compare := func(i uint32, key []byte) int { return bytes.Compare(b.key(i), key) }
	for _, run := range b.runs {
		start, _ := slices.BinarySearchFunc(run, from, compare)
		add(run[start:])
	}
	var picked []uint32
	for i := uint32(b.ordered); int(i) < len(b.items); i++ {
		if compare(i, from) >= 0 && compare(i, to) < 0 {
			picked = append(picked, i)
		}
	}
	add(b.sorted(picked))
	return cursors
}
