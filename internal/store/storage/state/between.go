package state

import (
	"bytes"
	"slices"
	"sort"
)

// A buffer has no order, so a scan must search all of it. But a failover scans only the end of an outbox, whose keys
// rise with time. A note of the highest keys so far, made as each page fills, confines such a scan to the last pages.

// between returns the changes to keys from from up to to, in order.
func (b *buffer) between(from, to []byte) []pair {
	if b == nil || b.keys == 0 {
		return nil
	}
	within := func(key []byte) bool { return bytes.Compare(key, from) >= 0 && bytes.Compare(key, to) < 0 }
	var slots []uint64
	if first := b.firstPageBetween(from, to); (len(b.pages)-first)*pageBytes <= len(b.table)*slotBytes {
		b.eachFrom(first, func(at uint32, key []byte) {
			if !within(key) {
				return
			}
			if s := b.table[b.slot(key, hashOf(key))]; uint32(s) == at+1 { // Otherwise it has been replaced.
				slots = append(slots, s)
			}
		})
	} else {
		for _, s := range b.table {
			if table := uint32(s >> (32 + leadShift)); s != 0 && table >= lead(from) && table <= lead(to) && within(b.read(s).key) {
				slots = append(slots, s)
			}
		}
	}
	pairs := make([]pair, 0, len(slots))
	for _, k := range b.sort(slots) {
		pairs = append(pairs, b.read(k.slot))
	}
	return pairs
}

// firstPageBetween returns a page before which no key lies from from up to to.
func (b *buffer) firstPageBetween(from, to []byte) int {
	return sort.Search(len(b.highest), func(page int) bool {
		return slices.ContainsFunc(b.highest[page], func(at uint32) bool {
			key := b.keyAt(at)
			return bytes.Compare(key, from) >= 0 && bytes.Compare(key[:min(len(key), 1)], to) < 0
		})
	})
}

func (b *buffer) keyAt(at uint32) []byte { return b.read(uint64(at + 1)).key }

// eachFrom visits the changes in a page and the later ones, as they came.
func (b *buffer) eachFrom(first int, visit func(at uint32, key []byte)) {
	for i, page := range b.pages[first:] {
		for rest := page; len(rest) > 0; {
			at := uint32((first+i)<<pageBits | (len(page) - len(rest)))
			var key []byte
			key, _, rest = rest.Cut()
			visit(at, key)
		}
	}
}

// closePage notes the highest keys, once the last page is full.
func (b *buffer) closePage() {
	var highest []uint32
	var tables [256]struct {
		key   []byte
		index int
	}
	note := func(at uint32, key []byte) {
		switch t := &tables[lead(key)]; {
		case t.key == nil:
			t.key, t.index, highest = key, len(highest), append(highest, at)
		case bytes.Compare(key, t.key) > 0:
			t.key, highest[t.index] = key, at
		}
	}
	page := len(b.highest)
	if page > 0 {
		highest = make([]uint32, 0, len(b.highest[page-1]))
		for _, at := range b.highest[page-1] {
			note(at, b.keyAt(at))
		}
	}
	b.eachFrom(page, note)
	b.highest = append(b.highest, highest)
}
