package state

import (
	"errors"
	"io/fs"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
)

const (
	// watchInterval is how soon a lost file, or the end of a fault, is noticed.
	watchInterval = time.Second
	// tendInterval bounds how long a seeker keeps compacted tables on the disk.
	tendInterval = 10 * time.Second
	// The scrubber checks one table each scrubInterval: about 2 MiB/s at most.
	scrubInterval = 4 * time.Second
)

// runScrubber reads every table and manifest now and then. Most of a ledger is never
// read, and damage there would otherwise be found only when the other copies are needed.
func (f *Folder) runScrubber() {
	watch, tend, scrub := time.NewTicker(watchInterval), time.NewTicker(tendInterval), time.NewTicker(scrubInterval)
	defer watch.Stop()
	defer tend.Stop()
	defer scrub.Stop()
	var walk scrubber
	for {
		select {
		case <-f.ctx.Done():
			return
		case <-watch.C:
			f.Watch()
			f.Prune()
		case <-scrub.C:
			walk.step(f)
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
	for id := range f.current {
		s := f.current[id].Load()
		s.recheck()
		s.inspect(s.checkNames)
	}
}

// scrubber walks round the cells' tables.
type scrubber struct {
	next  cell.ID
	state *State
	paths []string
}

// step checks one table, if there is any, and a state's manifest with its first.
func (w *scrubber) step(f *Folder) {
	for tried := 0; len(w.paths) == 0; tried++ {
		if tried == cell.Count {
			return
		}
		w.state = f.Current(w.next)
		w.next++
		w.state.inspect(w.state.checkOwnManifest)
		for _, t := range w.state.listTables() {
			w.paths = append(w.paths, w.state.tablePath(t))
		}
	}
	err := w.state.checkTable(w.paths[0])
	w.paths = w.paths[1:]
	// A table may have been compacted away since it was listed.
	if isFault(err) && !errors.Is(err, fs.ErrNotExist) {
		w.state.report(err)
	}
}
