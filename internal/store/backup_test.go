package store

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

func TestTheBackupReadsALogWhileItsWorkerIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, err := storage.Open("/data", storage.Options{FS: vfs.NewMem()})
		if err != nil {
			t.Fatal(err)
		}
		defer engine.Close()
		disk, _ := engine.Copy(1)
		disk.Append(1, []cell.Entry{{Epoch: 1}, {Epoch: 1}, {Epoch: 1}})
		engine.Submit()
		synctest.Wait()
		s := &store{engine: engine, pump: new(wire.Pump)}
		s.owners.of[1].Store(newWorker(s)) // It never gets to its tasks.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		entries, err := archived{copies{s}}.Entries(ctx, 1, cell.Mark{}, cell.Mark{Epoch: 1, Position: 2})
		if len(entries) != 2 || err != nil {
			t.Errorf("it reads %d entries, and ends with %v", len(entries), err)
		}
	})
}
