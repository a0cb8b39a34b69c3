package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// maxExporters bounds the cells whose recent keys are in memory.
	maxExporters = 16
	chunkBytes   = 256 << 10
)

// Export writes the rows of one of the application's tables, from an archive alone.
// The rows of one cell come in the order in which they were written; cells are mixed.
type Export struct {
	Archive *archive.Archive
	Table   cellgate.Table
	Format  Format
	Out     io.Writer
	Schema  kv.Schema
	// AcceptLoss exports a cell even if it lacks history.
	AcceptLoss bool
	// Note is told, in words, of what the reader of the rows should know.
	Note func(string)

	mu sync.Mutex
	// gaps has the cells whose rows had to come again. Guarded by mu.
	gaps [cell.Count]bool
}

// At writes every row at a cut, but for those of the cells that it lacks.
func (e *Export) At(ctx context.Context, m *archive.Manifest) error {
	if err := e.write(e.Format.header(e.Table.Columns)); err != nil {
		return err
	}
	return e.readWhole(ctx, m, func(reader *archive.Reader) error { return e.advance(ctx, reader, new(bookmark)) })
}

// readWhole gives use a reader that has fetched all the log which a cut needs.
func (e *Export) readWhole(ctx context.Context, m *archive.Manifest, use func(*archive.Reader) error) error {
	reader, err := e.Archive.Read(m)
	if err != nil {
		return err
	}
	defer reader.Close()
	reader.Prefetch(ctx, m.OldestSeq(), func() {})
	return use(reader)
}

// advance writes the rows from a bookmark to a reader's cut, and moves the bookmark there.
func (e *Export) advance(ctx context.Context, reader *archive.Reader, c *bookmark) error {
	all, running := errgroup.WithContext(ctx)
	all.SetLimit(min(2*runtime.GOMAXPROCS(0), maxExporters))
	for id, at := range &c.Cells {
		if at.Cut >= reader.Cut || reader.Lacks(cell.ID(id)) {
			continue
		}
		all.Go(func() error {
			w := &rowWriter{Export: e}
			end, err := w.writeCell(running, reader, cell.ID(id), at)
			if err != nil {
				return err
			}
			c.Cells[id] = position{end.Mark, end.Meta.Cut, logOf(&reader.Heads[id]), end.MarkedAt}
			return e.write(w.chunk)
		})
	}
	c.Cut, c.Seq = reader.Cut, reader.Cut*archive.SeqsPerCut
	return all.Wait()
}

func (e *Export) write(chunk []byte) error {
	if len(chunk) == 0 {
		return nil
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	_, err := e.Out.Write(chunk)
	return err
}

// rowWriter gathers one cell's rows.
type rowWriter struct {
	*Export
	chunk []byte
}

// inTable leaves out the timers, which are archived with the application's keys.
func (w *rowWriter) inTable(key []byte) bool {
	return key[0] >= kv.FirstKeyByte && bytes.HasPrefix(key, []byte(w.Table.Prefix))
}

func (w *rowWriter) add(key, value []byte) error {
	if len(value) == 0 || !w.inTable(key) {
		return nil
	}
	return w.addRow(w.Table.Row(key, value))
}

// addChange also tells of a delete, if the table can.
func (w *rowWriter) addChange(key, value []byte) error {
	if len(value) == 0 && w.Table.Deleted != nil && w.inTable(key) {
		return w.addRow(w.Table.Deleted(key))
	}
	return w.add(key, value)
}

func (w *rowWriter) addRow(row []any, err error) error {
	if err != nil || row == nil {
		return err
	}
	w.chunk, err = w.Format.AppendRow(w.chunk, w.Table.Columns, row)
	if err != nil || len(w.chunk) < chunkBytes {
		return err
	}
	err = w.write(w.chunk)
	w.chunk = w.chunk[:0]
	return err
}

// writeCell writes a cell's rows above an entry, or all of them, and returns its mark of the cut.
func (w *rowWriter) writeCell(ctx context.Context, r *archive.Reader, id cell.ID, after position) (archive.Point, error) {
	if err := ctx.Err(); err != nil {
		return archive.Point{}, err
	}
	if after.Mark == (cell.Mark{}) {
		return w.writeWhole(ctx, r, id)
	}
	end, err := after.readOn(ctx, r, id, w.addChange)
	replaced := archive.Unusable(err) && after.Mark.Less(r.Snapshot(id).Applied)
	if !replaced && !errors.Is(err, archive.ErrGap) {
		return end, err
	}
	w.mu.Lock()
	w.gaps[id] = true
	w.Note(fmt.Sprintf("all rows of cell %d follow again: %v", id, err))
	w.mu.Unlock()
	return w.writeWhole(ctx, r, id)
}

// readOn is archive.Reader.Log from a position.
func (p position) readOn(ctx context.Context, r *archive.Reader, id cell.ID, visit func(key, value []byte) error) (archive.Point, error) {
	if !p.isIn(&r.Heads[id]) {
		return archive.Point{}, fmt.Errorf("cell %d above entry %v: %w", id, p.Mark, archive.ErrGap)
	}
	return r.Log(ctx, id, p.Mark, visit)
}

func (w *rowWriter) writeWhole(ctx context.Context, r *archive.Reader, id cell.ID) (archive.Point, error) {
	if prefix := w.Table.Prefix; prefix == "" || w.Schema.IsAppendOnly(prefix[0]) {
		if err := w.refuseGap(ctx, r, id); err != nil {
			return archive.Point{}, err
		}
	}
	return w.visitWhole(ctx, r, id, w.add)
}

// visitWhole visits the last value of each of the table's keys: first those of the snapshot, then those of the log.
func (w *rowWriter) visitWhole(ctx context.Context, r *archive.Reader, id cell.ID, visit func(key, value []byte) error) (archive.Point, error) {
	each := func(key, value []byte) error {
		if len(value) == 0 || !w.inTable(key) {
			return nil
		}
		return visit(key, value)
	}
	after, writes := r.Snapshot(id).Applied, map[string]int{}
	end, err := r.Log(ctx, id, after, func(key, _ []byte) error {
		if w.inTable(key) {
			writes[string(key)]++
		}
		return nil
	})
	if err != nil {
		return end, err
	}
	err = r.Keys(ctx, id, w.Table.Prefix, w.Table.NewestFirst, func(key, value []byte) error {
		if writes[string(key)] > 0 {
			return nil
		}
		return each(key, value)
	})
	if err != nil {
		return end, err
	}
	_, err = r.Log(ctx, id, after, func(key, value []byte) error {
		if left := writes[string(key)]; left > 1 {
			writes[string(key)] = left - 1
			return nil
		}
		return each(key, value)
	})
	return end, err
}
