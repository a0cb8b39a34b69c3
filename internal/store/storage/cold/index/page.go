package index

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/codec"
)

// A run is pages, and then its shape as the footer of an immutable.File. Fingerprints map evenly and in order to the
// pages, which gives each a home. An entry lies in its home, or if that is full, in the next page that is not.
// A page is in the Elias-Fano code. Numbers are little-endian, and bits count from the lowest:
//
//	8 bytes   its first fingerprint, from which the others are offsets
//	2 bytes   the number of entries, plus spillFlag if the next page has one whose home is no later than this
//	bits      for each entry, the lowBits of its offset, and its value: the volume times two, plus one for a removal
//	bits      for each entry, a zero for each step by which the rest of its offset exceeds the last one's, and a one
//	8 bytes   at the end, the XXH64 of all before them, seeded with the XXH64 of the shape plus the page's number
const (
	pageBytes   = 2048
	headerBits  = 80
	bodyBytes   = pageBytes - 8
	payloadBits = 8*bodyBytes - headerBits
	spillFlag   = 1 << 15
	// At this load an entry lies more than one page past its home less than once in a million, so a lookup reads two pages.
	load = 0.98
)

var (
	byteOrder = binary.LittleEndian
	errPage   = errors.New("a page is not as it was written")
)

// shape is all that is needed to read a run.
type shape struct {
	name
	homes   uint64
	lowBits uint8
}

// shapeFor takes the most entries that the run may get.
func shapeFor(n name, entries int64) shape {
	s := shape{name: n}
	gap, least := math.Ldexp(1, 64)/float64(max(entries, 1)), math.Inf(1)
	for low := range 64 {
		if each := float64(low+1+s.valueBits()) + math.Ldexp(gap, -low); each < least {
			least, s.lowBits = each, uint8(low)
		}
	}
	s.homes = uint64(float64(entries)*least/(payloadBits*load)) + 1
	return s
}

func (s *shape) code(c *codec.Coder) {
	codec.Uint(c, &s.from)
	codec.Uint(c, &s.to)
	codec.Uint(c, &s.digest)
	codec.Uint(c, &s.homes)
	codec.Uint(c, &s.lowBits)
}

func (s *shape) valueBits() int { return bits.Len32(s.to) + 1 }
func (s *shape) fixedBits() int { return int(s.lowBits) + s.valueBits() }

func (s *shape) home(f Fingerprint) uint64 {
	page, _ := bits.Mul64(uint64(f), s.homes)
	return page
}

// checksum works its seed out afresh each time, so that it also shows a shape that has changed in memory.
func (s *shape) checksum(p *page, number uint64) uint64 {
	c := codec.Writer(make([]byte, 0, 48))
	s.code(&c)
	var h xxhash.Digest
	h.ResetWithSeed(xxhash.Sum64(c.Buffer()) + number)
	_, _ = h.Write(p[:bodyBytes]) // It cannot fail.
	return h.Sum64()
}

// fits reports whether a page has room for so many entries, whose last has this offset.
func (s *shape) fits(count int, offset Fingerprint) bool {
	room := payloadBits - count*(s.fixedBits()+1)
	return room >= 0 && uint64(offset>>s.lowBits) <= uint64(room)
}

type page [pageBytes]byte

func (p *page) first() Fingerprint { return Fingerprint(byteOrder.Uint64(p[:])) }
func (p *page) count() int         { return int(byteOrder.Uint16(p[8:]) &^ spillFlag) }
func (p *page) spills() bool       { return byteOrder.Uint16(p[8:])&spillFlag != 0 }

// get returns up to 64 bits from a place before the checksum.
func (p *page) get(at, width int) uint64 {
	x := byteOrder.Uint64(p[at/8:])>>(at%8) | uint64(p[at/8+8])<<(64-at%8)
	return x & (1<<width - 1)
}

// set takes a place whose bits are zero.
func (p *page) set(at int, x uint64) {
	byteOrder.PutUint64(p[at/8:], byteOrder.Uint64(p[at/8:])|x<<(at%8))
	p[at/8+8] |= byte(x >> (64 - at%8))
}

func (s *shape) encode(p *page, number uint64, entries []Entry, spills bool) {
	clear(p[:])
	count := uint16(len(entries))
	if spills {
		count |= spillFlag
	}
	byteOrder.PutUint16(p[8:], count)
	if len(entries) > 0 {
		byteOrder.PutUint64(p[:], uint64(entries[0].Fingerprint))
	}
	fixed := s.fixedBits()
	for i, e := range entries {
		offset := uint64(e.Fingerprint - entries[0].Fingerprint)
		p.set(headerBits+i*fixed, offset&(1<<s.lowBits-1))
		p.set(headerBits+i*fixed+int(s.lowBits), e.value())
		one := headerBits + len(entries)*fixed + int(offset>>s.lowBits) + i
		p[one/8] |= 1 << (one % 8)
	}
	byteOrder.PutUint64(p[bodyBytes:], s.checksum(p, number))
}

// decode checks a page, and visits its entries from the fingerprint least on. It reports whether visit wants more.
func (s *shape) decode(p *page, number uint64, least Fingerprint, visit func(Entry) bool) (more bool, err error) {
	count, first, fixed := p.count(), p.first(), s.fixedBits()
	if byteOrder.Uint64(p[bodyBytes:]) != s.checksum(p, number) || !s.fits(count, 0) {
		return false, errPage
	}
	ones, leastHigh := headerBits+count*fixed, uint64((max(least, first)-first)>>s.lowBits)
	for i, at := 0, ones; i < count; at += 64 {
		if at >= 8*bodyBytes {
			return false, errPage
		}
		word := p.get(at, min(64, 8*bodyBytes-at))
		if passed := i + bits.OnesCount64(word); uint64(at+64-ones-passed) < leastHigh {
			i = passed
			continue
		}
		for ; word != 0 && i < count; word, i = word&(word-1), i+1 {
			high, place := uint64(at+bits.TrailingZeros64(word)-ones-i), headerBits+i*fixed
			if high < leastHigh {
				continue
			}
			f := first + Fingerprint(high<<s.lowBits|p.get(place, int(s.lowBits)))
			if f >= least && !visit(entryOf(f, p.get(place+int(s.lowBits), s.valueBits()))) {
				return false, nil
			}
		}
	}
	return true, nil
}
