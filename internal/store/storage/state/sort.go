package state

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/ferrowise/cellgate/internal/sys/prefetch"
)

const (
	sortKeyBytes = 16
	// Fewer than radixKeys are sorted by comparing them.
	radixKeys = 24
	// More are parted by up to digitBits at a time, which come from up to digitBytes.
	digitBits, digitBytes = 12, 3
	// A walk through sorted keys fetches the change that is readAhead places on.
	readAhead = 16
)

// sortKey has some of a key's bytes, so that sorting it takes no trip to its page.
type sortKey struct {
	words [2]uint64
	slot  uint64
}

func (x *sortKey) less(y *sortKey) bool {
	return x.words[0] < y.words[0] || x.words[0] == y.words[0] && x.words[1] < y.words[1]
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
	keys := b.byPage(slots)
	b.sortFrom(keys, make([]sortKey, len(keys)), 0)
	return keys
}

// byPage lists them page by page, so that reading their keys is one pass through memory.
func (b *buffer) byPage(slots []uint64) []sortKey {
	starts := make([]int32, len(b.pages))
	for _, s := range slots {
		if s != 0 {
			starts[addressOf(s)>>pageBits]++
		}
	}
	keys := make([]sortKey, countsToStarts(starts))
	for _, s := range slots {
		if s != 0 {
			start := &starts[addressOf(s)>>pageBits]
			keys[*start].slot = s
			*start++
		}
	}
	return keys
}

// countsToStarts replaces each count with the sum of those before it, and returns the sum of all.
func countsToStarts(counts []int32) (sum int32) {
	for i, count := range counts {
		counts[i], sum = sum, sum+count
	}
	return sum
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
	radixSort(keys, scratch, nil)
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

// digit is the first bits in which some keys differ. It leaves out the high bits that they share
// in each byte, so that one pass parts them by three decimal figures.
type digit struct {
	word   int
	bits   int
	fields [digitBytes]struct {
		mask  uint64
		shift int
	}
}

// firstDigit returns one of about as many bits as the keys can fill, or of none if they are equal.
func firstDigit(keys []sortKey) (d digit) {
	var differ [2]uint64
	for i := range keys {
		differ[0] |= keys[i].words[0] ^ keys[0].words[0]
		differ[1] |= keys[i].words[1] ^ keys[0].words[1]
	}
	if differ[0] == 0 {
		d.word = 1
	}
	rest, most := differ[d.word], min(digitBits, bits.Len(uint(len(keys)))+1)
	for i := 0; i < digitBytes && rest != 0 && d.bits < most; i++ {
		top := bits.Len64(rest)
		width := min((top-1)%8+1, most-d.bits)
		for j := range i {
			d.fields[j].shift -= width
		}
		d.fields[i].mask, d.fields[i].shift = (1<<width-1)<<(top-width), top-width
		rest, d.bits = rest&^d.fields[i].mask, d.bits+width
	}
	return d
}

func (d *digit) of(k *sortKey) uint64 {
	w, f := k.words[d.word&1], &d.fields
	return w&f[0].mask>>(f[0].shift&63) | w&f[1].mask>>(f[1].shift&63) | w&f[2].mask>>(f[2].shift&63)
}

// radixSort parts keys by their first digit, and then each part. It may use the room in counts.
func radixSort(keys, scratch []sortKey, counts []int32) {
	if len(keys) < radixKeys {
		insertionSort(keys)
		return
	}
	d := firstDigit(keys)
	if d.bits == 0 {
		return
	}
	if len(counts) < 1<<d.bits {
		counts = make([]int32, 4<<d.bits)
	}
	ends := counts[:1<<d.bits]
	clear(ends)
	for i := range keys {
		ends[d.of(&keys[i])]++
	}
	countsToStarts(ends)
	for i := range keys {
		end := &ends[d.of(&keys[i])]
		scratch[*end] = keys[i]
		*end++
	}
	copy(keys, scratch)
	var start int32
	for _, end := range ends {
		if end-start > 1 {
			radixSort(keys[start:end], scratch, counts[len(ends):])
		}
		start = end
	}
}

func insertionSort(keys []sortKey) {
	for i := 1; i < len(keys); i++ {
		k, j := keys[i], i
		for ; j > 0 && k.less(&keys[j-1]); j-- {
			keys[j] = keys[j-1]
		}
		keys[j] = k
	}
}
