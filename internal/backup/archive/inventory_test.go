package archive

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestInventoryTellsOfALossThatNewObjectsMakeUpFor(t *testing.T) {
	ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
	h := withSnapshot(a, msg.Head{})
	part := partName(h.Snapshots[0].Name, 0)
	must(0, a.PutPart(ctx, &h.Snapshots[0], 0, nil))
	var inv *Inventory
	next := func(want string) {
		t.Helper()
		h = grow(t, a, h, h.Cut+1)
		must(0, a.PutManifest(ctx, cutAt(h)))
		var shrunk string
		var err error
		if inv, shrunk, err = a.TakeInventory(ctx, time.Time{}, inv); err != nil || strings.TrimSuffix(shrunk, "/") != want {
			t.Fatalf("%q has shrunk, not %q: %v", shrunk, want, err)
		}
	}
	next("")
	for name, folder := range map[string]string{h.Bundle: path.Dir(h.Bundle), part: path.Dir(part), a.manifestName(cutAt(h)): a.ID + "/cuts"} {
		next("")
		must(0, a.bucket.remove(ctx, []string{name}))
		next(folder)
	}
	next("")
}

// Cut 3 is on a branch of its own, and cut 7 has a new snapshot.
func TestSurveyCondemnsJustTheCutsThatNeedAnObject(t *testing.T) {
	for lose, want := range map[uint64][]int64{2: {2, 3, 4, 5, 6}, 3: {3}, 4: {4, 5, 6}, 8: {8}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
			h := withSnapshot(a, msg.Head{})
			for cut := uint64(1); cut <= 8; cut++ {
				if cut == 7 {
					h = withSnapshot(a, h)
				}
				next := grow(t, a, h, cut)
				must(0, a.PutManifest(ctx, cutAt(next)))
				if cut == lose {
					must(0, a.bucket.remove(ctx, []string{next.Bundle}))
				}
				if cut != 3 {
					h = next
				}
			}
			inv, _, err := a.TakeInventory(ctx, time.Time{}, nil)
			var lost []int64
			must(0, errors.Join(err, inv.Survey(ctx, func() time.Time { return time.Time{} }, func(v Verdict) {
				if v.Fault != nil {
					lost = append(lost, v.Time.UnixMicro())
				}
			})))
			if !slices.Equal(lost, want) {
				t.Errorf("without the bundle of cut %d, cuts %v are lost, not %v", lose, lost, want)
			}
		})
	}
}

// The setting is lengthened after an expiry that the last inventory has not seen.
func TestCutsThatHaveExpiredSinceAnInventoryAreNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
		var newest *Manifest
		for cut := uint64(101); cut <= 120; cut++ {
			newest = putCut(t, a, cut, cut*SeqsPerCut)
		}
		inv, _, err := a.TakeInventory(ctx, time.Time{}, nil)
		setting := Retention{Period: 5 * time.Second}
		must(0, errors.Join(err, a.PutRetention(ctx, setting), a.NewExpirer().Expire(ctx, setting, newest, func() error { return nil })))
		must(0, a.noteExpired(ctx, 103)) // An earlier leader's word comes late.
		var kept int
		must(0, inv.Survey(ctx, func() time.Time { return time.Time{} }, func(v Verdict) {
			if kept++; v.Fault != nil {
				t.Error(v.Fault)
			}
		}))
		if next, _, err := a.TakeInventory(ctx, time.Time{}, inv); err != nil || kept != 11 || len(next.gone) > 0 {
			t.Errorf("%d cuts are kept, and %q are gone: %v", kept, next.gone, err)
		}
	})
}

// Five minutes of cuts, on storage that answers in 400 ms, stand for the hours that a real archive has.
func TestDamageToAnOlderCutIsFoundWithinAMinute(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
		h := withSnapshot(a, msg.Head{})
		for cut := uint64(1); cut <= 300; cut++ {
			h = grow(t, a, h, cut)
			must(0, a.PutManifest(ctx, cutAt(h)))
			if cut == 290 {
				must(0, a.bucket.put(ctx, h.Bundle, []byte("damaged")))
				h = withSnapshot(a, h)
			}
		}
		a.bucket = &countingBucket{bucket: a.bucket, latency: 400 * time.Millisecond}
		began, found := time.Now(), time.Duration(0)
		inv, _, err := a.TakeInventory(ctx, time.Time{}, nil)
		must(0, errors.Join(err, inv.Survey(ctx, func() time.Time { return time.Time{} }, func(v Verdict) {
			if v.Fault != nil && found == 0 {
				found = time.Since(began)
			}
		})))
		if found == 0 {
			t.Error("no cut is found to be lost")
		} else if found > time.Minute {
			t.Error("the damage is found only after", found)
		}
	})
}

// listedBucket adds made-up bundles to an archive's, and lists as S3 does: a thousand names in each call of 400 ms.
type listedBucket struct {
	bucket
	folders map[string][]string
}

func (b listedBucket) list(ctx context.Context, l listing, visit func(string) bool) error {
	names := b.folders[l.folder]
	if l.shallow && strings.HasSuffix(l.folder, "/log/") && !strings.Contains(l.folder, "/packs/") {
		names = slices.Collect(maps.Keys(b.folders))
	}
	for i, name := range names {
		if i%1000 == 0 {
			time.Sleep(400 * time.Millisecond)
		}
		if !visit(name) {
			return nil
		}
	}
	return b.bucket.list(ctx, l, visit)
}

// timeToMiss returns how long the loss of one of a cluster's bundles may go unseen, if it falls just behind a listing.
func timeToMiss(t *testing.T, stores int, kept time.Duration) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ctx, a := t.Context(), must(Create(t.Context(), "file://"+t.TempDir(), "app"))
		must(0, a.PutManifest(ctx, cutAt(grow(t, a, withSnapshot(a, msg.Head{}), 1))))
		b, folder := listedBucket{a.bucket, map[string][]string{}}, ""
		for cut := range uint64(kept.Seconds()) {
			for store := range stores {
				name := a.bundlesFrom((cut+1000)*SeqsPerCut) + "-" + strconv.Itoa(store)
				folder = path.Dir(name) + "/"
				b.folders[folder] = append(b.folders[folder], name)
			}
		}
		a.bucket = b
		began := time.Now()
		inv, _, err := a.TakeInventory(ctx, time.Time{}, nil)
		must(0, err)
		b.folders[folder] = b.folders[folder][1:]
		time.Sleep(20 * time.Second)
		if _, shrunk, err := a.TakeInventory(ctx, time.Time{}, inv); err != nil || shrunk+"/" != folder {
			t.Fatalf("%q has shrunk, not %q: %v", shrunk, folder, err)
		}
		took = time.Since(began)
	})
	return took
}

func TestAMissingObjectAmongADaysIsFoundWithinAMinute(t *testing.T) {
	long.Test(t)
	if took := timeToMiss(t, 5, 24*time.Hour); took > time.Minute {
		t.Error("the loss is found only after", took)
	}
}
