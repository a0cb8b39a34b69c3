package backup

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// busyStore is slow to answer at first, and cannot give a view yet.
type busyStore struct {
	Store
	stall func()
	tell  func(*msg.BackupReport)
}

func (s busyStore) Marks(ctx context.Context) ([cell.Count]cell.Mark, error) {
	s.stall()
	return s.Store.Marks(ctx)
}

func (busyStore) View(cell.ID) (View, error) { return nil, errors.New("the copy is being replaced") }

func (s busyStore) Tell(m msg.Message) { s.tell(m.(*msg.BackupReport)) }

// `backup start` gives a place up for the status's failures.
func TestBusyStoreDoesNotBlameTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, c, delays := newBench(t), NewCoordinator(nil, time.Now, slog.New(slog.DiscardHandler)), map[string]bool{}
		setting := failover.Backup{On: true, Archive: b.archive.ID, URL: b.archive.URL}
		c.tick(Cluster{Backup: setting})
		b.newHome()
		b.head, b.uploader.store = msg.Head{}, busyStore{b.history, sync.OnceFunc(func() { time.Sleep(2 * uploadPatience) }), func(r *msg.BackupReport) {
			c.HearReport(cell.FirstStore, r)
			s := c.Status(setting, func(cell.NodeID) string { return "store" })
			if len(s.Failures) > 0 {
				t.Errorf("the archive is blamed for %q", s.Failures)
			}
			for _, delay := range s.Delays {
				delays[delay] = true
			}
		}}
		b.round()
		if b.round(); len(delays) != 2 {
			t.Errorf("the status has told of %v", delays)
		}
	})
}
