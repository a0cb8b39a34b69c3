package state

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
	"github.com/ferrowise/cellgate/kv"
)

// A fetch goes by lots, each of some keys or of one range in some volumes, and keeps each lot's rows as they come. So one that runs
// out of time has not been in vain, however many keys or volumes there are. Nor does a new volume outdate what a scan has of the full lots.

const (
	// maxMissed is the limit that kv.Miss states.
	maxMissed = 4096
	// A lot has lotSize keys or volumes, which package cold reads all at once.
	lotSize, lotsAtOnce = 32, 4
	// The lots of one fetch's scans share scanBytes of rows, but each may keep minPieceBytes, and none more than maxPieceBytes.
	scanBytes, minPieceBytes, maxPieceBytes = 512 << 10, 1 << 10, 128 << 10

	// All that a fetch brings must stay in memory until its call has run again.
	_ uint = minColdRowBytes - maxMissed*(pieceOverhead+minPieceBytes) - scanBytes
)

var errIncomplete = fmt.Errorf("%w: the copy has not yet indexed the history that it inherited", cold.ErrUnavailable)

// ColdMiss is the error of a read that needs a place. It says nothing against the state.
type ColdMiss struct {
	state *State
	// reads begins with the one that failed. The others may have followed from that, and so may not be needed.
	reads []coldRead
	// incomplete says that the index could not be asked.
	incomplete bool
}

var _ kv.Miss = (*ColdMiss)(nil)

func (*ColdMiss) Error() string { return "the row may be in cold history, and has not been fetched" }

// Expect implements kv.Miss.
func (m *ColdMiss) Expect(key []byte) {
	if len(key) > 0 {
		m.add(coldRead{kind: coldGet, from: string(key)})
	}
}

// Join has the rows of another ColdMiss fetched too.
func (m *ColdMiss) Join(other error) {
	if o, ok := errors.AsType[*ColdMiss](other); ok && !o.incomplete {
		m.add(o.reads...)
	}
}

func (m *ColdMiss) add(reads ...coldRead) {
	room := max(maxMissed-len(m.reads), 0)
	m.reads = append(m.reads, reads[:min(len(reads), room)]...)
}

// Matched reports whether it is that of a Get, whose key the index matches.
func (m *ColdMiss) Matched() bool { return m.reads[0].kind == coldGet && !m.incomplete }

// ReadsEveryVolume reports whether it has a scan which the index does not help.
func (m *ColdMiss) ReadsEveryVolume() bool { return slices.ContainsFunc(m.reads, coldRead.isScan) }

func (r coldRead) isScan() bool { return r.kind == coldScan }

// Fetch keeps the rows for a while, or as many as it has time for. It waits for a place, and any goroutine may call it.
// It fails if running the call again would get no further. Its error wraps cold.ErrUnavailable or cold.ErrDamaged.
func (m *ColdMiss) Fetch(ctx context.Context) error {
	s := m.state
	if !s.use() {
		return nil // The next try will look elsewhere.
	}
	defer s.users.Done()
	ctx, stop := s.folder.untilClosed(ctx)
	defer stop()
	segments, p := s.holdApplied()
	defer segments.Release()
	if segments.Adopted() < p.inherited {
		return errIncomplete
	} else if m.incomplete {
		return nil // The next try can ask the index.
	}
	f := &coldFetch{state: s, History: s.readable(segments, p)}
	defer f.Release()
	err := f.all(ctx, m.reads)
	switch {
	case !isCold(err):
	case ctx.Err() != nil && f.keptSome.Load():
		return nil
	case ctx.Err() == nil && len(m.reads) > 1: // A row that is lost must fail only the calls that need it.
		err = f.all(ctx, m.reads[:1])
	}
	if err == nil || isCold(err) {
		return err
	}
	if _, local := errors.AsType[*immutable.Error](err); local && isFault(err) {
		s.report(err)
	}
	return fmt.Errorf("%w: %q", cold.ErrUnavailable, err.Error())
}

// isCold reports whether an error is the places', or a volume's.
func isCold(err error) bool {
	return errors.Is(err, cold.ErrUnavailable) || errors.Is(err, cold.ErrDamaged)
}

// coldFetch is one call of Fetch.
type coldFetch struct {
	*cold.History
	state    *State
	keptSome atomic.Bool
}

func (f *coldFetch) keep(r coldRead, p *piece) {
	f.state.folder.coldRows.put(r.shelf(f.state.name, len(f.Volumes())), p)
	f.keptSome.Store(true)
}

// all stops at the first lot that fails.
func (f *coldFetch) all(ctx context.Context, reads []coldRead) error {
	var keys []string
	var ranges []coldRead
	for _, r := range reads {
		if r.kind == coldGet {
			keys = append(keys, r.from)
		} else if r.after < len(f.Volumes()) && !slices.Contains(ranges, r) {
			ranges = append(ranges, r)
		}
	}
	slices.Sort(keys)
	lots, ctx := errgroup.WithContext(ctx)
	lots.SetLimit(lotsAtOnce)
	start := func(fetch func() error) {
		lots.Go(func() error {
			if err := ctx.Err(); err != nil {
				return fmt.Errorf("%w: %w", cold.ErrUnavailable, err)
			}
			return fetch()
		})
	}
	for lot := range slices.Chunk(slices.Compact(keys), lotSize) {
		start(func() error { return f.keys(ctx, lot) })
	}
	for _, r := range ranges {
		if r.isScan() {
			start(func() error { return f.scan(ctx, r, min(max(scanBytes/len(ranges), minPieceBytes), maxPieceBytes)) })
		} else {
			start(func() error { return f.run(ctx, r) })
		}
	}
	return lots.Wait()
}

func (f *coldFetch) keys(ctx context.Context, lot []string) error {
	keys := make([][]byte, len(lot))
	for i, key := range lot {
		keys[i] = []byte(key)
	}
	values, err := f.GetAll(ctx, keys)
	for i := 0; i < len(keys) && err == nil; i++ {
		p := &piece{from: lot[i]}
		if values[i] != nil {
			p.add(keys[i], values[i])
		}
		f.keep(coldRead{kind: coldGet, from: lot[i]}, p)
	}
	return err
}

// run takes whole groups, so that a page whose ends move with each write finds its rows.
func (f *coldFetch) run(ctx context.Context, r coldRead) error {
	from, to := cold.WholeGroups([]byte(r.from), []byte(r.to))
	p := &piece{from: string(from), to: string(to)}
	err := f.ScanRun(ctx, from, to, func(key, value []byte) bool {
		p.add(key, value)
		return true
	})
	if err == nil {
		f.keep(r, p)
	}
	return err
}

func (f *coldFetch) scan(ctx context.Context, r coldRead, maxBytes int) error {
	p := &piece{from: r.from, to: r.to}
	err := f.ScanChanges(ctx, r.after, r.through(len(f.Volumes())), []byte(r.from), []byte(r.to), func(key, value []byte) bool {
		if len(p.rows) >= maxBytes {
			p.to = string(key)
			return false
		}
		p.add(key, value)
		return true
	})
	if err == nil {
		f.keep(r, p)
	}
	return err
}
