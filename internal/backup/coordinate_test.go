package backup

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestClusterWithNoBackupSendsNothing(t *testing.T) {
	c := NewCoordinator(func(_ msg.Addr, m msg.Message) { t.Errorf("sent %+v", m) }, time.Now, slog.New(slog.DiscardHandler))
	c.tick(Cluster{Leading: true, Stores: []cell.NodeID{cell.FirstStore}, Members: []cell.NodeID{cell.Member(1)}})
}

func TestCutsGoOnAboveThoseThatCellsHaveMarked(t *testing.T) {
	a := must(archive.Create(t.Context(), "file://"+t.TempDir(), "app"))
	var order *msg.BackupOrder
	c := NewCoordinator(func(_ msg.Addr, m msg.Message) { order = m.(*msg.BackupOrder) }, time.Now, slog.New(slog.DiscardHandler))
	cluster := Cluster{Backup: failover.Backup{On: true, Archive: a.ID, URL: a.URL}, Leading: true, Stores: []cell.NodeID{cell.FirstStore}}
	c.tick(cluster)
	must(0, c.writeManifest(t.Context(), c.progress, nil))
	// The cell was backed up elsewhere before all members restarted, so it marks none of their first cuts.
	c.HearReport(cell.FirstStore, &msg.BackupReport{Archive: a.ID, URL: a.URL, Heads: []msg.Head{{Seq: 1, Snapshots: []msg.Snapshot{{Cut: 5000}}}}})
	if c.tick(cluster); order.Cut != 5001 {
		t.Errorf("the next cut is %d", order.Cut)
	}
}

func TestFeedRepeatsNothingForAMarkThatStandsForSeveralCuts(t *testing.T) {
	b := newBench(t)
	b.put("second", "2")
	b.cut += 2
	b.round()
	var out bytes.Buffer
	e, c := &Export{Archive: b.archive, Table: textTable, Format: CSV, Out: &out, Note: func(note string) { t.Error(note) }}, new(bookmark)
	for id := 1; id < cell.Count; id++ {
		c.Cells[id].Cut = b.cut
	}
	for cut := b.cut - 2; cut <= b.cut; cut++ {
		reader := must(b.archive.Read(&archive.Manifest{Cut: cut, Heads: []msg.Head{b.head}}))
		must(0, e.advance(t.Context(), reader, c))
		must(0, reader.Close())
	}
	if n := strings.Count(out.String(), "second"); n != 1 {
		t.Errorf("the row came %d times", n)
	}
}

func TestOldHomeDoesNotDisplaceItsSuccessor(t *testing.T) {
	c, p := new(Coordinator), new(progress)
	next := msg.Head{Seq: 10, Last: cell.Mark{Epoch: 7, Position: 50}, UnixMicro: time.Now().UnixMicro()}
	c.takeLocked(p, []msg.Head{next, {Seq: 99, Last: cell.Mark{Epoch: 4, Position: 40}}})
	if p.cells[0].head.Seq != next.Seq {
		t.Errorf("the head is %+v", p.cells[0].head)
	}
}

func TestALeadersReadingEndsWithItsTenure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewCoordinator(nil, time.Now, slog.New(slog.DiscardHandler))
		cluster := Cluster{Backup: failover.Backup{On: true, Archive: "id", URL: "file:///place"}, Leading: true}
		c.tick(cluster)
		c.progress.tenure.sound = new(archive.Manifest)
		readings := make(chan context.Context, 1)
		go c.whileKeeping(t.Context(), func(ctx context.Context, _ *progress, _ *tenure) {
			readings <- ctx
			<-ctx.Done()
		})
		reading := <-readings
		c.tick(cluster)
		synctest.Wait()
		whileKeeping := reading.Err()
		cluster.Leading = false
		c.tick(cluster)
		synctest.Wait()
		if whileKeeping != nil || reading.Err() == nil {
			t.Errorf("the reading has %v while it leads, and %v afterwards", whileKeeping, reading.Err())
		}
	})
}
