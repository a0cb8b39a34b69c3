package archive

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// writeOnce is a bucket that keeps versions, and allows one of each name.
type writeOnce struct{ bucket }

func (b writeOnce) put(ctx context.Context, name string, data []byte) error {
	if b.find(ctx, name) == nil {
		return errors.New("too many versions")
	}
	return b.bucket.put(ctx, name, data)
}

// appendCuts adds cuts after the last of some, each with a link.
func appendCuts(t *testing.T, a *Archive, cuts []*Manifest, numbers ...uint64) []*Manifest {
	for _, cut := range numbers {
		h := withSnapshot(a, msg.Head{})
		h.Cut, h.UnixMicro = cut, int64(cut)
		m := cutAt(h)
		if m.Place = a.URL; len(cuts) > 0 {
			a.Link(m, cuts[len(cuts)-1])
		}
		cuts = append(cuts, must(m, a.AppendManifest(t.Context(), m)))
	}
	return cuts
}

func TestCutsOverwriteNothingAndNoShortListingHidesThem(t *testing.T) {
	ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
	whole := a.bucket
	a.bucket = writeOnce{whole}
	cuts := appendCuts(t, a, nil, 1, 2, 3, 7, 300)
	for _, listed := range []int{0, 1, 100} {
		reader := must(Open(ctx, a.URL))
		reader.bucket = shortListings{whole, "/", listed}
		newest := cuts[len(cuts)-1].Cut
		end, _, err := reader.End(ctx)
		if m := must(reader.Newest(ctx, time.Time{})); err != nil || end != newest || m.Cut != newest || must(reader.Numbered(ctx, 3)).Cut != 3 {
			t.Errorf("with listings of %d names, the end is %d and the newest cut %d: %v", listed, end, m.Cut, err)
		}
		cuts = appendCuts(t, a, cuts, newest+1, newest+5)
		reader.bucket = unlistable{whole}
		if cut, err := reader.Announced(ctx); cut != newest+5 {
			t.Errorf("a reader that polls sees cut %d: %v", cut, err)
		}
	}
}

type unlistable struct{ bucket }

func (unlistable) list(context.Context, listing, func(string) bool) error {
	return errors.New("it has listed")
}

func TestALinkShowsThatTheNewestCutIsLost(t *testing.T) {
	ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
	lost := a.manifestName(appendCuts(t, a, nil, 1, 2, 3)[2])
	must(0, a.remove(ctx, []string{lost}))
	if m, err := a.Newest(ctx, time.Time{}); err == nil || !strings.Contains(err.Error(), lost) {
		t.Errorf("it gives %v, %v", m, err)
	}
}

func TestLinksAreTrimmedBehindThePointer(t *testing.T) {
	ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
	var cuts []*Manifest
	for cut := uint64(1); cut < 5*pointEvery; cut += pointEvery / 4 {
		cuts = appendCuts(t, a, cuts, cut)
		must(0, a.TrimLinks(ctx, cuts[len(cuts)-1]))
		reader := must(Open(ctx, a.URL))
		reader.bucket = shortListings{reader.bucket, "/", 0}
		if links := must(a.sorted(ctx, listing{folder: a.links()})); len(links) > 8 || must(reader.Announced(ctx)) != cut {
			t.Fatalf("at cut %d, the links are %q, and lead to %d", cut, links, must(reader.Announced(ctx)))
		}
	}
}

// refusingLinks is a bucket that fails to write any.
type refusingLinks struct{ bucket }

func (b refusingLinks) put(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, "announced-after") {
		return errors.New("it is down")
	}
	return b.bucket.put(ctx, name, data)
}

// staleListings shows no manifest that is newer than one.
type staleListings struct {
	bucket
	newest string
}

func (b staleListings) list(ctx context.Context, l listing, visit func(string) bool) error {
	return b.bucket.list(ctx, l, func(name string) bool {
		return strings.Contains(name, "/cuts/") && !strings.HasSuffix(name, "/") && name < b.newest || visit(name)
	})
}

func TestALinkThatFailedHidesNoLaterCut(t *testing.T) {
	for _, newKeeper := range []bool{false, true} {
		ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
		whole, cuts := a.bucket, appendCuts(t, a, nil, 1, 2)
		all := slices.Clone(cuts)
		a.bucket = refusingLinks{whole}
		for _, cut := range []uint64{3, 4} {
			h := withSnapshot(a, msg.Head{})
			h.Cut, h.UnixMicro = cut, int64(cut)
			m := cutAt(h)
			if a.Link(m, cuts[1]); a.AppendManifest(ctx, m) == nil {
				t.Fatal("the link was written")
			}
			all = append(all, m)
		}
		if a.bucket = whole; newKeeper {
			cuts = all
			must(0, a.MendLinks(ctx, must(a.Last(ctx))))
		}
		appendCuts(t, a, cuts, 100, 101)
		for _, listed := range all {
			reader := must(Open(ctx, a.URL))
			reader.bucket = staleListings{whole, a.manifestName(listed)}
			if got := must(reader.Newest(ctx, time.Time{})).Cut; got != 101 {
				t.Errorf("with a listing up to cut %d, and a new keeper (%t), the newest is %d", listed.Cut, newKeeper, got)
			}
		}
	}
}

func TestAnArchiveThatHasLostItsPointersAndItsEndNeedsATime(t *testing.T) {
	ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
	cuts := appendCuts(t, a, nil, 1, 2)
	cuts[0].Finalized = true
	must(0, a.PutManifest(ctx, cuts[0]))
	must(0, a.remove(ctx, []string{a.announced(), a.linkAfter(1), a.manifestName(cuts[1])}))
	if m, err := a.Newest(ctx, time.Time{}); err == nil || !strings.Contains(err.Error(), "give --at") {
		t.Errorf("it gives %v, %v", m, err)
	}
	if got := must(a.Newest(ctx, time.UnixMicro(1))).Cut; got != 1 {
		t.Errorf("its own time gives cut %d", got)
	}
}

func TestATimeInAGapBetweenCutsTakesNoneSilently(t *testing.T) {
	ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
	const first, hour = 1_000_000, uint64(time.Hour / time.Microsecond)
	appendCuts(t, a, nil, first, hour)
	for at, want := range map[uint64]uint64{first: first, 5 * first: first, hour / 2: 0, 2 * hour: hour} {
		m, err := a.Newest(ctx, time.UnixMicro(int64(at)))
		if want == 0 && (err == nil || !strings.Contains(err.Error(), "give --at")) || want != 0 && (err != nil || m.Cut != want) {
			t.Errorf("at %d it gives %v, %v", at, m, err)
		}
	}
}
