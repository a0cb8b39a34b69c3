package archive

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// shortListings ends each listing of a folder after so many names.
type shortListings struct {
	bucket
	folder string
	names  int
}

func (b shortListings) list(ctx context.Context, l listing, visit func(string) bool) error {
	n := 0
	return b.bucket.list(ctx, l, func(name string) bool {
		n++
		return (n <= b.names || !strings.HasSuffix(l.folder, b.folder)) && visit(name)
	})
}

// TestExpiryKeepsWhenInDoubt has cuts 101 to 160, one a second, each with a snapshot of its own. Those from 120 on are to be kept.
func TestExpiryKeepsWhenInDoubt(t *testing.T) {
	long.Test(t)
	type scene struct {
		*Archive
		cuts    map[uint64]*Manifest
		confirm error
	}
	setting := Retention{Period: 20 * time.Second, Since: time.Unix(100, 0)}
	for name, c := range map[string]struct {
		fault  func(s *scene)
		oldest uint64
		fails  bool
	}{
		"no doubt":           {func(*scene) {}, 120, false},
		"short listing":      {func(s *scene) { s.bucket = shortListings{s.bucket, "cuts/", 5} }, 101, false},
		"empty listing":      {func(s *scene) { s.bucket = shortListings{s.bucket, "cuts/", 0} }, 101, true},
		"setting not listed": {func(s *scene) { s.bucket = shortListings{s.bucket, "retention/", 0} }, 101, true},
		"not confirmed":      {func(s *scene) { s.confirm = errors.New("no majority") }, 101, true},
		"damaged manifest":   {func(s *scene) { must(0, s.bucket.put(t.Context(), s.manifestName(s.cuts[150]), nil)) }, 101, true},
		"later setting": {func(s *scene) {
			must(0, s.PutRetention(t.Context(), Retention{Period: 25 * time.Second, Since: time.Unix(130, 0)}))
		}, 110, false},
		"earlier setting": {func(s *scene) {
			must(0, s.PutRetention(t.Context(), Retention{Period: time.Hour, Since: time.Unix(90, 0)}))
		}, 120, false},
		"numbers go back": {func(s *scene) { s.cuts[155] = putCut(t, s.Archive, 155, 1) }, 120, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, s := t.Context(), &scene{Archive: must(Create(t.Context(), "file://"+t.TempDir(), "app")), cuts: map[uint64]*Manifest{}}
			must(0, s.PutRetention(ctx, setting))
			for cut := uint64(101); cut <= 160; cut++ {
				s.cuts[cut] = putCut(t, s.Archive, cut, cut*SeqsPerCut)
			}
			c.fault(s)
			if err := s.NewExpirer().Expire(ctx, setting, s.cuts[160], func() error { return s.confirm }); (err != nil) != c.fails {
				t.Error("the error is", err)
			}
			for cut, m := range s.cuts {
				manifest, part := s.find(ctx, s.manifestName(m)), s.find(ctx, partName(m.Snapshot(0).Name, 0))
				if kept := cut >= c.oldest; kept != (manifest == nil) || kept && part != nil {
					t.Errorf("cut %d: %v, %v", cut, manifest, part)
				}
			}
		})
	}
}

func putCut(t *testing.T, a *Archive, cut, seq uint64) *Manifest {
	s := msg.Snapshot{Name: a.NameSnapshot(0, seq), Parts: 1, Cut: cut - 1, Seq: seq}
	must(0, a.PutPart(t.Context(), &s, 0, nil))
	m, _ := ManifestOf(slices.Repeat([]msg.Head{{Cut: cut, UnixMicro: int64(cut) * 1e6, Snapshots: []msg.Snapshot{s}}}, cell.Count))
	must(0, a.PutManifest(t.Context(), m))
	return m
}

// Of 13 cuts, those of the last 8 s are to be kept, and the one before.
func TestACutIsNoOlderThanItsNumberOrItsDateShows(t *testing.T) {
	for name, c := range map[string]struct {
		// step is how far the dates are apart, and leap is added to the last number.
		step time.Duration
		leap uint64
		kept int
	}{
		"a second apart":                {time.Second, 0, 9},
		"b12e7723's, while cells moved": {250 * time.Millisecond, 0, 13},
		"back from a later archive":     {time.Second, 300_000, 9},
		"a clock that races":            {time.Hour, 0, 9},
		"one that has stuck":            {time.Microsecond, 0, 9},
		"one that goes back":            {-time.Hour, 0, 9},
	} {
		ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
		var cuts []*Manifest
		for i := range 13 {
			head := msg.Head{Cut: uint64(i+1) + uint64(i/12)*c.leap, UnixMicro: time.Unix(1e9, 0).Add(time.Duration(i) * c.step).UnixMicro()}
			head.Snapshots = []msg.Snapshot{{Name: a.NameSnapshot(0, 1), Parts: 1, Seq: 1}}
			m, _ := ManifestOf(slices.Repeat([]msg.Head{head}, cell.Count))
			must(0, a.PutManifest(ctx, m))
			cuts = append(cuts, m)
		}
		setting := Retention{Period: 4 * time.Second}
		must(0, errors.Join(a.PutRetention(ctx, setting), a.NewExpirer().Expire(ctx, setting, cuts[12], func() error { return nil })))
		if kept := slices.DeleteFunc(cuts, func(m *Manifest) bool { return a.find(ctx, a.manifestName(m)) != nil }); len(kept) != c.kept {
			t.Errorf("%s: %d cuts are kept, want %d", name, len(kept), c.kept)
		}
	}
}
