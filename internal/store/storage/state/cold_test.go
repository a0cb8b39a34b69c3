package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

// During a drain the loader always has some work, which must not hold up the moves of other cells.
func TestOnlyAStateWithSomethingToLoadIsCold(t *testing.T) {
	const waiting, neverFlushed, tooLarge, loaded cell.ID = 0, 1, 2, 3
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fs := vfs.NewMem()
	must(fs.MkdirAll("states", 0o700))
	for _, id := range []cell.ID{waiting, tooLarge, loaded} {
		must(Seed(t.Context(), fs, "states", id, kv.Schema{}, nil, func(put func(key, value []byte) error) error {
			if id == tooLarge {
				return put([]byte("key"), make([]byte, offlineMemoryBytes))
			}
			return put([]byte("key"), []byte("value"))
		}))
	}
	f := offlineFolder(fs, "states") // It has no loader.
	defer f.Close()
	f.Resident = "k"
	must(f.reopenAll())
	f.Expect(tooLarge, ReadMaybe)
	f.Expect(loaded, ReadMaybe)
	for next, _ := f.plan(); next.state != nil; next, _ = f.plan() {
		next.state.loadIndex(next.allowance)
		next.state.loadImage(nil, next.room)
	}

	f.Expect(waiting, ReadLater)
	f.Expect(neverFlushed, ReadMaybe)
	for id, cold := range f.Cold() {
		if cold != (cell.ID(id) == waiting) {
			t.Errorf("cell %d: cold is %t", id, cold)
		}
	}
}
