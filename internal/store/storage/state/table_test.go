package state

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/kv"
)

// Most of a flush's hot rows are deletes, of transfers that have been settled. Nothing empties Pebble's queue.
func TestFlushedDeletesLeaveNothingInMemory(t *testing.T) {
	f := offlineFolder(vfs.NewMem(), "states")
	defer f.Close()
	if err := errors.Join(f.FS.MkdirAll(f.Dir, 0o700), f.reopenAll()); err != nil {
		t.Fatal(err)
	}
	s := f.Current(0)
	for at := range cell.Position(2 * compactAt) {
		changes := kv.Changes{}.Add(fmt.Append(nil, "o", at), nil).Add(fmt.Append(nil, "o", at+1), []byte("pending"))
		if err := errors.Join(s.Apply([]cell.Entry{{Epoch: 1, Changes: changes}}, cell.Mark{Epoch: 1, Position: at + 1}), s.flush()); err != nil {
			t.Fatal(err)
		}
	}
	if queued := s.database().Metrics().Table.PendingStatsCollectionCount; queued > 0 {
		t.Errorf("Pebble keeps the entries of %d tables", queued)
	}
}

// A compaction turns a delete that meets its row into a plain one, and keeps that unless it writes the bottom level. It writes
// another only in a hot state of over 512 MiB, for which a lower limit stands in.
func TestADrainedBacklogLeavesNothingInMemory(t *testing.T) {
	if knownbug.Shows(t, `Pebble keeps the entries of \d+ tables`) {
		return
	}
	f := offlineFolder(vfs.NewMem(), "states")
	defer f.Close()
	check := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	check(f.FS.MkdirAll(f.Dir, 0o700), f.reopenAll())
	s := f.Current(0)
	put := func(rows int, value []byte) {
		var changes kv.Changes
		for i := range rows {
			changes = changes.Add(fmt.Append(nil, "o", i), value)
		}
		check(s.Apply([]cell.Entry{{Epoch: 1, Changes: changes}}, cell.Mark{Epoch: 1, Position: s.Applied().Position + 1}), s.flush())
	}
	drain := func() (queued int64) {
		put(1000, []byte("pending"))
		put(1000, []byte("sent"))
		put(500, nil)
		check(s.database().Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		return s.database().Metrics().Table.PendingStatsCollectionCount
	}
	if queued := drain() + drain(); queued > 0 {
		t.Fatalf("even a small state leaks %d times", queued)
	}
	s.mu.Lock()
	s.dropSeekerLocked()
	s.mu.Unlock()
	check(s.database().Close())
	o := s.options()
	o.LBaseMaxBytes, o.DisableAutomaticCompactions = 8<<10, true
	db, err := openDatabase(s.path(), o)
	check(err)
	s.mu.Lock()
	s.mu.db = db
	s.mu.Unlock()
	if queued := drain(); queued > 0 {
		t.Errorf("Pebble keeps the entries of %d tables", queued)
	}
}
