package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

// prefetchers is how many bundles are fetched at once.
const prefetchers = 16

// ErrGap means that a cell's archived log does not lead on from an entry.
var ErrGap = errors.New("the archived log does not go on from there")

// Reader reads cells at one cut. It is safe for concurrent use.
//
// Cells share bundles, and each is read from its oldest piece although the pieces
// are linked from the newest. So a bundle is fetched once, into a temporary file.
type Reader struct {
	*Manifest
	archive *Archive
	spool   *os.File
	end     atomic.Int64
	// bundles has a func() (spooledBundle, error) for each name.
	bundles sync.Map
	// lost says that an object has proved to be so. Others then get no second look, which takes seconds.
	lost atomic.Bool
}

type spooledBundle map[cell.ID]spooledPiece

type spooledPiece struct {
	beneath      cell.Mark
	prev         string
	offset, size int64
}

// Read returns a Reader, which the caller closes.
func (a *Archive) Read(m *Manifest) (*Reader, error) {
	spool, err := newSpool()
	if err != nil {
		return nil, err
	}
	return &Reader{Manifest: m, archive: a, spool: spool}, nil
}

// Close frees the temporary file.
func (r *Reader) Close() error { return r.spool.Close() }

// Prefetch fetches the bundles numbered from seq on, many at once. It only saves time,
// so it leaves errors to the reads that need those bundles.
func (r *Reader) Prefetch(ctx context.Context, seq uint64, progress func()) {
	var last string
	for _, h := range r.Heads {
		last = max(last, h.Bundle)
	}
	var all errgroup.Group
	all.SetLimit(prefetchers)
	_ = r.archive.walk(ctx, r.archive.bundles(), r.archive.bundlesFrom(seq), func(name string) bool {
		if name <= last {
			all.Go(func() error { _, _ = r.bundle(ctx, name); progress(); return nil })
		}
		return name < last && ctx.Err() == nil
	})
	_ = all.Wait()
}

// OldestSeq is beneath the number of every bundle that the cut needs.
func (m *Manifest) OldestSeq() uint64 {
	seq := uint64(math.MaxUint64)
	for _, id := range m.Cells() {
		seq = min(seq, m.Snapshot(id).Seq)
	}
	return seq
}

func (r *Reader) bundle(ctx context.Context, name string) (spooledBundle, error) {
	fetch, _ := r.bundles.LoadOrStore(name, sync.OnceValues(func() (spooledBundle, error) {
		var pieces []Piece
		if err := r.archive.getCoded(ctx, name, codeBundle(&pieces)); err != nil {
			return nil, err
		}
		b := make(spooledBundle, len(pieces))
		for _, p := range pieces {
			c := codec.Writer(nil)
			codePiece(&c, &p)
			data := s2.Encode(nil, c.Buffer()) //nolint:staticcheck // As the archive does.
			size := int64(len(data))
			b[p.Cell] = spooledPiece{p.Beneath, p.Prev, r.end.Add(size) - size, size}
			if _, err := r.spool.WriteAt(data, b[p.Cell].offset); err != nil {
				return nil, fmt.Errorf("keep the log in TMPDIR: %w", err)
			}
		}
		return b, nil
	}))
	b, err := fetch.(func() (spooledBundle, error))()
	if err != nil {
		r.bundles.Delete(name) // The fault may pass.
	}
	return b, err
}

func (r *Reader) insist(ctx context.Context, read func() error) error {
	if r.lost.Load() {
		return read()
	}
	err := r.archive.insist(ctx, read)
	if Unusable(err) {
		r.lost.Store(true)
	}
	return err
}

func (r *Reader) unspool(s spooledPiece) (p Piece, err error) {
	data := make([]byte, s.size)
	_, err = r.spool.ReadAt(data, s.offset)
	if err == nil {
		data, err = s2.Decode(nil, data)
	}
	if err != nil {
		return p, err
	}
	c := codec.Reader(data)
	codePiece(&c, &p)
	return p, c.Done()
}

// chain returns the pieces with a cell's entries above one, oldest first.
func (r *Reader) chain(ctx context.Context, id cell.ID, after cell.Mark) (pieces []spooledPiece, err error) {
	if after.Less(r.Heads[id].Start) {
		return nil, ErrGap
	}
	for name := r.Heads[id].Bundle; ; name = pieces[len(pieces)-1].prev {
		if name == "" {
			return nil, ErrGap
		}
		var b spooledBundle
		err := r.insist(ctx, func() (err error) { b, err = r.bundle(ctx, name); return err })
		if err != nil {
			return nil, err
		}
		p, ok := b[id]
		if !ok || len(pieces) > 0 && p.beneath.Position >= pieces[len(pieces)-1].beneath.Position {
			return nil, r.archive.fault(name, fmt.Errorf("%w: it lacks the next piece of cell %d", ErrDamaged, id))
		}
		pieces = append(pieces, p)
		if p.beneath.Position <= after.Position {
			slices.Reverse(pieces)
			return pieces, nil
		}
	}
}

