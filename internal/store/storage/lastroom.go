package storage

import (
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/store/storage/wal"
)

// The reserve keeps a store from filling its own disk, but another program or a quota can still take the last room.
// A write that cannot be put off then gets the room of a file that is held for that, the ballast. So what is under
// way ends, and the reads that wait for it are answered. If that room is not enough, the write waits for more.

const (
	ballastFile     = "ballast"
	maxBallastBytes = 16 << 20
	// roomPoll lies between the attempts of a write that waits.
	roomPoll = 100 * time.Millisecond
	// The disk counts as having no room for starvedFor after it has refused such a write, whatever it says itself.
	starvedFor = 2 * time.Second
)

type lastRoom struct {
	refusedAt atomic.Pointer[time.Time]
	ballast   struct {
		sync.Mutex
		held bool
	}
}

func (l *lastRoom) starved() bool {
	at := l.refusedAt.Load()
	return at != nil && time.Since(*at) < starvedFor
}

// isVital reports whether a failure to write a file would stop the store.
func isVital(path string) bool {
	file := filepath.Base(path)
	if filepath.Base(filepath.Dir(path)) == logDir && wal.IsVital(file) {
		return true
	}
	return state.IsVital(file) || strings.HasPrefix(file, doubtsPrefix) || file == damagedLogDir
}

// AwaitRoom repeats a change to the data folder for as long as the disk has no room for it, or until Options.Interrupt.
func (e *Engine) AwaitRoom(change func() error) error {
	for first := true; ; first = false {
		err := change()
		if !state.IsNoRoom(err) {
			return err
		}
		if !e.lastRoom.starved() {
			e.opts.Log.Error("the disk is full, and a write waits for room", "error", err)
		}
		e.lastRoom.refusedAt.Store(new(time.Now()))
		e.dropBallast()
		if first {
			continue // Even a store that is stopping uses the ballast's room.
		}
		select {
		case <-time.After(roomPoll):
		case <-e.opts.Interrupt:
			return err
		}
	}
}

// dropBallast also removes one that an earlier process has left.
func (e *Engine) dropBallast() {
	b := &e.lastRoom.ballast
	b.Lock()
	defer b.Unlock()
	b.held = false
	_ = e.opts.FS.Remove(e.opts.FS.PathJoin(e.dir, ballastFile)) // There may be none.
}

// holdBallast makes it, if the disk has room. Its blocks are allotted and not written, so its length is zero.
func (e *Engine) holdBallast() {
	b := &e.lastRoom.ballast
	b.Lock()
	defer b.Unlock()
	if b.held || e.Full() {
		return
	}
	file, err := e.opts.FS.OpenReadWrite(e.opts.FS.PathJoin(e.dir, ballastFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return // The next round tries again.
	}
	err = file.Preallocate(0, int64(min(e.Room().ForLog(), maxBallastBytes)))
	b.held = file.Close() == nil && !state.IsNoRoom(err) // A file system that cannot allot blocks does without.
}
