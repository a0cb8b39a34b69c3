package backup

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// setClocks gives the wall clocks of the first so many stores an error.
func (w *world) setClocks(stores int, ahead time.Duration) {
	w.change(func() {
		for id, home := range w.homes {
			if home < cell.FirstStore+cell.NodeID(stores) {
				w.cells[id].ahead = ahead
			}
		}
	})
}

func TestAWrongWallClockNeitherHastensNorDelaysExpiry(t *testing.T) {
	const retain, days = 20 * time.Second, 4 * 24 * time.Hour
	for name, c := range map[string]struct {
		stores int
		// The clocks are off by first for 20 s, and then by second.
		first, second time.Duration
	}{
		"one fast":                {1, 0, days},
		"all fast":                {worldStores, 0, days},
		"all fast, then mended":   {worldStores, days, 0},
		"all slow, then mended":   {worldStores, -days, 0},
		"one fast, then too slow": {1, days, -days},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, retain, func(w *world) {
				madeAt := map[uint64]time.Time{}
				for _, ahead := range []time.Duration{c.first, c.second, 0} {
					w.setClocks(c.stores, ahead)
					for range 20 {
						w.run(time.Second)
						madeAt[w.status().Cut] = time.Now()
					}
					for _, cut := range slices.Sorted(maps.Keys(madeAt)) {
						_, err := w.archive.Numbered(w.Context(), cut)
						// A cut has as long again for grace, and expiry runs each 2 s.
						if age := time.Since(madeAt[cut]); age <= 2*retain-2*cutEvery && err != nil || age > 2*retain+5*time.Second && err == nil {
							w.Fatalf("with clocks %v ahead, cut %d is %v old, and gives %v", ahead, cut, age, err)
						}
					}
				}
				if s := w.status(); s.Damaged() || s.ExpiryFailure != "" {
					w.Errorf("the status is %+v", s)
				}
				w.healthy()
			})
		})
	}
}

// Expiry takes them for a clock.
func TestCutNumbersDoNotOutrunTimeWhileCellsMove(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		first := w.status().Cut
		for range 40 {
			w.failOver(0, 0)
			time.Sleep(lookEvery)
		}
		w.run(5 * time.Second)
		if w.healthy(); w.status().Cut-first != 15 {
			w.Errorf("15 s have taken the cuts from %d to %d", first, w.status().Cut)
		}
	})
}

func TestDamageShowsUnderASettingThatAFastClockHasDated(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.change(func() { w.setting.Since = time.Now().Add(4 * 24 * time.Hour) })
		lost := w.objects("snapshots/000/*/*")[0]
		harm(lost, false)
		w.run(10 * time.Second)
		if w.healthy(); !strings.Contains(w.status().Damage, lost) {
			w.Errorf("the status is %+v", w.status())
		}
	})
}

func (w *world) clusterTime() time.Time { return time.Now().Add(time.Duration(w.slowness.Load())) }

func TestTheCheckOfTheKeptCutsIsDatedByTheClustersTime(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.slowness.Store(int64(4 * 24 * time.Hour))
		w.run(2 * listEvery)
		if age := w.clusterTime().Sub(w.status().Kept.CheckedAt); age < 0 || age > 2*listEvery {
			w.Errorf("the check seems %v old", age)
		}
	})
}
