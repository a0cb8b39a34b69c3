package backup

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// copyFolders returns what stops the world, and runs it again from how it is now.
func (w *world) copyFolders() (goBack func(meanwhile func())) {
	w.change(func() {
		for id := range busyCells + 1 {
			w.cells[id].digested = true
		}
	})
	w.run(2 * time.Second)
	w.stop()
	synctest.Wait() // Messages that were on their way may still mark a cut.
	cells, homes := w.cells, w.homes
	w.start()
	return func(meanwhile func()) {
		w.stop()
		w.change(func() {
			w.cells, w.homes = cells, homes
			for id := range w.cells {
				w.cells[id].entries = slices.Clone(cells[id].entries)
			}
			meanwhile()
		})
		last := must(w.archive.Announced(w.Context()))
		w.start()
		w.run(10 * time.Second)
		maps.DeleteFunc(w.announced, func(cut uint64, _ time.Time) bool { return cut <= last }) // The model has reused their marks.
	}
}

func TestBackupAndFeedFollowFoldersThatGoBack(t *testing.T) {
	for name, c := range map[string]struct{ failovers, undone, since int }{
		"the new log is the longer":       {since: 100},
		"the new log passes the old one":  {},
		"the old log is far longer":       {undone: 100},
		"the old log has a greater epoch": {failovers: 2},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				path := filepath.Join(w.TempDir(), "rows.csv")
				write := func(n int) {
					for i := range n {
						w.cells[busyCells].put("other", fmt.Sprint(i))
					}
				}
				w.putRow("row1", "kept")
				goBack := w.copyFolders()
				for range c.failovers {
					w.failOver(busyCells, 0)
				}
				w.change(func() { write(c.undone) })
				w.putRow("row2", "0")
				must(0, w.follow(path))
				for i := range 2 { // The second time, the new log starts at the same mark again.
					goBack(func() { w.cells[busyCells].put("row2", fmt.Sprint(i+1)); write(c.since) })
					w.healthy()
					w.restoreAll()
					if err := w.follow(path); err == nil || !strings.Contains(err.Error(), withdrawnSuffix) {
						w.Fatal("the feed ends with", err)
					}
					w.wantRows(path+".cursor"+withdrawnSuffix, fmt.Sprint("row2=", i))
					must(0, os.Remove(path+".cursor"+withdrawnSuffix))
					must(0, w.follow(path))
				}
				w.wantRows(path, "row1=kept", "row2=0", "row2=1", "row2=2")
			})
		})
	}
}

func TestOneHistoryNeedsNoSecondSnapshot(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		w.copyFolders()
		first := w.objects("snapshots/*/*")
		for id := range cell.ID(busyCells) {
			w.failOver(id, 0)
			w.run(time.Second)
		}
		w.run(3 * time.Second)
		w.healthy()
		if now := w.objects("snapshots/*/*"); !slices.Equal(now, first) {
			w.Errorf("%d snapshots have become %d", len(first), len(now))
		}
	})
}

func TestFeedStopsIfAForceMayHaveLostRowsOfACutThatIsGone(t *testing.T) {
	for name, lost := range map[string]int{"failover": 0, "force": 8} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				path := filepath.Join(w.TempDir(), "rows.csv")
				w.putRow("row1", "a")
				must(0, w.follow(path))
				for _, manifest := range w.objects("cuts/*/*") {
					harm(manifest, false)
				}
				w.failOver(busyCells, lost)
				w.run(5 * time.Second)
				if err := w.follow(path); (err != nil) != (lost > 0) || err != nil && !strings.Contains(err.Error(), "or lost since") {
					w.Error("the feed ends with", err)
				}
			})
		})
	}
}

func TestFeedStopsIfTheArchiveWentBackWithTheFolders(t *testing.T) {
	for name, expired := range map[string]bool{"another cut has its number": false, "no cut has its number": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, time.Hour, func(w *world) {
				path, goBack := filepath.Join(w.TempDir(), "rows.csv"), w.copyFolders()
				must(0, os.CopyFS(w.folder+".copy", os.DirFS(w.folder)))
				w.putRow("row1", "undone")
				must(0, w.follow(path))
				goBack(func() {
					must(0, os.RemoveAll(w.folder))
					must(0, os.Rename(w.folder+".copy", w.folder))
					w.firstHeard = nil // The cuts' numbers come again.
					w.cells[busyCells].put("row1", "true")
				})
				if expired {
					for _, manifest := range w.objects("cuts/*/*")[2:] {
						harm(manifest, false)
					}
				}
				if err := w.follow(path); err == nil || !strings.Contains(err.Error(), "or lost since") {
					w.Error("the feed ends with", err)
				}
			})
		})
	}
}

func TestFeedWithdrawsRowsThatWentWithFoldersWhoseLogIsTrimmed(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path, goBack, table := filepath.Join(w.TempDir(), "rows.csv"), w.copyFolders(), textTable
		table.Prefix = "row"
		w.putRow("row1", "undone")
		must(0, w.followTable(path, table, time.Second))
		goBack(func() {
			h := &w.cells[busyCells]
			for i := range 20 {
				h.put("other", fmt.Sprint(i))
			}
			h.trimmed = h.Applied().Position
		})
		if err := w.followTable(path, table, time.Second); err == nil {
			w.Fatal("the feed goes on")
		}
		w.wantRows(path+".cursor"+withdrawnSuffix, "row1=undone")
	})
}

func TestAHeadThatHasLostItsGenerationStillCounts(t *testing.T) {
	c, p := new(Coordinator), newProgress("id", "url", nil)
	c.takeLocked(p, []msg.Head{{Seq: 1, Generation: 3, Digest: 7}, {Seq: 2}, {Seq: 3, Digest: 8}})
	if h := p.cells[0].head; h.Seq != 2 || h.Generation != 3 {
		t.Errorf("the head is %+v", h)
	}
}
