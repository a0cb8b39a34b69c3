package backup

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// packAll has the keeper skip enough numbers for all the cuts so far to be packed.
func (w *world) packAll() {
	w.Helper()
	keeper := w.members[w.keeper()]
	keeper.mu.Lock()
	keeper.cut += 2 * archive.LooseCuts
	keeper.mu.Unlock()
	w.run(packEvery + listEvery)
	if s := w.status(); len(w.objects("packs/*/*/*")) != 2 || s.Damage != "" || s.Kept.Loss() != "" || s.Kept.Failure != "" || s.ExpiryFailure != "" {
		w.Fatalf("the packs are %q, and the status is %+v", w.objects("packs/*/*/*"), s)
	}
}

func TestPackedCutsRestoreAndFeed(t *testing.T) {
	long.Test(t)
	inWorld(t, time.Hour, func(w *world) {
		path := filepath.Join(w.TempDir(), "rows.csv")
		must(0, w.follow(path))
		w.putRow("row1", "a")
		w.failOver(0, 0)
		w.run(3 * time.Second)
		w.packAll()
		w.stop()
		w.start()
		w.run(5 * time.Second)
		w.healthy()
		if lost := w.toldOfLostCuts(); lost > 0 || w.status().Kept.Cuts < len(w.announced)-5 {
			w.Errorf("%d of %d cuts are lost, and the status is %+v", lost, len(w.announced), w.status())
		}
		w.restoreAll()
		must(0, w.follow(path))
		w.wantRows(path, "row1=a")
	})
}

func TestLostPackIsShownAndMended(t *testing.T) {
	long.Test(t)
	for _, kind := range []string{"log", "cuts"} {
		t.Run(kind, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				w.packAll()
				lost := w.objects("packs/" + kind + "/*/*")[0]
				undo := harm(lost, false)
				w.run(listEvery + 10*time.Second)
				if s := w.status(); !strings.Contains(s.Damage, lost) || !strings.Contains(s.Kept.Why, lost) {
					w.Errorf("the status is %+v", s)
				}
				w.healthy()
				undo()
				w.restoreAll()
			})
		})
	}
}