// Point is a cell's place in a cut.
type Point struct {
	// Mark is the entry that marks it, and Meta is what that holds. At a standstill, the last entry stands for one.
	Mark cell.Mark
	Meta replica.Meta
	// MarkedAt is the time in that entry, in microseconds, or zero at a standstill.
	MarkedAt int64
}

// standsAt returns a cell's place in the cut, if that is a standstill at an entry. lostAfter is what the log up to there has told.
func (m *Manifest) standsAt(id cell.ID, at cell.Mark, lostAfter int64) (Point, bool) {
	if at != m.Heads[id].Last {
		return Point{}, false
	}
	s := m.standstill(id)
	if s == nil {
		return Point{}, false
	}
	stamp := replica.Stamp{Mark: at.Plus(s.Origin), UnixMicro: s.UnixMicro}
	return Point{at, replica.Meta{Cut: m.Cut, At: stamp, Origin: s.Origin, LostAfter: lostAfter}, 0}, true
}

// Log visits the changes of a cell's entries above after, up to its mark of the cut. If it returns
// ErrGap or ErrMissing it has visited none. after is a snapshot's entry, or the mark of an earlier cut.
func (r *Reader) Log(ctx context.Context, id cell.ID, after cell.Mark, visit func(key, value []byte) error) (Point, error) {
	lostAfter := r.Snapshot(id).LostAfter
	if end, ok := r.standsAt(id, after, lostAfter); ok {
		return end, nil
	}
	pieces, err := r.chain(ctx, id, after)
	if err != nil {
		return Point{}, fmt.Errorf("cell %d above entry %v: %w", id, after, err)
	}
	for _, s := range pieces {
		p, err := r.unspool(s)
		if err != nil {
			return Point{}, err
		}
		at := p.Beneath
		for _, e := range p.Entries {
			if at.Position == after.Position && at != after {
				return Point{}, fmt.Errorf("cell %d above entry %v: %w", id, after, ErrGap)
			}
			at = (cell.Mark{Epoch: e.Epoch, Position: at.Position + 1})
			if at.Position <= after.Position {
				continue
			}
			meta := replica.MetaIn(e.Changes)
			if meta.Cut >= r.Cut {
				return Point{at, meta, meta.At.UnixMicro}, nil
			}
			lostAfter = cmp.Or(lostAfter, meta.LostAfter)
			if err := eachAppKey(e.Changes, visit); err != nil {
				return Point{}, err
			}
			if end, ok := r.standsAt(id, at, lostAfter); ok {
				return end, nil
			}
		}
	}
	return Point{}, fmt.Errorf("cell %d above entry %v: %w", id, after, ErrGap)
}

// Contradicts reports whether a cell's log has another entry under the mark of an earlier Point.
func (r *Reader) Contradicts(ctx context.Context, id cell.ID, mark cell.Mark, markedAt int64) (bool, error) {
	if markedAt == 0 {
		return false, nil
	}
	pieces, err := r.chain(ctx, id, cell.Mark{Epoch: mark.Epoch, Position: mark.Position - 1})
	if err != nil {
		return false, unlessUnusable(err)
	}
	p, err := r.unspool(pieces[0])
	i := int(mark.Position - p.Beneath.Position - 1)
	return err == nil && i < len(p.Entries) && p.Entries[i].Epoch == mark.Epoch && replica.MetaIn(p.Entries[i].Changes).At.UnixMicro != markedAt, err
}

func eachAppKey(changes kv.Changes, visit func(key, value []byte) error) (err error) {
	for len(changes) > 0 && err == nil {
		var key, value []byte
		key, value, changes = changes.Cut()
		if len(key) == 0 {
			return codec.ErrMalformed
		}
		if replica.IsAppKey(key) {
			err = visit(key, value)
		}
	}
	return err
}

// eachAppKeyBackwards notes only where each key starts, which gives the collector nothing to trace. An object is far below 4 GiB.
func eachAppKeyBackwards(changes kv.Changes, visit func(key, value []byte) error) (err error) {
	var starts []uint32
	for rest := changes; len(rest) > 0; {
		start := uint32(len(changes) - len(rest))
		var key []byte
		key, _, rest = rest.Cut()
		if len(key) == 0 {
			return codec.ErrMalformed
		}
		if replica.IsAppKey(key) {
			starts = append(starts, start)
		}
	}
	for i := len(starts) - 1; i >= 0 && err == nil; i-- {
		key, value, _ := changes[starts[i]:].Cut()
		err = visit(key, value)
	}
	return err
}
