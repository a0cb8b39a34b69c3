package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// deleteInGap deletes a row in a stretch of its cell's log that never reaches the archive.
func (w *world) deleteInGap(id cell.ID, key string) {
	w.change(func() {
		w.cells[id].put(key, "")
		w.cells[id].trimmed = w.cells[id].Applied().Position
	})
	w.run(5 * time.Second)
}

// wantFed demands that a reader who keeps each key's last row is left with just these.
func (w *world) wantFed(path string, want ...string) {
	w.Helper()
	var kept []string
	for _, row := range strings.Fields(strings.ReplaceAll(string(must(os.ReadFile(path))), `"`, ""))[1:] {
		key, value, _ := strings.Cut(row, ",")
		kept = slices.DeleteFunc(kept, func(k string) bool { return k == key })
		if value != "" {
			kept = append(kept, key)
		}
	}
	if slices.Sort(kept); !slices.Equal(kept, want) {
		w.Errorf("the reader is left with %q, not %q", kept, want)
	}
}

func TestFeedLeavesNoRowOfADamagedCutThatIsDeletedInTheGap(t *testing.T) {
	long.Test(t)
	inWorld(t, time.Hour, func(w *world) {
		path, table := filepath.Join(w.TempDir(), "rows.csv"), tableWithDeletes()
		w.change(func() { // The last cell gets bundles of its own, so the others are read before it fails.
			for id := range w.homes {
				w.homes[id] = cell.FirstStore + cell.NodeID(id/(cell.Count-1))
			}
		})
		w.run(assignedFor)
		w.putRow("row1", "a")
		must(0, w.followTable(path, table, time.Second))
		w.putRow("row2", "b")
		harm(filepath.Join(w.folder, must(w.archive.Newest(w.Context(), time.Time{})).Heads[cell.Count-1].Bundle), true)
		if err := w.followTable(path, table, time.Second); !archive.Unusable(err) {
			w.Fatalf("on a damaged archive it gave %v", err)
		}
		w.deleteInGap(busyCells, "row2")
		w.run(listEvery + 5*time.Second)
		must(0, w.followTable(path, table, time.Second))
		w.wantFed(path, "row1")
	})
}

// fullAfter takes so many writes.
type fullAfter struct{ writes int }

func (f *fullAfter) Write(p []byte) (int, error) {
	if f.writes--; f.writes < 0 {
		return 0, errors.New("full")
	}
	return len(p), nil
}

func TestFeedStopsRatherThanMissADelete(t *testing.T) {
	long.Test(t)
	for name, lost := range map[string]string{"log": "log/*/*", "manifest": "cuts/*/*"} {
		for how, finished := range map[string]bool{"finished": true, "begun": false} {
			t.Run(name+" of a cut that was "+how, func(t *testing.T) {
				inWorld(t, time.Hour, func(w *world) {
					path, table := filepath.Join(w.TempDir(), "rows.csv"), tableWithDeletes()
					w.putRow("row1", "a")
					w.putRow("row2", "b")
					must(0, w.followTable(path, table, time.Second))
					if !finished {
						w.putRow("row2", "c")
						ctx, cancel := context.WithTimeout(w.Context(), time.Second)
						defer cancel()
						if (&Export{Archive: w.archive, Table: table, Format: CSV, Out: new(fullAfter)}).Follow(ctx, path+".cursor") == nil {
							w.Fatal("the feed outlived its output")
						}
					}
					needed := w.objects(lost)
					w.deleteInGap(busyCells, "row2")
					var undo []func()
					for _, object := range needed {
						undo = append(undo, harm(object, false))
					}
					w.run(listEvery + 10*time.Second)
					w.healthy()
					for range 2 {
						if err := w.followTable(path, table, time.Second); err == nil || !strings.Contains(err.Error(), "may have been deleted") {
							w.Fatal("the feed ends with", err)
						}
					}
					for _, back := range undo {
						back()
					}
					must(0, w.followTable(path, table, time.Second))
					w.wantFed(path, "row1")
				})
			})
		}
	}
}

func TestFeedWhoseLastCutIsGoneGoesOnWhileTheLogIsWhole(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		path, table := filepath.Join(w.TempDir(), "rows.csv"), tableWithDeletes()
		w.putRow("row1", "a")
		w.putRow("row2", "b")
		must(0, w.followTable(path, table, time.Second))
		for _, manifest := range w.objects("cuts/*/*") {
			harm(manifest, false)
		}
		w.putRow("row2", "")
		must(0, w.followTable(path, table, time.Second))
		w.wantFed(path, "row1")
	})
}
