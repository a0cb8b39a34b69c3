package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/filelock"
)

const (
	// followEvery is how often a feed looks for a new cut.
	followEvery = 250 * time.Millisecond
	// quietEvery is how often one that finds none makes sure that the place still holds its archive.
	quietEvery = 5 * time.Second
)

// cursor is how far a feed has got.
type cursor struct {
	ArchiveID string `json:"archive"`
	TableName string `json:"table"`
	// Every row through the bookmark has been given, and some may have been through the cut Begun.
	bookmark
	Begun uint64 `json:"begun"`
	// BegunAt, unless zero, tells that cut from another with its number.
	BegunAt time.Time `json:"begun_at,omitzero"`
	// Output is where the rows that are known to be durable end, if they went to a file.
	Output fileEnd `json:"output"`
	// AtRest says that no row was being written, so none can be torn.
	AtRest bool   `json:"at_rest"`
	Recent recent `json:"recent,omitzero"`
	// Watching says that the last run has not ended with a look at its file, and Renamed that it found the file renamed.
	Watching bool `json:"watching,omitempty"`
	Renamed  bool `json:"renamed,omitempty"`
}

// bookmark is a cut, and where to read on from it.
type bookmark struct {
	Cut   uint64               `json:"cut"`
	Seq   uint64               `json:"seq"`
	Cells [cell.Count]position `json:"cells"`
}

// position is a cell's mark of a cut, and the last cut that it stands for.
type position struct {
	Mark cell.Mark `json:"mark"`
	Cut  uint64    `json:"cut"`
	// Log is the one that has the mark. It is zero in a cursor of a release that kept none.
	Log logID `json:"log"`
	// MarkedAt is as in an archive.Point. It shows another history even if the archive has gone back too.
	MarkedAt int64 `json:"marked_at"`
}

// isIn reports whether the mark is one of a head's log. Another log may have the same mark for another entry.
func (p position) isIn(h *msg.Head) bool {
	return p.Log == logID{} && h.Generation == 0 || p.Log == logOf(h)
}

// feed is one run of Follow.
type feed struct {
	*Export
	cursor
	// saved is what the file at path holds.
	saved cursor
	path  string
	// file is nil unless the rows go to a regular file.
	file *rowFile
	// given is the manifest of Begun, unless it is unknown.
	given *archive.Manifest
	// watching says that this run has taken the file on.
	watching bool
}

// Follow writes every row, and then each that is written, until ctx ends. The file at
// path keeps its place. It is saved after the rows, so they come at least once.
func (e *Export) Follow(ctx context.Context, path string) error {
	unlock, err := lockCursor(path)
	if err != nil {
		return err
	}
	defer unlock()
	for ctx.Err() == nil {
		f := &feed{Export: &Export{Archive: e.Archive, Table: e.Table, Format: e.Format, Out: e.Out, Note: e.Note}, path: path}
		err := f.run(ctx)
		if unsaved := f.noteEnd(err); unsaved != nil || !errors.Is(err, errTruncated) {
			return errors.Join(err, unsaved)
		}
	}
	return nil
}

func (f *feed) run(ctx context.Context) error {
	err := f.resume(ctx)
	if err == nil {
		err = f.repeatGiven(ctx)
	}
	if err == nil && f.Begun > f.Cut && f.Table.Deleted != nil {
		err = f.finishBegun(ctx)
	}
	if isInterrupt(ctx, err) {
		return nil
	}
	movedAt, told := time.Now(), false
	for checked := (time.Time{}); err == nil; {
		quiet, cut := time.Since(checked) > quietEvery, f.Cut
		err = f.poll(ctx, quiet)
		if quiet || f.Cut != cut {
			checked = time.Now()
		}
		if f.Cut != cut {
			movedAt, told = time.Now(), false
		} else if !told && time.Since(movedAt) > admin.StaleBackup {
			told = true
			f.Note(fmt.Sprintf("no cut has come for %v: the backup is off or stale, or has moved, and the feed then needs its new URL", admin.StaleBackup))
		}
		clock.Sleep(ctx, followEvery)
		if isInterrupt(ctx, err) {
			return nil
		}
	}
	return err
}

// isInterrupt reports whether a run was stopped, with no loss of its file that the cursor must note.
func isInterrupt(ctx context.Context, err error) bool {
	return ctx.Err() != nil && !errors.Is(err, errTruncated) && !errors.Is(err, errRemoved)
}

// poll gives the newest cut, if it is new. Listings cost more than reads, so unless it is thorough it lists only once another cut is announced.
func (f *feed) poll(ctx context.Context, thorough bool) error {
	if f.file != nil {
		if err := f.file.check(f.Output); err != nil {
			return err
		}
	}
	if announced, err := f.Archive.Announced(ctx); err != nil || announced == f.Cut && !thorough {
		return err
	}
	switch m, err := f.Archive.NewestAbove(ctx, max(f.Cut+1, f.Begun)-1); {
	case m != nil:
		return f.give(ctx, m)
	case err == nil && thorough:
		return f.Archive.Check(ctx)
	default:
		return err
	}
}

// lockCursor keeps a second feed out, which would take a row that is being written for a torn one, and cut it
// off. The cursor is replaced as it is saved, so the lock is on a file beside it.
func lockCursor(path string) (unlock func(), err error) {
	lock, err := filelock.Try(path+".lock", os.O_CREATE|os.O_RDWR)
	if errors.Is(err, filelock.ErrHeld) {
		err = errors.New("another feed is running with it")
	}
	if err != nil {
		return nil, fmt.Errorf("lock the cursor %s: %w", path, err)
	}
	return func() { _ = lock.Close() }, nil
}

