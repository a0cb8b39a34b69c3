package backup

import (
	"os"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// An old bundle cannot be read here, so cuts stop if a check goes back that far.
func TestCutsGoOnWithoutRereadingTheLogWhenItForks(t *testing.T) {
	long.Test(t)
	moveAll := func(w *world, lose int) {
		for id := range cell.ID(busyCells) {
			w.failOver(id, lose)
			w.run(200 * time.Millisecond)
		}
	}
	for name, fork := range map[string]func(*world){
		"move":       func(w *world) { moveAll(w, 0) },
		"two moves":  func(w *world) { moveAll(w, 0); moveAll(w, 0) },
		"force":      func(w *world) { moveAll(w, 2) },
		"new leader": func(w *world) { moveAll(w, 0); w.depose() },
		"restart":    func(w *world) { moveAll(w, 0); w.stop(); w.start() },
		"snapshots": func(w *world) {
			for id := range cell.ID(busyCells) { // The old homes each take one as the cell leaves.
				w.failOver(id, 0)
				w.run(time.Duration(id) * 200 * time.Millisecond)
				u := w.uploaders[int(id)%worldStores]
				u.mu.Lock()
				u.job.cells[id].head.LogBytes = 2 * minLogBytes
				u.mu.Unlock()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				w.run(5 * time.Second)
				old := w.objects("log/*/*")
				old = old[len(old)-2*worldStores:]
				w.run(15 * time.Second)
				for _, path := range old {
					must(0, os.Rename(path, path+".aside"))
					must(0, os.Symlink(path, path))
				}
				fork(w)
				w.run(8 * time.Second)
				if s := w.status(); s.Cut == 0 || s.AgeSeconds > 3 || s.Damage != "" {
					w.Errorf("the backup is %+v", s)
				}
				for _, path := range old {
					must(0, os.Rename(path+".aside", path))
				}
				w.restoreAll()
			})
		})
	}
}
