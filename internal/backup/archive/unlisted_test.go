package archive

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// released is a copy, on S3, of an archive that a release wrote. Its cuts and their names are oldest first.
type released struct {
	*Archive
	mock  *s3test.Mock
	cuts  []*Manifest
	names []string
}

func copyReleased(t *testing.T, release string) released {
	ctx, dir, r := t.Context(), t.TempDir(), released{mock: s3test.NewMock(t)}
	must(exec.CommandContext(ctx, "tar", "xzf", "../testdata/"+release+".tar.gz", "-C", dir).Output())
	to := must(openBucket(r.mock.URL("prefix")))
	must(0, folder{dir, labelName}.list(ctx, listing{}, func(name string) bool {
		return must(true, to.put(ctx, name, must(folder{dir, labelName}.get(ctx, name))))
	}))
	r.Archive = must(Open(ctx, r.mock.URL("prefix")))
	r.names = must(r.sorted(ctx, listing{folder: r.manifests()}))
	slices.Reverse(r.names)
	for _, name := range r.names {
		r.cuts = append(r.cuts, must(r.getManifest(ctx, name)))
	}
	return r
}

// The last cuts of 37f6551's archive have a closed cell. Nothing leads to their names, so a reader can only refuse.
func TestShortListingHidesNoCutOfAReleasedArchive(t *testing.T) {
	long.Test(t)
	for _, release := range []string{"ee73f9b", "37f6551"} {
		ctx, r := t.Context(), copyReleased(t, release)
		for end := len(r.cuts); end > 0; end-- {
			last := r.cuts[end-1]
			for shown := 1; shown <= end; shown++ {
				hide(r.mock, r.names[shown:]...)
				switch m, err := r.Newest(ctx, time.Time{}); {
				case err == nil && m.Cut != last.Cut:
					t.Errorf("%s: the newest cut is %d, not %d", release, m.Cut, last.Cut)
				case err != nil && (shown == end || len(last.Standstills) == 0 || !strings.Contains(err.Error(), "give --at")):
					t.Errorf("%s: with cuts up to %d listed, cut %d is not found: %v", release, r.cuts[shown-1].Cut, last.Cut, err)
				}
			}
			// It is now as if the cluster had been lost a cut sooner.
			hide(r.mock)
			later := must(r.sorted(ctx, listing{folder: r.bundles(), after: r.bundlesFrom(last.Cut * SeqsPerCut)}))
			must(0, r.remove(ctx, append(later, r.names[end-1])))
		}
	}
}

func TestAnUnlistedCutOfAReleasedArchiveIsFoundByItsTimeAndNumber(t *testing.T) {
	long.Test(t)
	for _, release := range []string{"ee73f9b", "37f6551"} {
		ctx, r := t.Context(), copyReleased(t, release)
		for _, hidden := range [][]string{r.names[1:], r.names[1:4]} {
			hide(r.mock, hidden...)
			for _, m := range r.cuts[:5] {
				if _, at := m.Times(); must(r.Newest(ctx, at)).Cut != m.Cut || must(r.Numbered(ctx, m.Cut)).Cut != m.Cut {
					t.Errorf("%s: without %q, cut %d is not found", release, hidden, m.Cut)
				}
			}
		}
	}
}

// A cluster that is lost leaves the bundles of any of its stores beyond its last manifest.
func TestLogPastAReleasedArchivesLastCutRaisesNoDoubt(t *testing.T) {
	long.Test(t)
	for _, release := range []string{"ee73f9b", "37f6551"} {
		ctx, r := t.Context(), copyReleased(t, release)
		last := r.cuts[1]
		must(0, r.remove(ctx, r.names[2:]))
		later := must(r.sorted(ctx, listing{folder: r.bundles(), after: r.bundlesFrom((last.Cut + 1) * SeqsPerCut)}))
		for _, name := range slices.Backward(later) {
			if must(0, r.remove(ctx, []string{name})); name > r.bundlesFrom((last.Cut+4)*SeqsPerCut) {
				continue // A cell was closed by then.
			}
			if m, err := r.Newest(ctx, time.Time{}); err != nil || m.Cut != last.Cut {
				t.Errorf("%s: with the log up to %s, cut %d is not taken: %v", release, name, last.Cut, err)
			}
		}
	}
}

func TestAListingThatIsSeenToBeShortEndsNoReleasedArchive(t *testing.T) {
	ctx, r := t.Context(), copyReleased(t, "ee73f9b")
	r.mock.Hide(func(listed string) bool {
		name := strings.TrimPrefix(listed, "prefix/")
		return name == r.names[4] || strings.HasPrefix(name, r.bundles()) && name >= r.cuts[3].Heads[0].Bundle
	})
	if _, err := r.Newest(ctx, time.Time{}); err == nil || !strings.Contains(err.Error(), "listings are short") {
		t.Errorf("the newest cut gives %v", err)
	}
}

func TestTheLossOfThePointerWithTheNewestManifestIsNotPassedOver(t *testing.T) {
	ctx := t.Context()
	a, m := smallArchive(t, "file://"+t.TempDir())
	must(0, a.PutRetention(ctx, Retention{time.Hour, time.Unix(1, 0)}))
	must(0, a.remove(ctx, []string{a.announced()}))
	if got := must(a.Newest(ctx, time.Time{})).Cut; got != m.Cut {
		t.Errorf("without the pointer alone, the newest cut is %d", got)
	}
	must(0, a.remove(ctx, []string{a.manifestName(m)}))
	if _, err := a.Newest(ctx, time.Time{}); err == nil || !strings.Contains(err.Error(), a.announced()) {
		t.Errorf("the newest cut gives %v", err)
	}
	if got := must(a.Newest(ctx, time.UnixMicro(1))).Cut; got != 1 {
		t.Errorf("the earlier one's time gives cut %d", got)
	}
}
