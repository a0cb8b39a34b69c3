package history

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/store/storage/cold"
)

// With this `local`, what mends a volume within a test is not its routine audit.
const month = 720 * time.Hour

func hang(b *bucket)   { b.hangs = true }
func revive(b *bucket) { b.hangs, b.readOnly = false, false }

func lose(name string) func(*bucket) { return func(b *bucket) { delete(b.objects, name) } }

func TestNothingIsUploadedWhileAPlaceTakesNoWrites(t *testing.T) {
	simulate(t, time.Minute, 0, func(t *testing.T, r *rig) {
		r.buckets["b"].set(func(b *bucket) { b.readOnly = true })
		set(r, &r.periods, 1)
		if h := r.pass(time.Minute); get(r, &r.builds) != 0 || h.Behind.Cause != "refused" || h.Down.Count != 0 {
			t.Fatalf("after %d builds it has %+v", r.builds, h)
		}
		if a := r.buckets["a"]; len(a.names("")) != 1 || slices.Max(slices.Collect(maps.Values(a.versions))) != 1 {
			t.Errorf("meanwhile the sound place has taken %v", a.versions)
		}
		r.buckets["b"].set(revive)
		if h := r.proves(5*time.Second, "a", "b"); get(r, &r.builds) != 1 || len(get(r, &r.volumes)) != 1 || h.Behind.Count+h.Unfilled != 0 {
			t.Errorf("after %d builds it has %+v", r.builds, h)
		}
	})
}

func TestABuildThatKeepsFailingIsTriedEverLessOften(t *testing.T) {
	simulate(t, time.Minute, 0, func(t *testing.T, r *rig) {
		set(r, &r.buildErr, errRefused)
		set(r, &r.periods, 1)
		if h := r.pass(5 * time.Minute); get(r, &r.builds) > 9 || len(get(r, &r.volumes)) != 0 || h.Behind.Count != 1 {
			t.Errorf("after %d builds it has %+v", r.builds, h)
		}
	})
}

func TestEachVolumeIsAuditedOnceInAnInterval(t *testing.T) {
	simulate(t, time.Minute, 3, func(t *testing.T, r *rig) {
		r.pass(time.Minute)
		early := get(r, &r.audits)
		for range 12 {
			r.pass(10 * time.Second)
			r.start()
		}
		if r.pass(time.Minute); get(r, &r.audits) != early+9 {
			t.Fatalf("three volumes had %d audits in three intervals, across restarts", r.audits-early)
		}
	})
}

func TestAuditsThatAreOverdueShareANote(t *testing.T) {
	simulate(t, time.Minute, 5, func(t *testing.T, r *rig) {
		notes := func() (writes int) {
			for _, name := range r.buckets["a"].names(".audited") {
				writes += r.buckets["a"].versions[name]
			}
			return writes
		}
		set(r, &r.away, true)
		r.pass(time.Minute)
		before, audits := notes(), get(r, &r.audits)
		set(r, &r.away, false)
		if r.pass(3 * time.Second); get(r, &r.audits) < audits+5 || notes() > before+3 {
			t.Errorf("%d audits wrote %d notes", r.audits-audits, notes()-before)
		}
	})
}

func TestAuditsThatFallBehindRestLess(t *testing.T) {
	simulate(t, minAuditEvery, 10, func(t *testing.T, r *rig) {
		r.buckets["a"].set(func(b *bucket) { b.delay = 100 * time.Millisecond }) // At the routine pace, each audit takes 6 s.
		r.pass(2 * time.Minute)
		before := get(r, &r.audits)
		if r.pass(4 * time.Minute); get(r, &r.audits) < before+60 {
			t.Errorf("it made only %d audits", r.audits-before)
		}
	})
}

func TestATurnThatPassesWhileACellIsClosedIsMadeUp(t *testing.T) {
	simulate(t, time.Minute, 1, func(t *testing.T, r *rig) {
		r.pass(time.Minute)
		set(r, &r.away, true)
		r.buckets["b"].set(lose(r.part(0)))
		r.pass(time.Minute)
		set(r, &r.away, false)
		r.start()
		r.proves(3*time.Second, "a", "b")
	})
}

func TestWhatNoPlaceHasIsMendedFromTheBackup(t *testing.T) {
	simulate(t, month, 1, func(t *testing.T, r *rig) {
		r.copyBucket("a", "backup")
		for _, name := range r.buckets["a"].rows() {
			r.buckets["a"].set(lose(name))
			r.buckets["b"].set(lose(name))
		}
		if r.read(0) == nil {
			t.Fatal("a lost volume was read")
		}
		if h := r.proves(2*time.Second, "a", "b"); h.Damaged.Count != 0 || r.Mended.Load() != 4 {
			t.Errorf("it has mended %d, and has %+v", r.Mended.Load(), h)
		}
	})
}

