package storage

import (
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/kv"
)

func TestAMergeWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSealer(t, Options{FanIn: 4})
		s.fs.free.Store(s.Room().Reserve() + 1000)
		s.pay(2000, 100, 0)
		if n := s.Stats().Merges; n > 0 {
			t.Errorf("%d merges on a full disk", n)
		}
		s.fs.free.Store(diskBytes)
		time.Sleep(2 * time.Minute)
		if s.Stats().Merges == 0 {
			t.Error("no merge once there is room")
		}
	})
}

func TestAMergeUnderWayGivesItsRoomToAFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSealer(t, Options{FanIn: 4})
		var holdNext atomic.Bool
		resume := make(chan struct{})
		s.opts.FS = errorfs.Wrap(s.opts.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "draft-") && holdNext.Swap(false) {
				<-resume
			}
			return nil
		}))
		s.restart()
		s.fs.free.Store(s.Room().Reserve() + 1000)
		s.pay(20000, 2000, 0)
		holdNext.Store(true)
		s.fs.free.Store(diskBytes)
		time.Sleep(2 * time.Minute)
		if holdNext.Swap(false) {
			t.Fatal("no merge has begun")
		}
		s.fs.free.Store(s.Room().ForLog() + 100<<10)
		s.pay(20001, 1, 0)
		if flushed := s.copy().state().Flushed(); flushed.Position != 20001 {
			t.Errorf("beside the merge, it has flushed only %v", flushed)
		}
		close(resume)
		time.Sleep(time.Second)
		if n := s.Stats().Merges; n > 0 || !s.copy().Sound() {
			t.Errorf("%d merges went on in the reserve, and sound is %t", n, s.copy().Sound())
		}
		s.fs.free.Store(diskBytes)
		time.Sleep(2 * time.Minute)
		if s.Stats().Merges == 0 {
			t.Error("no merge once there is room")
		}
	})
}

func TestAFlushLeavesTheLastRoomToTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSealer(t, Options{})
		s.pay(100, 100, 0)
		s.fs.free.Store(s.Room().ForLog())
		s.pay(300, 100, 0)
		audit := s.copy().state().Audit(0, 0xff)
		time.Sleep(time.Minute)
		rows := mustDump(t, s.copy())
		if done, err := audit.Result(); done || s.copy().state().Flushed().Position != 100 || !s.copy().Sound() || !s.States().Room().Exhausted() {
			t.Fatalf("it has flushed %v, its audit gives %v, and it has %+v", s.copy().state().Flushed(), err, s.States().Room())
		}
		s.fs.free.Store(diskBytes)
		time.Sleep(5 * time.Second)
		if done, err := audit.Result(); !done || err != nil || s.States().Room().Exhausted() {
			t.Errorf("with room again, its audit gives %v, %v", done, err)
		}
		s.restart()
		if mustDump(t, s.copy()) != rows {
			t.Error("a restart finds other rows")
		}
	})
}

// beforeFlush returns a disk that calls a function as each flush makes its table.
func beforeFlush(do func() error) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, "incoming-0") {
			return do()
		}
		return nil
	}))
}

func TestAFullDiskDoesNotEndTheStore(t *testing.T) {
	for _, file := range []string{"incoming-0", "incoming-draft-"} {
		for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite} {
			synctest.Test(t, func(t *testing.T) {
				var room atomic.Bool
				disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == kind && strings.Contains(op.Path, file) && !room.Load() {
						return syscall.ENOSPC
					}
					return nil
				}))
				e := open(t, Options{FS: disk, Schema: keySchema, Failed: func(err error) { t.Errorf("the store stops: %v", err) }})
				defer e.Close()
				last := write(t, e, 1, 1)
				e.Flush()
				if !e.States().Room().Exhausted() {
					t.Error("it goes on taking writes")
				}
				e.checkRoom()
				if !e.Full() || e.Room().ForCopies() > 0 {
					t.Error("it tells the controller that it has room")
				}
				room.Store(true)
				time.Sleep(5 * time.Second)
				if _, saved := e.Copy(1); saved.Applied != last || e.States().Room().Exhausted() {
					t.Errorf("with room again, it has flushed %v", saved.Applied)
				}
			})
		}
	}
}

