package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/kv"
)

// Across a gap in a cell's log, a feed gives all of the cell's rows again. That says nothing of
// rows that have vanished: those deleted in the gap, and those that the cluster has lost, by a force or with its folders.

// withdrawnSuffix makes the name of the file of withdrawn rows from that of the cursor.
const withdrawnSuffix = ".withdrawn"

// tellVanished gives a delete for each vanished row. If the table has no such row,
// it leaves them in a file for the reader to take out, and ends the feed.
func (f *feed) tellVanished(ctx context.Context, r *archive.Reader) error {
	if err := f.checkHistory(ctx, r); err != nil {
		return err
	}
	gaps, err := f.gaps(ctx, r)
	switch {
	case err != nil:
		return err
	case f.given == nil && (slices.Contains(gaps[:], true) || f.Cut == 0 && f.Begun != 0): // A first pass that failed has left no marks to show a gap.
		return f.untoldError(errCutGone)
	case f.given == nil || f.given.Cut == r.Cut:
		return nil
	}
	rows, err := f.vanished(ctx, r, &gaps)
	if err != nil || len(rows) == 0 {
		return err
	}
	if f.Table.Deleted != nil {
		return f.write(rows)
	}
	if err := atomicfile.Write(f.path+withdrawnSuffix, append(f.Format.header(f.Table.Columns), rows...), 0o600); err != nil {
		return err
	}
	f.turnTo(r.Manifest)
	return errors.Join(f.outlet.commit(&f.cursor), withdrawnError(f.path))
}

var errWentBack = errors.New("the archive has gone back to before it, and now holds another history")

// checkHistory fails if the archive has gone back together with the cluster's folders. Its logs then show no break.
func (f *feed) checkHistory(ctx context.Context, r *archive.Reader) error {
	if f.given != nil {
		if has, err := f.Archive.Has(ctx, f.given); has || err != nil {
			return err
		}
	}
	for id, at := range &f.Cells {
		if !at.isIn(&r.Heads[id]) {
			continue
		}
		if other, err := r.Contradicts(ctx, cell.ID(id), at.Mark, at.MarkedAt); other {
			return f.untoldError(errWentBack)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// gaps returns the cells from which rows may have vanished on the way to a cut.
func (f *feed) gaps(ctx context.Context, r *archive.Reader) (gaps [cell.Count]bool, err error) {
	if f.Table.Deleted != nil {
		return f.rehearse(ctx, r)
	}
	for id, at := range &f.Cells {
		if at.Cut == 0 || at.Cut >= r.Cut {
			continue
		}
		_, err := at.readOn(ctx, r, cell.ID(id), func(_, _ []byte) error { return io.EOF })
		if err != nil && !errors.Is(err, io.EOF) && !archive.Unusable(err) {
			return gaps, err
		}
		gaps[id] = errors.Is(err, archive.ErrGap)
	}
	return gaps, nil
}

// rehearse reads a cut through without giving a row, and returns the cells that have a gap. A cut that
// failed half-way would leave rows at the reader that no sound cut has, so none could tell of their delete.
func (f *feed) rehearse(ctx context.Context, r *archive.Reader) (gaps [cell.Count]bool, err error) {
	e := &Export{Table: f.Table, Format: f.Format, Out: io.Discard, Schema: f.Schema, AcceptLoss: f.AcceptLoss, Note: func(string) {}}
	from := f.bookmark
	err = e.advance(ctx, r, &from)
	return e.gaps, err
}

var errCutGone = errors.New("its manifest has expired, or is missing or damaged")

// untoldError ends a feed that could go on only by leaving vanished rows at its reader.
func (f *feed) untoldError(why error) error {
	return fmt.Errorf("rows that this feed gave may have been deleted or lost since, and only cut %d can tell which: %w\n"+
		"put back what the archive has lost, or else empty what the feed has filled, and run it with a new folder or cursor", max(f.Begun, f.Cut), why)
}

func withdrawnError(cursorPath string) error {
	return fmt.Errorf("the cluster has lost rows that this feed may have given, as by a force, and others may come in their place; they are in %s\n"+
		"take them out of what the feed has filled, remove that file, and run the feed again", cursorPath+withdrawnSuffix)
}

// vanished returns the rows that the cells had at the given cut, and that have gone in a gap before a later one.
func (f *feed) vanished(ctx context.Context, after *archive.Reader, gaps *[cell.Count]bool) ([]byte, error) {
	before, err := f.Archive.Read(f.given)
	if err != nil {
		return nil, err
	}
	defer before.Close()
	var rows bytes.Buffer
	w := &rowWriter{Export: &Export{Table: f.Table, Format: f.Format, Out: &rows}}
	for id := range cell.Count {
		was, now := &before.Heads[id], &after.Heads[id]
		// The cursor is behind the given cut if the last run was interrupted, so its gaps are not all.
		mayHaveLost := now.Last.Epoch != was.Last.Epoch || now.Generation != was.Generation
		if gaps[id] || logOf(now) != logOf(was) {
			err := f.compare(ctx, w, before, after, cell.ID(id))
			if untold, ok := errors.AsType[unreadCut](err); ok && (gaps[id] || mayHaveLost || f.Table.Deleted != nil) {
				return nil, f.untoldError(untold.error)
			} else if err != nil && !ok {
				return nil, err
			}
		}
	}
	return append(rows.Bytes(), w.chunk...), nil
}

// compare gives w the rows of a cell that one reader has and a later one lacks.
func (f *feed) compare(ctx context.Context, w *rowWriter, before, after *archive.Reader, id cell.ID) error {
	kept := map[[16]byte]bool{}
	if _, err := w.visitWhole(ctx, after, id, func(key, value []byte) error { kept[f.identify(key, value)] = true; return nil }); err != nil {
		return err
	}
	_, err := w.visitWhole(ctx, before, id, func(key, value []byte) error {
		switch {
		case kept[f.identify(key, value)]:
			return nil
		case f.Table.Deleted != nil:
			return w.addChange(key, nil)
		}
		return w.add(key, value)
	})
	if archive.Unusable(err) {
		return unreadCut{err}
	}
	return err
}

// unreadCut is why the cut that a feed gave last can no longer be read.
type unreadCut struct{ error }

// identify hashes a key, and its value too if that never changes.
func (f *feed) identify(key, value []byte) [16]byte {
	if !f.Table.AppendOnly {
		value = nil
	}
	sum := sha256.Sum256(kv.Changes{}.Add(key, value))
	return [16]byte(sum[:])
}
