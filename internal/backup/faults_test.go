package backup

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

var faultSeeds = flag.Uint64("fault-seeds", 3, "how many histories TestEveryAnnouncedCutRestores draws")

func inWorld(t *testing.T, retain time.Duration, f func(w *world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { f(newWorld(t, retain)) })
}

// TestEveryAnnouncedCutRestores draws faults of the archive and of the cluster. Objects that it harms stay
// so until the backup has mended itself. They are then put back, since nothing else can help the cuts that need them.
func TestEveryAnnouncedCutRestores(t *testing.T) {
	long.Test(t)
	for seed := range *faultSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, 20*time.Second, func(w *world) {
				rng := rand.New(rand.NewPCG(seed, 0))
				var undo []func()
				for range 25 {
					if back := drawFault(w, rng); back != nil {
						undo = append(undo, back)
					}
					w.run(time.Duration(rng.IntN(10)) * 200 * time.Millisecond)
					if rng.IntN(12) == 0 {
						mendAndRestore(w, undo)
						undo = nil
					}
				}
				mendAndRestore(w, undo)
			})
		})
	}
}

func mendAndRestore(w *world, undo []func()) {
	w.startBackup(70 * time.Second)
	for cut, at := range w.announced {
		if time.Since(at) > 20*time.Second {
			delete(w.announced, cut)
		}
	}
	w.run(listEvery + 10*time.Second)
	w.healthy()
	w.toldOfLostCuts()
	for i := range undo {
		undo[len(undo)-1-i]()
	}
	w.restoreAll()
	w.startBackup(20 * time.Second)
}

func drawFault(w *world, rng *rand.Rand) (undo func()) {
	pick := func(pattern string, newest bool) string {
		all := append(w.objects(pattern), "")
		if newest {
			return all[max(0, len(all)-2)]
		}
		return all[rng.IntN(len(all))]
	}
	id, damage := cell.ID(rng.IntN(busyCells)), rng.IntN(2) == 0
	switch rng.IntN(13) {
	case 0:
		return harm(pick("log/*/*", rng.IntN(2) == 0), damage)
	case 1:
		return harm(pick("snapshots/*/*/*", false), damage)
	case 2:
		return harm(pick("cuts/*/*", false), damage)
	case 3: // An object shows late.
		defer harm(pick("log/*/*", true), false)()
		w.run(time.Second)
	case 4:
		w.away(w.folder, time.Duration(1+rng.IntN(5))*time.Second)
	case 5: // Listings lack most cuts, also as all restart.
		for _, path := range w.objects("cuts/*/*") {
			if rng.IntN(5) > 0 {
				defer harm(path, false)()
			}
		}
		if damage {
			w.stop()
			w.start()
		}
		w.run(3 * time.Second)
	case 6:
		w.depose()
	case 7:
		w.change(func() { clear(w.believes) })
	case 8:
		w.change(func() { w.deaf[w.homes[id]] = !w.deaf[w.homes[id]] })
	case 9:
		w.failOver(id, 0)
	case 10:
		w.failOver(id, rng.IntN(8))
	case 11:
		w.change(func() { w.cells[id].trimmed = w.cells[id].Applied().Position })
	case 12:
		w.stop()
		w.start()
	}
	return nil
}

func TestLostObjectIsShownAndMended(t *testing.T) {
	long.Test(t)
	for name, pattern := range map[string]string{"bundle": "log/*/*", "snapshot": "snapshots/000/*/*"} {
		for _, damage := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " damaged ", damage), func(t *testing.T) {
				inWorld(t, time.Hour, func(w *world) {
					all := w.objects(pattern)
					lost, stale := all[len(all)/2], false
					harm(lost, damage)
					for range 150 {
						w.run(200 * time.Millisecond)
						stale = stale || w.status().Stale()
					}
					if s := w.status(); !stale || !strings.Contains(s.Damage, lost) {
						w.Errorf("it was stale: %v; and now %+v", stale, s)
					}
					w.healthy()
				})
			})
		}
	}
}

func TestDamageIsRememberedThroughARestart(t *testing.T) {
	long.Test(t)
	inWorld(t, time.Hour, func(w *world) {
		all := w.objects("log/*/*")
		lost := all[len(all)/2]
		harm(lost, false)
		w.run(30 * time.Second)
		w.stop()
		w.start()
		w.run(10 * time.Second)
		if s := w.status(); !strings.Contains(s.Damage, lost) {
			w.Errorf("the status is %+v", s)
		}
	})
}

func TestUnmountedFolderSpoilsNoCut(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.away(w.folder, 4*time.Second)
		w.run(4 * time.Second)
		w.healthy()
		w.restoreAll()
	})
}

