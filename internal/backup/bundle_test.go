package backup

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

// A bundle with such an entry of each of a store's cells would be too large to be read.
func TestLargeEntriesOfManyCellsDoNotShareABundle(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		value := make([]byte, cellgate.MaxEntryBytes-10)
		must(rand.NewChaCha8([32]byte{}).Read(value)) // It does not compress.
		w.change(func() {
			for id := 0; id < 5*worldStores; id += worldStores {
				w.cells[id].add(kv.Changes{}.Add([]byte("large"), value).Add([]byte("large"), nil))
			}
		})
		w.run(3 * time.Second)
		w.healthy()
		for _, path := range w.objects("log/*/*") {
			if size := must(os.Stat(path)).Size(); size > maxBundleBytes+cellgate.MaxEntryBytes+cell.Count<<10 {
				w.Errorf("a bundle has %d bytes", size)
			}
		}
	})
}
