package archive

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// sampleEvery is well beneath the time for which a snapshot usually serves.
const sampleEvery = 10 * time.Minute

// SegmentWatch finds the missing parts of the segments that kept cuts need. It lists only
// segments, which are far fewer than bundles, and reads none. It is safe for concurrent use.
type SegmentWatch struct {
	archive *Archive

	mu sync.Mutex
	// needed is by folder.
	needed map[string]watched
}

// watched is a segment, with the newest cut that is known to need it.
type watched struct {
	Segment
	cell cell.ID
	cut  uint64
	at   time.Time
}

// NewSegmentWatch returns one that knows of no cut.
func (a *Archive) NewSegmentWatch() *SegmentWatch {
	return &SegmentWatch{archive: a, needed: map[string]watched{}}
}

// Adder returns a function that has a cut's segments watched. It reads only the lists that its last cut did not have.
func (w *SegmentWatch) Adder() func(context.Context, *Manifest) error {
	var lists segmentLists
	return func(ctx context.Context, m *Manifest) (err error) {
		lists, err = w.archive.getSegmentLists(ctx, m, lists)
		_, at := m.Times()
		w.mu.Lock()
		defer w.mu.Unlock()
		for id := range m.Heads {
			l := lists[m.Snapshot(cell.ID(id)).Name]
			for i := 0; l != nil && i < len(l.Segments); i++ {
				if g := l.Segments[i]; w.needed[g.Folder].cut < m.Cut {
					w.needed[g.Folder] = watched{g, cell.ID(id), m.Cut, at}
				}
			}
		}
		return err
	}
}

// AddKept adds a sample of an inventory's cuts, newest first.
func (w *SegmentWatch) AddKept(ctx context.Context, inv *Inventory) error {
	var last time.Time
	add := w.Adder()
	for _, name := range slices.Backward(inv.cuts) {
		_, at, _ := w.archive.parseManifestName(name)
		if last.Sub(at).Abs() < sampleEvery {
			continue
		}
		m, err := w.archive.getManifest(ctx, name)
		if err == nil {
			last, err = at, add(ctx, m)
		}
		if err != nil && !Unusable(err) {
			return err
		}
	}
	return nil
}

// Look returns what a cut lacks, and what only older ones do that are kept since a time.
func (w *SegmentWatch) Look(ctx context.Context, cut uint64, keptSince time.Time) (newest, older Faults, err error) {
	suspects, err := w.unlisted(ctx, keptSince)
	if err != nil || len(suspects) == 0 {
		return nil, nil, err
	}
	// A listing may be short, so each is asked for by name.
	err = Patiently(ctx, func() (missed bool, err error) {
		var all errgroup.Group
		all.SetLimit(findsAtOnce)
		for _, s := range suspects {
			all.Go(func() error {
				s.fault = w.archive.find(ctx, s.part)
				if Unusable(s.fault) {
					return nil
				}
				return s.fault
			})
		}
		err = all.Wait()
		suspects = slices.DeleteFunc(suspects, func(s *suspect) bool { return s.fault == nil })
		return len(suspects) > 0, err
	})
	if err != nil {
		return nil, nil, err
	}
	expired, err := w.archive.expiredThrough(ctx)
	if err != nil {
		return nil, nil, err
	}
	w.forget(func(g watched) bool { return g.cut <= expired })
	newest, older = Faults{}, Faults{}
	for _, s := range suspects {
		switch {
		case s.cut <= expired:
		case s.cut >= cut:
			newest[s.cell] = s.fault
		default:
			older[s.cell] = s.fault
		}
	}
	return newest, older, w.archive.Check(ctx)
}

// forget returns the segments that are left.
func (w *SegmentWatch) forget(unneeded func(watched) bool) []watched {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.needed, func(_ string, g watched) bool { return unneeded(g) })
	return slices.Collect(maps.Values(w.needed))
}

// suspect is a part that a listing lacks.
type suspect struct {
	watched
	part  string
	fault error
}

// unlisted returns at most one for each cell: that which the newest cut needs.
func (w *SegmentWatch) unlisted(ctx context.Context, keptSince time.Time) ([]*suspect, error) {
	needed := w.forget(func(g watched) bool { return g.at.Before(keptSince) })
	seed, listed := maphash.MakeSeed(), map[uint64]bool{}
	err := w.archive.scanSegments(ctx, func(name string) bool { listed[maphash.String(seed, name)] = true; return true })
	suspects := map[cell.ID]*suspect{}
	for _, g := range needed {
		for _, part := range g.partNames() {
			if s := suspects[g.cell]; !listed[maphash.String(seed, part)] && (s == nil || s.cut < g.cut) {
				suspects[g.cell] = &suspect{watched: g, part: part}
			}
		}
	}
	return slices.Collect(maps.Values(suspects)), err
}
