package storage

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/kv"
)

// fullPressure is the Slowdown of a store that is shedding requests.
func fullPressure() time.Duration { return 8 }

func TestTheLogKeepsToItsLimitUnderLastingPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, cells = 1 << 20, 24
		slow := beforeFlush(func() error { time.Sleep(50 * time.Millisecond); return nil })
		e, err := Open(dataDir, Options{FS: slow, LogBytes: limit, Slowdown: fullPressure})
		must(t, err)
		defer e.Close()
		var most uint64
		for i := 0; e.Stats().LogWrittenBytes < 4*limit; i++ {
			id := cell.ID(i % cells)
			e.copies[id].Trim(write(t, e, id, 100).Position)
			most = max(most, e.Stats().LogBytes)
			time.Sleep(40 * time.Millisecond)
		}
		if most > limit+limit/8 {
			t.Errorf("the log reached %d%% of its limit", 100*most/limit)
		}
		t.Logf("%d%% of the limit, with %d flushes", 100*most/limit, e.Stats().Flushes)
	})
}

func TestDamageIsFoundUnderLastingPressure(t *testing.T) {
	for _, kind := range []string{"segment-", "index", "4.sst"} {
		bubble(t, kind, func(t *testing.T) {
			e, disk, _ := openFilled(t)
			must(t, e.Close())
			var found atomic.Bool
			e = open(t, Options{FS: disk, Schema: keySchema, Slowdown: fullPressure, Damaged: func(cell.ID, error) { found.Store(true) }})
			defer e.Close()
			for _, path := range find(t, disk, dataDir, kind) {
				disk.rotten.Store(path, flippedAt(10))
			}
			time.Sleep(20 * time.Second)
			if !found.Load() {
				t.Error("it is not found within 20 s")
			}
		})
	}
}

func TestAStandbyLoadsItsStateUnderLastingPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := open(t, Options{FS: vfs.NewMem(), AccessHints: kv.AccessHints{Resident: "k"}, Slowdown: fullPressure})
		defer e.Close()
		write(t, e, 1, 100)
		flush(t, e, 1)
		e.States().Expect(1, state.ReadLater)
		time.Sleep(10 * time.Second)
		if e.Stats().ImageBytes == 0 {
			t.Error("it is not loaded within 10 s")
		}
	})
}