// resume reads the cursor, and makes the output ready for more rows.
func (f *feed) resume(ctx context.Context) error {
	if _, err := os.Stat(f.path + withdrawnSuffix); err == nil {
		return f.withdrawnError()
	}
	resumed, err := f.readCursor()
	if err != nil {
		return err
	}
	f.file, err = asRowFile(f.Out, f.Format)
	if err != nil {
		return err
	}
	headed := f.Cut != 0 || f.Begun != 0
	if f.file != nil {
		if f.Cut != 0 && f.Recent.From.Cut == 0 { // The cursor is of a pipe, or of an earlier release.
			f.Recent.reach(f.bookmark)
		}
		if err := f.file.checkSince(f.Output); err != nil {
			return err
		}
		f.Out, f.file.intact = f.file, f.AtRest
		lost, err := f.mayHaveLost()
		if err != nil {
			return err
		}
		f.Recent.Owed = f.Recent.Owed || lost
		if err := f.endEditedRow(); err != nil {
			return err
		}
		saved := f.Output
		grown, err := f.file.resume(&f.Output, resumed)
		if err != nil {
			return err
		}
		f.file.intact = true
		headed = f.Cut != 0 || grown || headed && f.Output == saved // A first pass into another file starts afresh.
	}
	f.AtRest, f.Watching, f.Renamed = true, f.file != nil, false
	if err := f.saveCursor(); err != nil {
		return err
	}
	f.watching = f.Watching
	if err := f.recall(ctx, max(f.Begun, f.Cut)); err != nil {
		return err
	}
	if headed {
		return nil
	}
	return f.takeBack(f.write(f.Format.header(f.Table.Columns)))
}

// recall reads the manifest of a cut that was given, if there is one.
func (f *feed) recall(ctx context.Context, cut uint64) (err error) {
	if cut == 0 {
		return nil
	}
	f.given, err = f.Archive.Numbered(ctx, cut)
	if archive.Unusable(err) {
		return nil // The feed stops if it comes to need the cut.
	} else if err != nil {
		return err
	}
	if _, at := f.given.Times(); !f.BegunAt.IsZero() && !at.Equal(f.BegunAt) {
		f.given = nil
	}
	return nil
}

// finishBegun gives the rest of the cut at which the last run ended. Its rows may have
// been deleted since, and only the log from that cut tells of it.
func (f *feed) finishBegun(ctx context.Context) error {
	if f.given == nil {
		return f.untoldError(errCutGone)
	}
	err := f.give(ctx, f.given)
	if archive.Unusable(err) {
		return f.untoldError(err)
	}
	return err
}

// readCursor reports whether there is one.
func (f *feed) readCursor() (bool, error) {
	data, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		f.cursor = cursor{ArchiveID: f.Archive.ID, TableName: f.Table.Name}
		f.saved = f.cursor
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := json.Unmarshal(data, &f.cursor); err != nil {
		return false, fmt.Errorf("%s is not a feed's cursor: %w", f.path, err)
	}
	if f.ArchiveID != f.Archive.ID || f.TableName != f.Table.Name {
		return false, fmt.Errorf("%s is the cursor of another archive or table; name a new file to start from the beginning", f.path)
	}
	f.saved = f.cursor
	return true, nil
}

func (f *feed) saveCursor() error {
	data, _ := json.Marshal(&f.cursor) // No field can fail.
	f.saved = f.cursor
	return atomicfile.Write(f.path, data, 0o600)
}

// give writes the rows up to a cut.
func (f *feed) give(ctx context.Context, m *archive.Manifest) error {
	reader, err := f.Archive.Read(m)
	if err != nil {
		return err
	}
	defer reader.Close()
	if f.Cut == 0 {
		f.Seq = m.OldestSeq()
	}
	reader.Prefetch(ctx, f.Seq, func() {})
	if err := f.tellVanished(ctx, reader); err != nil {
		return f.takeBack(err)
	}
	f.AtRest = false
	if err := f.begin(m); err != nil {
		return err
	}
	if err := f.advance(ctx, reader, &f.bookmark); err != nil {
		return f.takeBack(err)
	}
	f.AtRest = true
	if f.file != nil {
		f.Recent.reach(f.bookmark)
	}
	if err := f.commit(); err != nil || !f.Recent.Owed || f.file == nil {
		return err
	}
	return f.repeat(ctx, reader)
}

func (f *feed) begin(m *archive.Manifest) error {
	f.Begun, f.given = m.Cut, m
	_, f.BegunAt = m.Times()
	return f.commit()
}

// commit saves the cursor, once the rows so far are durable.
func (f *feed) commit() error {
	if f.file != nil {
		if err := f.file.commit(&f.Output); err != nil {
			return err
		}
	}
	return f.saveCursor()
}

// takeBack removes what a write that failed has left of a row, so that no reader takes it for one.
func (f *feed) takeBack(err error) error {
	if err == nil || f.file == nil {
		return err
	}
	if lost := f.file.checkWhole(f.Output); errors.Is(lost, errTruncated) && !f.file.torn {
		return lost
	}
	_, mending := f.file.resume(&f.Output, true)
	return errors.Join(err, mending)
}
