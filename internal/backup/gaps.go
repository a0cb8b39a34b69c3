package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/kv"
)

// A cell that is restored without some of its history takes those idempotency keys for new, and pays them again. A snapshot's digest
// shows such a gap. Release 068a7675 wrote no digest, and left a gap if a restored copy had yet to index its volumes. In one of
// its snapshots, the rows of the numbered tables are compared with the hot rows that count them.

// ErrHistoryGap means that a snapshot lacks some of its cell's append-only rows, with their keys.
var ErrHistoryGap = errors.New("the cut lacks some history")

// historyOf returns the segments of a cell's snapshot, and their descriptions if they are volumes.
func historyOf(ctx context.Context, reader *archive.Reader, id cell.ID) (*archive.SegmentList, []*cold.Volume, error) {
	l, err := reader.Segments(ctx, id)
	if err != nil || len(l.Keying) == 0 {
		return l, nil, err
	}
	volumes, err := readVolumes(ctx, reader, l.Segments)
	return l, volumes, err
}

// findGap says what a cell's snapshot lacks, or nothing. It takes the results of historyOf.
func findGap(ctx context.Context, reader *archive.Reader, schema kv.Schema, id cell.ID, l *archive.SegmentList, volumes []*cold.Volume) (string, error) {
	s := reader.Snapshot(id)
	if s.Digested && l.Digest(volumes) != s.SealedDigest {
		return fmt.Sprintf("cell %d lacks rows that its digests count", id), nil
	}
	if s.Digested || schema.Counters == nil || len(volumes) < len(l.Segments) { // A cell that has inherited has only volumes.
		return "", nil
	}
	end, err := reader.Log(ctx, id, s.Applied, func(_, _ []byte) error { return nil })
	if err != nil || end.Meta.Origin == (cell.Mark{}) { // It was never restored.
		return "", err
	}
	var counted, rows uint64
	numbered := func(table byte) bool { return strings.IndexByte(schema.Numbered, table) >= 0 }
	for _, v := range volumes {
		for _, t := range v.Tables {
			if numbered(t.Table) {
				rows += uint64(t.Rows)
			}
		}
	}
	err = reader.Changes(ctx, id, len(l.Segments), func(key, value []byte) error {
		if numbered(key[0]) {
			rows++
		} else if key[0] >= kv.FirstKeyByte && !schema.IsAppendOnly(key[0]) {
			counted += schema.Counters.Count(key, value)
		}
		return nil
	})
	if err != nil || rows >= counted {
		return "", err
	}
	return fmt.Sprintf("cell %d lacks %d of its %d entries", id, counted-rows, counted), nil
}

// refuseGaps fails if a cell would forget keys, unless the operator has accepted that.
func (r *Restore) refuseGaps() error {
	var gaps []string
	for _, h := range &r.inherits {
		if h.gap != "" {
			gaps = append(gaps, h.gap)
		}
	}
	if gaps == nil {
		return nil
	}
	lack := fmt.Errorf("%w, with its idempotency keys, so a retry of such a request would be applied again: %s", ErrHistoryGap, strings.Join(gaps, ", "))
	if r.AcceptLoss {
		r.Note(lack.Error())
		return nil
	}
	return fmt.Errorf("%w\nnothing was changed; a cut after those cells' next snapshots has it all, and the archive that the cluster was restored from has the older rows", lack)
}

// hasUndigested reports whether findGap may read a cut's logs.
func hasUndigested(m *archive.Manifest) bool {
	return slices.ContainsFunc(m.Cells(), func(id cell.ID) bool { return !m.Snapshot(id).Digested })
}

// refuseGap comes before an export reads a cell's append-only rows.
func (e *Export) refuseGap(ctx context.Context, reader *archive.Reader, id cell.ID) error {
	l, volumes, err := historyOf(ctx, reader, id)
	if err != nil {
		return err
	}
	gap, err := findGap(ctx, reader, e.Schema, id, l, volumes)
	if gap == "" {
		return err
	}
	lack := fmt.Errorf("%w: %s", ErrHistoryGap, gap)
	if !e.AcceptLoss {
		return lack
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.Note(lack.Error())
	return nil
}
