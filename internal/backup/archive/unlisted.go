package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file finds cuts that neither a listing nor another object names, as in an archive with no pointer.
// A manifest's name is its number and the time of its latest mark, and the marks are in the log.

// maxUnannounced is how many cuts the log of a working backup can be ahead of its manifests. Past that the backup is stale.
const maxUnannounced = 30

// sequel is the log of the maxUnannounced cuts after a manifest.
type sequel struct {
	archive *Archive
	after   *Manifest
	bundles map[string]outlined
	// lastCut is the highest that any cell has marked.
	lastCut uint64
	// goesOn says that there is more log. unlisted, unless empty, is a bundle that was read though the listing lacks it.
	goesOn   bool
	unlisted string
}

// lastInLog returns the sequel of the last cut to which the log leads from a manifest, among those that are early enough.
func (a *Archive) lastInLog(ctx context.Context, m *Manifest, early func(cut uint64, at time.Time) bool) (s *sequel, err error) {
	for s == nil || s.after != m {
		s, err = a.readSequel(ctx, m)
		for cut := m.Cut + 1; err == nil && cut <= s.lastCut; cut++ {
			var next *Manifest
			next, err = a.firstManifest(ctx, s.namesOf(cut))
			if next == nil {
				continue
			}
			if _, at := next.Times(); !early(cut, at) {
				return &sequel{archive: a, after: m}, nil
			}
			m = next
		}
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

// firstManifest returns nil if none of the names exists.
func (a *Archive) firstManifest(ctx context.Context, names []string) (*Manifest, error) {
	for _, name := range names {
		if m, err := a.getManifest(ctx, name); !errors.Is(err, ErrMissing) {
			return m, err
		}
	}
	return nil, nil
}

// readSequel reads the bundles that are listed, and any others that those or the manifest name.
func (a *Archive) readSequel(ctx context.Context, m *Manifest) (*sequel, error) {
	s := &sequel{archive: a, after: m, bundles: map[string]outlined{}}
	from, to := a.bundlesFrom(m.Cut*SeqsPerCut), a.bundlesFrom((m.Cut+maxUnannounced+1)*SeqsPerCut)
	var listed, named []string
	err := a.walk(ctx, a.bundles(), from, func(name string) bool {
		s.goesOn = name >= to
		if !s.goesOn {
			listed = append(listed, name)
		}
		return !s.goesOn
	})
	if err == nil {
		named, err = s.read(ctx, listed)
	}
	for _, h := range m.Heads {
		named = append(named, h.Bundle)
	}
	for ; err == nil && len(named) > 0; named = named[1:] {
		if _, read := s.bundles[named[0]]; !read && named[0] > from {
			var more []string
			more, err = s.read(ctx, named[:1])
			named = append(named, more...)
			if s.bundles[named[0]].err == nil {
				s.unlisted = named[0]
			}
		}
	}
	return s, err
}

// read adds some bundles, and names those that they follow. No cut can be restored from one that is unusable.
func (s *sequel) read(ctx context.Context, names []string) (before []string, err error) {
	var all errgroup.Group
	all.SetLimit(prefetchers)
	read := make([]outlined, len(names))
	for i, name := range names {
		all.Go(func() error { read[i] = s.archive.outlineBundle(ctx, name); return nil })
	}
	_ = all.Wait()
	for i, b := range read {
		if b.err != nil && !Unusable(b.err) {
			return nil, b.err
		}
		s.bundles[names[i]] = b
		for _, p := range b.pieces {
			before = append(before, p.prev)
			for _, mark := range p.marks {
				s.lastCut = max(s.lastCut, min(mark.cut, s.after.Cut+maxUnannounced))
			}
		}
	}
	return before, nil
}

// marksOf returns the time of each cell's first mark of a cut or of a later one.
func (s *sequel) marksOf(cut uint64) map[cell.ID]int64 {
	first, times := map[cell.ID]uint64{}, map[cell.ID]int64{}
	for _, b := range s.bundles {
		for id, p := range b.pieces {
			for _, mark := range p.marks {
				if mark.cut >= cut && (first[id] == 0 || mark.cut < first[id]) {
					first[id], times[id] = mark.cut, mark.unixMicro
				}
			}
		}
	}
	return times
}

// namesOf returns those that a cut's manifest can have if it has no standstill, the likeliest first.
func (s *sequel) namesOf(cut uint64) (names []string) {
	times := []int64{slices.Max(slices.Collect(maps.Values(s.marksOf(cut))))}
	// A manifest with no Latest goes by its heads, which may be some bundles further on.
	for _, b := range s.bundles {
		if latest := b.latestMark(); s.after.Latest == 0 && latest > times[0] {
			times = append(times, latest)
		}
	}
	slices.Sort(times)
	for _, at := range times {
		names = append(names, s.archive.manifestAt(cut, at))
	}
	return names
}

func (b outlined) latestMark() (unixMicro int64) {
	for _, p := range b.pieces {
		for _, mark := range p.marks {
			unixMicro = max(unixMicro, mark.unixMicro)
		}
	}
	return unixMicro
}

// doubt returns any sign that a cut follows, though none was found.
func (s *sequel) doubt() string {
	_, isFolder := s.archive.bucket.(folder)
	switch {
	case s.unlisted != "":
		return "the storage's listings are short: they lack " + s.unlisted
	case s.goesOn:
		return fmt.Sprintf("the archive's log goes on for over %d more: either the backup had stalled, or the listing is short", maxUnannounced)
	case isFolder: // A file system lists the very directory in which it looks names up.
		return ""
	}
	for cut := s.after.Cut + 1; cut <= s.lastCut; cut++ {
		if s.mayHaveStandstills(cut) {
			return "the archive's log has a later one, with a closed cell: either the backup ended just then, or the listing is short"
		}
	}
	return ""
}

// mayHaveStandstills reports whether a cut lacks only the marks of closed cells whose homes still ran.
// Its manifest would be named by the time of a standstill, which is in no other object.
func (s *sequel) mayHaveStandstills(cut uint64) bool {
	marked, lately := s.marksOf(cut), s.marksOf(cut-1)
	// A home still ran if it took another cell of the same bundle on to the cut.
	ran := map[string]bool{}
	for _, b := range s.bundles {
		for id, p := range b.pieces {
			if h := &s.after.Heads[id]; p.last.Epoch == h.Last.Epoch && slices.ContainsFunc(p.marks, func(m markTaken) bool { return m.cut >= cut }) {
				ran[h.Bundle] = true
			}
		}
	}
	for i, h := range s.after.Heads {
		// No home reports a standstill for the first mark that a cell misses.
		if id := cell.ID(i); marked[id] == 0 && s.after.standstill(id) == nil && (lately[id] != 0 || !ran[h.Bundle]) {
			return false
		}
	}
	return len(marked) < cell.Count
}