func TestWritesResumeWithTheFirstFlushesAfterRoomReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cells, flushTime = 64, time.Second
		var room atomic.Bool
		e := open(t, Options{Slowdown: func() time.Duration { return 8 }, FS: beforeFlush(func() error {
			if !room.Load() {
				return syscall.ENOSPC
			}
			time.Sleep(flushTime)
			return nil
		})})
		defer e.Close()
		for id := range cell.ID(cells) {
			write(t, e, id, 1+int(id))
			e.copies[id].state().FlushSoon()
		}
		time.Sleep(2 * time.Minute)
		if !e.States().Room().Exhausted() {
			t.Fatal("it takes writes with no room")
		}
		room.Store(true)
		time.Sleep(3*time.Second + flushTime)
		if e.States().Room().Exhausted() {
			t.Errorf("after %d flushes it still refuses writes", e.Stats().Flushes)
		}
		time.Sleep(2 * time.Minute)
		if n := e.Stats().Flushes; n != cells {
			t.Errorf("%d of %d copies were flushed in the end", n, cells)
		}
	})
}

func TestEveryCopyIsFlushedUnderPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flushes atomic.Int64
		e := open(t, Options{Slowdown: func() time.Duration { return 8 }, FS: beforeFlush(func() error {
			flushes.Add(1)
			time.Sleep(200 * time.Millisecond)
			return nil
		})})
		defer e.Close()
		for range 300 {
			for id := cell.ID(8); id > 0; id-- {
				write(t, e, id, 1)
				e.copies[id].state().FlushSoon()
			}
			time.Sleep(2 * time.Second)
		}
		if _, saved := e.Copy(1); saved.Applied.Position == 0 {
			t.Errorf("of %d flushes in ten minutes, none was of cell 1", flushes.Load())
		}
	})
}

func TestNoFlushWaitsWhileTheLogIsOverItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cells = 20
		e := open(t, Options{Slowdown: func() time.Duration { return 8 }, FS: beforeFlush(func() error {
			time.Sleep(200 * time.Millisecond)
			return nil
		})})
		defer e.Close()
		for at := cell.Position(1); !e.LogOverrun(); at++ {
			e.copies[cells].Append(at, []cell.Entry{{Epoch: 2, Changes: kv.Changes{}.Add([]byte("key"), make([]byte, 1<<20))}})
		}
		for id := range cell.ID(cells) {
			write(t, e, id, 1)
			e.copies[id].state().FlushSoon()
		}
		time.Sleep(5 * time.Second)
		if n := e.Stats().Flushes; n < cells {
			t.Errorf("%d of %d copies were flushed", n, cells)
		}
	})
}

func countOpen(t *testing.T) int {
	all, err := os.ReadDir("/dev/fd")
	must(t, err)
	return len(all)
}

func TestOpenFilesDoNotGrowWithHistory(t *testing.T) {
	const segments = 30
	dir, opts := t.TempDir(), Options{Schema: keySchema, FanIn: 1000, CachedFiles: 16}
	e, err := Open(dir, opts)
	must(t, err)
	for range segments {
		write(t, e, 1, 1)
		e.Flush()
	}
	must(t, e.Close())
	before := countOpen(t)
	e, err = Open(dir, opts)
	must(t, err)
	defer e.Close()
	if rows := strings.Count(mustDump(t, &e.copies[1]), "="); rows != segments {
		t.Errorf("%d of %d rows were read", rows, segments)
	}
	if held := countOpen(t) - before; held >= segments {
		t.Errorf("%d segments keep %d files open", segments, held)
	}
}

func TestAStateKeepsNoMoreFilesOpenThanAreSetAsideForIt(t *testing.T) {
	const cells, cached, logFiles = 32, 8, 2
	before := countOpen(t)
	e, err := Open(t.TempDir(), Options{Schema: keySchema, CachedFiles: cached})
	must(t, err)
	defer e.Close()
	for id := range cell.ID(cells) {
		write(t, e, id, 1)
	}
	e.Flush()
	if held := countOpen(t) - before; held > cells*state.FixedFiles/(2*cell.Count)+cached+logFiles {
		t.Errorf("%d states keep %d files open", cells, held)
	}
}

