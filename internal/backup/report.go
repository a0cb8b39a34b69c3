package backup

import (
	"bytes"
	"context"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Report writes the rows of one of the application's reports at a cut, in place of the Table's.
func (e *Export) Report(ctx context.Context, m *archive.Manifest, report cellgate.Report) error {
	regions, err := cell.ParseRegions(e.Archive.Regions)
	if err != nil {
		return err
	}
	tally := report.New(regions)
	err = e.readWhole(ctx, m, func(reader *archive.Reader) error { return reporter{e, reader, tally, report.Tables}.addAll(ctx) })
	if err != nil {
		return err
	}
	rows, err := tally.Rows()
	text := e.Format.header(report.Columns)
	for i := 0; i < len(rows) && err == nil; i++ {
		text, err = e.Format.AppendRow(text, report.Columns, rows[i])
	}
	if err != nil {
		return err
	}
	return e.write(text)
}

type reporter struct {
	*Export
	reader *archive.Reader
	tally  cellgate.Tally
	tables string
}

func (r reporter) addAll(ctx context.Context) error {
	for _, pass := range []func(context.Context, cell.ID) error{r.addRecent, r.addHistory} {
		all, running := errgroup.WithContext(ctx)
		all.SetLimit(min(2*runtime.GOMAXPROCS(0), maxExporters))
		for _, id := range r.reader.Cells() {
			all.Go(func() error { return pass(running, id) })
		}
		if err := all.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// addRecent gives the tally a cell's hot rows, and whatever else its log has.
func (r reporter) addRecent(ctx context.Context, id cell.ID) error {
	changed := map[string][]byte{}
	_, err := r.reader.Log(ctx, id, r.reader.Snapshot(id).Applied, func(key, value []byte) error {
		if strings.IndexByte(r.tables, key[0]) >= 0 {
			changed[string(key)] = bytes.Clone(value)
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = r.readSnapshot(ctx, id, false, func(key, before []byte) error {
		value, ok := changed[string(key)]
		if !ok {
			value = before
		}
		delete(changed, string(key))
		return r.tally.Add(id, key, before, value)
	})
	for key, value := range changed {
		if err == nil {
			err = r.tally.Add(id, []byte(key), nil, value)
		}
	}
	return err
}

func (r reporter) addHistory(ctx context.Context, id cell.ID) error {
	if !r.tally.NeedsHistory(id) {
		return nil
	}
	if err := r.refuseGap(ctx, r.reader, id); err != nil {
		return err
	}
	return r.readSnapshot(ctx, id, true, func(key, value []byte) error { return r.tally.Add(id, key, value, value) })
}

// readSnapshot visits the rows of the report's tables that are append-only, or of the others.
func (r reporter) readSnapshot(ctx context.Context, id cell.ID, appendOnly bool, visit func(key, value []byte) error) error {
	for i := range len(r.tables) {
		if r.Schema.IsAppendOnly(r.tables[i]) != appendOnly {
			continue
		}
		if err := r.reader.Keys(ctx, id, r.tables[i:i+1], false, visit); err != nil {
			return err
		}
	}
	return nil
}
