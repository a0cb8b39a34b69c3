package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// holdsAll fails unless a state has the key of every entry through its mark, as write makes them.
func holdsAll(t *testing.T, c *Copy, through cell.Position) {
	t.Helper()
	for p := cell.Position(1); p <= through; p++ {
		if value, err := c.Get(fmt.Appendf(nil, "key %d 0", p)); value == nil && err == nil {
			t.Fatalf("a state at %d lacks entry %d", through, p)
		}
	}
}

func rewrite(t *testing.T, mem *vfs.MemFS, path string, change func([]byte) []byte) {
	data, err := mem.UnsafeGetFileDataBuffer(path)
	must(t, err)
	data = change(slices.Clone(data))
	file, err := mem.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.Write(data)
	must(t, errors.Join(err, file.Close()))
}

// Whichever file of a state is harmed, however and whenever, the state never has a
// hole, and never falls behind its last flush without a report.
func TestDamageToAnyFileIsReportedOrHarmless(t *testing.T) {
	long.Test(t)
	hotAndSealed(t, testDamageToAnyFile)
}

func testDamageToAnyFile(t *testing.T, base Options) {
	original := vfs.NewCrashableMem()
	e := open(t, base.on(original))
	for range 2 {
		write(t, e, 1, 1)
		flush(t, e, 1)
	}
	must(t, e.Close())

	flipAt := func(offset func(size int) int) func(*testing.T, *vfs.MemFS, string) {
		return func(t *testing.T, mem *vfs.MemFS, path string) {
			if info, err := mem.Stat(path); err == nil && info.Size() > 3 {
				flip(t, mem, path, offset(int(info.Size())))
			}
		}
	}
	harms := map[string]func(*testing.T, *vfs.MemFS, string){
		"first bit":  flipAt(func(int) int { return 0 }),
		"middle bit": flipAt(func(n int) int { return n / 2 }),
		"late bit":   flipAt(func(n int) int { return n - 3 }),
		"cut short": func(t *testing.T, m *vfs.MemFS, p string) {
			rewrite(t, m, p, func(b []byte) []byte { return b[:len(b)*9/10] })
		},
		"zeroed": func(t *testing.T, m *vfs.MemFS, p string) {
			rewrite(t, m, p, func(b []byte) []byte { clear(b); return b })
		},
		"deleted": func(t *testing.T, m *vfs.MemFS, p string) { must(t, m.Remove(p)) },
	}
	for _, moment := range []string{"stopped", "started", "writing"} {
		for name, harm := range harms {
			for _, kind := range []string{"/MANIFEST-", "/OPTIONS-", ".sst", "/marker.manifest", "/marker.format", ".live"} {
				if kind == ".live" && name == "deleted" && moment == "stopped" {
					continue // Such a state is taken for a leftover, and the copy is as on an older disk.
				}
				t.Run(fmt.Sprint(moment, " ", name, " ", kind[1:]), func(t *testing.T) {
					mem := original.CrashClone(vfs.CrashCloneCfg{})
					harmAt := func(now string) {
						if now == moment {
							paths := slices.DeleteFunc(find(t, mem, dataDir, ""), func(p string) bool { return !strings.Contains(p, kind) })
							harm(t, mem, slices.Max(paths))
						}
					}
					testHarm(t, base.on(mem), harmAt)
				})
			}
		}
	}
}

func testHarm(t *testing.T, opts Options, harmAt func(moment string)) {
	var reports atomic.Int32
	opts.Damaged = func(cell.ID, error) { reports.Add(1) }
	harmAt("stopped")
	e := open(t, opts)
	reports.Add(int32(e.DamagedAtStart()))
	c, saved := e.Copy(1)
	want := cell.Position(2)
	for _, moment := range []string{"started", "writing"} {
		if reports.Load() == 0 && saved.Applied.Position == want {
			harmAt(moment)
			e.States().Watch()
			if tryWrite(e, c) == nil {
				want++
				e.Flush()
			}
			_, saved = e.Copy(1)
			holdsAll(t, c, saved.Applied.Position)
		}
	}
	must(t, e.Close())

	e = open(t, opts)
	defer e.Close()
	c, saved = e.Copy(1)
	holdsAll(t, c, saved.Applied.Position)
	if saved.Applied.Position != want && int(reports.Load())+e.DamagedAtStart() == 0 {
		t.Errorf("the state went from %d back to %v with no report", want, saved.Applied)
	}
}

