package files

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkCheckPlace is what each sync of the log pays to know that it counts.
func BenchmarkCheckPlace(b *testing.B) {
	path := b.TempDir()
	id, err := Identify(vfs.Default.Stat(path))
	for err == nil && b.Loop() {
		err = CheckPlace(vfs.Default, path, id)
	}
	if err != nil {
		b.Fatal(err)
	}
}
