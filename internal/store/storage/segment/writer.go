package segment

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

// Writer makes one segment. The caller ends it with Discard, whether or not it has finished.
type Writer struct {
	dir    Dir
	layout *Layout
	draft  *immutable.Draft
	table  *sstable.Writer
	summary
	tags []tag
	size int
}

// NewWriter starts a segment for the set's folder. It makes no file until it has a row.
func (s *Set) NewWriter() *Writer { return &Writer{dir: s.dir, layout: s.Layout} }

// Add takes rows in order of key and in their stored form, and checks each. An empty one is a delete.
func (w *Writer) Add(key, stored []byte) error {
	hash, err := hashRow(key, stored)
	if err != nil {
		return err
	}
	return w.add(key, stored, hash)
}

func hashRow(key, stored []byte) (hash uint64, err error) {
	if len(stored) > 0 {
		_, hash, err = integrity.CheckRow(key, stored)
	}
	return hash, err
}

func (w *Writer) begin(least []byte) (err error) {
	w.draft, err = immutable.NewDraft(w.dir.FS, w.dir.Path)
	if err == nil {
		w.table, w.least = sstable.NewWriter(w.draft, tableOptions), bytes.Clone(least)
	}
	return err
}

func (w *Writer) add(key, stored []byte, hash uint64) error {
	if w.draft == nil {
		if err := w.begin(key); err != nil {
			return err
		}
	}
	if len(w.tables) == 0 || w.tables[len(w.tables)-1].table != key[0] {
		w.tables = append(w.tables, tableSummary{table: key[0], kind: w.layout[key[0]]})
	}
	t := &w.tables[len(w.tables)-1]
	t.sum, t.change = t.sum+hash, t.change+hash
	w.tags, w.greatest = appendTag(w.tags, key, t.kind), append(w.greatest[:0], key...)
	w.rows, w.size = w.rows+1, w.size+len(key)+len(stored)
	return w.table.Set(key, stored)
}

// Size is that of the keys and values so far. It does not depend on how they are stored.
func (w *Writer) Size() int { return w.size }

// Between gives the log's digests before and after the segment's entries. Without it, the rows are taken to have replaced none.
func (w *Writer) Between(before, after *integrity.Digests) {
	for i, t := range w.tables {
		w.tables[i].change = after.Table(t.table) - before.Table(t.table)
	}
}

// Finish reads the segment back for an audit, since what it was made from will soon be gone, and then makes it durable.
// It calls rest between steps, and gives up with that function's error. The result is for Set.With, and nil if there are no rows.
func (w *Writer) Finish(from, to cell.Position, rest func() error) (*Segment, error) {
	if w.rows == 0 {
		return nil, nil
	}
	g, err := w.seal(from, to)
	if err != nil {
		return nil, err
	}
	err = g.NewAudit().Run(rest)
	if err == nil {
		err = g.loadFilter()
	}
	if err == nil {
		err = w.draft.Publish(g.File, g.String())
	}
	if err != nil {
		g.Release()
		return nil, fmt.Errorf("finish %v: %w", g.Name, err)
	}
	g.Share(w.dir.Pool)
	return g, nil
}

func (w *Writer) seal(from, to cell.Position) (_ *Segment, err error) {
	if err := w.closeTable(); err != nil {
		return nil, err
	}
	w.tableBytes = w.draft.Size()
	sortTags(w.tags)
	name := Name{from, to, w.digest()}
	l := newLocatorWriter(w.draft, int64(len(w.tags)), name)
	for _, t := range w.tags {
		l.add(t)
		w.filterItems += int64(t.items())
	}
	w.locator, w.tags = l.finish(), nil
	g := &Segment{Name: name, summary: w.summary}
	g.File, err = w.draft.Seal(g.code)
	if err != nil {
		return nil, err
	}
	return g, g.openTable(w.dir.Cache)
}

func (w *Writer) closeTable() error {
	table := w.table
	if table == nil {
		return errors.New("the segment's table is not open")
	}
	w.table = nil
	return table.Close()
}

// Discard removes what has been written, unless it has been finished.
func (w *Writer) Discard() {
	_ = w.closeTable() // That ends its goroutine.
	if w.draft != nil {
		w.draft.Discard()
	}
}