func TestDamageOutlastsTheStoreThatFoundIt(t *testing.T) {
	simulate(t, month, 2, func(t *testing.T, r *rig) {
		r.copyBucket("a", "c")
		part := r.part(0)
		r.buckets["a"].set(lose(part))
		r.buckets["b"].set(lose(part))
		if r.read(0) == nil {
			t.Fatal("a lost volume was read")
		}
		for range 2 {
			before := get(r, &r.audits)
			if h := r.proves(10 * time.Second); h.Damaged.Count != 1 || get(r, &r.audits) < before+2 {
				t.Fatalf("after %d audits it has %+v", r.audits-before, h)
			}
			r.start()
		}
		r.copyBucket("c", "b")
		if h := r.proves(5*time.Second, "a", "b"); h.Damaged.Count != 0 {
			t.Errorf("once it is put back in one place, it has %+v", h)
		}
		before := get(r, &r.audits)
		r.start()
		if r.proves(2*time.Second, "a", "b"); get(r, &r.audits) != before {
			t.Error("a mended volume is audited again")
		}
	})
}

func TestAnObjectThatCannotBeReadIsWrittenAgain(t *testing.T) {
	simulate(t, month, 1, func(t *testing.T, r *rig) {
		part := r.part(0)
		r.buckets["a"].set(func(b *bucket) { b.rotten[part] = true })
		if err := r.read(0); err != nil {
			t.Fatal(err)
		}
		if r.proves(5*time.Second, "a", "b"); r.Mended.Load() != 1 {
			t.Errorf("it has mended %d", r.Mended.Load())
		}
	})
}

func TestAHungRepairHoldsUpNoOther(t *testing.T) {
	simulate(t, month, 2, func(t *testing.T, r *rig) {
		stuck, lost := r.part(0), r.part(1)
		r.buckets["a"].set(func(b *bucket) { b.stuck[stuck] = true })
		r.Places.suspect(stuck, r.Places.setOf(0).all[0])
		r.proves(2*time.Second, "b")
		r.buckets["a"].set(lose(lost))
		if err := r.read(1); err != nil {
			t.Fatal(err)
		}
		if r.proves(2*time.Second, "b"); len(r.buckets["a"].names(lost)) != 1 {
			t.Error("the lost object has not been written again")
		}
		if h := r.proves(10*time.Minute, "b"); h.Unheld.Count != 1 || h.Damaged.Count != 0 || r.buckets["a"].versions[stuck] > 3 {
			t.Errorf("after %d writes it has %+v", r.buckets["a"].versions[stuck], h)
		}
	})
}

func TestANewPlaceIsUnprovenUntilItHasEveryVolume(t *testing.T) {
	simulate(t, month, 3, func(t *testing.T, r *rig) {
		c := r.buckets["c"]
		c.set(func(b *bucket) { b.readOnly = true })
		r.configure(month, "a", "b", "c")
		if h := r.proves(0); h.Unfilled != 1 {
			t.Fatalf("at once it has %+v", h)
		}
		if h := r.proves(time.Minute, "a", "b"); h.Unfilled != 1 || h.Unheld.Count != 3 || h.Damaged.Count != 0 {
			t.Fatalf("while the place takes no writes it has %+v", h)
		}
		c.set(hang)
		if h := r.proves(time.Minute, "a", "b"); h.Unfilled != 1 || h.Down.Count != 1 {
			t.Fatalf("while the place is down it has %+v", h)
		}
		c.set(revive)
		if h := r.proves(time.Minute, "a", "b", "c"); h.Unfilled+h.Down.Count+h.Unheld.Count != 0 || r.Mended.Load() != 0 {
			t.Errorf("it has mended %d, and has %+v", r.Mended.Load(), h)
		}
		r.configure(month, "b", "c")
		r.buckets["b"].set(func(b *bucket) { b.readOnly = true })
		r.proves(2*time.Second, "b", "c")
	})
}

func TestAStandbyTellsANewPlaceFromOneThatHasLostAnObject(t *testing.T) {
	simulate(t, month, 2, func(t *testing.T, r *rig) {
		set(r, &r.away, true)
		r.configure(month, "c", "a", "b")
		r.buckets["a"].set(lose(r.part(1)))
		for i, mended := range []uint64{0, 1} {
			if err := r.read(i); err != nil {
				t.Fatal(err)
			}
			r.pass(2 * time.Second)
			if r.Mended.Load() != mended || len(r.buckets["c"].rows()) != 2*(i+1) {
				t.Errorf("it has mended %d, and the new place has %q", r.Mended.Load(), r.buckets["c"].rows())
			}
		}
	})
}

