package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/store/storage/wal"
)

// The folders in a store's data folder.
const (
	logDir        = "log"
	damagedLogDir = "log.damaged"
	stateDir      = "state"
)

func (e *Engine) openLog() error {
	err := e.replayLog()
	if errors.Is(err, wal.ErrDamaged) {
		return e.replaceLog(err)
	}
	return err
}

func (e *Engine) replayLog() error {
	dir, err := makeDir(e.opts.FS, e.dir, logDir)
	if err != nil {
		return err
	}
	e.log, err = wal.Open(wal.Config{
		FS:           e.opts.FS,
		Dir:          dir,
		SegmentBytes: int(min(e.opts.LogBytes, defaultLogBytes) / segmentsInLog),
		Synced:       func(ticket uint64) { e.opts.Synced(replica.Ticket(ticket)) },
		Failed:       e.fail,
	}, func(at wal.Addr, record []byte) error {
		o, err := decodeOp(record)
		if err == nil {
			e.copies[o.cell].replay(&o, at)
		}
		return err
	})
	return err
}

// replaceLog sets a damaged log aside. Any op may be missing from it, so none of
// its entries is trusted: each copy goes back to its state, which holds only
// committed entries and is a point that the copy really passed through. The
// newest records that could be read are kept, as any peer would send them again.
func (e *Engine) replaceLog(damage error) error {
	e.logReplaced = true
	fs := e.opts.FS
	aside := fs.PathJoin(e.dir, damagedLogDir)
	e.opts.Log.Error("the log is damaged and is being set aside; every copy goes back to its last flushed state and must catch up from its peers",
		"error", damage, "kept_in", aside)
	if err := fs.RemoveAll(aside); err != nil {
		return err
	}
	if err := fs.Rename(fs.PathJoin(e.dir, logDir), aside); err != nil {
		return err
	}
	if err := e.replayLog(); err != nil {
		return err
	}
	for id := range e.copies {
		c := &e.copies[id]
		c.hadData = c.logIn != 0
		c.index, c.moving, c.logIn = index{}, index{}, 0
		if c.recordIn != 0 {
			c.SaveRecord(c.record)
		}
	}
	if err := e.log.Sync(); err != nil {
		return errors.Join(err, e.log.Close())
	}
	return nil
}

func (e *Engine) openStates() error {
	dir, err := makeDir(e.opts.FS, e.dir, stateDir)
	if err != nil {
		return err
	}
	e.states, err = state.Open(state.Config{
		FS:          e.opts.FS,
		Dir:         dir,
		Log:         e.opts.Log,
		Slowdown:    e.opts.Slowdown,
		MemoryBytes: e.opts.MemoryBytes,
		AccessHints: e.opts.AccessHints,
		Schema:      e.opts.Schema,
		FanIn:       e.opts.FanIn,
		Migrating:   e.log.Touch, // From then on an earlier program refuses the folder, and sets no state aside.
		Interrupt:   e.opts.Interrupt,
		Failed:      e.fail,
		Damaged:     e.opts.Damaged,
	})
	if err != nil {
		return err
	}
	for id := range e.copies {
		// A state of which the log knows nothing was seeded, or has outlived
		// its log. The copy's log goes on from it.
		c := &e.copies[id]
		if c.logIn == 0 {
			c.index.span = cell.Span{Beneath: c.state().Flushed()}
		}
		c.found = c.index.span.Last().Position
	}
	return nil
}

// makeDir makes sure that a folder in parent exists durably, and returns its path.
func makeDir(fs vfs.FS, parent, name string) (string, error) {
	path := fs.PathJoin(parent, name)
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	return path, errors.Join(files.SyncDir(fs, parent), files.SyncDir(fs, fs.PathDir(parent)))
}
