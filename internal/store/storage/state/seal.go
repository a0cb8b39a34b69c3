package state

import (
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/kv"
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

func (s *State) openSegments(h *header) (*segment.Set, error) {
	return s.segmentDir().Open(segment.Contents{Applied: h.applied.Position, Digests: &h.digests, Total: h.sealed}, s.folder.Schema)
}

// loadSegments opens those that go with a database which has just been loaded.
func (s *State) loadSegments() error {
	h, err := readHeader(s.database())
	if err != nil {
		return files.AsDamage(err)
	}
	segments, err := s.openSegments(h)
	if err != nil {
		return err
	}
	if err := segments.Tidy(); err != nil {
		segments.Release()
		return err
	}
	s.changeSegments(func(*segment.Set) *segment.Set { return segments })
	s.measure()
	return nil
}

// cut is the entry in a buffer that ends the longest block of the cell's segment.Grid.
type cut struct {
	position cell.Position
	rank     int
	// at is the least address of a later entry's change.
	at      int
	digests integrity.Digests
}

// addAround is like add. If there is a cut among the rows, it notes where that falls.
func (b *buffer) addAround(rows kv.Changes, stamps []byte, c *cut) {
	if c != nil {
		b.add(rows[:c.at], nil)
		rows, c.at, b.cut = rows[c.at:], 0, c
		if last := len(b.pages) - 1; last >= 0 {
			c.at = last<<pageBits + min(len(b.pages[last]), pageBytes)
		}
	}
	b.add(rows, stamps)
}

// divides reports whether the append-only rows before the buffer's cut are still as its entries made them.
func (b *buffer) divides(l *segment.Layout, sealedBefore uint64) bool {
	atCut := header{digests: b.cut.digests}
	atCut.countSealed(l)
	sum := uint32(atCut.sealed - sealedBefore)
	for _, slot := range b.table {
		if slot != 0 && int(uint32(slot)-1) < b.cut.at && l.Seals([]byte{byte(slot >> (32 + leadShift))}) {
			sum -= checksumOf(b.read(slot).value)
		}
	}
	return sum == 0
}

// sealLocked durably writes a frozen buffer's append-only rows as one segment, or as two that meet at its cut. It gives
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
	older := s.segments().Through(from)
	defer older.Release()
	ends := []*cut{{position: h.applied.Position, digests: h.digests}}
	if c := b.cut; c != nil && segment.GridOf(s.name.cell).Cuts(from, c.position, h.applied.Position) && b.divides(older.Layout, segment.Total(older.Names())) {
		ends = []*cut{c, ends[0]}
	}
	writers := [2]*segment.Writer{older.NewWriter(), older.NewWriter()}
	defer writers[0].Discard()
	defer writers[1].Discard()
	err := b.eachSorted(func(p pair, at int) error {
		switch {
		case !older.Seals(p.key):
			return putHot(p.key, p.value)
		case len(ends) > 1 && at >= ends[0].at:
			return writers[1].Add(p.key, p.value)
		}
		return writers[0].Add(p.key, p.value)
	})
	if err != nil {
		return err
	}
	before := older.Digests()
	for i, end := range ends {
		writers[i].Between(before, &end.digests)
		g, err := writers[i].Finish(from, end.position, s.folder.yield)
		if err != nil {
			return err
		}
		s.addSegment(g)
		from, before = end.position, &end.digests
	}
	return s.segments().Check(&h.digests)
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
