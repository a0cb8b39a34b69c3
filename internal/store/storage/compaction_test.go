package storage

import (
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// fewTables is the most that a small state has once its compactions are done.
const fewTables = 8

func (h *holder) tables() (n int) {
	names, _ := h.fs.List(dataDir + "/state")
	for _, name := range names {
		if dir, live := strings.CutSuffix(name, ".live"); live {
			files, _ := h.fs.List(dataDir + "/state/" + dir)
			n += strings.Count(strings.Join(files, " "), ".sst")
		}
	}
	return n
}

func (h *holder) awaitCompaction() {
	h.Helper()
	await(h, func() bool { h.States().Watch(); return h.tables() <= fewTables })
}

// uncompacted returns a store that starts with so many tables, none of which has been compacted.
func uncompacted(t *testing.T, tables int) *holder {
	h := newHolder(t)
	must(t, h.Close())
	// The first compaction makes no table until the files have been copied.
	copied := make(chan struct{})
	mem := vfs.NewCrashableMem()
	h.Engine = open(t, Options{FS: errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			<-copied
		}
		return nil
	}))})
	h.age(tables)
	h.fs.MemFS = mem.CrashClone(vfs.CrashCloneCfg{})
	close(copied)
	h.restart()
	return h
}

func TestACopyCompactsAfterARestart(t *testing.T) {
	long.Test(t)
	t.Run("with writes", func(t *testing.T) {
		h := uncompacted(t, 12)
		h.age(2)
		h.awaitCompaction()
	})
	t.Run("with none", func(t *testing.T) { uncompacted(t, 20).awaitCompaction() })
	t.Run("from a snapshot", func(t *testing.T) {
		h := newHolder(t)
		h.catchUp(uncompacted(t, 20), false)
		h.awaitCompaction()
	})
}

// A lookup fails while one compaction is under way and the next is due.
func TestACopyCompactsAfterAPassingFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHolder(t)
		must(t, h.Close())
		var failing atomic.Bool
		failed := make(chan struct{})
		h.Engine = open(t, Options{FS: errorfs.Wrap(h.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				<-failed
			} else if op.Kind == errorfs.OpFileReadAt && failing.Load() {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		}))})
		h.age(16)
		synctest.Wait()
		h.age(16)
		failing.Store(true)
		if _, err := dump(h.copy(), "", "\xff"); err == nil {
			t.Error("no read failed")
		}
		failing.Store(false)
		close(failed)
		synctest.Wait()
		await(t, h.copy().Sound)
		h.age(1)
		h.awaitCompaction()
	})
}

// Pebble gives a bare io.EOF for a table that has lost its end while it was open.
func TestAShortTableCostsOnlyItsCopy(t *testing.T) {
	dir, damaged := t.TempDir(), make(chan error, 1)
	e, err := Open(dir, Options{
		Failed:  func(err error) { t.Errorf("the store stopped: %v", err); damaged <- err },
		Damaged: func(_ cell.ID, err error) { damaged <- err },
	})
	must(t, err)
	defer e.Close()
	write(t, e, 1, 3000)
	flush(t, e, 1)
	table := find(t, vfs.Default, dir, ".sst")[0]
	must(t, syscall.Truncate(table, badOffset))
	for i := 0; i < 40 && tryWrite(e, &e.copies[1]) == nil; i++ {
		e.Flush()
	}
	if err := <-damaged; errors.Is(err, ErrUnreadable) || e.copies[1].Sound() {
		t.Errorf("it ended with %v, and the copy is sound: %t", err, e.copies[1].Sound())
	}
}

func TestADiskThatCannotBeMeasuredCostsNothing(t *testing.T) {
	h := newHolder(t)
	must(t, h.Close())
	h.Engine = open(t, Options{
		FS: errorfs.Wrap(h.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpGetDiskUsage {
				return syscall.EIO
			}
			return nil
		})),
		Failed:  func(err error) { t.Errorf("the store stopped: %v", err) },
		Damaged: func(_ cell.ID, err error) { t.Errorf("the copy stood down: %v", err) },
	})
	h.age(20)
	h.awaitCompaction()
}
