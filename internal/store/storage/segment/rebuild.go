package segment

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
)

// ErrIncomplete means that other copies' segments do not add up to the one that is to be rebuilt.
var ErrIncomplete = errors.New("the other copies do not have all its rows")

// Lacking names one segment that would make a stretch of a state whole. That has the segments listed, oldest first, of which
// those in bad are damaged. Any that it has lost altogether show only in its digest, and lay in the gaps between the others.
func Lacking(listed, bad []Name, whole Name) (_ Name, ok bool) {
	holes := slices.Clone(bad)
	if Total(listed) != whole.Digest {
		end := whole.From
		for _, n := range append(slices.Clone(listed), Name{From: whole.To}) {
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
	span := Name{From: holes[0].From, To: holes[len(holes)-1].To, Digest: whole.Digest}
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

// Rewrite durably writes another folder's segment in the set's, with each row's value as valueOf gives it, and new checksums and digests. The result is for With.
func (s *Set) Rewrite(g *Segment, valueOf func(key, stored []byte) ([]byte, error), rest func() error) (*Segment, error) {
	w := s.NewWriter()
	defer w.Discard()
	var failure error
	var row []byte
	err := scanNewest([]*Segment{g}, nil, nil, true, func(key, stored []byte) bool {
		var value []byte
		value, failure = valueOf(key, stored)
		row = append(row[:0], value...)
		if len(row) > 0 {
			row = integrity.AppendChecksum(row, integrity.Hash(key, row))
		}
		failure = cmp.Or(failure, w.Add(key, row))
		return failure == nil
	})
	if err := cmp.Or(err, failure); err != nil {
		return nil, err
	}
	var replaced integrity.Digests
	for _, t := range g.tables {
		replaced.Add(t.table, t.sum-t.change)
	}
	for i, t := range w.tables {
		w.tables[i].change = t.sum - replaced.Table(t.table)
	}
	return w.Finish(g.From, g.To, rest)
}