// tryWrite is like write, for a copy that may refuse.
func tryWrite(e *Engine, c *Copy) error {
	applied, _ := e.States().Describe(c.id)
	last := cell.Mark{Epoch: 2, Position: applied.Position + 1}
	key := fmt.Sprintf("key %d 0", last.Position)
	entries := []cell.Entry{{Epoch: last.Epoch, Changes: fmt.Appendf(nil, "%c%s\x01v", len(key), key)}}
	c.Append(last.Position, entries)
	return errors.Join(e.log.Sync(), c.Apply(entries, last))
}

// failingReads fails every read from the nth on, until the count is set below zero.
func failingReads(inner vfs.FS, errno syscall.Errno, left *atomic.Int64) vfs.FS {
	return errorfs.Wrap(inner, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpOpen, errorfs.OpList, errorfs.OpStat, errorfs.OpFileRead, errorfs.OpFileReadAt:
			if strings.HasSuffix(op.Path, ".spare") {
				return nil // Making a segment is a write.
			}
			if n := left.Load(); n == 0 {
				return &fs.PathError{Op: "read", Path: op.Path, Err: errno}
			} else if n > 0 {
				left.CompareAndSwap(n, n-1)
			}
		default:
		}
		return nil
	}))
}

// Reads begin to fail at each point in turn of a start, lookups, flushes, a compaction
// and a snapshot. When they work again, so does the copy, with all that it had.
func TestReadErrorsCostNothing(t *testing.T) {
	long.Test(t)
	hotAndSealed(t, testReadErrors)
}

func testReadErrors(t *testing.T, base Options) {
	original := vfs.NewCrashableMem()
	e := open(t, base.on(original))
	for range 7 {
		write(t, e, 1, 1)
		flush(t, e, 1)
	}
	must(t, e.Close())

	for n, met := int64(0), true; met; n++ {
		var left atomic.Int64
		left.Store(n)
		opts := Options{
			Schema: base.Schema, FanIn: base.FanIn,
			FS:     failingReads(original.CrashClone(vfs.CrashCloneCfg{}), []syscall.Errno{syscall.EIO, syscall.ESTALE}[n%2], &left),
			Failed: func(err error) { t.Errorf("from read %d: the store stopped: %v", n, err) },
			Damaged: func(_ cell.ID, err error) {
				if !errors.Is(err, ErrUnreadable) {
					t.Errorf("from read %d: taken for damage: %v", n, err)
				}
			},
		}
		want := cell.Position(7)
		e, err := Open(dataDir, opts)
		if err == nil {
			want += useEveryRead(e)
		} else if !errors.Is(err, ErrUnreadable) {
			t.Fatalf("from read %d: %v", n, err)
		}
		if met = left.Swap(-1) == 0; err != nil {
			e = open(t, opts)
		}
		await(t, func() bool { e.States().Watch(); return e.tendLogs(1) })
		flush(t, e, 1)
		must(t, e.Close())

		e = open(t, opts)
		c, saved := e.Copy(1)
		if got := strings.Count(mustDump(t, c), "="); got != int(want) || saved.Applied.Position != want || saved.Log.Beneath.Position != 0 {
			t.Fatalf("from read %d: %d of %d keys, and %+v", n, got, want, saved)
		}
		must(t, e.Close())
	}
}