func TestAViewReadsSegmentsThatWereClosedAndMergedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSealer(t, Options{FanIn: 8, CachedFiles: 8})
		s.pay(700, 100, 0)
		want := mustDump(t, s.copy())
		v, err := s.States().View(1)
		must(t, err)
		s.pay(6000, 100, 0)
		if s.Stats().Merges == 0 || mustDump(t, v) != want {
			t.Errorf("after %d merges the view has other rows", s.Stats().Merges)
		}
		must(t, v.Close())
		if left := uint64(len(s.segmentFiles())); left != s.Stats().Segments {
			t.Errorf("%d files are left for %d segments", left, s.Stats().Segments)
		}
	})
}

func TestALogThatMeetsAFullDiskDoesNotEndTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { fillTheDiskAt(t, errorfs.OpFileWrite, errorfs.OpFileWriteAt) })
}

// NFS can take a write that it has no room for.
func TestALackOfRoomThatShowsOnlyAtASyncDoesNotEndTheStore(t *testing.T) {
	if knownbug.Shows(t, `the store stops: .*no space left`) {
		return
	}
	synctest.Test(t, func(t *testing.T) { fillTheDiskAt(t, errorfs.OpFileSync, errorfs.OpFileSyncData) })
}

// fillTheDiskAt has some kinds of call fail for a second, while an entry is written.
func fillTheDiskAt(t *testing.T, kinds ...errorfs.OpKind) {
	var full atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slices.Contains(kinds, op.Kind) && full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	e := open(t, Options{FS: disk, Schema: keySchema, Failed: func(err error) { t.Errorf("the store stops: %v", err) }})
	defer e.Close()
	write(t, e, 1, 1)
	must(t, e.log.Sync())
	synctest.Wait()
	full.Store(true)
	time.AfterFunc(time.Second, func() { full.Store(false) })
	write(t, e, 1, 1)
	err := e.log.Sync()
	time.Sleep(5 * time.Second)
	must(t, err)
}

func TestOpenFilesDoNotGrowWithTheLog(t *testing.T) {
	const entries = 300
	dir, before := t.TempDir(), countOpen(t)
	opts := Options{LogBytes: 64 << 10}
	for range 2 {
		e, err := Open(dir, opts)
		must(t, err)
		e.stop()
		e.collector.Wait()
		c, saved := e.Copy(1)
		for at := saved.Log.Last().Position; at < entries; at++ {
			write(t, e, 1, 100) // Each fills a file.
		}
		if read, err := c.Entries(1, entries, 1<<30); len(read) != entries {
			t.Errorf("%d entries were read: %v", len(read), err)
		}
		if held := countOpen(t) - before; held > FixedFiles(opts.LogBytes)-state.FixedFiles {
			t.Errorf("the log keeps %d files open", held)
		}
		must(t, e.Check(noRest))
		if saved.Log.Last().Position == entries {
			c.Reset(saved.Log.Last())
			must(t, e.shorten())
		}
		must(t, e.Close())
	}
}

func TestOpenFilesDoNotGrowWithTheSnapshotsOnTheirWay(t *testing.T) {
	const snapshots, cached = 20, 16
	source := open(t, Options{FS: vfs.NewMem()})
	defer source.Close()
	write(t, source, 1, 1)
	x, err := source.States().Export(1)
	must(t, err)
	defer x.Close()
	e, err := Open(t.TempDir(), Options{CachedFiles: cached})
	must(t, err)
	defer e.Close()
	before := countOpen(t)
	var arriving []*state.Snapshot
	for range snapshots {
		s := e.States().Receive(1)
		_, err := io.Copy(s, io.NewSectionReader(x, 0, x.Size()))
		must(t, err)
		arriving = append(arriving, s)
	}
	if held := countOpen(t) - before; held > cached {
		t.Errorf("%d snapshots keep %d files open", snapshots, held)
	}
	for _, s := range arriving {
		must(t, s.Finish())
		s.Discard()
	}
}
