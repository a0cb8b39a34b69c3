package storage

import (
	"slices"
	"sort"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/wal"
)

// chunk is the part of one op's entries that is still in a copy's log: from
// first up to the next chunk's first.
type chunk struct {
	first cell.Position
	at    wal.Addr
}

// index finds a copy's entries in the shared log, at 16 bytes for each append.
// Its chunks cover the span exactly, and their addresses rise, but for those that were prepended.
type index struct {
	span   cell.Span
	chunks []chunk
	// The first chunks, so many, were prepended. Recovery finds them only if it has first met the log that they
	// went beneath, so they keep that log's oldest segment, which is anchor.
	prepended int
	anchor    uint32
}

// put replaces the log above prev. If the log does not hold prev, which happens
// in recovery when the earlier segments are gone, it starts again from there.
func (x *index) put(prev cell.Mark, entries []cell.Entry, at wal.Addr) {
	switch {
	case prev == x.span.Last():
	case x.span.Contains(prev):
		x.span.Truncate(prev.Position)
		x.chunks = x.chunks[:x.find(prev.Position)+1]
		x.prepended = min(x.prepended, len(x.chunks))
	default:
		*x = index{span: cell.Span{Beneath: prev}}
	}
	if len(entries) > 0 {
		x.chunks = append(x.chunks, chunk{first: prev.Position + 1, at: at})
	}
	for i := range entries {
		x.span.Append(entries[i].Epoch)
	}
}

// putBeneath extends the log downwards, if the entries lead up to it. setIn is the segment of the latest op on the log.
func (x *index) putBeneath(prev cell.Mark, entries []cell.Entry, at wal.Addr, setIn uint32) {
	span, meets := x.span.Lowered(prev, entries)
	if !meets {
		return
	}
	if len(x.chunks) > 0 {
		setIn = x.needs(0)
	}
	*x = index{span, slices.Insert(x.chunks, 0, chunk{first: prev.Position + 1, at: at}), x.prepended + 1, setIn}
}

// needs returns the oldest segment that a chunk cannot do without. That rises along the log.
func (x *index) needs(i int) uint32 {
	if i < x.prepended {
		return x.anchor
	}
	return x.chunks[i].at.Segment
}

// find returns the chunk that holds p, or -1 if p is beneath them all.
func (x *index) find(p cell.Position) int {
	return sort.Search(len(x.chunks), func(i int) bool { return x.chunks[i].first > p }) - 1
}

// last returns the last position in a chunk.
func (x *index) last(i int) cell.Position {
	if i+1 < len(x.chunks) {
		return x.chunks[i+1].first - 1
	}
	return x.span.Last().Position
}

// pins reports whether any entry needs a segment up to the given one.
func (x *index) pins(segment uint32) bool {
	return len(x.chunks) > 0 && x.needs(0) <= segment
}

// trim drops the chunks that end by limit and lie in a segment up to the given one.
func (x *index) trim(limit cell.Position, segment uint32) {
	n := sort.Search(len(x.chunks), func(i int) bool {
		return x.last(i) > limit || x.needs(i) > segment
	})
	if n > 0 {
		x.span.Trim(x.last(n - 1))
		x.chunks, x.prepended = x.chunks[n:], max(x.prepended-n, 0)
	}
}
