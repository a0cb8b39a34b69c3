package state

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/ferrowise/cellgate/internal/sys/prefetch"
)

const (
	sortKeyBytes = 16
	// Fewer than radixKeys are sorted by comparing them.
	radixKeys = 12
	// A walk through sorted keys fetches the change that is readAhead places on.
	readAhead = 16
)

// sortKey has some of a key's bytes, so that sorting it takes no trip to its page.
type sortKey struct {
	words [2]uint64
	slot  uint64
}

func (x sortKey) compare(y sortKey) int {
	if x.words[0] != y.words[0] {
		return cmp.Compare(x.words[0], y.words[0])
	}
	return cmp.Compare(x.words[1], y.words[1])
}

// readAt returns the change of one of some keys that are being read in turn.
func (b *buffer) readAt(keys []sortKey, i int) pair {
	if i+readAhead < len(keys) {
		at := uint32(keys[i+readAhead].slot) - 1
		page := b.pages[at>>pageBits][at%pageBytes:]
		prefetch.Bytes(page[:min(len(page), 128)])
	}
	return b.read(keys[i].slot)
}

// sort orders the slots that are not empty by their keys.
func (b *buffer) sort(slots []uint64) []sortKey {
	keys := make([]sortKey, 0, min(len(slots), b.keys))
	for _, s := range slots {
		if s != 0 {
			keys = append(keys, sortKey{slot: s})
		}
	}
	b.sortFrom(keys, make([]sortKey, len(keys)), 0)
	return keys
}

// sortFrom orders keys that agree in their first depth bytes, with zeros for those
// that they lack. It goes deeper only where they still agree, as one account's do.
func (b *buffer) sortFrom(keys, scratch []sortKey, depth int) {
	ended := true
	for i := range keys {
		var part [sortKeyBytes]byte
		if key := b.readAt(keys, i).key; len(key) > depth {
			copy(part[:], key[depth:])
			ended = false
		}
		keys[i].words = [2]uint64{binary.BigEndian.Uint64(part[:]), binary.BigEndian.Uint64(part[8:])}
	}
	if ended {
		slices.SortFunc(keys, func(x, y sortKey) int { return len(b.read(x.slot).key) - len(b.read(y.slot).key) })
		return
	}
	radixSort(keys, scratch)
	for len(keys) > 0 {
		n := 1
		for n < len(keys) && keys[n].words == keys[0].words {
			n++
		}
		if n > 1 {
			b.sortFrom(keys[:n], scratch, depth+sortKeyBytes)
		}
		keys = keys[n:]
	}
}

// radixSort parts keys by the first byte in which any differ, and then each part.
func radixSort(keys, scratch []sortKey) {
	if len(keys) < radixKeys {
		slices.SortFunc(keys, sortKey.compare)
		return
	}
	var differ [2]uint64
	for i := range keys {
		differ[0] |= keys[i].words[0] ^ keys[0].words[0]
		differ[1] |= keys[i].words[1] ^ keys[0].words[1]
	}
	word := slices.IndexFunc(differ[:], func(bits uint64) bool { return bits != 0 })
	if word < 0 {
		return
	}
	shift := (bits.Len64(differ[word]) - 1) &^ 7
	mask := uint64(1)<<bits.Len64(differ[word]>>shift) - 1 // Digits need only 16 parts.
	var all [256]int32
	ends := all[:mask+1]
	for i := range keys {
		ends[keys[i].words[word]>>shift&mask]++
	}
	var start int32
	for i, count := range ends {
		ends[i], start = start, start+count
	}
	for _, k := range keys {
		end := &ends[k.words[word]>>shift&mask]
		scratch[*end] = k
		*end++
	}
	copy(keys, scratch)
	start = 0
	for _, end := range ends {
		if end-start > 1 {
			radixSort(keys[start:end], scratch)
		}
		start = end
	}
}