// tendLogs has a copy's log read again, and reports whether the copy is sound.
func (e *Engine) tendLogs(id cell.ID) bool {
	e.copies[id].recheckLog()
	return e.copies[id].Sound()
}

// useEveryRead returns how many more entries it has applied to cell 1.
func useEveryRead(e *Engine) (applied cell.Position) {
	c := &e.copies[1]
	_, _ = c.Get([]byte("key 2 0"))
	_, _ = c.Entries(1, 2, 1000)
	for range 2 {
		if tryWrite(e, c) == nil {
			applied++
		}
		e.Flush()
	}
	if x, err := e.States().Export(1); err == nil {
		_, _ = io.Copy(io.Discard, io.NewSectionReader(x, 0, x.Size()))
		_ = x.Close()
	}
	return applied
}

func TestDamagedStateStaysUntilASnapshotReplacesIt(t *testing.T) {
	mem := vfs.NewMem()
	e := open(t, Options{FS: mem})
	defer e.Close()
	write(t, e, 1, 3000)
	good := snapshotOf(t, e, 1)
	c, _ := e.Copy(1)
	table := slices.Min(find(t, mem, dataDir, ".sst"))
	for _, stays := range []bool{false, true} {
		flip(t, mem, table, badOffset)
		if x, err := e.States().Export(1); err == nil {
			_, _ = io.Copy(io.Discard, io.NewSectionReader(x, 0, x.Size()))
			must(t, x.Close())
		}
		if e.States().Watch(); c.Sound() {
			t.Fatal("a damaged state counts as sound")
		}
		if !stays { // It was only a wrong read.
			flip(t, mem, table, badOffset)
			await(t, func() bool { e.States().Watch(); return c.Sound() })
		}
	}
	must(t, c.Install(good))
	if n := strings.Count(mustDump(t, c), "="); !c.Sound() || n != 3000 {
		t.Errorf("the state has %d keys, and is sound: %t", n, c.Sound())
	}
	await(t, func() bool { return len(find(t, mem, dataDir, ".aside")) == 1 })
}

func TestDamagedEntryCostsTheLogOnlyIfTheStateNeedsIt(t *testing.T) {
	mem := vfs.NewMem()
	e := open(t, Options{FS: mem})
	defer e.Close()
	write(t, e, 1, 5)
	write(t, e, 1, 5)
	c, _ := e.Copy(1)
	c.Append(3, []cell.Entry{{Epoch: 2, Changes: []byte("\x01k\x01v")}})
	must(t, e.log.Sync())
	segment, chunks := find(t, mem, dataDir, "0000000001.log")[0], slices.Clone(c.index.chunks)
	readTwice := func(p cell.Position) (err error) {
		flip(t, mem, segment, int(chunks[p-1].at.Offset)+12)
		for range 2 {
			_, err = c.Entries(p, p, 1)
		}
		return err
	}

	if err := readTwice(1); err == nil || errors.Is(err, replica.ErrLogLost) || c.Sound() {
		t.Fatalf("reading an applied entry: %v", err)
	}
	await(t, func() bool { return e.tendLogs(1) })
	if entries, err := c.Entries(2, 3, 1000); len(entries) != 2 || c.Trim(0) != 1 {
		t.Fatalf("above the damage there are %d entries, %v", len(entries), err)
	}
	if err := readTwice(3); !errors.Is(err, replica.ErrLogLost) {
		t.Fatalf("reading an entry that is not applied: %v", err)
	}
}

func TestACopyThatDroppedItsLogIsSoundOnlyOnceItsStateIsFlushed(t *testing.T) {
	e := open(t, Options{FS: vfs.NewMem()})
	defer e.Close()
	write(t, e, 1, 5)
	c, _ := e.Copy(1)
	applied := c.state().Applied()
	c.Reset(applied)
	await(t, c.Sound)
	if flushed := c.state().Flushed(); flushed != applied {
		t.Errorf("it is sound with %v flushed, and its log above %v", flushed, applied)
	}
}

