package storage

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/kv"
)

const dataDir = "/data"

func TestMain(m *testing.M) {
	startCompressors()
	goleak.VerifyTestMain(m)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// open starts an engine with tiny segments that are due at once. Its log collector is
// stopped, so the test decides when the log is shortened.
func open(t testing.TB, opts Options) *Engine {
	t.Helper()
	opts.MemoryBytes, opts.LogBytes, opts.LogAge = cmp.Or(opts.MemoryBytes, 4<<20), 64*1024, time.Nanosecond
	opts.CachedFiles = cmp.Or(opts.CachedFiles, 8) // So that files are closed and opened again all the time.
	e, err := Open(dataDir, opts)
	must(t, err)
	e.stop()
	e.collector.Wait()
	return e
}

// write appends, syncs and applies one entry that puts n new keys.
func write(t testing.TB, e *Engine, id cell.ID, n int) cell.Mark {
	t.Helper()
	c, saved := e.Copy(id)
	last := cell.Mark{Epoch: 2, Position: saved.Log.Last().Position + 1}
	var changes kv.Changes
	var tally integrity.Tally
	for i := range n {
		key, value := fmt.Appendf(nil, "key %d %d", last.Position, i), fmt.Appendf(nil, "value %d", i)
		changes = changes.Add(key, value)
		tally.Change(key, nil, value)
	}
	entries := []cell.Entry{{Epoch: last.Epoch, Changes: changes, Digest: tally.AppendDigest(nil, new(c.Digests()).Total())}}
	c.Append(last.Position, entries)
	must(t, e.log.Sync())
	must(t, c.Apply(entries, last))
	return last
}

func flush(t testing.TB, e *Engine, id cell.ID) {
	t.Helper()
	v, err := e.States().View(id)
	must(t, err)
	must(t, v.Close())
}

func snapshotOf(t testing.TB, e *Engine, id cell.ID) *state.Snapshot {
	t.Helper()
	x, err := e.States().Export(id)
	must(t, err)
	return receive(t, e, id, x)
}

// receive closes the export.
func receive(t testing.TB, e *Engine, id cell.ID, x *state.Export) *state.Snapshot {
	t.Helper()
	s := e.States().Receive(id)
	_, err := io.CopyBuffer(s, io.NewSectionReader(x, 0, x.Size()), make([]byte, 97))
	must(t, err)
	must(t, x.Close())
	must(t, s.Finish())
	return s
}

func dump(r kv.Reader, from, to string) (string, error) {
	var text strings.Builder
	err := r.Scan([]byte(from), []byte(to), func(key, value []byte) bool {
		fmt.Fprintf(&text, "%s=%s ", key, value)
		return true
	})
	return text.String(), err
}

func mustDump(t testing.TB, r kv.Reader) string {
	t.Helper()
	text, err := dump(r, "", "\xff")
	must(t, err)
	return text
}

// find returns the paths under dir whose names contain part.
func find(t testing.TB, fs vfs.FS, dir, part string) (paths []string) {
	t.Helper()
	names, err := fs.List(dir)
	must(t, err)
	for _, name := range names {
		path := fs.PathJoin(dir, name)
		if info, err := fs.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, find(t, fs, path, part)...)
		} else if strings.Contains(name, part) {
			paths = append(paths, path)
		}
	}
	return paths
}

func flip(t testing.TB, fs *vfs.MemFS, path string, offset int) {
	t.Helper()
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	defer f.Close()
	b := make([]byte, 1)
	_, err = f.ReadAt(b, int64(offset))
	must(t, err)
	b[0] ^= 0x10
	_, err = f.WriteAt(b, int64(offset))
	must(t, err)
}

// await waits for work in the background.
func await(t testing.TB, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it did not happen within a minute")
		}
	}
}

// keySchema is like the wallet's.
var keySchema = kv.Schema{AppendOnly: "ik", Numbered: "l"}

// hotAndSealed runs a test with its rows in the hot state, and again with them in segments that are soon merged.
func hotAndSealed(t *testing.T, test func(*testing.T, Options)) {
	t.Run("hot", func(t *testing.T) { test(t, Options{}) })
	t.Run("sealed", func(t *testing.T) { test(t, Options{Schema: keySchema, FanIn: 3}) })
}

func (o Options) on(fs vfs.FS) Options {
	o.FS = fs
	return o
}
