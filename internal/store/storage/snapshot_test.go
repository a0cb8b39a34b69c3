package storage

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestNoTableThatASnapshotReusesIsInstalledUnchecked(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		// leave leaves tables on the receiver, in files whose names have part.
		leave func(source, away *holder)
		part  string
		sound bool
	}{
		"a kept state": {func(_, away *holder) { away.live(5000, 2, 0); away.Flush(); away.copy().Erase(false) }, ".sst", true},
		"a live state": {func(_, away *holder) { away.live(5000, 2, 0); away.Flush() }, ".sst", false},
		"an earlier attempt": {func(source, away *holder) {
			_, whole := source.States().Describe(1)
			_, _, err := away.pull(source, int64(whole)*3/4)
			must(away, err)
		}, "", true},
	} {
		t.Run(name, func(t *testing.T) {
			source, away := newHolder(t), newHolder(t)
			for range 2 {
				source.live(5000, 2, 0)
				source.Flush()
			}
			c.leave(source, away)
			away.restart()
			tables := slices.DeleteFunc(find(t, away.fs, dataDir+"/state", c.part), func(p string) bool { return c.part == "" && !strings.Contains(p, "partial-") })
			info, err := away.fs.Stat(slices.Min(tables))
			must(t, err)
			flip(t, away.fs.MemFS, slices.Min(tables), int(info.Size()/2)) // No flush reads that far.
			if _, _, err := away.pull(source, diskBytes); !errors.Is(err, state.ErrDamaged) || away.copy().Sound() != c.sound {
				t.Fatalf("the snapshot ended with %v, and the copy is sound: %t", err, away.copy().Sound())
			}
			away.catchUp(source, false)
		})
	}
}

func TestAFailedWriteOfASnapshotStopsTheStoreUnlessRoomIsShort(t *testing.T) {
	for name, c := range map[string]struct {
		atSource bool
		kind     errorfs.OpKind
		errno    syscall.Errno
		stops    bool
	}{
		"create":              {false, errorfs.OpCreate, syscall.EROFS, true},
		"write":               {false, errorfs.OpFileWrite, syscall.EIO, true},
		"sync":                {false, errorfs.OpFileSync, syscall.EIO, true},
		"no room":             {false, errorfs.OpFileWrite, syscall.ENOSPC, false},
		"read":                {false, errorfs.OpFileReadAt, syscall.EIO, false},
		"write at the source": {true, errorfs.OpFileWrite, syscall.EIO, true},
		"no room there":       {true, errorfs.OpFileWrite, syscall.ENOSPC, false},
	} {
		t.Run(name, func(t *testing.T) {
			var failing, stopped atomic.Bool
			faulty := open(t, Options{
				FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
					if failing.Load() && op.Kind == c.kind && strings.Contains(op.Path, "/state/") {
						return &fs.PathError{Op: "op", Path: op.Path, Err: c.errno}
					}
					return nil
				})),
				Failed: func(error) { stopped.Store(true) },
			})
			defer faulty.Close()
			source, receiver := open(t, Options{FS: vfs.NewMem()}), faulty
			defer source.Close()
			if c.atSource {
				source, receiver = receiver, source
			}
			write(t, source, 1, 10)
			flush(t, source, 1)
			failing.Store(true)
			x, err := source.States().Export(1)
			if err == nil {
				defer x.Close()
				s := receiver.States().Receive(1)
				defer s.Discard()
				if _, err = io.Copy(s, io.NewSectionReader(x, 0, x.Size())); err == nil {
					err = s.Finish()
				}
			}
			if !errors.Is(err, c.errno) || stopped.Load() != c.stops {
				t.Errorf("it ended with %v, and the store stopped: %t", err, stopped.Load())
			}
		})
	}
}
