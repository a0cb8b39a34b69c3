package state

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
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
