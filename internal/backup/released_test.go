package backup

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

// The cells are set to the end of the archive, as those of the cluster that wrote it would be.
func TestArchiveOfEe73f9bIsContinued(t *testing.T) {
	long.Test(t)
	folder := t.TempDir()
	must(exec.CommandContext(t.Context(), "tar", "xzf", "testdata/ee73f9b.tar.gz", "-C", folder).Output())
	inWorld(t, time.Hour, func(w *world) {
		ctx := w.Context()
		w.stop()
		w.folder, w.archive = folder, must(archive.Open(ctx, "file://"+folder))
		old := must(w.archive.Newest(ctx, time.Time{}))
		reader := must(w.archive.Read(old))
		defer reader.Close()
		for id, head := range old.Heads {
			var state kv.Changes
			add := func(key, value []byte) error { state = state.Add(key, value); return nil }
			must(0, reader.Keys(ctx, cell.ID(id), "", false, add))
			must(reader.Log(ctx, cell.ID(id), old.Snapshot(cell.ID(id)).Applied, add))
			h := history{epoch: head.Last.Epoch, cut: head.Cut}
			for h.add(state); h.Applied() != head.Last; {
				h.add(nil)
			}
			w.change(func() { w.cells[id] = h })
		}
		_, latest := old.Times()
		time.Sleep(time.Until(latest))
		snapshots := w.objects("snapshots/*/*")
		w.change(func() {
			w.setting.Archive, w.setting.URL, w.setting.Retain = w.archive.ID, w.archive.URL, 10*time.Second
		})
		clear(w.announced)
		w.start()
		w.run(30 * time.Second)
		w.healthy()
		w.restoreAll()
		if _, err := w.archive.Numbered(ctx, old.Cut); err == nil || !slices.Equal(snapshots, w.objects("snapshots/*/*")) {
			w.Errorf("the old cuts have not expired, or new snapshots were taken: %v", err)
		}
	})
}
