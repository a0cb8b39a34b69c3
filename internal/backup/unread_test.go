package backup

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// refuse leaves a link to itself in an object's place, which is listed and cannot be read.
func refuse(path string) {
	must(0, os.Remove(path))
	must(0, os.Symlink(path, path))
}

func putBack(path string, data []byte) {
	must(0, os.Remove(path))
	must(0, os.WriteFile(path, data, 0o600))
}

// checkAfresh does as `backup start` in the same place.
func (w *world) checkAfresh(d time.Duration) {
	w.change(func() { w.setting.Since = time.Now() })
	w.run(d)
}

func TestUnreadableObjectFailsTheStatusWhileThatLasts(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path := w.objects("snapshots/000/*/*")[0]
		data := must(os.ReadFile(path))
		refuse(path)
		if w.checkAfresh(unreadPatience / 2); w.status().Damaged() {
			w.Errorf("after a short refusal the status is %+v", w.status())
		}
		if w.run(unreadPatience/2 + 3*time.Second); !w.status().Damaged() {
			w.Errorf("after a long one it is %+v", w.status())
		}
		putBack(path, data)
		if w.run(2 * time.Second); w.status().Damaged() {
			w.Errorf("with the object back it is %+v", w.status())
		}
	})
}

// objectFaults are given a file and its bytes.
func objectFaults() map[string]func(path string, data []byte) {
	flip := func(at int) func(string, []byte) {
		return func(path string, data []byte) {
			data[(len(data)+at)%len(data)] ^= 1
			putBack(path, data)
		}
	}
	return map[string]func(path string, data []byte){
		"a bit in its magic": flip(0), "a bit in an index's length": flip(22), "a bit near its start": flip(60), "a bit near its end": flip(-40),
		"half of its bytes": func(path string, data []byte) { putBack(path, data[:len(data)/2]) },
		"no way to read it": func(path string, _ []byte) { refuse(path) },
	}
}

func TestANewProcessRestoresWhatAFinishedCheckHasPassed(t *testing.T) {
	long.Test(t)
	for _, kind := range []string{"packs/log/*/*", "packs/cuts/*/*", "packed/log/*", "packed/cuts/*", "log/*/*", "cuts/*/*", "snapshots/000/*/*", "announced", "announced-after/*", "retained", "../label"} {
		t.Run(kind, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				w.packAll()
				w.stop()
				synctest.Wait()
				path, cuts, sound := w.objects(kind)[0], slices.Sorted(maps.Keys(w.announced)), filepath.Join(w.TempDir(), "sound")
				must(0, os.CopyFS(sound, os.DirFS(w.folder)))
				for name, fault := range objectFaults() {
					w.start()
					w.run(2 * time.Second) // The leader reads the sound archive.
					fault(path, must(os.ReadFile(path)))
					w.checkAfresh(4 * time.Second)
					if s := w.status(); s.Kept.Failure != "" || len(s.Failures) > 0 {
						w.run(unreadPatience)
					}
					if !w.status().Damaged() {
						w.archive = must(archive.Open(w.Context(), w.archive.URL))
					}
					for i := 0; i < len(cuts) && !w.status().Damaged(); i += max(1, (len(cuts)-1-i)*3/4) { // A sample, with the first and the last.
						if err := w.restore(cuts[i]); err != nil {
							w.Errorf("with %s the status passes, and cut %d gives %v", name, cuts[i], err)
							break
						}
					}
					w.stop()
					synctest.Wait()
					must(0, os.RemoveAll(w.folder))
					must(0, os.CopyFS(w.folder, os.DirFS(sound)))
				}
			})
		})
	}
}

func TestAnAuditPassesNoSegmentThatANewProcessCannotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.post(300)
		b.newSealingHome(110)
		m, checker := b.renew(), b.archive.NewChecker()
		passes := func() bool {
			faults, err := checker.Audit(t.Context(), m, []cell.ID{0})
			return err == nil && len(faults) == 0
		}
		own := must(filepath.Glob(filepath.Join(b.folder, m.Snapshot(0).Name, "*")))
		if len(own) != 2 || len(b.segmentObjects()) < 2 {
			t.Fatalf("the snapshot has %q and %q", own, b.segmentObjects())
		}
		for _, path := range append(own, b.segmentObjects()...) {
			sound := must(os.ReadFile(path))
			for name, fault := range objectFaults() {
				if !passes() {
					t.Fatal("the sound archive fails")
				}
				fault(path, slices.Clone(sound))
				reader := must(must(archive.Open(t.Context(), b.archive.URL)).Read(m))
				if err := reader.Changes(t.Context(), 0, 0, func(_, _ []byte) error { return nil }); err != nil && passes() {
					t.Errorf("with %s, %s passes, and gives %v", name, path, err)
				}
				must(0, reader.Close())
				putBack(path, sound)
			}
		}
	})
}

func TestANewKeeperGoesOnCountingARefusal(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		refuse(w.objects("snapshots/000/*/*")[0])
		w.checkAfresh(unreadPatience * 3 / 4)
		first := w.status().Keeper
		old := cell.Member(cell.Site(w.keeper()))
		w.change(func() { w.cutOff = old })
		w.run(unreadPatience * 3 / 4)
		if s := w.status(); s.Keeper == first || s.Kept.Unreadable == "" {
			w.Errorf("after the keeper %s, the status is %+v", first, s)
		}
	})
}
