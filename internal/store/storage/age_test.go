package storage

import (
	"encoding/binary"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

// meteredFS tells of each read of a table, a segment or an index.
type meteredFS struct {
	vfs.FS
	read func(path string, buf []byte)
}

type meteredFile struct {
	vfs.File
	path string
	read func(path string, buf []byte)
}

func (m meteredFS) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(path, opts...)
	if err != nil || !strings.HasSuffix(path, ".sst") && !strings.HasSuffix(path, "/index") && !strings.Contains(path, "draft-") {
		return file, err
	}
	return meteredFile{file, path, m.read}, nil
}

func (m meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	defer m.read(m.path, p)
	return m.File.ReadAt(p, offset)
}

func seedState(t testing.TB, fs vfs.FS, dir string, id cell.ID, fill func(put func(key, value []byte) error) error) {
	path, err := makeDir(fs, dir, stateDir)
	must(t, err)
	must(t, state.Seed(t.Context(), fs, path, id, keySchema, nil, fill))
}

// oldKey has all lengths and bytes at its end, which the filters' hash treats apart.
func oldKey(i int) []byte {
	return append(binary.BigEndian.AppendUint32([]byte("k"), uint32(i)), "\xff\x80\x7f"[:i/2%4]...)
}

func TestNewKeyCostsLittleWhenTheFiltersDoNotFit(t *testing.T) {
	long.Test(t)
	const keys, memory = 1_000_000, 256 << 10 // 1.25 MB of filters, and room for 128 KiB
	synctest.Test(t, func(t *testing.T) {
		var read atomic.Int64
		mem := vfs.NewMem()
		fs := meteredFS{mem, func(_ string, buf []byte) { read.Add(int64(len(buf))) }}
		seedState(t, fs, dataDir, 1, func(put func(key, value []byte) error) (err error) {
			for i := 0; i < keys && err == nil; i++ {
				err = put(oldKey(2*i), []byte("outcome, as long as most are"))
			}
			return err
		})
		e, err := Open(dataDir, Options{FS: fs, MemoryBytes: memory, AccessHints: kv.AccessHints{Resident: "a"}})
		must(t, err)
		defer e.Close()
		e.States().Expect(1, state.ReadNow)
		time.Sleep(2 * time.Second)
		if held := e.Stats().ImageBytes; held == 0 || held > memory/2 {
			t.Errorf("the key filter takes %d bytes", held)
		}
		ask := func(first, step int) {
			for i := first; i < 2*keys; i += step {
				if got, err := e.copies[1].Get(oldKey(i)); err != nil || (got != nil) != (i%2 == 0) {
					t.Fatalf("key %d has %q, %v", i, got, err)
				}
			}
		}
		read.Store(0)
		if ask(1, 398); read.Load() > (2*keys/398+1)*4096 {
			t.Errorf("a new key reads %d bytes", read.Load()/(2*keys/398))
		}
		ask(0, 998)

		// A filter that has gone blank on the disk must not hide its keys.
		for _, path := range find(t, mem, dataDir, ".sst") {
			data, err := mem.UnsafeGetFileDataBuffer(path)
			must(t, err)
			if len(data) > 1<<20 {
				clear(data[len(data)-100<<10 : len(data)-50<<10])
			}
		}
		for i := 0; i < 2*keys; i += 998 {
			if got, err := e.copies[1].Get(oldKey(i)); got == nil && err == nil {
				t.Fatalf("key %d is hidden", i)
			}
		}
	})
}

func TestScrubberGoesOnWhereTheLastProcessStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		checked := map[string]bool{}
		fs := meteredFS{vfs.NewMem(), func(string, []byte) {}}
		for id := range cell.ID(6) {
			seedState(t, fs, dataDir, id*40, func(put func(key, value []byte) error) error { return put([]byte("a"), []byte("b")) })
		}
		var started atomic.Bool
		fs.read = func(path string, _ []byte) {
			mu.Lock()
			defer mu.Unlock()
			if started.Load() {
				checked[path] = true
			}
		}
		for range 3 {
			e, err := Open(dataDir, Options{FS: fs})
			must(t, err)
			time.Sleep(3 * time.Second) // The audits read only the cache from here on.
			started.Store(true)
			time.Sleep(6 * time.Second)
			started.Store(false)
			must(t, e.Close())
		}
		if len(checked) != 6 {
			t.Errorf("six steps over three starts read %v", checked)
		}
	})
}

func TestFrequentRestartsNeitherLengthenTheLogNorTheWorkOfAStart(t *testing.T) {
	long.Test(t)
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		for life := range 40 {
			e, err := Open(dataDir, Options{FS: fs})
			must(t, err)
			c, saved := e.Copy(1)
			last := saved.Log.Last()
			if behind := last.Position - saved.Applied.Position; behind > 1 {
				t.Fatalf("start %d has %d entries to apply again", life, behind)
			} else if behind == 1 {
				entries, err := c.Entries(last.Position, last.Position, 1)
				must(t, err)
				must(t, c.Apply(entries, last))
			}
			time.Sleep(30 * time.Second)
			c.Trim(write(t, e, 1, 1).Position)
			time.Sleep(time.Second)
			must(t, e.Close())
		}
		if segments := find(t, fs, dataDir+"/log", ".log"); len(segments) > 12 {
			t.Errorf("after 20 minutes the log has %d segments", len(segments))
		}
	})
}

func TestStoreThatWritesLittleStillFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, err := Open(dataDir, Options{FS: vfs.NewMem()})
		must(t, err)
		defer e.Close()
		at := write(t, e, 1, 1)
		time.Sleep(3 * time.Minute)
		if _, saved := e.Copy(1); saved.Applied != at {
			t.Errorf("the state is flushed through %v", saved.Applied)
		}
	})
}

func TestCopiesThatTakeWritesTogetherDoNotFlushTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, err := Open(dataDir, Options{FS: vfs.NewMem()})
		must(t, err)
		defer e.Close()
		for id := range cell.ID(60) {
			write(t, e, id, 1)
		}
		var flushes uint64
		for range 16 {
			time.Sleep(10 * time.Second)
			if more := e.Stats().Flushes - flushes; more > 6 {
				t.Errorf("%d flushes fell within 10 s", more)
			}
			flushes = e.Stats().Flushes
		}
		if flushes != 60 {
			t.Errorf("there were %d flushes", flushes)
		}
	})
}

func TestABusyStoreFlushesHalfAsOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, err := Open(dataDir, Options{FS: vfs.NewMem(), LogAge: time.Minute, Slowdown: func() time.Duration { return 4 }})
		must(t, err)
		defer e.Close()
		write(t, e, 1, 1)
		time.Sleep(29 * time.Second)
		early := e.Stats().Flushes
		time.Sleep(33 * time.Second)
		if late := e.Stats().Flushes; early != 0 || late != 1 {
			t.Errorf("there were %d flushes in the first period, and %d after two", early, late)
		}
	})
}
