package archive

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// shortBucket lists no segment.
type shortBucket struct{ bucket }

func (b shortBucket) list(ctx context.Context, l listing, visit func(string) bool) error {
	return b.bucket.list(ctx, l, func(name string) bool { return strings.Contains(name, "/segments/") || visit(name) })
}

// Cuts 1 to 3 are an hour apart, and each has a segment of its own. Only the last is of this leader.
func TestAWatchTellsOfJustTheMissingSegmentsThatKeptCutsNeed(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		lose, expired, keptFrom uint64
		newest, older           bool
	}{
		"a short listing": {}, "the newest": {lose: 3, newest: true}, "an earlier leader's": {lose: 2, older: true},
		"expired": {lose: 1, expired: 1}, "past the retention": {lose: 1, keptFrom: 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
			timeOf := func(cut uint64) time.Time { return time.Unix(int64(cut)*3600, 0) }
			for cut := uint64(1); cut <= 3; cut++ {
				s, g := msg.Snapshot{Name: a.NameSnapshot(0, cut), Seq: cut}, a.NewSegment(0, cut, segment.Name{To: 1})
				must(0, a.PutSegmentPart(ctx, g, nil, true))
				must(0, a.PutSegmentList(ctx, &s, &SegmentList{Segments: []Segment{*g}}))
				m := &Manifest{Cut: cut, Heads: slices.Repeat([]msg.Head{{Cut: cut, UnixMicro: timeOf(cut).UnixMicro(), Snapshots: []msg.Snapshot{s}}}, cell.Count)}
				for id := range m.Heads {
					m.Heads[id].Cell = cell.ID(id)
				}
				must(0, a.PutManifest(ctx, m))
				if cut == c.lose {
					must(0, a.bucket.remove(ctx, g.partNames()))
				}
			}
			inv, _, err := a.TakeInventory(ctx, time.Time{}, nil)
			watch := a.NewSegmentWatch()
			must(0, errors.Join(err, watch.AddKept(ctx, inv), a.noteExpired(ctx, c.expired)))
			if c.lose == 0 {
				a.bucket = shortBucket{a.bucket}
			}
			if newest, older, err := watch.Look(ctx, 3, timeOf(c.keptFrom)); err != nil || len(newest) > 0 != c.newest || len(older) > 0 != c.older {
				t.Errorf("%s: the newest cut lacks %v, and older ones %v: %v", name, newest.First(), older.First(), err)
			}
		})
	}
}
