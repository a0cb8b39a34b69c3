package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// segmentPartBytes keeps a year's history to so few objects that all are listed within seconds.
	segmentPartBytes = 16 << 20
	// A merged segment is uploaded, though the archive has its rows, if that divides their objects by more than mergeGain.
	mergeGain = 4
)

// uploadSegments returns the archive's segments that hold a view's append-only rows, and uploads those that it lacks.
func uploadSegments(ctx context.Context, a *archive.Archive, h *msg.Head, view View, rest func(time.Duration) error) (*archive.SegmentList, error) {
	l, lacking := new(archive.SegmentList), map[segment.Name]*segment.Segment{}
	for _, g := range view.Segments() {
		lacking[g.Name], l.Tables = g, append(l.Tables, g.Tables()...)
	}
	if len(lacking) == 0 {
		return l, nil
	}
	slices.Sort(l.Tables)
	l.Tables = slices.Compact(l.Tables)
	listed, since, err := a.Reusable(ctx, h)
	if err != nil {
		return nil, err
	}
	l.Segments = append(reuse(lacking, listed), reuse(lacking, since)...)
	for _, g := range view.Segments() {
		if lacking[g.Name] == nil {
			continue
		}
		uploaded := a.NewSegment(h.Cell, h.Seq, g.Name)
		err := uploadRows(segmentPartBytes, rest,
			func(visit func(key, value []byte), rest func() error) error { return view.AuditSegment(g, visit, rest) },
			func(part kv.Changes, last bool) error { return a.PutSegmentPart(ctx, uploaded, part, last) })
		if err != nil {
			return nil, err
		}
		l.Segments = append(l.Segments, *uploaded)
	}
	slices.SortStableFunc(l.Segments, func(x, y archive.Segment) int { return cmp.Compare(x.To, y.To) })
	return l, nil
}

// reuse returns the archived segments that stand in for lacking ones, and takes those out of lacking.
func reuse(lacking map[segment.Name]*segment.Segment, archived []archive.Segment) (used []archive.Segment) {
	byName := map[segment.Name]archive.Segment{}
	for _, g := range archived {
		byName[g.Name] = g
	}
	held := segment.Outermost(slices.Collect(maps.Keys(byName)))
	for _, same := range segment.Match(slices.Collect(maps.Keys(lacking)), held) {
		var objects, merged uint64
		for _, n := range same.Held {
			objects += byName[n].Parts
		}
		for _, n := range same.Wanted {
			merged += uint64(lacking[n].Size()/segmentPartBytes) + 1
		}
		if objects > mergeGain*merged {
			continue
		}
		for _, n := range same.Held {
			used = append(used, byName[n])
		}
		for _, n := range same.Wanted {
			delete(lacking, n)
		}
	}
	return used
}

// uploadRows puts the application's rows from an audit, in parts. The last part goes only once the audit has passed.
func uploadRows(partBytes int, rest func(time.Duration) error, audit func(visit func(key, value []byte), rest func() error) error, put func(part kv.Changes, last bool) error) error {
	var part kv.Changes
	began := time.Now()
	err := audit(func(key, value []byte) {
		if replica.IsAppKey(key) {
			part = part.Add(key, value)
		}
	}, func() error {
		err := rest(time.Since(began))
		if err == nil && len(part) >= partBytes {
			err, part = put(part, false), part[:0]
		}
		began = time.Now()
		return err
	})
	if err != nil {
		return err
	}
	return put(part, true)
}