// The copy's own manifest is sound, but the members have heard of later bundles that only the old place has.
func TestMovedArchiveOwesNothingToTheOldPlace(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		old, copied := w.archive.URL, filepath.Join(w.TempDir(), "copy")
		synctest.Wait()
		must(0, os.CopyFS(copied, os.DirFS(w.folder)))
		w.run(3 * time.Second)
		late := must(w.archive.Newest(w.Context(), time.Time{})).Heads
		w.folder, w.archive = copied, must(archive.Open(w.Context(), "file://"+copied))
		w.change(func() { w.setting.URL, w.setting.Since = w.archive.URL, time.Now() })
		time.Sleep(lookEvery + time.Millisecond)
		clear(w.announced)
		for _, url := range []string{old, ""} { // A report that does not tell its place is found out.
			for _, member := range w.members {
				member.HearReport(cell.FirstStore, &msg.BackupReport{Archive: w.archive.ID, URL: url, Heads: late[:busyCells]})
			}
		}
		w.run(10 * time.Second)
		w.healthy()
		w.restoreAll()
	})
}

func TestRestartOnADamagedManifestGoesOnFromTheOneBefore(t *testing.T) {
	long.Test(t)
	inWorld(t, 10*time.Second, func(w *world) {
		w.stop()
		harm(w.objects("cuts/*/*")[0], true)
		snapshots := len(w.objects("snapshots/*/*"))
		w.start()
		w.startBackup(10 * time.Second)
		w.run(30 * time.Second)
		w.healthy()
		w.restoreAll()
		if now := len(w.objects("snapshots/*/*")); now != snapshots || len(w.objects("cuts/*/*")) > 25 {
			w.Errorf("%d snapshots have become %d, and %d cuts are kept", snapshots, now, len(w.objects("cuts/*/*")))
		}
	})
}

func TestOldLeaderDeletesNothing(t *testing.T) {
	long.Test(t)
	for _, on := range []bool{true, false} {
		t.Run(fmt.Sprint("on ", on), func(t *testing.T) {
			inWorld(t, 10*time.Second, func(w *world) {
				w.depose()
				w.change(func() { w.setting.On, w.setting.Retain, w.setting.Since = on, time.Hour, time.Now() })
				w.run(30 * time.Second)
				w.restoreAll()
			})
		})
	}
}

func TestSettingThatGoesBackDeletesNothing(t *testing.T) {
	long.Test(t)
	inWorld(t, 10*time.Second, func(w *world) {
		old := w.setting
		w.change(func() { w.setting.Retain, w.setting.Since = time.Hour, time.Now() })
		w.run(3 * time.Second)
		w.stop()
		w.change(func() { w.setting = old })
		w.start()
		w.run(25 * time.Second)
		w.change(func() { w.setting.Retain = time.Hour })
		w.restoreAll()
	})
}

func TestCutsGoOnWhileNeitherLeaderNorKeeperHearsAStore(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		other := worldMembers - w.keeper()
		w.change(func() { w.deaf[cell.FirstStore], w.hearer = true, other })
		w.run(10 * time.Second)
		w.healthy()
	})
}

// While one store's uploads lag, the other heads in a manifest have later marks than that of its cut.
func TestCutIsTimedByItsOwnMarks(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.lagging = cell.FirstStore })
		w.run(6 * time.Second)
		w.failOver(1, 0)
		w.run(4 * time.Second)
		m := must(w.archive.Newest(w.Context(), time.Time{}))
		if earliest, latest := m.Times(); m.Heads[1].Cut < m.Cut+3 || latest.Sub(earliest) >= cutEvery {
			w.Errorf("cut %d, with a head at %d, is said to be from %v to %v", m.Cut, m.Heads[1].Cut, earliest, latest)
		}
		w.restoreAll()
	})
}

func TestClosedCellExpiresNoCutAndLosesNoWriteOnceItOpens(t *testing.T) {
	long.Test(t)
	inWorld(t, 10*time.Second, func(w *world) {
		w.change(func() { w.closed[busyCells], w.homeless[busyCells] = true, true })
		w.run(3 * time.Second)
		last := w.status().Cut
		w.run(40 * time.Second)
		if err := errors.Join(w.restore(last), w.restore(last-2)); err != nil || !w.status().Stale() {
			w.Errorf("with a cell closed, the backup is %+v: %v", w.status(), err)
		}
		w.change(func() { w.closed[busyCells] = false })
		w.run(3 * time.Second)
		w.healthy()
	})
}

// The cell's whole log is in its home's reach here, so a sound cut exists.
func TestCutsGoOnWhileACellIsClosed(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.closed[busyCells] = true })
		w.run(10 * time.Second)
		w.healthy()
	})
}
