package backup

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// slowReader has each read of the log wait for a round of a busy worker.
type slowReader struct{ Store }

func (s slowReader) Entries(ctx context.Context, id cell.ID, after, last cell.Mark) ([]cell.Entry, error) {
	clock.Sleep(ctx, 500*time.Millisecond)
	return s.Store.Entries(ctx, id, after, last)
}

func (w *world) staysFresh() {
	if w.run(admin.StaleBackup + 5*time.Second); w.status().Stale() {
		w.Errorf("the backup is stale: %+v", w.status())
	}
}

func TestBackupKeepsUpWithABusyStore(t *testing.T) {
	if knownbug.Shows(t, `the backup is stale`) {
		return
	}
	inWorld(t, time.Hour, func(w *world) {
		synctest.Wait()
		u := w.uploaders[0]
		u.mu.Lock()
		u.store = slowReader{u.store}
		u.mu.Unlock()
		w.staysFresh()
	})
}

func TestBackupGoesOnWhileOneStoreCannotUseTheArchive(t *testing.T) {
	if knownbug.Shows(t, `the backup is stale`) {
		return
	}
	inWorld(t, time.Hour, func(w *world) {
		j := w.uploaders[0].current()
		must(0, os.Symlink(w.folder, w.folder+".mount"))
		j.opening.Lock()
		j.archive = must(archive.Open(w.Context(), w.archive.URL+".mount"))
		j.opening.Unlock()
		must(0, os.Remove(w.folder+".mount"))
		w.staysFresh()
	})
}
