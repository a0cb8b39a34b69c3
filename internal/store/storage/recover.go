package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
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

// recovery replays a log, of which damage may have taken any records.
type recovery struct {
	*Engine
	// skipped says that records may be missing since the last op on a copy's log, and outdated that its record has changed after that.
	skipped, outdated [cell.Count]bool
	// metRecord says that the log has some cell's record.
	metRecord bool
}

func (r *recovery) config() wal.Config {
	o := r.opts
	return wal.Config{
		FS:           o.FS,
		Dir:          o.FS.PathJoin(r.dir, logDir),
		AsideDir:     o.FS.PathJoin(r.dir, damagedLogDir),
		SegmentBytes: int(min(o.LogBytes, defaultLogBytes) / segmentsInLog),
		QueuedBytes:  int(min(r.logSlack()/queueShare, maxQueuedBytes)),
		OpenFiles:    logFiles(o.LogBytes) - wal.OtherFiles,
		BadSectors:   o.BadSectors,
		Synced:       r.onSynced,
		Failed:       r.fail,
		Skipped: func() {
			for id := range r.skipped {
				r.skipped[id] = true
			}
		},
	}
}

func (r *recovery) visit(at wal.Addr, record []byte) error {
	o, err := decodeOp(record)
	if err != nil {
		return err
	}
	r.copies[o.cell].replay(&o, at)
	if o.kind == opRecord {
		r.outdated[o.cell], r.metRecord = r.skipped[o.cell], true
	} else if o.kind != opMove {
		r.skipped[o.cell], r.outdated[o.cell] = false, false
	}
	return nil
}

func (r *recovery) openLog() error {
	_, err := makeDir(r.opts.FS, r.dir, logDir)
	if err == nil {
		r.log, err = wal.Open(r.config(), r.visit)
	}
	return err
}

// joinStates settles where each copy's log begins and ends, once the states are open.
func (r *recovery) joinStates() error {
	damage := r.log.Fault()
	r.logWasDamaged = damage != nil
	if r.logWasDamaged {
		r.opts.Log.Error("the log is damaged; copies that have lost entries must catch up from their peers", "error", damage)
	}
	if r.logWasDamaged || !r.metRecord {
		if err := r.opts.Forgetful(r.logWasDamaged); err != nil {
			return err
		}
	}
	for id := range r.copies {
		c := &r.copies[id]
		c.damagedAtStart = c.state().IsUnopened()
		if c.state().IsLost() && c.logIn != 0 && c.index.span.Beneath == (cell.Mark{}) { // The log can make it again.
			if err := r.states.Erase(c.id, true); err != nil {
				return err
			}
		}
		switch flushed := c.state().Flushed(); {
		case c.logIn == 0: // The state was seeded, or has outlived its log.
			c.index.span = cell.Span{Beneath: flushed}
		case damage != nil && !r.isWhole(c, flushed):
			c.damagedAtStart = true
			c.Reset(flushed) // The state holds only committed entries, and is a point that the copy really passed through.
		}
		c.found = c.index.span.Last().Position
	}
	return r.log.Sync()
}

// isWhole reports whether what is left of a copy in a damaged log is what an undamaged one held at some time.
//
// Each op names the entry beneath its own, and a mark stands for all the log before it. So one op past the damage shows the
// log to be right, as far back as it reaches. If that is not to the state, it could be handed to nobody, and must not pass
// for the later one. With no op past the damage it is as on an older disk, unless the record is newer: that may have cut it back.
func (r *recovery) isWhole(c *Copy, flushed cell.Mark) bool {
	return c.index.span.Beneath.Position <= flushed.Position && !r.outdated[c.id]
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
		LogOverrun:  e.logIsOverLimit,
		MemoryBytes: e.opts.MemoryBytes,
		CachedFiles: e.opts.CachedFiles,
		AccessHints: e.opts.AccessHints,
		Schema:      e.opts.Schema,
		History:     e.opts.History,
		FanIn:       e.opts.FanIn,
		Migrating:   e.log.Touch, // From then on an earlier program refuses the folder, and sets no state aside.
		Interrupt:   e.opts.Interrupt,
		BadSectors:  e.opts.BadSectors,
		Failed:      e.fail,
		Damaged:     e.opts.Damaged,
	})
	return err
}

// makeDir makes sure that a folder in parent exists durably, and returns its path.
func makeDir(fs vfs.FS, parent, name string) (string, error) {
	path := fs.PathJoin(parent, name)
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	return path, errors.Join(files.SyncDir(fs, parent), files.SyncDir(fs, fs.PathDir(parent)))
}
