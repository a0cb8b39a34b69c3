package index

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/bloom"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

const (
	// filterLoad entries share a line of a filter, which then wrongly passes one key in 450.
	filterLoad = 32
	// stepPages are read at once, and take about a quarter of a millisecond.
	stepPages = 32
)

var errDigest = fmt.Errorf("%w: the fingerprints of its cold keys do not add up to their digest", integrity.ErrWrong)

// run is an open file of entries.
type run struct {
	*immutable.File
	shape
	pages uint64
	// entries counts the removals too.
	entries, removals int64
	filter            atomic.Pointer[filter]
}

func (r *run) code(c *codec.Coder) {
	r.shape.code(c)
	codec.Uint(c, &r.pages)
	codec.Int(c, &r.entries)
	codec.Int(c, &r.removals)
}

func openRun(fs vfs.FS, path string, n name) (r *run, err error) {
	r = new(run)
	r.File, err = immutable.Open(fs, path, func(c *codec.Coder) {
		r.code(c)
		if r.name != n || r.homes == 0 || r.pages < r.homes || r.lowBits > 63 || r.removals < 0 || r.entries < r.removals {
			c.Fail()
		}
	})
	if err == nil && (r.pages != uint64(r.Size())/pageBytes || r.entries > r.Size()) {
		r.Release()
		err = r.Failed(errPage)
	}
	return r, err
}

var lookups = sync.Pool{New: func() any { return new([2 * pageBytes]byte) }}

// find appends the entries that have a fingerprint.
func (r *run) find(found []Entry, f Fingerprint) ([]Entry, error) {
	if filter := r.filter.Load(); filter != nil {
		if line := filter.line(f); !line.MayHave(f.Hash()) {
			return found, line.Check()
		}
	}
	buf := lookups.Get().(*[2 * pageBytes]byte)
	defer lookups.Put(buf)
	var unread []byte
	for number := r.home(f); number < r.pages; number, unread = number+1, unread[pageBytes:] {
		if len(unread) == 0 {
			unread = buf[:min(2, r.pages-number)*pageBytes]
			if err := immutable.ReadFull(r, unread, int64(number)*pageBytes); err != nil {
				return nil, r.Failed(err)
			}
		}
		p := (*page)(unread)
		more, err := r.decode(p, number, f, func(e Entry) bool {
			if e.Fingerprint == f {
				found = append(found, e)
			}
			return e.Fingerprint == f
		})
		if !more || !p.spills() {
			return found, r.Failed(err)
		}
	}
	return nil, r.Failed(errPage)
}

// cursor reads a run through. It makes sure that a lookup would find each entry, and at the end, that they add up to the run's name.
type cursor struct {
	run *run
	buf []byte
	// ahead has the entries that have been read and not yet taken. It is empty only at the end.
	ahead, room []Entry
	// next is the page to read, and reached the first from which a lookup would go on to that.
	next, reached uint64
	last          Entry
	sum           uint64
}

// fill reads on once ahead is empty.
func (c *cursor) fill() error {
	r := c.run
	if c.buf == nil {
		c.buf = make([]byte, min(stepPages, r.pages)*pageBytes)
	}
	for len(c.ahead) == 0 && c.next < r.pages {
		buf := c.buf[:min(stepPages, r.pages-c.next)*pageBytes]
		if err := immutable.ReadFull(r, buf, int64(c.next)*pageBytes); err != nil {
			return r.Failed(err)
		}
		for c.ahead = c.room[:0]; len(buf) > 0; buf = buf[pageBytes:] {
			if err := c.add((*page)(buf)); err != nil {
				return r.Failed(err)
			}
		}
		c.room = c.ahead
	}
	if len(c.ahead) == 0 && c.sum != r.digest {
		return r.Failed(errDigest)
	}
	return nil
}

func (c *cursor) add(p *page) error {
	placed, err := c.run.decode(p, c.next, 0, func(e Entry) bool {
		home, ordered := c.run.home(e.Fingerprint), c.last.compare(e) <= 0
		c.ahead, c.last, c.sum = append(c.ahead, e), e, c.sum+e.Digest()
		return ordered && c.reached <= home && home <= c.next
	})
	c.next++
	if !p.spills() {
		c.reached = c.next
	}
	if err == nil && !placed {
		return errPage
	}
	return err
}

// each gives visit all the entries, a step at a time. They are known to be right only once it has returned nil.
func (r *run) each(visit func([]Entry) error) error {
	for c := (cursor{run: r}); ; c.ahead = nil {
		if err := c.fill(); err != nil || len(c.ahead) == 0 {
			return err
		}
		if err := visit(c.ahead); err != nil {
			return err
		}
	}
}

func (r *run) audit(rest func() error) error { return r.each(func([]Entry) error { return rest() }) }

// filter is a Bloom filter of a run's fingerprints.
type filter []bloom.Line

func (f filter) line(of Fingerprint) *bloom.Line {
	i, _ := bits.Mul64(uint64(of), uint64(len(f)))
	return &f[i]
}

func (r *run) filterLines() int64 { return r.entries/filterLoad + 1 }

func (r *run) loadFilter(rest func() error) error {
	f := make(filter, r.filterLines())
	err := r.each(func(entries []Entry) error {
		for _, e := range entries {
			f.line(e.Fingerprint).Add(e.Fingerprint.Hash())
		}
		return rest()
	})
	if err != nil {
		return err
	}
	for i := range f {
		f[i].Finish()
	}
	r.filter.Store(&f)
	return nil
}
