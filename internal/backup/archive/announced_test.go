package archive

import (
	"context"
	"errors"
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