func TestAPlaceThatServesNoRangesIsNotProven(t *testing.T) {
	simulate(t, month, 1, func(_ *testing.T, r *rig) {
		r.buckets["c"].set(func(b *bucket) { b.ignoresRanges = true })
		r.configure(month, "a", "c")
		r.proves(time.Minute, "a")
	})
}

func TestADeadPlaceHoldsBackNoOther(t *testing.T) {
	simulate(t, month, 3, func(t *testing.T, r *rig) {
		r.buckets["b"].set(hang)
		r.proves(20*time.Second, "a")
		r.configure(month, "a", "b", "c")
		r.proves(5*time.Second, "a", "c")
		r.buckets["a"].set(lose(r.part(1)))
		if err := r.read(1); err != nil {
			t.Fatal(err)
		}
		r.proves(5*time.Second, "a", "c")
		r.buckets["b"].set(revive)
		r.proves(10*time.Second, "a", "b", "c")
	})
}

func TestAHalfDeletedPlaceThatIsAddedAgainIsFilled(t *testing.T) {
	simulate(t, month, 4, func(_ *testing.T, r *rig) {
		r.configure(month, "b")
		r.proves(2*time.Second, "b")
		a := r.buckets["a"]
		for _, name := range slices.Concat(a.names(r.volumes[0].Folder()), a.names(r.volumes[1].Folder()), []string{r.part(2)}) {
			a.set(lose(name))
		}
		r.configure(month, "b", "a")
		r.proves(3*time.Second, "b", "a")
	})
}

func TestOneLossHasAllTheCellsVolumesAudited(t *testing.T) {
	simulate(t, month, 6, func(t *testing.T, r *rig) {
		for i := range 5 {
			r.buckets["a"].set(lose(r.part(i)))
		}
		before := get(r, &r.audits)
		if err := r.read(0); err != nil {
			t.Fatal(err)
		}
		if r.proves(3*time.Second, "a", "b"); get(r, &r.audits) > before+12 {
			t.Errorf("it took %d audits", r.audits-before)
		}
	})
}

func TestAStandbyReportsALossThatItCannotRepair(t *testing.T) {
	simulate(t, month, 1, func(t *testing.T, r *rig) {
		set(r, &r.away, true)
		r.buckets["a"].set(lose(r.part(0)))
		r.buckets["a"].set(func(b *bucket) { b.readOnly = true })
		if err := r.read(0); err != nil {
			t.Fatal(err)
		}
		if h := r.pass(5 * time.Second); len(h.Doubts) != 1 || h.Doubts[0].Places != 0b01 {
			t.Errorf("it has %+v", h)
		}
	})
}

func TestAPlaceThatIsEmptiedIsFilledAgain(t *testing.T) {
	for _, periods := range []int{2, 3} { // A volume may be built before the loss has been met.
		simulate(t, month, 2, func(t *testing.T, r *rig) {
			r.buckets["b"].set(func(b *bucket) { clear(b.objects) })
			set(r, &r.periods, periods)
			if r.proves(15*time.Second, "a", "b"); r.Mended.Load() == 0 {
				t.Error("the loss is not counted")
			}
		})
	}
}

// The cell has been away, at a store that had yet to be told of one of the places.
func TestAVolumeThatWasBuiltIntoOtherPlacesLeavesThemUnproven(t *testing.T) {
	simulate(t, month, 1, func(t *testing.T, r *rig) {
		later, err := buildOneRow(t.Context(), cold.NewPlaces(nil, r.buckets["a"]))
		if err != nil {
			t.Fatal(err)
		}
		r.buckets["b"].set(func(b *bucket) { b.readOnly = true })
		set(r, &r.epoch, 3)
		set(r, &r.unapplied, 1)
		r.proves(0)
		r.proves(5 * time.Second)
		set(r, &r.volumes, append(get(r, &r.volumes), later))
		r.proves(5*time.Second, "a")
		r.buckets["b"].set(revive)
		if h := r.proves(10*time.Second, "a", "b"); h.Proofs[0].Epoch != 3 || h.Proofs[0].Volumes != 2 {
			t.Errorf("it has %+v", h)
		}
	})
}

func TestACellWhoseFirstVolumeIsNotAppliedDoesNotPassForEmpty(t *testing.T) {
	simulate(t, month, 0, func(_ *testing.T, r *rig) {
		r.proves(0, "a", "b")
		set(r, &r.unapplied, 1)
		r.configure(month, "a", "c")
		r.proves(5 * time.Second)
	})
}

