package state

import (
	"errors"
	"io/fs"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
)

const (
	// tendInterval bounds how long a seeker keeps compacted tables on the disk.
	tendInterval = 10 * time.Second
	// The scrubber checks one table each scrubInterval: about 2 MiB/s at most.
	scrubInterval = 4 * time.Second
)

// runScrubber reads every table now and then. Most of a ledger is never read, and
// damage there would otherwise be found only when the other copies are needed.
func (f *Folder) runScrubber() {
	tend, scrub := time.NewTicker(tendInterval), time.NewTicker(scrubInterval)
	defer tend.Stop()
	defer scrub.Stop()
	var walk scrubber
	for {
		select {
		case <-f.ctx.Done():
			return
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

// scrubber walks round the cells' tables.
type scrubber struct {
	next  cell.ID
	state *State
	paths []string
}

// step checks one table, if there is any.
func (w *scrubber) step(f *Folder) {
	for tried := 0; len(w.paths) == 0; tried++ {
		if tried == cell.Count {
			return
		}
		w.state = f.Current(w.next)
		w.next++
		for _, t := range w.state.listTables() {
			w.paths = append(w.paths, w.state.tablePath(t))
		}
	}
	err := f.checkTable(w.paths[0])
	w.paths = w.paths[1:]
	// A table may have been compacted away since it was listed.
	if isDamage(err) && !errors.Is(err, fs.ErrNotExist) {
		w.state.report(err)
	}
}
