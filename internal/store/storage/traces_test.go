package storage

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

func TestABannedCellLeavesNoByteOnceItIsNoLongerReported(t *testing.T) {
	for _, between := range []string{"nothing", "a restart", "a restart without the file of traces"} {
		t.Run(between, func(t *testing.T) {
			const leaver, stayer = 1, 2
			var banned atomic.Bool
			fs, secret := vfs.NewMem(), []byte("eu:ann")
			opts := Options{FS: fs, Banned: func(id cell.ID) bool { return id == leaver && banned.Load() }}
			e := open(t, opts)
			defer func() { must(t, e.Close()) }()
			c, _ := e.Copy(leaver)
			last := write(t, e, leaver, 10)
			flush(t, e, leaver)
			for i := range cell.Position(200) { // Enough for several segments.
				c.Append(last.Position+1+i, []cell.Entry{{Epoch: last.Epoch, Changes: bytes.Repeat(secret, 50)}})
			}
			c.Erase(false)
			must(t, e.log.Sync())
			must(t, e.collectOnce())
			write(t, e, stayer, 10)
			other, _ := e.Copy(stayer)
			want := mustDump(t, other)
			flush(t, e, stayer)
			other.Trim(10)
			if !e.Traces().Has(leaver) {
				t.Fatal("the erased copy's rows are not reported")
			}
			if between != "nothing" {
				must(t, e.Close())
				if between != "a restart" {
					must(t, fs.Remove(fs.PathJoin(e.dir, tracesFile)))
				}
				e = open(t, opts)
				other, _ = e.Copy(stayer)
				other.Trim(10)
			}

			banned.Store(true)
			await(t, func() bool {
				must(t, e.collectOnce())
				return !e.Traces().Has(leaver)
			})
			for _, path := range find(t, fs, e.dir, ".log") {
				if data, _ := files.ReadFile(fs, path); bytes.Contains(data, secret) {
					t.Errorf("%s has its rows", path)
				}
			}
			states, err := fs.List(fs.PathJoin(e.dir, stateDir))
			if err != nil || strings.Contains(strings.Join(states, " "), "001-") {
				t.Errorf("the states are %q: %v", states, err)
			}
			if mustDump(t, other) != want || !e.Traces().Has(stayer) {
				t.Error("the other cell has changed, or is not reported")
			}
		})
	}
}

func TestABannedCellsStateThatIsSetAsideStaysAndIsReported(t *testing.T) {
	e := open(t, Options{FS: vfs.NewMem(), Banned: func(cell.ID) bool { return true }})
	defer e.Close()
	c, _ := e.Copy(1)
	write(t, e, 1, 10)
	flush(t, e, 1)
	c.Erase(true)
	await(t, func() bool {
		must(t, e.collectOnce())
		return !e.traces.inLog.Has(1)
	})
	if !e.Traces().Has(1) {
		t.Error("it is not reported")
	}
}
