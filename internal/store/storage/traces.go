package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// A copy that is erased leaves rows behind: in a kept state, in a snapshot that was never finished, and in
// the log's files, which are written over and not emptied. For a cell that is banned from the site, all those go.
// What was set aside may be the last record of acknowledged writes, so it is only reported.

const (
	tracesFile = "traces"
	// The store's auditor writes these folders.
	lostDir, verifiedDir = "lost", "verified"
)

// traces belongs to the log collector, but for all.
type traces struct {
	// inLog has the cells whose entries the log's files may hold. saved is what tracesFile says, if anything.
	inLog cell.Set
	saved *cell.Set
	// purging leave inLog once the segment purgeEnd has been dropped. That is zero between purges.
	purging  cell.Set
	purgeEnd uint32
	all      atomic.Pointer[cell.Set]
}

// Traces returns the cells of which the folder may have any rows, as of a moment ago.
// It is nil until that is known, and without Options.Banned.
func (e *Engine) Traces() *cell.Set { return e.traces.all.Load() }

// loadTraces assumes the worst of a log that has no sound tracesFile beside it, unless it is new.
func (e *Engine) loadTraces() {
	if e.opts.Banned == nil {
		return
	}
	t := &e.traces
	data, err := files.ReadFile(e.opts.FS, e.opts.FS.PathJoin(e.dir, tracesFile))
	if err == nil && len(data) > crc32.Size && binary.LittleEndian.Uint32(data) == crc32.ChecksumIEEE(data[crc32.Size:]) {
		r := codec.Reader(data[crc32.Size:])
		cell.CodeSet(&r, &t.inLog)
		if r.Done() == nil {
			t.saved = new(t.inLog)
			return
		}
	}
	for id := range cell.Count {
		t.inLog.Put(cell.ID(id), e.log.Oldest() > 1 || e.logWasDamaged)
	}
}

func (e *Engine) saveTraces() error {
	t, disk := &e.traces, e.opts.FS
	if t.saved != nil && *t.saved == t.inLog {
		return nil
	}
	t.saved = nil
	w := codec.Writer(nil)
	cell.CodeSet(&w, &t.inLog)
	file, err := disk.Create(disk.PathJoin(e.dir, tracesFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(w.Buffer())), w.Buffer()...))
	if err := errors.Join(err, file.Sync(), file.Close(), files.SyncDir(disk, e.dir)); err != nil {
		return err
	}
	t.saved = new(t.inLog)
	return nil
}

// eraseTraces takes the next step in ridding the folder of banned cells. Its errors are the log's.
func (e *Engine) eraseTraces() (err error) {
	if e.opts.Banned == nil {
		return nil
	}
	t := &e.traces
	if t.purgeEnd != 0 && e.log.Oldest() > t.purgeEnd && e.removeLeftovers(&t.purging) == nil {
		for id := range cell.Count {
			t.inLog.Put(cell.ID(id), t.inLog.Has(cell.ID(id)) && !t.purging.Has(cell.ID(id)))
		}
		t.purgeEnd = 0
	}
	var erased cell.Set
	leaving := false
	for i := range e.copies {
		c := &e.copies[i]
		holds, hasLogged := c.takeTraces()
		t.inLog.Put(c.id, t.inLog.Has(c.id) || hasLogged)
		t.purging.Put(c.id, t.purging.Has(c.id) && !hasLogged)
		if banned := e.opts.Banned(c.id); banned && holds {
			leaving = true
		} else if banned {
			e.states.Forget(c.id)
			erased.Put(c.id, t.inLog.Has(c.id))
		}
	}
	// One purge serves for all of a region's cells.
	if erased != (cell.Set{}) && !leaving && t.purgeEnd == 0 {
		t.purging = erased
		t.purgeEnd, err = e.log.Purge()
	}
	_ = e.saveTraces() // The next round tries again.
	e.surveyTraces()
	return err
}

// takeTraces reports whether the copy holds anything, and whether it has logged entries since the last call.
func (c *Copy) takeTraces() (holds, hasLogged bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	hasLogged, c.hasLogged = c.hasLogged, false
	return c.index.span.Last().Position > 0 || c.state().Applied() != cell.Mark{} || c.state().IsUnopened(), hasLogged
}

func (e *Engine) removeLeftovers(of *cell.Set) error {
	disk := e.opts.FS
	err := disk.RemoveAll(disk.PathJoin(e.dir, damagedLogDir))
	for id := range cell.Count {
		if of.Has(cell.ID(id)) {
			err = errors.Join(err, disk.RemoveAll(disk.PathJoin(e.dir, verifiedDir, fmt.Sprintf("%03d", id))))
		}
	}
	return err
}

// surveyTraces goes by the names on the disk, so a removal counts only once it has ended.
func (e *Engine) surveyTraces() {
	all := e.traces.inLog
	for _, dir := range [...]string{stateDir, lostDir} {
		names, err := e.opts.FS.List(e.opts.FS.PathJoin(e.dir, dir))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return
		}
		for _, name := range names {
			digits, _, _ := strings.Cut(strings.TrimPrefix(name, "partial-"), "-")
			if id, err := strconv.ParseUint(digits, 10, 8); err == nil {
				all.Put(cell.ID(id), true)
			}
		}
	}
	e.traces.all.Store(&all)
}
