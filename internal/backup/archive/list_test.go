package archive

import (
	"errors"
	"math/rand/v2"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestS3ThatListsByAge(t *testing.T) { testStorage(t, s3test.NewMock(t).URL) }

// linkedCuts has cut n taken at second n, with the snapshot that seq numbers.
func linkedCuts(t *testing.T, a *Archive, first, last uint64, seq func(cut uint64) uint64) map[uint64]*Manifest {
	cuts := map[uint64]*Manifest{}
	for cut := first; cut <= last; cut++ {
		if cuts[cut] = putCut(t, a, cut, seq(cut)); cut > first {
			a.Link(cuts[cut], cuts[cut-1])
			must(0, a.PutManifest(t.Context(), cuts[cut]))
		}
	}
	return cuts
}

func hide(mock *s3test.Mock, names ...string) {
	mock.Hide(func(listed string) bool {
		for _, name := range names {
			if strings.Contains(listed, name) {
				return true
			}
		}
		return false
	})
}

func TestShortListingHidesNoCut(t *testing.T) {
	const first, last = 252, 259
	ctx, mock, rng := t.Context(), s3test.NewMock(t), rand.New(rand.NewPCG(1, 1))
	a := must(Create(ctx, mock.URL("prefix"), "app"))
	cuts := linkedCuts(t, a, first, last, func(uint64) uint64 { return 1 })
	for percent := 0; percent <= 100; percent += 20 {
		var hidden []string
		for cut := uint64(first); cut <= last; cut++ {
			if rng.IntN(100) < percent {
				hidden = append(hidden, a.manifestName(cuts[cut]))
			}
		}
		hide(mock, hidden...)
		end, m, err := a.End(ctx)
		if err != nil || end != last || m.Cut != last || must(a.Newest(ctx, time.Time{})).Cut != last || must(a.NewestAbove(ctx, first)).Cut != last {
			t.Errorf("without %q, the newest cut is not found: %v", hidden, err)
		}
		for cut := range cuts {
			if must(a.Newest(ctx, time.Unix(int64(cut), 0))).Cut != cut || must(a.Numbered(ctx, cut)).Cut != cut {
				t.Errorf("without %q, cut %d is not found", hidden, cut)
			}
		}
		if err := errors.Join(a.Abandon(ctx), a.Check(ctx)); err != nil {
			t.Fatalf("without %q, it is abandoned: %v", hidden, err)
		}
	}
}

func TestAReleasedArchiveWhoseLogOutrunsItsListedCutsIsRefused(t *testing.T) {
	const first, last = 5, 5 + maxUnannounced + 1
	ctx, mock := t.Context(), s3test.NewMock(t)
	a := must(Create(ctx, mock.URL("prefix"), "app"))
	cuts := linkedCuts(t, a, first, last, func(uint64) uint64 { return 1 })
	var later []string
	for cut := uint64(first + 1); cut <= last; cut++ {
		must(a.PutBundle(ctx, cut*SeqsPerCut, nil))
		later = append(later, a.manifestName(cuts[cut]))
	}
	must(0, a.remove(ctx, []string{a.announced()})) // No release wrote one.

	hide(mock, later...)
	for _, notAfter := range []time.Time{{}, time.Unix(last, 0)} {
		if m, err := a.Newest(ctx, notAfter); err == nil {
			t.Errorf("up to %v, cut %d passes for the newest", notAfter, m.Cut)
		} else if !strings.HasSuffix(err.Error(), "--at 1970-01-01T00:00:05Z") {
			t.Errorf("the refusal does not name the cut: %v", err)
		}
	}
	if got := must(a.Newest(ctx, time.Unix(first, 0))).Cut; got != first {
		t.Errorf("the time of cut %d gives cut %d", first, got)
	}

	// A cluster that was killed leaves some log past its last cut.
	must(0, a.remove(ctx, later[1:]))
	hide(mock)
	if got := must(a.Newest(ctx, time.Time{})).Cut; got != first+1 {
		t.Errorf("the newest cut is %d", got)
	}
}

func TestLostNewestManifestIsNamedAndNotPassedOver(t *testing.T) {
	ctx := t.Context()
	a, m := smallArchive(t, "file://"+t.TempDir())
	must(0, a.remove(ctx, []string{a.manifestName(m)}))
	if _, err := a.Newest(ctx, time.Time{}); !errors.Is(err, ErrMissing) || !strings.Contains(err.Error(), a.manifestName(m)) {
		t.Errorf("the newest cut gives %v", err)
	}
	if got := must(a.Newest(ctx, time.UnixMicro(1))).Cut; got != 1 {
		t.Errorf("an earlier time gives cut %d", got)
	}
}

// Cuts from 110 on are within the setting, and cut 115 needs the oldest snapshot of all.
func TestListingWithAHoleExpiresNothingThatIsKept(t *testing.T) {
	ctx, mock := t.Context(), s3test.NewMock(t)
	a := must(Create(ctx, mock.URL("prefix"), "app"))
	cuts := linkedCuts(t, a, 101, 120, func(cut uint64) uint64 {
		if cut == 115 {
			return 1
		}
		return cut * SeqsPerCut
	})
	setting, later := Retention{5 * time.Second, time.Unix(100, 0)}, Retention{time.Hour, time.Unix(105, 0)}
	expireWithout := func(hidden string, kept uint64) {
		hide(mock, hidden)
		err := a.NewExpirer().Expire(ctx, setting, cuts[120], func() error { return nil })
		if lost := a.find(ctx, partName(cuts[kept].Snapshot(0).Name, 0)); !errors.Is(err, errNotListed) || lost != nil {
			t.Errorf("without %s, expiry gives %v, and cut %d %v", hidden, err, kept, lost)
		}
	}
	must(0, a.PutRetention(ctx, setting))
	expireWithout(a.manifestName(cuts[115]), 115)
	must(0, errors.Join(a.PutRetention(ctx, later), a.PutRetention(ctx, setting)))
	expireWithout(a.retentionName(later), 101)
}

func TestShortListingIsNoLastingLoss(t *testing.T) {
	ctx, mock := t.Context(), s3test.NewMock(t)
	a := must(Create(ctx, mock.URL("prefix"), "app"))
	heads := []msg.Head{withSnapshot(a, msg.Head{})}
	for cut := range uint64(3) {
		heads = append(heads, grow(t, a, heads[cut], cut+1))
		must(0, a.PutManifest(ctx, cutAt(heads[cut+1])))
	}
	next := func(last *Inventory) (*Inventory, error) {
		inv, _, err := a.TakeInventory(ctx, time.Time{}, last)
		return inv, err
	}
	whole, folder := must(next(nil)), path.Dir(heads[1].Bundle)
	for _, hidden := range []string{a.ID, a.manifestName(cutAt(heads[2])), heads[1].Bundle, heads[3].Bundle} {
		hide(mock, hidden)
		if _, err := next(whole); !errors.Is(err, errNotListed) {
			t.Errorf("a listing without %s gives %v", hidden, err)
		}
	}
	// An object in the middle is not known by name.
	hide(mock, heads[2].Bundle)
	short := must(next(must(next(whole))))
	if hide(mock); !short.Lacks(folder) || must(next(short)).Lacks(folder) {
		t.Error("the folder is not said to lack an object for just as long as it lists less")
	}
}

func TestTheCutBeforeALostOneIsNotTakenSilently(t *testing.T) {
	ctx := t.Context()
	a := must(Create(ctx, "file://"+t.TempDir(), "app"))
	cuts := linkedCuts(t, a, 1, 5, func(uint64) uint64 { return 1 })
	must(0, a.remove(ctx, []string{a.manifestName(cuts[3])}))
	if _, err := a.Newest(ctx, time.Unix(3, 0)); err == nil || !strings.HasSuffix(err.Error(), "--at 1970-01-01T00:00:02Z") {
		t.Errorf("the lost cut's time gives %v", err)
	}
	for _, cut := range []int64{1, 2, 4} {
		if m, err := a.Newest(ctx, time.Unix(cut, 1000)); err != nil || m.Cut != uint64(cut) {
			t.Errorf("a time just after cut %d gives %v", cut, err)
		}
	}
}

func TestTheCutBeforeSeveralLostOnesIsNotTakenSilently(t *testing.T) {
	ctx := t.Context()
	a := must(Create(ctx, "file://"+t.TempDir(), "app"))
	cuts := linkedCuts(t, a, 1, 6, func(uint64) uint64 { return 1 })
	must(0, a.remove(ctx, []string{a.manifestName(cuts[3]), a.manifestName(cuts[4]), a.manifestName(cuts[5])}))
	for _, cut := range []int64{3, 4, 5} {
		if _, err := a.Newest(ctx, time.Unix(cut, 1000)); err == nil || !strings.HasSuffix(err.Error(), "--at 1970-01-01T00:00:02Z") {
			t.Errorf("a time just after cut %d gives %v", cut, err)
		}
	}
	must(a.Newest(ctx, time.Unix(2, 0)))
}
