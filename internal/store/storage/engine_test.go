package storage

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/store/storage/wal"
	"github.com/ferrowise/cellgate/kv"
)

func TestStuckCellDoesNotKeepTheLogLong(t *testing.T) {
	fs := vfs.NewMem()
	e := open(t, Options{FS: fs})
	stuck, _ := e.Copy(1)
	stuck.SaveRecord(cell.Record{Cell: 1, Epoch: 7})
	write(t, e, 1, 3)
	busy, _ := e.Copy(2)
	for range 100 {
		busy.Trim(write(t, e, 2, 40).Position)
		flush(t, e, 2)
		must(t, e.shorten())
	}
	if s := e.Stats(); s.LogBytes > s.LogWrittenBytes/10 {
		t.Errorf("the log holds %d of %d bytes written", s.LogBytes, s.LogWrittenBytes)
	}
	if _, err := busy.Entries(1, 1, 1); !errors.Is(err, replica.ErrTrimmed) {
		t.Errorf("reading a trimmed entry: %v", err)
	}
	must(t, e.Close())

	e = open(t, Options{FS: fs})
	defer e.Close()
	stuck, saved := e.Copy(1)
	if entries, err := stuck.Entries(1, 1, 1); err != nil || len(entries) != 1 || saved.Record.Epoch != 7 {
		t.Errorf("the stuck cell has %+v and entries %v, %v", saved, entries, err)
	}
}

func TestFlushLeavesNothingToApplyAgain(t *testing.T) {
	fs := vfs.NewMem()
	e := open(t, Options{FS: fs})
	last := write(t, e, 1, 5)
	e.Flush()
	must(t, e.Close())
	e = open(t, Options{FS: fs})
	defer e.Close()
	if _, saved := e.Copy(1); saved.Applied != last {
		t.Errorf("the state is at %v, not %v", saved.Applied, last)
	}
	if files := find(t, fs, dataDir, ".live"); len(files) != 1 {
		t.Errorf("one copy has data, and these have files: %v", files)
	}
}

func TestStartWritesNothingForEachCopy(t *testing.T) {
	fs := vfs.NewMem()
	writesToStart := func() (*Engine, int64) {
		var writes atomic.Int64
		e := open(t, Options{FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(op.Path, dataDir+"/"+stateDir+"/") {
				writes.Add(1)
			}
			return nil
		}))})
		return e, writes.Load()
	}
	want := ""
	for range 3 {
		e, writes := writesToStart()
		if c, _ := e.Copy(1); writes != 0 || mustDump(t, c) != want {
			t.Errorf("a start made %d writes in databases and found %q, want none and %q", writes, mustDump(t, c), want)
		}
		write(t, e, 1, 1)
		e.Flush()
		want = mustDump(t, &e.copies[1])
		must(t, e.Close())
	}
}

func TestMalformedEntryIsNeverFlushed(t *testing.T) {
	e := open(t, Options{FS: vfs.NewMem()})
	defer e.Close()
	err := e.copies[1].Apply([]cell.Entry{{Changes: []byte("\x01k\x01v\x09cut")}}, cell.Seeded)
	if _, errView := e.States().View(1); !errors.Is(err, codec.ErrMalformed) || errView == nil {
		t.Fatalf("got %v, then %v", err, errView)
	}
}

func TestBuffersStayWithinTheirBudget(t *testing.T) {
	e := open(t, Options{FS: vfs.NewMem()})
	defer e.Close()
	for i := range 100 {
		write(t, e, cell.ID(i%5), 1000)
		if s := e.Stats(); s.BufferedBytes > uint64(e.opts.MemoryBytes/2) {
			t.Fatalf("%d bytes are buffered", s.BufferedBytes)
		}
	}
	if n := strings.Count(mustDump(t, &e.copies[0]), "="); n != 20*1000 {
		t.Errorf("the state has %d keys", n)
	}
}

