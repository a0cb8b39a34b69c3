package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/period"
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

// sealedRows uploads the append-only rows of one snapshot.
type sealedRows struct {
	archive *archive.Archive
	head    *msg.Head
	view    View
	rest    func(time.Duration) error
	// keying is nil until the cell has one, as before version 2. Segments then go as plain rows.
	keying *period.Keying
}

// uploadSegments returns the archive's segments that hold a view's append-only rows, cold or not, and uploads those that it lacks.
func uploadSegments(ctx context.Context, a *archive.Archive, h *msg.Head, view View, rest func(time.Duration) error) (*archive.SegmentList, error) {
	l := &archive.SegmentList{Tables: sealedTables(view)}
	if len(l.Tables) == 0 {
		return l, nil
	}
	keying, err := period.ReadKeying(view)
	if err != nil {
		return nil, err
	} else if keying != nil {
		_, l.Keying = keying.Row()
	}
	listed, since, err := a.Reusable(ctx, h)
	if err != nil {
		return nil, err
	}
	s := &sealedRows{a, h, view, rest, keying}
	if history := view.Cold(); history != nil {
		l.Segments, err = s.copyVolumes(ctx, history, slices.Concat(listed, since))
		if err != nil {
			return nil, err
		}
	}
	local, err := s.uploadLocal(ctx, listed, since)
	l.Segments = append(l.Segments, local...)
	return l, err
}

func sealedTables(view View) (tables []byte) {
	for _, g := range view.Segments() {
		tables = append(tables, g.Tables()...)
	}
	if history := view.Cold(); history != nil {
		for _, v := range history.Volumes() {
			for _, t := range v.Tables {
				tables = append(tables, t.Table)
			}
		}
	}
	slices.Sort(tables)
	return slices.Compact(tables)
}

// uploadLocal returns what stands for the view's own segments, oldest first.
func (s *sealedRows) uploadLocal(ctx context.Context, listed, since []archive.Segment) ([]archive.Segment, error) {
	lacking := map[segment.Name]*segment.Segment{}
	for _, g := range s.view.Segments() {
		lacking[g.Name] = g
	}
	label, upload := "", s.uploadPlain
	if s.keying != nil {
		label, upload = labelOf(s.keying), s.uploadVolume
	}
	unfit := func(g archive.Segment) bool { return g.Label() != label }
	all := append(reuse(lacking, slices.DeleteFunc(listed, unfit)), reuse(lacking, slices.DeleteFunc(since, unfit))...)
	for _, g := range s.view.Segments() {
		if lacking[g.Name] == nil {
			continue
		}
		uploaded, err := upload(ctx, g)
		if err != nil {
			return nil, err
		}
		all = append(all, *uploaded)
	}
	slices.SortStableFunc(all, func(x, y archive.Segment) int { return cmp.Compare(x.To, y.To) })
	return all, nil
}

func (s *sealedRows) uploadPlain(ctx context.Context, g *segment.Segment) (*archive.Segment, error) {
	uploaded := s.archive.NewSegment(s.head.Cell, s.head.Seq, g.Name)
	return uploaded, uploadRows(segmentPartBytes, s.rest,
		func(visit func(key, value []byte), rest func() error) error {
			return s.view.AuditSegment(g, visit, rest)
		},
		func(part kv.Changes, last bool) error { return s.archive.PutSegmentPart(ctx, uploaded, part, last) })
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
