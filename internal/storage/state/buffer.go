package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/kv"
)

const (
	pageBits  = 14
	pageBytes = 1 << pageBits
	// itemBytes is roughly what a key costs beyond its own bytes and its
	// value's: an item, its share of the table and its place in a run.
	itemBytes = 40
)

var hashSeed = maphash.MakeSeed()

// extent locates bytes in a buffer's pages.
type extent struct{ at, size uint32 }

// item is a key's latest value. An empty one is a delete.
type item struct{ key, value extent }

// buffer holds changes that are not yet in a table. It is a hash table and not a
// skip list, because most keys are written and flushed without being read in
// order: a follower never scans. It holds few pointers, so the collector has
// little to trace. A nil buffer is empty.
type buffer struct {
	pages [][]byte
	items []item
	// table is open-addressed. A slot holds a hash above an item's number plus one.
	table []uint64
	// runs put the first ordered items in key order. Each is more than twice as
	// long as the next, so there are few.
	runs    [][]uint32
	ordered int
	bytes   int64
}

func (b *buffer) read(e extent) []byte {
	offset := e.at % pageBytes
	return b.pages[e.at>>pageBits][offset : offset+e.size : offset+e.size]
}

func (b *buffer) key(i uint32) []byte   { return b.read(b.items[i].key) }
func (b *buffer) value(i uint32) []byte { return b.read(b.items[i].value) }

func (b *buffer) write(data []byte) extent {
	last := len(b.pages) - 1
	if last < 0 || len(b.pages[last])+len(data) >= pageBytes {
		size := max(pageBytes, len(data))
		b.pages = append(b.pages, make([]byte, 0, size))
		b.bytes += int64(size)
		last++
	}
	e := extent{at: uint32(last<<pageBits | len(b.pages[last])), size: uint32(len(data))}
	b.pages[last] = append(b.pages[last], data...)
	return e
}

func hashOf(key []byte) uint32 { return uint32(maphash.Bytes(hashSeed, key)) }

// slot returns the key's slot, or the empty one where it belongs.
func (b *buffer) slot(key []byte, hash uint32) *uint64 {
	mask := uint32(len(b.table) - 1)
	for i := hash & mask; ; i = (i + 1) & mask {
		s := b.table[i]
		if s == 0 || uint32(s>>32) == hash && bytes.Equal(b.key(uint32(s)-1), key) {
			return &b.table[i]
		}
	}
}

// get returns a key's value, which is empty if it was deleted.
func (b *buffer) get(key []byte, hash uint32) (value []byte, found bool) {
	if b == nil || len(b.items) == 0 {
		return nil, false
	}
	s := *b.slot(key, hash)
	if s == 0 {
		return nil, false
	}
	return b.value(uint32(s) - 1), true
}

func (b *buffer) put(key, value []byte) {
	if 3*len(b.items) >= 2*len(b.table) {
		b.grow()
	}
	hash := hashOf(key)
	s := b.slot(key, hash)
	if *s == 0 {
		b.items = append(b.items, item{key: b.write(key), value: b.write(value)})
		b.bytes += itemBytes
		*s = uint64(hash)<<32 | uint64(len(b.items))
		return
	}
	// Writing in place keeps a hot account from filling the buffer.
	if old := &b.items[uint32(*s)-1].value; len(value) <= int(old.size) {
		old.size = uint32(copy(b.read(*old), value))
	} else {
		*old = b.write(value)
	}
}

func (b *buffer) grow() {
	old := b.table
	b.table = make([]uint64, max(64, 2*len(old)))
	mask := uint32(len(b.table) - 1)
	for _, s := range old {
		if s == 0 {
			continue
		}
		i := uint32(s>>32) & mask
		for b.table[i] != 0 {
			i = (i + 1) & mask
		}
		b.table[i] = s
	}
}

// sorted returns the items from first on in key order. It changes nothing, so a
// flush can call it while the buffer is being read.
func (b *buffer) sorted(first int) []uint32 {
	// Most comparisons are settled by a key's first bytes, kept here so that
	// they need no trip to its page.
	type prefixed struct {
		high, low uint64
		item      uint32
	}
	keys := make([]prefixed, len(b.items)-first)
	for i := range keys {
		var p [16]byte
		copy(p[:], b.key(uint32(first+i)))
		keys[i] = prefixed{binary.BigEndian.Uint64(p[:]), binary.BigEndian.Uint64(p[8:]), uint32(first + i)}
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
	run := make([]uint32, len(keys))
	for i, k := range keys {
		run[i] = k.item
	}
	return run
}

// order brings the runs up to date.
func (b *buffer) order() {
	if b.ordered == len(b.items) {
		return
	}
	run := b.sorted(b.ordered)
	b.ordered = len(b.items)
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

// cursor walks part of one run.
type cursor struct {
	buffer *buffer
	rest   []uint32
}

func (c *cursor) key() []byte { return c.buffer.key(c.rest[0]) }

// appendCursors adds a cursor for each run that has keys in [from, to).
func (b *buffer) appendCursors(cursors []cursor, from, to []byte) []cursor {
	if b == nil {
		return cursors
	}
	b.order()
	compare := func(i uint32, key []byte) int { return bytes.Compare(b.key(i), key) }
	for _, run := range b.runs {
		start, _ := slices.BinarySearchFunc(run, from, compare)
		if run = run[start:]; len(run) > 0 && compare(run[0], to) < 0 {
			n, _ := slices.BinarySearchFunc(run, to, compare)
			cursors = append(cursors, cursor{b, run[:n]})
		}
	}
	return cursors
}

func (b *buffer) apply(entries []cell.Entry) error {
	put := b.put
	for i := range entries {
		if err := kv.Changes(entries[i].Changes).Each(put); err != nil {
			return err
		}
	}
	return nil
}
