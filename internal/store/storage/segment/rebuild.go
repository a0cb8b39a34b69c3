package segment

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// ErrIncomplete means that other copies' segments do not add up to the one that is to be rebuilt.
var ErrIncomplete = errors.New("the other copies do not have all its rows")

// Lacking names one segment that would make a state whole. The state has the segments listed, oldest first, of which
// those in bad are damaged. Any that it has lost altogether show only in its total, and lay in the gaps between the others.
func Lacking(listed, bad []Name, applied cell.Position, total uint64) (_ Name, ok bool) {
	holes := slices.Clone(bad)
	if Total(listed) != total {
		var end cell.Position
		for _, n := range append(slices.Clone(listed), Name{From: applied}) {
			if n.From > end {
				holes = append(holes, Name{From: end, To: n.From})
			}
			end = n.To
		}
	} else if len(bad) == 1 || len(bad) > 1 && slices.ContainsFunc(listed, bad[0].isOtherPart) {
		return bad[0], true
	}
	if len(holes) == 0 {
		return Name{}, false
	}
	slices.SortFunc(holes, Name.compare)
	span := Name{From: holes[0].From, To: holes[len(holes)-1].To, Digest: total}
	for _, n := range listed {
		if n.To <= span.From || span.To <= n.From {
			span.Digest -= n.Digest
		}
	}
	return span, !slices.ContainsFunc(listed, span.isOtherPart) // It would not take the place of such a one.
}

func (n Name) isOtherPart(o Name) bool { return n != o && n.sameRange(o) }

// Rebuild durably writes a segment from others that have its rows, for Set.With. Copies flush at different times, so those have
// more rows too. The folder's own segments tell which, and the digest proves the result. sound lists the ones that can be read,
// and fetched those in the folder from.
func (d Dir) Rebuild(want Name, sound []Name, from Dir, fetched []Name, rest func() error) (_ *Segment, err error) {
	var sources, beside []*Segment
	defer func() {
		for _, g := range slices.Concat(sources, beside) {
			g.Release()
		}
	}()
	open := func(list *[]*Segment, in Dir, n Name) {
		g, errOpen := in.open(n)
		if errOpen == nil {
			*list = append(*list, g)
		}
		err = cmp.Or(err, errOpen)
	}
	for _, n := range fetched {
		open(&sources, from, n)
	}
	for _, n := range sound {
		if n.Overlaps(want) {
			open(&sources, d, n)
		} else if slices.ContainsFunc(fetched, n.Overlaps) {
			open(&beside, d, n)
		}
	}
	if err != nil {
		return nil, err
	}
	w := &Writer{dir: d, layout: new(Layout)}
	defer w.Discard()
	for _, g := range sources {
		for _, t := range g.tables {
			w.layout[t.table] = t.kind
		}
	}
	if err := w.addDifference(sources, beside); err != nil {
		return nil, err
	}
	if w.rows == 0 || w.digest() != want.Digest {
		return nil, ErrIncomplete
	}
	return w.Finish(want.From, want.To, rest)
}

// addDifference adds the rows of some segments, less those whose keys are in others.
func (w *Writer) addDifference(segments, less []*Segment) error {
	var errLess, errAdd error
	next, stop := iter.Pull(func(yield func([]byte) bool) {
		errLess = scanRows(less, nil, nil, true, func(key, _ []byte) bool { return yield(key) })
	})
	defer stop()
	held, more := next()
	err := scanRows(segments, nil, nil, true, func(key, stored []byte) bool {
		for more && bytes.Compare(held, key) < 0 {
			held, more = next()
		}
		if !bytes.Equal(held, key) {
			errAdd = w.Add(key, stored)
		}
		return errAdd == nil
	})
	return cmp.Or(err, errLess, errAdd)
}