func TestAFillGoesPastALostVolumeAndIsNotDoneTwice(t *testing.T) {
	simulate(t, month, 3, func(t *testing.T, r *rig) {
		r.copyBucket("a", "archive")
		part := r.part(0)
		r.buckets["a"].set(lose(part))
		r.configure(month, "a", "c")
		set(r, &r.periods, 4)
		if h := r.proves(5 * time.Second); h.Damaged.Count != 1 || len(r.buckets["c"].rows()) != 7 {
			t.Fatalf("the new place has %q, and the store %+v", r.buckets["c"].rows(), h)
		}
		r.stop()
		r.audited = nil
		r.start()
		r.proves(5 * time.Second)
		if audited := slices.Compact(slices.Clone(get(r, &r.audited))); !slices.Equal(audited, []string{r.volumes[0].Folder()}) {
			t.Errorf("the next home has audited %q", audited)
		}
		r.copyBucket("archive", "backup") // The repair of a loss has the other volumes audited too.
		r.proves(5*time.Second, "a", "c")
	})
}

func TestInheritedVolumesAreHeldLikeAnyOthers(t *testing.T) {
	simulate(t, month, 0, func(t *testing.T, r *rig) {
		r.inherit()
		set(r, &r.periods, 2)
		part := r.part(0)
		r.buckets["archive"].set(func(b *bucket) { b.rotten[part] = true })
		r.proves(5 * time.Second)
		r.configure(month, "a", "b", "c")
		r.proves(5 * time.Second)
		inherited, later := get(r, &r.volumes)[0], get(r, &r.volumes)[1]
		if r.Places.Of(0).Hold(t.Context(), inherited) || len(r.buckets["c"].names(later.Folder())) != 2 {
			t.Fatalf("while the archive fails, the new place has %q", r.buckets["c"].names(""))
		}
		r.buckets["archive"].set(func(b *bucket) { clear(b.rotten) })
		if r.proves(5*time.Second, "a", "b", "c"); !r.Places.Of(0).Hold(t.Context(), inherited) {
			t.Error("the copies still borrow")
		}
		again := *inherited
		if again.Origin += "#again"; r.Places.Of(0).Hold(t.Context(), &again) {
			t.Error("the marks of one restore count for the next")
		}
	})
}

type missOf struct{ *place }

func (m missOf) Fetch(ctx context.Context) error {
	_, err := m.Get(ctx, "object", 0, 1)
	return err
}

func (missOf) ReadsEveryVolume() bool { return false }

// scanOf takes as long as it may.
type scanOf struct{ begun *atomic.Int64 }

func (scanOf) ReadsEveryVolume() bool { return true }

func (s scanOf) Fetch(ctx context.Context) error {
	s.begun.Add(1)
	<-ctx.Done()
	return ctx.Err()
}

func TestAFloodOfScansHoldsUpNoLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, scan := NewFetcher(), scanOf{new(atomic.Int64)}
		defer f.Close()
		for f.Start(scan, func(error) {}) {
		}
		synctest.Wait()
		ended := make(chan error, 1)
		f.Start(missOf{&place{Place: &bucket{objects: map[string][]byte{"object": nil}}}}, func(err error) { ended <- err })
		if synctest.Wait(); len(ended) == 0 || <-ended != nil || scan.begun.Load() != maxScanning {
			t.Errorf("a lookup waits or fails behind %d scans", scan.begun.Load())
		}
	})
}

func TestReadsOfAPlaceThatHangsSoonFailAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &bucket{objects: map[string][]byte{"object": nil}, hangs: true}
		miss, f := missOf{&place{Place: b}}, NewFetcher()
		defer f.Close()
		ended := make(chan error, maxFetches)
		start := func(n int) (started int) {
			for started < n && f.Start(miss, func(err error) { ended <- err }) {
				started++
			}
			synctest.Wait()
			return started
		}
		if started := start(2 * maxFetches); started != maxFetches || len(ended) != 0 {
			t.Fatalf("%d have started, and %d ended", started, len(ended))
		}
		time.Sleep(fetchTimeout)
		for range maxFetches {
			if <-ended == nil {
				t.Fatal("a read of a place that hangs has worked")
			}
		}
		if start(10); len(ended) != 9 {
			t.Fatalf("%d of 10 have failed at once", len(ended))
		}
		b.set(revive)
		for range 10 {
			if <-ended == nil {
				t.Fatal("a read of a place that hangs has worked")
			}
		}
		start(1)
		start(10)
		for range 11 {
			if err := <-ended; err != nil {
				t.Fatalf("once the place is back: %v", err)
			}
		}
	})
}
