package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/kv"
)

// sizedFS is a disk in memory whose free space the test sets.
type sizedFS struct {
	*vfs.MemFS
	free atomic.Uint64
}

const diskBytes = 1 << 30

func (s *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: s.free.Load()}, nil
}

// holder is a store with a copy of cell 1.
type holder struct {
	*testing.T
	*Engine
	fs *sizedFS
	// opts is for a restart.
	opts Options
}

func newHolder(t *testing.T) *holder {
	h := &holder{T: t, fs: &sizedFS{MemFS: vfs.NewMem()}}
	h.fs.free.Store(diskBytes)
	h.opts.FS = h.fs
	h.Engine = open(t, Options{FS: h.fs})
	t.Cleanup(func() { must(t, h.Close()) })
	return h
}

func (h *holder) restart() {
	must(h, h.Close())
	h.Engine = open(h, h.opts)
}

func (h *holder) copy() *Copy { return &h.copies[1] }

// live applies entries that follow from their positions and a salt, and returns their
// size. Each adds a key, overwrites one, and deletes an earlier one.
func (h *holder) live(entries int, epoch cell.Epoch, salt uint64) (size int64) {
	at, _ := h.States().Describe(1)
	for range entries {
		at = cell.Mark{Epoch: epoch, Position: at.Position + 1}
		rng := rand.New(rand.NewPCG(uint64(at.Position), salt))
		changes := kv.Changes{}.
			Add(fmt.Appendf(nil, "l%d", at.Position), fmt.Appendf(nil, "%x%x%x", rng.Uint64(), rng.Uint64(), rng.Uint64())).
			Add(fmt.Appendf(nil, "a%d", rng.IntN(50)), fmt.Append(nil, rng.IntN(1e6))).
			Add(fmt.Appendf(nil, "l%d", rng.Uint64N(uint64(at.Position))), nil)
		must(h, h.copy().Apply([]cell.Entry{{Epoch: epoch, Changes: changes}}, at))
		size += int64(len(changes))
	}
	return size
}

// age is live with a flush after each 500 entries.
func (h *holder) age(flushes int) (size int64) {
	for range flushes {
		size += h.live(500, 2, 0)
		h.Flush()
	}
	return size
}

// pull reads up to limit bytes of a snapshot as a fetch does, and returns how many it read.
func (h *holder) pull(from *holder, limit int64) (s *state.Snapshot, read int64, err error) {
	const chunk = 4096
	s = h.States().Receive(1)
	h.Cleanup(s.Discard)
	x, err := from.States().ExportSince(1, s.Base())
	must(h, err)
	defer func() { must(h, x.Close()) }()
	for at := int64(0); at < x.Size(); at += chunk * (1 + s.Skip(chunk)) {
		n, err := io.Copy(s, io.NewSectionReader(x, at, min(chunk, x.Size()-at)))
		if read += n; err != nil || read >= limit {
			s.Discard()
			return s, read, err
		}
	}
	if err = s.Finish(); err != nil {
		s.Discard()
	}
	return s, read, err
}

// catchUp installs a snapshot, which must be of the kind given, and returns its bytes.
func (h *holder) catchUp(from *holder, difference bool) int64 {
	h.Helper()
	s, read, err := h.pull(from, diskBytes)
	must(h, err)
	must(h, h.copy().Install(s))
	if s.IsDifference() != difference {
		h.Errorf("IsDifference is %v", s.IsDifference())
	}
	if at, _ := from.States().Describe(1); s.Applied() != at || mustDump(h, h.copy()) != mustDump(h, from.copy()) {
		h.Fatalf("the copy at %v differs from its source at %v", s.Applied(), at)
	}
	return read
}

func TestReturnCostsWhatWasMissedAtAnyAge(t *testing.T) {
	long.Test(t)
	var received []int64
	for _, flushes := range []int{4, 40} {
		source, away := newHolder(t), newHolder(t)
		source.age(flushes)
		away.live(500*flushes-200, 2, 0) // It leaves in the middle of a delta.
		missed := source.age(3) + source.live(10, 5, 0)
		source.Flush()
		source.restart()
		away.Flush()
		away.copy().Erase(false)
		away.restart()
		if got := mustDump(t, away.copy()); got != "" {
			t.Fatalf("an erased copy has %q", got)
		}
		received = append(received, away.catchUp(source, true))
		if got := received[len(received)-1]; got > 2*missed {
			t.Errorf("it missed %d bytes and received %d", missed, got)
		}
		away.restart()
		if mustDump(t, away.copy()) != mustDump(t, source.copy()) || away.States().Kept(1) != 0 {
			t.Error("a restart does not find just the new state")
		}
	}
	if received[1] > received[0]*5/4 {
		t.Errorf("at ten times the history it received %d bytes, against %d", received[1], received[0])
	}
}

