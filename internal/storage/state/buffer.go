package state

import (
	"bytes"
	"hash/maphash"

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

func (b *buffer) apply(entries []cell.Entry) error {
	put := b.put
	for i := range entries {
		if err := kv.Changes(entries[i].Changes).Each(put); err != nil {
			return err
		}
	}
	return nil
}
