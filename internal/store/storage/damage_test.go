package storage

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/wal"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestDamagedLogIsSetAside(t *testing.T) { synctest.Test(t, damagedLogIsSetAside) }

func damagedLogIsSetAside(t *testing.T) {
	fs := vfs.NewCrashableMem()
	e := open(t, Options{FS: fs})
	c, _ := e.Copy(1)
	flushed := write(t, e, 1, 5)
	flush(t, e, 1)
	last := write(t, e, 1, 5)
	c.SaveRecord(cell.Record{Cell: 1, Epoch: 7})
	must(t, e.log.Sync())
	flip(t, fs, find(t, fs, dataDir, "0000000001.log")[0], int(c.index.chunks[0].at.Offset)+20)
	if _, err := c.Entries(1, 2, 1000); !errors.Is(err, wal.ErrDamaged) {
		t.Errorf("reading a damaged entry: %v", err)
	}
	must(t, e.Close())

	// The power fails before the file has been set aside, and again afterwards.
	for start, rounds := range []int{0, 3, 0} {
		e = open(t, Options{FS: fs})
		_, saved := e.Copy(1)
		if saved.Record.Epoch != 7 || saved.Applied != flushed || saved.Log.Beneath != flushed || saved.Log.Last() != last {
			t.Errorf("came up with %+v", saved)
		}
		for range rounds {
			time.Sleep(collectInterval)
			must(t, e.collectOnce())
		}
		if start > 0 && len(find(t, fs, fs.PathJoin(dataDir, damagedLogDir), ".log")) == 0 {
			t.Error("the damaged log was not kept")
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		must(t, e.Close())
	}
}

// Whichever file is damaged, the copy gives the right answer, an error or an older
// state, and the copy beside it is untouched.
func TestDamagedStateCostsOnlyItsCopy(t *testing.T) {
	long.Test(t)
	original := vfs.NewCrashableMem()
	e := open(t, Options{FS: original})
	last := write(t, e, 1, 300)
	write(t, e, 2, 300)
	flush(t, e, 1)
	flush(t, e, 2)
	want := mustDump(t, &e.copies[1])
	must(t, e.Close())

	var refused, setAside int
	for _, path := range find(t, original, dataDir, "0") {
		info, err := original.Stat(path)
		must(t, err)
		for offset := 0; strings.Contains(path, "001-") && offset < int(info.Size()); offset += 1 + int(info.Size())/40 {
			fs := original.CrashClone(vfs.CrashCloneCfg{})
			flip(t, fs, path, offset)
			e = open(t, Options{FS: fs})
			c, saved := e.Copy(1)
			switch got, err := dump(c, "", "\xff"); {
			case err != nil:
				refused++
			case saved.Applied == cell.Mark{} && got == "":
				setAside++
			case saved.Applied != last || got != want:
				t.Fatalf("byte %d of %s gave a wrong state", offset, path)
			}
			if mustDump(t, &e.copies[2]) != want {
				t.Fatalf("byte %d of %s changed another copy", offset, path)
			}
			must(t, e.Close())
		}
	}
	if refused == 0 || setAside == 0 {
		t.Errorf("%d reads were refused and %d states set aside", refused, setAside)
	}
}

const badOffset = 20_000

// openWithBadTable flips a byte at badOffset in a table of cell 1. The channel gets the cells that are reported.
func openWithBadTable(t *testing.T) (*Engine, chan cell.ID) {
	fs, damaged := vfs.NewMem(), make(chan cell.ID, 1)
	e := open(t, Options{FS: fs, Damaged: func(id cell.ID, _ error) { damaged <- id }})
	write(t, e, 1, 3000)
	flush(t, e, 1)
	flip(t, fs, find(t, fs, dataDir, ".sst")[0], badOffset)
	return e, damaged
}

func TestDamageFoundThroughAViewIsReportedAtOnce(t *testing.T) {
	e, damaged := openWithBadTable(t)
	defer e.Close()
	view, err := e.States().View(1)
	if err != nil {
		t.Fatal(err)
	}
	defer view.Close()
	if err := view.Scan([]byte{1}, []byte{0xff}, func(_, _ []byte) bool { return true }); err == nil || len(damaged) == 0 {
		t.Fatalf("the scan gave %v, and %d copies were reported", err, len(damaged))
	}
}

func TestDamageFoundInTheBackgroundIsReported(t *testing.T) {
	long.Test(t)
	for name, provoke := range map[string]func(*Engine){
		"scrub": func(*Engine) {},
		"compaction": func(e *Engine) {
			c := &e.copies[1]
			for i := range 20 {
				_ = c.Apply([]cell.Entry{{Changes: []byte("\x01z\x01v")}}, cell.Mark{Epoch: 3, Position: cell.Position(2 + i)})
				if v, err := e.States().View(1); err == nil {
					_ = v.Close()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, damaged := openWithBadTable(t)
			defer e.Close()
			provoke(e)
			if id := <-damaged; id != 1 {
				t.Fatalf("cell %d is reported", id)
			}
			e.copies[1].Erase(true)
			write(t, e, 1, 1)
			flush(t, e, 1)
		})
	}
}

func TestDamagedTableIsReportedAndNotExported(t *testing.T) {
	e, damaged := openWithBadTable(t)
	defer e.Close()
	x, err := e.States().Export(1)
	must(t, err)
	if n, err := io.Copy(io.Discard, io.NewSectionReader(x, 0, x.Size())); err == nil || n >= badOffset || len(damaged) != 1 || <-damaged != 1 {
		t.Fatalf("%d bytes were given out, and then %v, with no report of cell 1", n, err)
	}
	must(t, x.Close())
	e.copies[1].Erase(true)
	write(t, e, 1, 1)
	flush(t, e, 1)
}

func TestDamagedManifestIsNotExported(t *testing.T) {
	fs, damaged := vfs.NewMem(), make(chan cell.ID, 1)
	e := open(t, Options{FS: fs, Damaged: func(id cell.ID, _ error) { damaged <- id }})
	defer e.Close()
	write(t, e, 1, 5)
	flush(t, e, 1)
	flip(t, fs, fs.PathJoin(fs.PathDir(find(t, fs, dataDir, ".sst")[0]), "MANIFEST-000001"), 20)
	if _, err := e.States().Export(1); err == nil || len(damaged) != 1 {
		t.Fatalf("got %v, and %d reports", err, len(damaged))
	}
}

func TestFailedFlushStopsTheStore(t *testing.T) {
	var failures atomic.Int32
	e := open(t, Options{
		FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "incoming") {
				return errorfs.ErrInjected
			}
			return nil
		})),
		Failed: func(error) { failures.Add(1) },
	})
	defer e.Close()
	write(t, e, 1, 1)
	_, err := e.States().View(1)
	if _, saved := e.Copy(1); !errors.Is(err, errorfs.ErrInjected) || failures.Load() != 1 || saved.Applied.Position != 0 {
		t.Fatalf("got %v, %d failures and %+v", err, failures.Load(), saved)
	}
}

// A caller takes any error from a read for damage, and erases the copy. So a
// store that has run out of files must stop first.
func TestRefusedReadStopsTheStore(t *testing.T) {
	for name, read := range map[string]func(*Copy) error{
		"get":  func(c *Copy) error { _, err := c.Get([]byte("key 1 0")); return err },
		"scan": func(c *Copy) error { _, err := dump(c, "", "\xff"); return err },
	} {
		t.Run(name, func(t *testing.T) {
			var noFiles, failed atomic.Bool
			e := open(t, Options{
				FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
					if noFiles.Load() && op.Kind == errorfs.OpOpen {
						return syscall.EMFILE
					}
					return nil
				})),
				Failed: func(error) { failed.Store(true) },
			})
			defer e.Close()
			write(t, e, 1, 1)
			e.Flush()
			c, _ := e.Copy(1)
			noFiles.Store(true)
			if err := read(c); !errors.Is(err, syscall.EMFILE) || !failed.Load() {
				t.Fatalf("got %v, and the store stopped: %t", err, failed.Load())
			}
		})
	}
}
