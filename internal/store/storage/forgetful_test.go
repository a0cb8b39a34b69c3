package storage

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestOpenTellsOfALogThatMayHaveLostRecords(t *testing.T) {
	for name, test := range map[string]struct {
		spoil     func(fs *vfs.MemFS, log string)
		forgetful bool
	}{
		"whole":   {func(*vfs.MemFS, string) {}, false},
		"damaged": {func(fs *vfs.MemFS, log string) { flip(t, fs, slices.Min(find(t, fs, log, "")), 200) }, true},
		"gone":    {func(fs *vfs.MemFS, log string) { must(t, fs.RemoveAll(log)) }, true},
	} {
		fs := vfs.NewMem()
		e := open(t, Options{FS: fs})
		c, _ := e.Copy(1)
		c.SaveRecord(cell.Record{Cell: 1, Epoch: 2, State: cell.Isolated})
		for range 20 {
			write(t, e, 1, 10)
		}
		must(t, e.Close())
		test.spoil(fs, fs.PathJoin(dataDir, logDir))

		// A start that could not note the fact leaves it for the next.
		unsaved := errors.New("not saved")
		for range 2 {
			e, err := Open(dataDir, Options{FS: fs, MemoryBytes: 4 << 20, Forgetful: func(damaged bool) error {
				if damaged != (name == "damaged") {
					t.Errorf("with a log that is %s, damage is given as %v", name, damaged)
				}
				return unsaved
			}})
			if errors.Is(err, unsaved) != test.forgetful {
				t.Errorf("with a log that is %s, Open returns %v", name, err)
			}
			if err == nil {
				must(t, e.Close())
			}
		}
	}
}
