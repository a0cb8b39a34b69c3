package state

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// watchInterval is how soon a lost file, or the end of a fault, is noticed. A state's
	// files are listed an interval less often for each watchBytes, so age adds no work.
	watchInterval = time.Second
	watchBytes    = 256 << 20
	// tendInterval bounds how long a seeker keeps compacted tables on the disk.
	tendInterval = 10 * time.Second
	// The scrubber checks one table each scrubInterval: about 2 MiB/s at most.
	scrubInterval = 4 * time.Second
	// scrubFile, beside the folder of states, has the scrubber's place: cell[1] table[8].
	scrubFile  = "scrub"
	placeBytes = 9
)

// runScrubber reads every hot table and manifest now and then. Reads are answered from
// memory, so damage there would otherwise be found only when the other copies are needed.
func (f *Folder) runScrubber() {
	watch, tend, scrub := time.NewTicker(watchInterval), time.NewTicker(tendInterval), time.NewTicker(scrubInterval)
	defer watch.Stop()
	defer tend.Stop()
	defer scrub.Stop()
	walk := f.resumeScrubber()
	for {
		select {
		case <-f.ctx.Done():
			return
		case <-watch.C:
			f.Watch()
			f.Prune()
			f.wakeFlusher() // A flush may be waiting for room.
		case <-scrub.C:
			walk.step()
		case <-tend.C:
			for id := range f.current {
				s := f.current[id].Load()
				s.mu.Lock()
				s.dropSeekerLocked()
				s.mu.Unlock()
			}
		}
	}
}

// Watch looks for lost files, and for faults that have ended. The folder does so
// by itself every second.
func (f *Folder) Watch() {
	round := f.watches.Add(1)
	f.maybeProbe()
	for id := range f.current {
		s := f.current[id].Load()
		s.recheck()
		if (round+uint64(id))%(1+s.size.Load()/watchBytes) == 0 {
			s.watch()
		}
	}
}

// scrubber walks round the cells' tables, each cell's from the oldest. A round takes
// days on a full store, so its place outlasts the process. Any place will do, so that
// is neither synced nor checked.
type scrubber struct {
	*Folder
	// cell is being checked, through the table with the number done.
	cell  cell.ID
	done  uint64
	state *State
	left  []pebble.SSTableInfo
}

func (f *Folder) resumeScrubber() *scrubber {
	w := &scrubber{Folder: f}
	if file, err := f.FS.Open(w.placePath()); err == nil {
		var place [placeBytes]byte
		_, _ = file.ReadAt(place[:], 0)
		_ = file.Close()
		w.cell, w.done = cell.ID(place[0]), byteOrder.Uint64(place[1:])
	}
	return w
}

func (w *scrubber) placePath() string { return w.FS.PathJoin(w.FS.PathDir(w.Dir), scrubFile) }

func (w *scrubber) savePlace() {
	if file, err := w.FS.OpenReadWrite(w.placePath(), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.WriteAt(byteOrder.AppendUint64([]byte{byte(w.cell)}, w.done), 0)
		_ = file.Close()
	}
}

// step checks one table, if there is any, and a state's manifest with its first.
func (w *scrubber) step() {
	for tried := 0; len(w.left) == 0; tried++ {
		if tried > cell.Count {
			return
		}
		if w.state != nil {
			w.cell, w.done = w.cell+1, 0
		}
		w.state = w.Current(w.cell)
		w.state.inspect(w.state.checkOwnManifest)
		w.left = slices.DeleteFunc(w.state.listTables(), func(t pebble.SSTableInfo) bool { return uint64(t.BackingSSTNum) <= w.done })
		slices.SortFunc(w.left, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.BackingSSTNum, b.BackingSSTNum) })
	}
	_ = w.state.scrubTable(w.left[0]) // A fault has been reported, and the next round tries again.
	w.done, w.left = uint64(w.left[0].BackingSSTNum), w.left[1:]
	w.savePlace()
}

// scrubTable checks a table on the disk, and reports any fault. It may have been compacted away since it was listed.
func (s *State) scrubTable(t pebble.SSTableInfo) error {
	err := s.checkTableOnDisk(s.tablePath(t))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if isFault(err) {
		s.reportBetweenFlushes(err)
	}
	return err
}
