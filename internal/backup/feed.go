package backup

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// followEvery is how often a feed looks for a new cut.
	followEvery = 250 * time.Millisecond
	// quietEvery is how often one that finds none makes sure that the place still holds its archive.
	quietEvery = 5 * time.Second
)

// outlet takes a feed's rows, and keeps its cursor. After an error it is not used again.
type outlet interface {
	io.Writer
	// begin comes before the rows of the cut Begun, so that the next run knows of any that the reader may have got.
	begin(*cursor) error
	// commit saves a cursor once the rows so far are durable.
	commit(*cursor) error
}

// feed gives one cut after another.
type feed struct {
	*Export
	cursor
	outlet outlet
	// path is the cursor's.
	path string
	// given is the manifest of Begun, unless it is unknown.
	given *archive.Manifest
}

func (e *Export) newFeed(out outlet, at cursor, path string) *feed {
	return &feed{Export: &Export{Archive: e.Archive, Table: e.Table, Format: e.Format, Out: out, Schema: e.Schema, AcceptLoss: e.AcceptLoss, Note: e.Note}, cursor: at, outlet: out, path: path}
}

func (f *feed) run(ctx context.Context) error {
	err := f.recall(ctx, max(f.Begun, f.Cut))
	if err == nil && f.Begun > f.Cut && f.Table.Deleted != nil {
		err = f.finishBegun(ctx)
	}
	if ctx.Err() != nil {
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
		if ctx.Err() != nil {
			return nil
		}
	}
	return err
}

// poll gives the newest cut, if it is new. Listings cost more than reads, so unless it is thorough it lists only once another cut is announced.
func (f *feed) poll(ctx context.Context, thorough bool) error {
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
		return err
	}
	f.turnTo(m)
	if err := f.outlet.begin(&f.cursor); err != nil {
		return err
	}
	if err := f.advance(ctx, reader, &f.bookmark); err != nil {
		return err
	}
	return f.outlet.commit(&f.cursor)
}

// turnTo makes a cut the one that is being given.
func (f *feed) turnTo(m *archive.Manifest) {
	f.Begun, f.given = m.Cut, m
	_, f.BegunAt = m.Times()
}