func TestDamageAtAStartIsCounted(t *testing.T) {
	for part, want := range map[string]int{"0000000001.log": 1, "MANIFEST-0": 1, "nothing": 0} {
		mem := vfs.NewMem()
		e := open(t, Options{FS: mem})
		write(t, e, 1, 5)
		write(t, e, 2, 5)
		e.Flush()
		must(t, e.Close())
		if paths := find(t, mem, dataDir, part); len(paths) > 0 {
			flip(t, mem, slices.Min(paths), 20)
		}
		e = open(t, Options{FS: mem})
		if got := e.DamagedAtStart(); got != want {
			t.Errorf("with %s damaged, %d copies are counted, want %d", part, got, want)
		}
		must(t, e.Close())
	}
}

// These are done to real folders, with the calls that rm, mv and cp make.
func TestStoreStopsWhenItsFilesLeaveTheirPlace(t *testing.T) {
	long.Test(t)
	replace := func(path string) error {
		return errors.Join(os.Rename(path, path+".old"), os.CopyFS(path, os.DirFS(path+".old")))
	}
	for name, test := range map[string]struct {
		harm func(dir string) error
		// atOnce says that the very next write would not be durable.
		atOnce bool
	}{
		"deleted":         {os.RemoveAll, true},
		"moved":           {func(dir string) error { return os.Rename(dir, dir+".old") }, true},
		"replaced":        {replace, true},
		"log deleted":     {func(dir string) error { return os.RemoveAll(filepath.Join(dir, logDir)) }, true},
		"log emptied":     {func(dir string) error { return os.Truncate(filepath.Join(dir, logDir, "0000000002.log"), 0) }, false},
		"segment deleted": {func(dir string) error { return os.Remove(filepath.Join(dir, logDir, "0000000001.log")) }, false},
		"states deleted":  {func(dir string) error { return os.RemoveAll(filepath.Join(dir, stateDir)) }, false},
		"states replaced": {func(dir string) error { return replace(filepath.Join(dir, stateDir)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, failed := filepath.Join(t.TempDir(), "store"), make(chan error, 1)
			e, err := Open(dir, Options{Failed: func(err error) { failed <- err }})
			must(t, err)
			write(t, e, 1, 1)
			must(t, e.Close())
			e, err = Open(dir, Options{Failed: func(err error) { failed <- err }})
			must(t, err)
			defer e.Close()
			write(t, e, 1, 1)

			must(t, test.harm(dir))
			if !test.atOnce {
				await(t, func() bool { return len(failed) > 0 })
			}
			e.copies[1].SaveRecord(cell.Record{Cell: 1, Epoch: 9})
			if e.log.Sync() == nil {
				t.Fatal("a write was called durable")
			}
			await(t, func() bool { return len(failed) > 0 })
		})
	}
}

// A state's first flush makes its database, which has no header until that flush ends.
func TestAFirstFlushThatStallsOrFailsIsNotTakenForDamage(t *testing.T) {
	for name, fault := range map[string]error{"stall": nil, "failed read": syscall.EIO} {
		bubble(t, name, func(t *testing.T) {
			var met atomic.Bool
			e := open(t, Options{
				Schema: keySchema,
				FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind != errorfs.OpFileReadAt || !strings.Contains(op.Path, "draft-") || met.Swap(true) {
						return nil
					}
					time.Sleep(5 * time.Second)
					return fault
				})),
				Damaged: func(_ cell.ID, err error) {
					if fault == nil || !errors.Is(err, ErrUnreadable) {
						t.Error(err)
					}
				},
			})
			defer e.Close()
			at := write(t, e, 1, 1)
			e.Flush()
			e.States().Expect(1, state.ReadNow)
			time.Sleep(5 * time.Second)
			if c, saved := e.Copy(1); !c.Sound() || saved.Applied != at {
				t.Errorf("it is flushed through %v, and sound: %t", saved.Applied, c.Sound())
			}
		})
	}
}