func TestCopyThatCaughtUpServesDifferencesToo(t *testing.T) {
	a, b, c := newHolder(t), newHolder(t), newHolder(t)
	a.age(4)
	b.live(100, 2, 0)
	c.live(700, 2, 0)
	b.catchUp(a, true)
	b.age(1)
	c.catchUp(b, true)
	c.catchUp(b, true) // It has missed nothing.
}

func TestOnlyAPointOfTheSourcesOwnHistoryGetsADifference(t *testing.T) {
	for name, part := range map[string]func(source, away *holder){
		"entries that a force lost": func(source, away *holder) { away.live(5, 2, 0); source.live(50, 3, 0) },
		"an epoch used twice":       func(source, away *holder) { away.live(5, 3, 1); source.live(50, 3, 2) },
		"ahead of the source":       func(_, away *holder) { away.live(5, 2, 0) },
		"a copy that was set aside": func(source, away *holder) { source.age(1); away.copy().Erase(true) },
		"a history that was dropped": func(source, _ *holder) {
			source.age(2)
			source.fs.free.Store(source.Room().Reserve())
			source.States().Prune()
			source.age(1)
		},
		"a delta that is missing": func(source, _ *holder) {
			source.age(3)
			must(source, source.fs.Remove(find(source, source.fs, dataDir, fmt.Sprintf("delta-%016x", 1500))[0]))
			source.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			source, away := newHolder(t), newHolder(t)
			source.age(1)
			away.age(1)
			part(source, away)
			away.catchUp(source, false)
		})
	}
}

// The checksums of the remaining tables are all correct.
func TestDifferenceThatLacksChangesIsRefused(t *testing.T) {
	source, away := newHolder(t), newHolder(t)
	source.age(1)
	away.age(1)
	var changes kv.Changes
	for i := range 5 {
		changes = changes.Add([]byte{'x', byte(i)}, bytes.Repeat([]byte{1}, 2<<20))
	}
	must(t, source.copy().Apply([]cell.Entry{{Epoch: 2, Changes: changes}}, cell.Mark{Epoch: 2, Position: 501}))
	source.Flush()
	source.restart()
	for _, path := range find(t, source.fs, dataDir, "delta-") {
		if path[len(path)-1] == '1' {
			must(t, source.fs.Remove(path))
		}
	}
	source.restart()
	before := mustDump(t, away.copy())
	if _, _, err := away.pull(source, diskBytes); !errors.Is(err, state.ErrDamaged) || mustDump(t, away.copy()) != before {
		t.Fatalf("the difference ended with %v", err)
	}
	away.catchUp(source, false)
}

func TestInterruptedCopyResumesAfterBothStoresRestart(t *testing.T) {
	for _, difference := range []bool{false, true} {
		source, away := newHolder(t), newHolder(t)
		if difference {
			away.live(1, 2, 0)
		}
		for range 3 { // Too few to be compacted.
			source.live(5000, 2, 0)
			source.Flush()
		}
		_, whole := source.States().Describe(1)
		_, before, err := away.pull(source, int64(whole)*3/4)
		must(t, err)
		away.Flush()
		away.restart()
		source.restart()
		source.live(10, 2, 0)
		if after := away.catchUp(source, difference); after > int64(whole)/2 {
			t.Errorf("of %d bytes it fetched %d and then %d", whole, before, after)
		}
		await(t, func() bool { names, _ := away.fs.List(dataDir + "/state/partial-001"); return len(names) == 0 })
	}
}

func TestCopyThatDoesNotFitIsNotBegun(t *testing.T) {
	source, small := newHolder(t), newHolder(t)
	source.age(6)
	_, size := source.States().Describe(1)
	reserve := small.Room().Reserve()
	small.fs.free.Store(reserve + size/2)
	if _, read, err := small.pull(source, diskBytes); !errors.Is(err, state.ErrNoRoom) || read > 0 {
		t.Fatalf("it took %d bytes, and ended with %v", read, err)
	}
	small.fs.free.Store(reserve + 3*size/2)
	small.catchUp(source, false)
}

func TestWhatOnlySavesCopyingGoesWhenTheDiskIsShort(t *testing.T) {
	h := newHolder(t)
	h.age(2)
	write(t, h.Engine, 2, 100)
	flush(t, h.Engine, 2)
	h.copies[2].Erase(false)
	if h.States().Prune(); h.States().Kept(2) == 0 || h.States().Room().Reclaimable <= h.States().Kept(2) {
		t.Fatalf("with room to spare it has %+v", h.States().Room())
	}
	h.fs.free.Store(h.Room().Reserve())
	h.States().Prune()
	await(t, func() bool {
		names, _ := h.fs.List(dataDir + "/state")
		return len(names) == 2
	})
	if left := find(t, h.fs, dataDir, "delta-"); len(left) > 0 || h.States().Room().Reclaimable != 0 {
		t.Errorf("it still has %q", left)
	}
}