func TestViewOutlivesChangesAndErase(t *testing.T) {
	fs := vfs.NewMem()
	e := open(t, Options{FS: fs})
	c, _ := e.Copy(1)
	at := write(t, e, 1, 5)
	want := mustDump(t, c)
	v, err := e.States().View(1)
	must(t, err)
	write(t, e, 1, 5)
	flush(t, e, 1)
	c.Erase(false)
	must(t, c.Install(snapshotOf(t, e, 1))) // It takes the place of what Erase has kept.
	c.Erase(false)
	if got := mustDump(t, v); got != want || v.Applied() != at {
		t.Errorf("the view has %q at %v", got, v.Applied())
	}
	must(t, errors.Join(v.Close(), e.Close()))
	if left := find(t, fs, fs.PathJoin(dataDir, stateDir), ""); len(left) > 0 {
		t.Errorf("the erased state left %q", left)
	}
}

// Images, key filters and iterators must follow the tables whenever they change.
func TestGetNeverAnswersWithAnOldValue(t *testing.T) {
	for _, hints := range []kv.AccessHints{{}, {Resident: "k"}, {Resident: "ak"}} {
		t.Run(fmt.Sprint(hints), func(t *testing.T) { testGetAfterChanges(t, hints) })
	}
}

func testGetAfterChanges(t *testing.T, hints kv.AccessHints) {
	e := open(t, Options{FS: vfs.NewMem(), AccessHints: hints})
	write(t, e, 1, 1)
	flush(t, e, 1)
	e.States().Expect(1, state.ReadNow)
	await(t, func() bool { return !e.States().Cold()[1] })
	defer e.Close()
	c, _ := e.Copy(1)
	var at cell.Mark
	put := func(value string) {
		at = cell.Mark{Epoch: 2, Position: at.Position + 1}
		must(t, c.Apply([]cell.Entry{{Epoch: 2, Changes: kv.Changes{}.Add([]byte("k"), []byte(value))}}, at))
	}
	expect := func(want string) {
		t.Helper()
		for range 2 {
			if got, err := c.Get([]byte("k")); string(got) != want || err != nil {
				t.Fatalf("got %q, %v, want %q", got, err, want)
			}
		}
	}
	for _, value := range []string{"first", "second", "", "snapshot"} {
		put(value)
		expect(value)
		flush(t, e, 1)
		expect(value)
	}
	snapshot := snapshotOf(t, e, 1)
	put("later")
	flush(t, e, 1)
	expect("later")
	must(t, c.Install(snapshot))
	expect("snapshot")
	c.Erase(false)
	expect("")
}

func TestImagesAndIndexesKeepToTheirShareAndPreferStatesBeingRead(t *testing.T) {
	resident := kv.AccessHints{Resident: "k"}
	t.Run("images", func(t *testing.T) {
		testShares(t, Options{FS: vfs.NewMem(), AccessHints: resident, Schema: kv.Schema{AppendOnly: "k"}}, 45_000)
	})
	t.Run("indexes", func(t *testing.T) { testShares(t, Options{FS: vfs.NewMem(), AccessHints: resident}, 55_000) })
}

func testShares(t *testing.T, opts Options, keys int) {
	e := open(t, opts)
	defer e.Close()
	write(t, e, 1, keys) // Over half of the room.
	write(t, e, 2, 60_000)
	e.Flush()
	e.States().Expect(1, state.ReadNow)
	await(t, func() bool { return e.Stats().ImageBytes > 0 })
	first := e.Stats().ImageBytes
	e.States().Expect(1, state.ReadLater)
	e.States().Expect(2, state.ReadNow)
	await(t, func() bool { n := e.Stats().ImageBytes; return n > first && n < 2*first })
	for id := range cell.ID(2) {
		if got, err := e.copies[id+1].Get([]byte("key 1 7")); string(got) != "value 7" || err != nil {
			t.Errorf("cell %d has %q, %v", id+1, got, err)
		}
	}
}

