package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/kv"
)

// Across a gap in a cell's log, a feed gives all of the cell's rows again. That says nothing of
// rows that have vanished: those deleted in the gap, and those that a force has lost.

// withdrawnSuffix makes the name of the file of withdrawn rows from that of the cursor.
const withdrawnSuffix = ".withdrawn"

// tellVanished gives a delete for each vanished row. If the table has no such row,
// it leaves them in a file for the reader to take out, and ends the feed.
func (f *feed) tellVanished(ctx context.Context, m *archive.Manifest) error {
	if f.given == nil || f.given.Cut == m.Cut {
		return nil
	}
	rows, err := f.vanished(ctx, m)
	if err != nil || len(rows) == 0 {
		return err
	}
	if f.Table.Deleted != nil {
		return f.write(rows)
	}
	if err := atomicfile.Write(f.path+withdrawnSuffix, append(f.Format.header(f.Table.Columns), rows...), 0o600); err != nil {
		return err
	}
	return errors.Join(f.begin(m), f.withdrawnError())
}

func (f *feed) withdrawnError() error {
	return fmt.Errorf("the cluster has lost rows that this feed may have given, as by a force, and others may come in their place; they are in %s\n"+
		"take them out of what the feed has filled, remove that file, and run the feed again", f.path+withdrawnSuffix)
}

// vanished returns the rows that the cells had at the given cut, and that have gone in a gap before a later one.
func (f *feed) vanished(ctx context.Context, m *archive.Manifest) ([]byte, error) {
	before, err := f.Archive.Read(f.given)
	if err != nil {
		return nil, err
	}
	defer before.Close()
	after, err := f.Archive.Read(m)
	if err != nil {
		return nil, err
	}
	defer after.Close()
	var rows bytes.Buffer
	w := &rowWriter{Export: &Export{Table: f.Table, Format: f.Format, Out: &rows}}
	for id := range cell.Count {
		suspect, err := f.mayHaveLostRows(ctx, after, cell.ID(id))
		if suspect {
			err = f.compare(ctx, w, before, after, cell.ID(id))
		}
		if err != nil {
			return nil, err
		}
	}
	return append(rows.Bytes(), w.chunk...), nil
}

func (f *feed) mayHaveLostRows(ctx context.Context, r *archive.Reader, id cell.ID) (bool, error) {
	was, now, at := &f.given.Heads[id], &r.Heads[id], f.Cells[id].Mark
	switch {
	case f.Table.Deleted == nil:
		// A force starts an epoch, and the archived log is begun again if it had what was lost.
		return now.Start != was.Start && now.Last.Epoch != was.Last.Epoch, nil
	case at == cell.Mark{} || f.Cells[id].Cut >= r.Cut || !at.Less(r.Snapshot(id).Applied):
		return now.Start != was.Start, nil
	}
	_, err := r.Log(ctx, id, at, func(_, _ []byte) error { return nil })
	if archive.Unusable(err) {
		return true, nil
	}
	return false, err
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
		f.Note(fmt.Sprintf("rows that have vanished from cell %d, as by a force, cannot be told: %v", id, err))
		return nil
	}
	return err
}

// identify hashes a key, and its value too if that never changes.
func (f *feed) identify(key, value []byte) [16]byte {
	if !f.Table.AppendOnly {
		value = nil
	}
	sum := sha256.Sum256(kv.Changes{}.Add(key, value))
	return [16]byte(sum[:])
}
