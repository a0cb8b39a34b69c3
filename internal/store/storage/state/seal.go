package state

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// partBytes is the size of the rows in each segment of a seeded or migrated state. They all have its whole range of positions.
const partBytes = 128 << 20

func (s *State) segmentDir() segment.Dir {
	return segment.Dir{FS: s.fs, Path: s.path(), Cache: s.folder.segmentCache, Pool: s.folder.segmentFiles}
}

// segments returns the present set. To read its files, hold s.flushing or use holdSegments.
func (s *State) segments() *segment.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.segments
}

// holdSegments is for the copy's goroutine, or one that has the state in use. The caller releases them.
func (s *State) holdSegments() *segment.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.segments.Hold()
}

func (s *State) layout() *segment.Layout { return s.segments().Layout }

// changeSegments is for a caller who holds s.flushing, or has the state to itself.
func (s *State) changeSegments(change func(*segment.Set) *segment.Set) {
	old := s.segments()
	next := change(old)
	s.mu.Lock()
	s.mu.segments = next
	s.mu.Unlock()
	old.Release()
}

// addSegment takes over one that has been written, if it is not nil.
func (s *State) addSegment(g *segment.Segment) {
	if g != nil {
		s.changeSegments(func(old *segment.Set) *segment.Set { return old.With(g) })
	}
}

// openSegments opens them, and the cold history beneath them. The header must have its periods.
func (s *State) openSegments(h *header) (*segment.Set, error) {
	floor, release, err := s.openFloor(h.periods)
	if err != nil {
		return nil, err
	}
	defer release()
	return s.segmentDir().Open(segment.Contents{Applied: h.applied.Position, Digests: &h.digests, Total: h.sealed, Floor: floor}, s.folder.Schema)
}

// loadSegments opens those that go with a database which has just been loaded.
func (s *State) loadSegments() error {
	h, err := readHeader(s.database())
	if err == nil {
		h.periods, err = s.folder.readPeriods(s.database())
	}
	if err != nil {
		return files.AsDamage(err)
	}
	segments, err := s.openSegments(h)
	if err != nil {
		return err
	}
	if err := s.tidyBeside(segments, h.periods); err != nil {
		segments.Release()
		return err
	}
	s.mu.Lock()
	old := s.mu.segments
	s.mu.segments, s.mu.periods, s.mu.flushedPeriods = segments, h.periods, h.periods
	s.mu.Unlock()
	old.Release()
	s.countFetched(h.periods)
	s.adoption.due.Store(len(h.periods.volumes) > 0)
	s.measure()
	return nil
}

// tidyBeside removes what a crash, or another history, has left beside a set's files.
func (s *State) tidyBeside(segments *segment.Set, p *periods) error {
	if err := segments.Tidy(); err != nil || len(p.volumes) == 0 {
		return err
	}
	h, err := coldHistory(segments, s.coldConfig(p))
	if err != nil {
		return err
	}
	defer h.Release()
	return h.Tidy()
}

// periodRank is above that of any block.
const periodRank = math.MaxInt

// cut is an entry in a buffer that ends a period, or the longest block of the cell's segment.Grid.
type cut struct {
	position cell.Position
	rank     int
	// at is the least address of a later entry's change.
	at      int
	digests integrity.Digests
}

// addAround is like add. It notes where the cuts among the rows fall.
func (b *buffer) addAround(rows []change, stamps []byte, cuts []*cut) {
	added := 0
	for _, c := range cuts {
		b.add(rows[added:c.at], nil)
		added, c.at = c.at, 0
		if last := len(b.pages) - 1; last >= 0 {
			c.at = last<<pageBits + min(len(b.pages[last]), pageBytes)
		}
		b.cuts = append(slices.DeleteFunc(b.cuts, func(old *cut) bool { return old.rank != periodRank }), c)
		if c.rank == periodRank {
			b.fixed = c.at
		}
	}
	b.add(rows[added:], stamps)
}

// divides reports whether the append-only rows before a cut are still as its entries made them.
func (b *buffer) divides(c *cut, older *segment.Set) bool {
	atCut := header{digests: c.digests}
	atCut.countSealed(older.Layout)
	sum := uint32(atCut.sealed - older.Floor().Digest - segment.Total(older.Names()))
	for _, slot := range b.table {
		if slot != 0 && addressOf(slot) < c.at && older.Seals([]byte{byte(slot >> (32 + leadShift))}) {
			sum -= checksumOf(b.read(slot).value)
		}
	}
	return sum == 0
}

