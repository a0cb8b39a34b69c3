package segment

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

var (
	byteOrder  = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// tag stands for a keyed row, or for a run of numbered ones. From its highest bit it has:
//
//	32  a hash of the key, or of all but the last byte of a run's keys
//	 1  whether it is a run's
//	16  more of the key's hash, or the run's least and greatest last byte
//	15  in an index, the segment's slot
type tag uint64

const (
	slotBits = 15
	maxSlots = 1 << slotBits
	runBit   = 1 << 31
)

func tagOf(key []byte, k kind) tag {
	if k == numbered {
		last := key[len(key)-1]
		return tag(xxhash.Sum64(key[:len(key)-1])).withRun(last, last)
	}
	return tag(xxhash.Sum64(key) &^ (runBit | (maxSlots - 1)))
}

func (t tag) hash() uint32   { return uint32(t >> 32) }
func (t tag) isRun() bool    { return t&runBit != 0 }
func (t tag) least() byte    { return byte(t >> (slotBits + 8)) }
func (t tag) greatest() byte { return byte(t >> slotBits) }
func (t tag) slot() int      { return int(t % maxSlots) }

func (t tag) withSlot(slot int) tag { return t - t%maxSlots + tag(slot) }

func (t tag) withRun(least, greatest byte) tag {
	return tag(t.hash())<<32 | runBit | (tag(least)<<8|tag(greatest))<<slotBits
}

// meets reports whether two tags may have a row in common.
func (t tag) meets(o tag) bool {
	if t.isRun() && o.isRun() {
		return t.hash() == o.hash() && t.least() <= o.greatest() && o.least() <= t.greatest()
	}
	return t>>slotBits == o>>slotBits
}

// place maps hashes evenly, and in their order, to the numbers beneath n.
func (t tag) place(n int64) int64 { return int64(uint64(t.hash()) * uint64(n) >> 32) }

// scramble is SplitMix64's finalizer.
func (t tag) scramble() uint64 {
	x := uint64(t)
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// appendTag takes rows in order of key, and gives each run one tag.
func appendTag(tags []tag, key []byte, k kind) []tag {
	t := tagOf(key, k)
	if n := len(tags) - 1; n >= 0 && t.isRun() && tags[n].isRun() && tags[n].hash() == t.hash() {
		tags[n] = t.withRun(min(t.least(), tags[n].least()), max(t.greatest(), tags[n].greatest()))
		return tags
	}
	return append(tags, t)
}

// sumTags is the same for the same tags in any order.
func sumTags(tags []tag) (sum uint64) {
	for _, t := range tags {
		sum += t.scramble()
	}
	return sum
}

// sortTags orders tags by hash, with a radix sort, which takes a sixth of the time of comparing them.
func sortTags(tags []tag) {
	other := make([]tag, len(tags))
	for shift := 32; shift < 64; shift += 8 {
		var starts [257]int
		for _, t := range tags {
			starts[int(byte(t>>shift))+1]++
		}
		for i := range 256 {
			starts[i+1] += starts[i]
		}
		for _, t := range tags {
			other[starts[byte(t>>shift)]] = t
			starts[byte(t>>shift)]++
		}
		tags, other = other, tags
	}
}

// A page is:  tag[8]...  count[4] crc32c[4]
const (
	pageBytes = 4096
	pageTags  = pageBytes/8 - 1
	// With pageLoad tags on average, hardly one page in 10,000 overflows into the next.
	pageLoad = 416
	// pagesAtOnce are read together by work that goes through them all.
	pagesAtOnce = 16
)

var errPage = errors.New("a page of its keys' hashes fails its checksum")

type page [pageBytes]byte

var pages = sync.Pool{New: func() any { return new(page) }}

func (p *page) count() int    { return int(byteOrder.Uint32(p[8*pageTags:])) }
func (p *page) tag(i int) tag { return tag(byteOrder.Uint64(p[8*i:])) }

// checksum depends on the locator and the page's number, so that a page in the wrong place fails too.
func (p *page) checksum(l *locator, number int64) uint32 {
	return crc32.Update(l.seed+uint32(number), castagnoli, p[:pageBytes-4])
}

func (p *page) check(l *locator, number int64) error {
	if p.checksum(l, number) != byteOrder.Uint32(p[pageBytes-4:]) || p.count() > pageTags {
		return errPage
	}
	return nil
}

// locator is a hash table in a file: tags in order of hash, each in the page that its hash gives, or else in
// the next that has room. So a lookup takes one read, and nothing in memory.
type locator struct {
	offset int64
	// Hashes lead to the first homes of the pages.
	homes, pages int64
	tags         int64
	// seed ties the pages to their segments. A lost or misdirected write may leave another file's page here, which would hide keys.
	seed uint32
}

func (l *locator) code(c *codec.Coder) {
	codec.Int(c, &l.offset)
	codec.Int(c, &l.homes)
	codec.Int(c, &l.pages)
	codec.Int(c, &l.tags)
	codec.Uint(c, &l.seed)
}

// find visits the tags that meet one.
func (l *locator) find(file io.ReaderAt, sought tag, visit func(tag)) error {
	p := pages.Get().(*page)
	defer pages.Put(p)
	for number := sought.place(l.homes); number < l.pages; number++ {
		if err := immutable.ReadFull(file, p[:], l.offset+number*pageBytes); err != nil {
			return err
		}
		if err := p.check(l, number); err != nil {
			return err
		}
		i := sort.Search(p.count(), func(i int) bool { return p.tag(i).hash() >= sought.hash() })
		for ; i < p.count() && p.tag(i).hash() == sought.hash(); i++ {
			if p.tag(i).meets(sought) {
				visit(p.tag(i))
			}
		}
		if i < pageTags {
			break
		}
	}
	return nil
}

// tagReader goes through a locator.
type tagReader struct {
	*locator
	file io.ReaderAt
	done int64
	buf  []byte
	read []tag
}

// next returns some more tags, which last until the next call, or none at the end.
func (r *tagReader) next() ([]tag, error) {
	if r.buf == nil {
		r.buf = make([]byte, min(pagesAtOnce, r.pages)*pageBytes)
	}
	for r.read = r.read[:0]; len(r.read) == 0 && r.done < r.pages; {
		buf := r.buf[:min(pagesAtOnce, r.pages-r.done)*pageBytes]
		if err := immutable.ReadFull(r.file, buf, r.offset+r.done*pageBytes); err != nil {
			return nil, err
		}
		for ; len(buf) > 0; buf, r.done = buf[pageBytes:], r.done+1 {
			p := (*page)(buf)
			if err := p.check(r.locator, r.done); err != nil {
				return nil, err
			}
			for i := range p.count() {
				r.read = append(r.read, p.tag(i))
			}
		}
	}
	return r.read, nil
}

// each visits all the tags, some at a time.
func (l *locator) each(file io.ReaderAt, visit func([]tag)) error {
	r := tagReader{locator: l, file: file}
	for {
		tags, err := r.next()
		if len(tags) == 0 {
			return err
		}
		visit(tags)
	}
}

func (l *locator) sum(file io.ReaderAt) (sum uint64, err error) {
	err = l.each(file, func(tags []tag) { sum += sumTags(tags) })
	return sum, err
}

// locatorWriter takes tags in order of hash. Its draft keeps the first error, and gives it when it is sealed.
type locatorWriter struct {
	locator
	to    *immutable.Draft
	page  page
	count int
}

// newLocatorWriter makes room for so many tags of some segments. Its pages begin at the kernel's.
func newLocatorWriter(to *immutable.Draft, tags int64, of ...Name) *locatorWriter {
	w := &locatorWriter{to: to}
	for _, n := range of {
		w.seed = crc32.Update(w.seed, castagnoli, []byte(n.String()))
	}
	_ = to.Write(w.page[:-to.Size()&(pageBytes-1)])
	w.offset, w.homes = to.Size(), tags/pageLoad+1
	return w
}

func (w *locatorWriter) add(t tag) {
	for w.count == pageTags || w.pages < t.place(w.homes) {
		w.endPage()
	}
	byteOrder.PutUint64(w.page[8*w.count:], uint64(t))
	w.count++
	w.tags++
}

func (w *locatorWriter) endPage() {
	clear(w.page[8*w.count:])
	byteOrder.PutUint32(w.page[8*pageTags:], uint32(w.count))
	byteOrder.PutUint32(w.page[pageBytes-4:], w.page.checksum(&w.locator, w.pages))
	_ = w.to.Write(w.page[:])
	w.pages, w.count = w.pages+1, 0
}

func (w *locatorWriter) finish() locator {
	w.endPage()
	return w.locator
}
