package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// toldOfLostCuts demands that each announced cut which the leader has read restores, unless the status has it among the lost.
func (w *world) toldOfLostCuts() (lost int) {
	w.Helper()
	k := w.status().Kept
	if k.Cuts == 0 || time.Since(k.CheckedAt) > time.Minute {
		w.Fatalf("the kept cuts have not been read: %+v", k)
	}
	for cut, at := range w.announced {
		if at.Before(k.From) || at.After(k.To) || time.Since(at) > w.setting.Retain {
			continue
		}
		if err := w.restore(cut); err != nil && !w.traceless(cut) {
			if lost++; at.Before(k.LostFrom.Add(-cutEvery)) || at.After(k.LostTo) {
				w.Errorf("cut %d, of %v, is lost: %v; but the status has %+v", cut, at, err, k)
			}
		}
	}
	return lost
}

// traceless reports whether a cut's manifest is gone, and was so, or hidden, when a new leader read the archive's end.
func (w *world) traceless(cut uint64) bool {
	if _, err := w.archive.Numbered(w.Context(), cut); !errors.Is(err, archive.ErrMissing) {
		return false
	}
	for later := cut + 1; later <= w.status().Cut; later++ {
		if m, err := w.archive.Numbered(w.Context(), later); err == nil {
			return m.Before == "" || strings.ReplaceAll(m.Before, "/", "") > fmt.Sprintf("%scuts%016x", w.archive.ID, ^cut+1)
		}
	}
	return false
}

func TestStatusTellsWhichOlderCutsAreLost(t *testing.T) {
	long.Test(t)
	for _, object := range []string{"bundle", "snapshot", "manifest"} {
		for _, damage := range []bool{false, true} {
			t.Run(fmt.Sprint(object, " damaged ", damage), func(t *testing.T) {
				inWorld(t, time.Hour, func(w *world) {
					old := must(w.archive.Newest(w.Context(), time.Time{}))
					path := map[string]string{
						"bundle":   filepath.Join(w.folder, old.Heads[0].Bundle),
						"snapshot": w.objects("snapshots/000/*/*")[0],
						"manifest": w.objects("cuts/*/*")[0],
					}[object]
					w.run(2 * time.Second)
					w.change(func() { // New snapshots leave the object to the older cuts.
						for id := range w.cells {
							w.cells[id].put("more", "1")
							w.cells[id].trimmed = w.cells[id].Applied().Position
						}
					})
					w.run(listEvery)
					undo := harm(path, damage)
					w.run(listEvery)
					s := w.status()
					if lost := w.toldOfLostCuts(); lost == 0 || lost != s.Kept.Lost || !strings.Contains(s.Kept.Why, path) || !strings.Contains(s.Damage, path) {
						w.Errorf("%d cuts are lost, and the status is %+v", lost, s)
					}
					w.healthy()

					restart := func() {
						w.change(func() { w.setting.Since = time.Now() })
						w.run(4 * time.Second)
					}
					if restart(); w.status().Kept.Lost != s.Kept.Lost || w.status().Damage == "" {
						w.Errorf("after another start it is %+v", w.status())
					}
					undo()
					if restart(); w.status().Kept.Lost != 0 || w.status().Damage != "" {
						w.Errorf("with the object back it is %+v", w.status())
					}
				})
			})
		}
	}
}

// Cuts go on needing the object until it has been found out and its cells have new snapshots.
func TestStatusTellsOfEveryCutThatALossReached(t *testing.T) {
	long.Test(t)
	inWorld(t, time.Hour, func(w *world) {
		harm(filepath.Join(w.folder, must(w.archive.Newest(w.Context(), time.Time{})).Heads[0].Bundle), false)
		w.run(2*listEvery + 5*time.Second)
		w.healthy()
		if lost, k := w.toldOfLostCuts(), w.status().Kept; lost == 0 || lost != k.Lost || !k.LostTo.Before(k.To) {
			w.Errorf("%d cuts are lost, and the status has %+v", lost, k)
		}
	})
}

func TestManifestsThatVanishWhileNoLeaderLooksAreMissed(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.run(5 * time.Second)
		w.stop()
		for _, path := range w.objects("cuts/*/*")[2:5] {
			harm(path, false)
		}
		w.start()
		w.run(5 * time.Second)
		if lost := w.toldOfLostCuts(); lost != 3 {
			w.Errorf("%d cuts are lost", lost)
		}
	})
}

func TestCutsThatExpireAreNotTakenForLost(t *testing.T) {
	long.Test(t)
	inWorld(t, 10*time.Second, func(w *world) {
		for range 6 {
			w.change(func() {
				for id := range w.cells {
					w.cells[id].put("more", "1")
					w.cells[id].trimmed = w.cells[id].Applied().Position
				}
			})
			w.run(8 * time.Second)
			if s := w.status(); s.Damage != "" || s.Kept.Loss() != "" || s.Kept.Cuts == 0 {
				w.Fatalf("the status is %+v", s)
			}
		}
	})
}

func TestALongerRetentionMissesJustTheCutsThatWereLost(t *testing.T) {
	long.Test(t)
	inWorld(t, 10*time.Second, func(w *world) {
		w.run(2*listEvery - 6*time.Second) // Some of the last listing's cuts have expired since.
		lengthen := func() {
			w.change(func() { w.setting.Retain, w.setting.Since = time.Hour, time.Now() })
			w.run(5 * time.Second)
		}
		wantSound := func() {
			if s := w.status(); s.Damage != "" || s.Kept.Loss() != "" || s.Kept.Cuts < 20 {
				w.Fatalf("the status is %+v", s)
			}
		}
		lengthen()
		wantSound()
		w.stop()
		w.start()
		w.run(5 * time.Second)
		wantSound()

		// The oldest was past the earlier retention, and is within this one.
		cuts := w.objects("cuts/*/*")
		w.stop()
		harm(cuts[len(cuts)-1], false)
		w.start()
		if lengthen(); w.status().Kept.Lost != 1 {
			w.Errorf("without its oldest cut, the status is %+v", w.status())
		}
	})
}

func TestANewLeadersFirstManifestNamesTheLastOne(t *testing.T) {
	for name, meanwhile := range map[string]func(w *world, last string){
		"lost": func(_ *world, last string) { harm(last, false) },
		"moved": func(w *world, _ string) {
			must(0, os.Rename(w.folder, w.folder+".new"))
			w.archive = must(archive.Open(w.Context(), w.archive.URL+".new"))
			w.setting.URL = w.archive.URL
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				w.stop()
				last, cut := w.objects("cuts/*/*")[0], w.status().Cut
				meanwhile(w, last)
				w.start()
				w.run(5 * time.Second)
				for cut++; w.announced[cut].IsZero() && cut < w.status().Cut; {
					cut++
				}
				if before := must(w.archive.Numbered(w.Context(), cut)).Before; filepath.Join(w.folder, before) != last {
					w.Errorf("cut %d follows %q, not %s", cut, before, last)
				}
			})
		})
	}
}