// sealLocked durably writes a frozen buffer's append-only rows as segments that meet at its cuts. It gives
// putHot the other rows. A start takes those segments only once the header has followed. The caller holds s.flushing.
func (s *State) sealLocked(b *buffer, h *header, putHot func(key, stored []byte) error) error {
	from := s.Flushed().Position
	for _, g := range s.segments().Segments() {
		if g.To <= from {
			continue
		}
		// An attempt that failed has added these very segments.
		if err := g.Pin(); err != nil {
			return err
		}
	}
	older := segmentsAt(s.segments(), from, h.periods)
	defer older.Release()
	cuts := slices.DeleteFunc(slices.Clone(b.cuts), func(c *cut) bool {
		return c.rank != periodRank && (!segment.GridOf(s.name.cell).Cuts(from, c.position, h.applied.Position) || !b.divides(c, older))
	})
	// The rows after the last cut are written as they come. The others wait, so that few files are open.
	last, waiting := older.NewWriter(), make([][]uint64, len(cuts))
	defer last.Discard()
	cutOf := func(slot uint64) int {
		return sort.Search(len(cuts), func(i int) bool { return addressOf(slot) < cuts[i].at })
	}
	err := b.eachSorted(func(p pair, slot uint64) error {
		if !older.Seals(p.key) {
			return putHot(p.key, p.value)
		} else if i := cutOf(slot); i < len(cuts) {
			waiting[i] = append(waiting[i], slot)
			return nil
		}
		return last.Add(p.key, p.value)
	})
	if err != nil {
		return err
	}
	for _, slot := range b.superseded {
		if key, i := b.read(slot).key, cutOf(slot); older.Seals(key) {
			place, _ := slices.BinarySearchFunc(waiting[i], key, func(other uint64, key []byte) int { return bytes.Compare(b.read(other).key, key) })
			waiting[i] = slices.Insert(waiting[i], place, slot)
		}
	}
	start := &cut{position: from, digests: *older.Digests()}
	for i, end := range cuts {
		if err := s.sealSlots(older.NewWriter(), b, waiting[i], start, end); err != nil {
			return err
		}
		start = end
	}
	if err := s.sealSlots(last, b, nil, start, &cut{position: h.applied.Position, digests: h.digests}); err != nil {
		return err
	}
	all := segmentsAt(s.segments(), h.applied.Position, h.periods)
	defer all.Release()
	return all.Check(&h.digests)
}

// sealSlots adds some of a buffer's rows to a segment, and finishes that.
func (s *State) sealSlots(w *segment.Writer, b *buffer, slots []uint64, start, end *cut) error {
	defer w.Discard()
	for _, slot := range slots {
		p := b.read(slot)
		if err := w.Add(p.key, p.value); err != nil {
			return err
		}
	}
	w.Between(&start.digests, &end.digests)
	g, err := w.Finish(start.position, end.position, s.folder.yield)
	s.addSegment(g)
	return err
}

// yield shares the rests of those who write tables. It gives no error, since a flush is never given up.
func (f *Folder) yield() error {
	files.Rest(f.FS)
	return nil
}

// partWriter gives an empty state its first segments.
type partWriter struct {
	state  *State
	layout *segment.Layout
	to     cell.Position
	part   *segment.Writer
}

func (s *State) newPartWriter(to cell.Position) *partWriter {
	return &partWriter{s, s.layout(), to, s.segments().NewWriter()}
}

func (w *partWriter) add(key, stored []byte) error {
	if w.part.Size() >= partBytes {
		if err := w.finish(); err != nil {
			return err
		}
	}
	return w.part.Add(key, stored)
}

// finish ends a part.
func (w *partWriter) finish() error {
	g, err := w.part.Finish(0, w.to, w.state.folder.ctx.Err)
	w.state.addSegment(g)
	w.discard()
	w.part = w.state.segments().NewWriter()
	return err
}

func (w *partWriter) discard() { w.part.Discard() }
