package files

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyTheWritersOfTablesRest(t *testing.T) {
	const rest = 4 * time.Millisecond
	for name, want := range map[string]time.Duration{"000007.sst": rest, "incoming-0": rest, "MANIFEST-000001": 0} {
		synctest.Test(t, func(t *testing.T) {
			file, err := Resting(vfs.NewMem(), func() time.Duration { return rest }).Create(name, vfs.WriteCategoryUnspecified)
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			began := time.Now()
			for range 3 {
				if _, err := file.Write([]byte("block")); err != nil {
					t.Fatal(err)
				}
			}
			if got := time.Since(began); got != want {
				t.Errorf("%s: three writes in a row rested for %v, want %v", name, got, want)
			}
		})
	}
}