func TestOneStateIsKeptAsideForEachCell(t *testing.T) {
	fs := vfs.NewMem()
	e := open(t, Options{FS: fs})
	for range 4 {
		write(t, e, 1, 5)
		e.copies[1].Erase(true)
	}
	must(t, e.Close())
	must(t, open(t, Options{FS: fs}).Close())
	if markers, tables := find(t, fs, dataDir, ".aside"), find(t, fs, dataDir, ".sst"); len(markers) != 1 || len(tables) != 1 {
		t.Errorf("found %q and %q", markers, tables)
	}
}

func TestEmptyCopiesHaveNoFiles(t *testing.T) {
	fs := vfs.NewMem()
	e := open(t, Options{FS: fs})
	for id := range 20 {
		write(t, e, cell.ID(id), 0)
	}
	must(t, e.Close())
	if files := find(t, fs, fs.PathJoin(dataDir, stateDir), ""); len(files) > 0 {
		t.Errorf("found %q", files)
	}
}

func TestFull(t *testing.T) {
	fs := vfs.NewMem()
	for avail, want := range map[uint64]bool{1 << 30: true, 10 << 30: false} {
		fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: avail, TotalBytes: 1 << 40})
		e := open(t, Options{FS: fs})
		if e.Full() != want {
			t.Errorf("with %d bytes free, Full is %v", avail, e.Full())
		}
		must(t, e.Close())
	}
}

func TestSeed(t *testing.T) {
	dir := t.TempDir()
	keys := func(keys ...string) func(func(key, value []byte) error) error {
		return func(put func(key, value []byte) error) (err error) {
			for _, key := range keys {
				err = errors.Join(err, put([]byte(key), []byte("v")))
			}
			return err
		}
	}
	if err := Seed(t.Context(), dir, 3, keySchema, nil, keys("b", "a")); err == nil {
		t.Error("keys out of order were taken")
	}
	must(t, Seed(t.Context(), dir, 3, keySchema, nil, keys("a", "c")))
	if err := Seed(t.Context(), dir, 3, keySchema, nil, keys("d")); err == nil {
		t.Error("a cell was seeded twice")
	}
	e, err := Open(dir, Options{})
	must(t, err)
	defer e.Close()
	c, saved := e.Copy(3)
	if got := mustDump(t, c); got != "a=v c=v " || saved.Applied != cell.Seeded || saved.Log.Last() != cell.Seeded {
		t.Errorf("got %q and %+v", got, saved)
	}
}

func FuzzReplay(f *testing.F) {
	for _, o := range []op{{kind: opRecord}, {kind: opAppend, prev: cell.Mark{Position: math.MaxUint64}, entries: make([]cell.Entry, 2)}} {
		w := codec.Writer(nil)
		o.code(&w)
		f.Add(w.Buffer(), w.Buffer())
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var c Copy
		for _, data := range [][]byte{first, second} {
			if o, err := decodeOp(data); err == nil {
				c.replay(&o, wal.Addr{Segment: 1})
			}
		}
		if chunks := c.index.chunks; len(chunks) > 0 && chunks[0].first != c.index.span.Beneath.Position+1 {
			t.Fatalf("the index is %+v", c.index)
		}
	})
}

func FuzzSnapshot(f *testing.F) {
	e := open(f, Options{FS: vfs.NewMem()})
	write(f, e, 1, 3)
	x, err := e.States().Export(1)
	must(f, err)
	stream := make([]byte, x.Size())
	_, err = x.ReadAt(stream, 0)
	must(f, errors.Join(err, x.Close(), e.Close()))
	f.Add(stream)
	f.Add([]byte("\x0a\x00\x00\x00\x01\x01\x01\x05../xy\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := vfs.NewMem()
		e := open(t, Options{FS: fs})
		s := e.States().Receive(1)
		if _, err := s.Write(data); err == nil {
			err = s.Finish()
			if slices.Equal(data, stream) {
				must(t, err)
			}
		}
		s.Discard()
		must(t, e.Close())
		if left := find(t, fs, "/", ""); len(left) > 0 {
			t.Fatalf("the snapshot left %q", left)
		}
	})
}
