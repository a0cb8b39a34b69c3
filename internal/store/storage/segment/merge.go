package segment

import (
	"cmp"
	"errors"
	"math/bits"
	"sort"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
)

const (
	// DefaultFanIn is the fewest segments that are merged into one, unless a test asks for fewer.
	DefaultFanIn = 16
	// maxMergedBytes bounds a merge, so that the work of one, or of fetching its result, does not grow with history.
	maxMergedBytes = 512 << 20
	// A block is merged once the log has passed its end by this share of its length. So a copy or a backup that is a
	// little behind never finds the rows that it lacks merged with many more that it has.
	lagShare = 4
	// A flush is cut in two at the end of a block that is at least cutFactor times as long.
	cutFactor = 4
)

// Grid divides a cell's log into blocks of each power of two. Segments are cut and merged at the ends of
// blocks, so all copies have boundaries in common, whenever each of them flushes.
type Grid struct{ shift uint64 }

// GridOf shifts each cell's blocks, so that cells which grow alike do not all merge at once.
func GridOf(id cell.ID) Grid { return Grid{uint64(id) * 0x9e3779b97f4a7c15 >> 32} }

func (g Grid) at(p cell.Position) uint64 { return uint64(p) + g.shift }

// Rank is the logarithm of the longest block that ends at a position.
func (g Grid) Rank(p cell.Position) int { return bits.TrailingZeros64(g.at(p)) }

// Cuts reports whether a flush of the entries above from and through to should end a segment at p too.
func (g Grid) Cuts(from, p, to cell.Position) bool {
	return from < p && p < to && g.Rank(p) >= bits.Len64(cutFactor*uint64(to-from))
}

// Lasting picks a few of a state's Prefixes beyond some position, whose ends merges will take longest to
// remove: the first, which may be all that was seeded or migrated, and then the ends of ever shorter blocks.
func (g Grid) Lasting(prefixes []Name, after cell.Position) (picked []Name) {
	const most = 4
	for _, n := range prefixes {
		for len(picked) > 0 && picked[len(picked)-1] != prefixes[0] && g.Rank(picked[len(picked)-1].To) < g.Rank(n.To) {
			picked = picked[:len(picked)-1]
		}
		if n.To > after {
			picked = append(picked, n)
		}
	}
	return picked[:min(len(picked), most)]
}

// NextMerge returns the segments of the shortest block that has at least fanIn and is due, or nil. The
// state has been flushed through flushed. ends has those of its periods, in order: no merge crosses one.
func (s *Set) NextMerge(g Grid, flushed cell.Position, ends []cell.Position, fanIn int) []*Segment {
	rest := s.segments
	for _, end := range ends {
		n := sort.Search(len(rest), func(i int) bool { return rest[i].To > end })
		if run := nextMerge(rest[:n], g, flushed, fanIn); run != nil {
			return run
		}
		rest = rest[n:]
	}
	return nextMerge(rest, g, flushed, fanIn)
}

func nextMerge(segments []*Segment, g Grid, flushed cell.Position, fanIn int) []*Segment {
	for rank := 1; len(segments) >= fanIn && rank <= bits.Len64(lagShare*uint64(flushed)); rank++ {
		blockOf := func(x *Segment) uint64 { return (g.at(x.To) - 1) >> rank }
		for rest := segments; len(rest) > 0; {
			n := 1
			for n < len(rest) && blockOf(rest[n]) == blockOf(rest[0]) {
				n++
			}
			end := (blockOf(rest[0]) + 1) << rank
			if run := mergeable(rest[:n]); len(run) >= fanIn && end+(1<<rank)/lagShare <= g.at(flushed) {
				return run
			}
			rest = rest[n:]
		}
	}
	return nil
}

// mergeable leaves out the oldest of a block's segments while they are too large: the parts of a seeded or migrated state,
// and any that outweighs all the later ones, which would be rewritten for little gain.
func mergeable(run []*Segment) []*Segment {
	var total int64
	for _, g := range run {
		total += g.Size()
	}
	var left Name
	for len(run) > 1 && (2*run[0].Size() > total || run[0].sameRange(run[1].Name) || run[0].sameRange(left)) {
		total, left, run = total-run[0].Size(), run[0].Name, run[1:]
	}
	if total > maxMergedBytes {
		return nil
	}
	return run
}

// Merge writes the result of NextMerge as one segment, for With. Once it returns, a start would find that
// one in their place. It calls rest between steps, and gives up with that function's error.
func (s *Set) Merge(run []*Segment, rest func() error) (*Segment, error) {
	w := s.NewWriter()
	defer w.Discard()
	// The rows are not hashed on their way. The audit of the result checks them against these.
	var sums, changes integrity.Digests
	for _, g := range run {
		for _, t := range g.tables {
			sums.Add(t.table, t.sum)
			changes.Add(t.table, t.change)
		}
	}
	var failure error
	var unrested int
	err := mergeRows(run, nil, nil, true, func(key, stored []byte, replaced bool) bool {
		if replaced {
			var hash uint64
			hash, failure = hashRow(key, stored)
			sums.Add(key[0], -hash)
		} else {
			failure = w.add(key, stored, 0)
		}
		unrested += len(key) + len(stored)
		if failure == nil && unrested >= stepBytes {
			failure, unrested = rest(), 0
		}
		return failure == nil
	})
	for i, t := range w.tables {
		w.tables[i].sum, w.tables[i].change = sums.Table(t.table), changes.Table(t.table)
	}
	err = cmp.Or(err, failure)
	if err == nil && w.digest() != changes.Total() {
		err = integrity.ErrWrong // All of a table's rows are missing.
	}
	var merged *Segment
	if err == nil {
		merged, err = w.Finish(run[0].From, run[len(run)-1].To, rest)
	}
	if errors.Is(err, integrity.ErrWrong) {
		return nil, cmp.Or(auditEach(run, rest), err)
	}
	return merged, err
}

// auditEach finds the segment that is to blame.
func auditEach(segments []*Segment, rest func() error) error {
	for _, g := range segments {
		if err := g.NewAudit().Run(rest); err != nil {
			return err
		}
	}
	return nil
}
