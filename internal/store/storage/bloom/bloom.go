// Package bloom has the unit of a Bloom filter that checks itself.
package bloom

import (
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
)

// LineBytes is the size of a Line, and of a line of the processor's cache.
const LineBytes = 64

var errChanged = fmt.Errorf("%w: a filter has changed in memory", integrity.ErrWrong)

// Line has a bit in each word for each of its items, which are 42 bits of a hash. With 16 items it wrongly passes one
// in 20,000, and with 32 one in 450. A bit that was lost would hide an idempotency key, and let a write apply twice.
// So whoever rules a key out calls Check.
type Line struct {
	words
	check uint64
}

type words [LineBytes/8 - 1]uint64

// Add comes before Finish.
func (l *Line) Add(item uint64) {
	for word := range l.words {
		l.words[word] |= 1 << (item % 64)
		item >>= 6
	}
}

// Finish sets the checksum.
func (l *Line) Finish() { l.check = l.checksum() }

// MayHave is true for every item that was added. As a method of the words, it is just short enough to be inlined.
func (w *words) MayHave(x uint64) bool {
	return 1&(w[0]>>(x%64))&(w[1]>>(x>>6%64))&(w[2]>>(x>>12%64))&(w[3]>>(x>>18%64))&
		(w[4]>>(x>>24%64))&(w[5]>>(x>>30%64))&(w[6]>>(x>>36%64)) != 0
}

// Check fails if the line has changed since Finish.
func (l *Line) Check() error {
	if l.check != l.checksum() {
		return errChanged
	}
	return nil
}

func (l *Line) checksum() uint64 {
	w := &l.words
	return 1 + w[0] + 3*w[1] + 5*w[2] + 7*w[3] + 9*w[4] + 11*w[5] + 13*w[6]
}
