package index

import (
	"container/heap"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

var errRemoval = fmt.Errorf("%w: a cold volume removes a fingerprint that none has", integrity.ErrWrong)

// writer packs entries, which come in order. Its draft keeps the first error.
type writer struct {
	run   *run
	draft *immutable.Draft
	// entries are those of the page under way.
	entries []Entry
	page    page
}

func (w *writer) add(e Entry) {
	r := w.run
	for home := r.home(e.Fingerprint); r.pages < home; {
		w.endPage(false)
	}
	if len(w.entries) > 0 && !r.fits(len(w.entries)+1, e.Fingerprint-w.entries[0].Fingerprint) {
		w.endPage(true)
	}
	w.entries = append(w.entries, e)
	r.entries++
	if e.Removes {
		r.removals++
	}
}

func (w *writer) endPage(spills bool) {
	w.run.encode(&w.page, w.run.pages, w.entries, spills)
	_ = w.draft.Write(w.page[:])
	w.run.pages, w.entries = w.run.pages+1, w.entries[:0]
}

// write makes a run of at most so many entries, which fill adds, and reads it back. One that is not to last
// keeps a draft's name, and is removed at its release.
func (d Dir) write(n name, entries int64, lasts bool, rest func() error, fill func(*writer) error) (_ *run, err error) {
	r := &run{shape: shapeFor(n, entries)}
	w := &writer{run: r}
	w.draft, err = immutable.NewDraft(d.FS, d.Path)
	if err != nil {
		return nil, err
	}
	err = fill(w)
	if err == nil {
		for w.endPage(false); r.pages < r.homes; {
			w.endPage(false)
		}
		r.File, err = w.draft.Seal(r.code)
	}
	if err != nil {
		w.draft.Discard()
		return nil, err
	}
	if !lasts {
		r.Remove()
		return r, nil // The merge that takes it checks it.
	}
	defer w.draft.Discard()
	err = r.audit(rest)
	if err == nil && n.from == 0 && r.removals > 0 {
		err = errRemoval
	}
	if err == nil {
		err = w.draft.Publish(r.File, n.String())
	}
	if err != nil {
		r.Release()
		return nil, err
	}
	r.Share(d.Pool)
	return r, nil
}

// merge writes the entries of some runs as one, less those that cancel out.
func (d Dir) merge(n name, runs []*run, lasts bool, rest func() error) (*run, error) {
	var entries int64
	for _, r := range runs {
		entries += r.entries
		if n.from == 0 {
			entries -= 2 * r.removals
		}
	}
	return d.write(n, max(entries, 0), lasts, rest, func(w *writer) error {
		var last Entry
		var net int
		flush := func() {
			for last.Removes = net < 0; net != 0; net -= last.sign() {
				w.add(last)
			}
		}
		err := inOrder(runs, rest, func(e Entry) {
			if e.Fingerprint != last.Fingerprint || e.Volume != last.Volume {
				flush()
			}
			last, net = e, net+e.sign()
		})
		flush()
		return err
	})
}

// inOrder visits the entries of some runs.
func inOrder(runs []*run, rest func() error, visit func(Entry)) error {
	var open cursors
	for _, r := range runs {
		c := &cursor{run: r}
		if err := c.fill(); err != nil {
			return err
		} else if len(c.ahead) > 0 {
			open = append(open, c)
		}
	}
	for heap.Init(&open); len(open) > 0; heap.Fix(&open, 0) {
		c := open[0]
		visit(c.ahead[0])
		c.ahead = c.ahead[1:]
		if len(c.ahead) > 0 {
			continue
		}
		if err := c.fill(); err != nil {
			return err
		} else if len(c.ahead) == 0 {
			open = slices.Delete(open, 0, 1)
			heap.Init(&open)
		}
		if err := rest(); err != nil {
			return err
		}
	}
	return nil
}

// cursors is a heap whose length only its owner changes.
type cursors []*cursor

func (h *cursors) Len() int           { return len(*h) }
func (h *cursors) Less(i, j int) bool { return (*h)[i].ahead[0].compare((*h)[j].ahead[0]) < 0 }
func (h *cursors) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (*cursors) Push(any)             {}
func (*cursors) Pop() any             { return nil }

// A volume's entries are sorted spillEntries at a time, which takes 16 MiB, and merged spillFanIn lists at a time.
const spillEntries, spillFanIn = 1 << 20, 32

// sorter makes a run of entries that come in any order, in bounded memory.
type sorter struct {
	dir      Dir
	name     name
	rest     func() error
	limit    int
	unsorted []Entry
	// spills has at each level the runs that have been merged so many times.
	spills [][]*run
}

func (s *sorter) add(e Entry) error {
	s.unsorted = append(s.unsorted, e)
	if len(s.unsorted) < s.limit {
		return nil
	}
	return s.spill()
}

func (s *sorter) writeUnsorted(n name, lasts bool) (*run, error) {
	entries := s.unsorted
	s.unsorted = entries[:0]
	sortEntries(entries, 0)
	return s.dir.write(n, int64(len(entries)), lasts, s.rest, func(w *writer) error {
		for _, e := range entries {
			w.add(e)
		}
		return nil
	})
}

// fewEntries are sorted by comparing them.
const fewEntries = 24

// sortEntries takes entries whose fingerprints share so many first bytes. It deals them out in place by the next
// byte, which takes a third of the time of comparing them, since fingerprints are spread evenly. A restore waits for this.
func sortEntries(entries []Entry, shared int) {
	if len(entries) <= fewEntries || shared == 8 {
		slices.SortFunc(entries, Entry.compare)
		return
	}
	pileOf := func(e Entry) byte { return byte(e.Fingerprint >> (56 - 8*shared)) }
	var next, ends [256]int
	for _, e := range entries {
		ends[pileOf(e)]++
	}
	for pile := 1; pile < len(ends); pile++ {
		next[pile] = ends[pile-1]
		ends[pile] += ends[pile-1]
	}
	start := 0
	for pile, end := range &ends {
		for next[pile] < end {
			to := pileOf(entries[next[pile]])
			entries[next[pile]], entries[next[to]] = entries[next[to]], entries[next[pile]]
			next[to]++
		}
		if end-start > 1 {
			sortEntries(entries[start:end], shared+1)
		}
		start = end
	}
}

func (s *sorter) spill() error {
	n := name{from: s.name.from, to: s.name.to}
	for _, e := range s.unsorted {
		n.digest += e.Digest()
	}
	r, err := s.writeUnsorted(n, false)
	for level := 0; err == nil; level++ {
		if level == len(s.spills) {
			s.spills = append(s.spills, nil)
		}
		full := append(s.spills[level], r)
		if len(full) < spillFanIn {
			s.spills[level] = full
			break
		}
		n.digest, s.spills[level] = sumOf(full), nil
		r, err = s.dir.merge(n, full, false, s.rest)
		release(full)
	}
	return err
}

func (s *sorter) finish() (*run, error) {
	if len(s.spills) == 0 {
		return s.writeUnsorted(s.name, true)
	}
	if err := s.spill(); err != nil {
		return nil, err
	}
	return s.dir.merge(s.name, slices.Concat(s.spills...), true, s.rest)
}

func (s *sorter) discard() { release(slices.Concat(s.spills...)) }

func sumOf(runs []*run) (digest uint64) {
	for _, r := range runs {
		digest += r.digest
	}
	return digest
}

func release(runs []*run) {
	for _, r := range runs {
		r.Release()
	}
}
