package storage

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/store/replica"
)

func takesRoom(op errorfs.Op) bool {
	switch op.Kind {
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpMkdirAll, errorfs.OpLink, errorfs.OpRename:
		return true
	default:
		return false
	}
}

// A write may wait under a lock, so this needs the real clock. The cases mostly sleep, and all run at once.
func TestADiskThatFillsAtAnyStepEndsNoStoreAndLosesNothing(t *testing.T) {
	var cases sync.WaitGroup
	for step := range testFilling(t, 0) {
		cases.Go(func() { t.Run(fmt.Sprint(step+1), func(t *testing.T) { testFilling(t, step+1) }) })
	}
	cases.Wait()
}

// testFilling has the disk full for a while from one of the steps that take room, and returns how many there were.
func testFilling(t *testing.T, step int64) int64 {
	var steps atomic.Int64
	var full atomic.Bool
	mem := vfs.NewMem()
	must(t, open(t, Options{FS: mem}).Close())
	opts := Options{Schema: keySchema, Failed: func(err error) { t.Errorf("the store stops: %v", err) }}
	opts.FS = errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !takesRoom(op) {
			return nil
		}
		if _, err := mem.Stat(op.Path); err == nil && op.Kind == errorfs.OpMkdirAll {
			return nil
		}
		if steps.Add(1) == step {
			full.Store(true)
			time.AfterFunc(3*roomPoll, func() { full.Store(false) })
		}
		if full.Load() {
			return fmt.Errorf("%s: %w", op.Path, syscall.ENOSPC)
		}
		return nil
	}))
	e := open(t, opts)
	defer func() { must(t, e.Close()) }()
	for range 2 {
		last := write(t, e, 1, 20)
		want := mustDump(t, &e.copies[1])
		for e.Flush(); e.copies[1].state().Flushed() != last && !t.Failed(); e.Flush() {
			time.Sleep(roomPoll)
		}
		e.copies[1].SaveDoubts(replica.Doubts{Suspect: []byte("key")})
		for e.checkRoom(); (full.Load() || e.Room().Exhausted()) && !t.Failed(); e.checkRoom() {
			time.Sleep(roomPoll)
		}
		must(t, e.Close())
		e = open(t, opts)
		if c, saved := e.Copy(1); saved.Applied != last || saved.Log.Last() != last || mustDump(t, c) != want {
			t.Fatalf("after %v it starts with %+v, or other rows", last, saved)
		}
	}
	return steps.Load()
}

func TestTheBallastLetsWritesUnderWayEndOnAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full, allotted atomic.Bool
		e, err := Open(dataDir, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch ballast := strings.HasSuffix(op.Path, "ballast"); {
			case ballast && op.Kind == errorfs.OpFilePreallocate:
				allotted.Store(true)
			case ballast && op.Kind == errorfs.OpRemove && allotted.Swap(false):
				full.Store(false)
			case takesRoom(op) && full.Load():
				return syscall.EDQUOT
			}
			return nil
		}))})
		must(t, err)
		defer e.Close()
		for range 2 {
			time.Sleep(5 * time.Second)
			full.Store(true)
			late := time.AfterFunc(time.Second, func() { full.Store(false) })
			write(t, e, 1, 1)
			must(t, e.log.Sync())
			if !late.Stop() {
				t.Error("the write waited for room")
			}
			time.Sleep(2 * collectInterval)
			if !e.Room().Exhausted() {
				t.Error("it goes on taking writes")
			}
		}
	})
}
