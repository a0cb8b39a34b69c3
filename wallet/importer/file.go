package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/wallet"
)

// File is a CSV file that has been checked.
//
// Its rows wait in a temporary file, in batches of one cell. So the search for
// repeated ids holds one cell in memory at a time, the source may be a pipe, and
// what is sent is what was checked, even if the source changes meanwhile.
type File struct {
	// Accounts counts the different ids, and Total adds up their balances.
	Accounts int64        `json:"accounts"`
	Total    wallet.Money `json:"total"`
	// Currencies divides those two, if any row names a currency. The empty name is the cluster's default.
	Currencies map[string]*CurrencyTotal `json:"currencies,omitempty"`
	// Repeats counts the rows that say just what an earlier row said.
	Repeats int64    `json:"repeats"`
	BadRows Problems `json:"bad_rows"`
	// Differences says how the file differs from what is expected, and Suspects has the rows that may be the cause, the likeliest first.
	Differences []string  `json:"differences,omitempty"`
	Suspects    []Problem `json:"suspects,omitempty"`
	// IgnoredColumns and IgnoredLines, above the header, are what is not imported.
	IgnoredColumns []string `json:"ignored_columns,omitempty"`
	IgnoredLines   int64    `json:"ignored_lines,omitempty"`

	spool   *os.File
	size    int64
	batches []extent
	ids     rewritten
	// lastLine is where the last row begins.
	lastLine int64
}

// extent is the place of one batch in the spool.
type extent struct {
	cell   cell.ID
	rows   int
	offset int64
	bytes  int
}

// Read checks a whole file. Bad rows and differences are listed in the result; an error means
// that the file could not be read as a table at all. The caller closes the File.
func Read(ctx context.Context, source io.Reader, options Options) (*File, error) {
	table, err := openTable(source, options)
	if err != nil {
		return nil, err
	}
	f := &File{IgnoredColumns: table.ignored(), IgnoredLines: table.above, Currencies: map[string]*CurrencyTotal{}}
	f.spool, err = os.CreateTemp("", "cellgate-import-")
	if err != nil {
		return nil, fmt.Errorf("make a temporary file (TMPDIR sets where): %w", err)
	}
	// The name goes at once, so that no balances stay behind after a kill.
	err = os.Remove(f.spool.Name())
	if err == nil {
		err = f.fill(ctx, table, options.Regions)
	}
	if err == nil {
		err = f.findRepeats(ctx)
	}
	if !options.VerbatimIDs {
		f.ids.refuse(&f.BadRows)
	}
	if err == nil && f.Accounts == 0 && f.BadRows.Count == 0 {
		err = Problem{table.above + 1, "there are no accounts beneath this header"}
	}
	if err == nil && f.BadRows.Count == 0 {
		err = f.compare(ctx, options.Expected, table.rowsAbove)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	if len(f.Currencies) == 1 {
		delete(f.Currencies, "")
	}
	f.BadRows.sort()
	return f, nil
}

// Close frees the temporary file.
func (f *File) Close() error { return f.spool.Close() }

// Send opens the file's accounts, and is safe to run again. It sends nothing if
// any row is bad, or the file differs from what is expected. progress is as for Accounts, and ends at Accounts + Repeats.
func (f *File) Send(ctx context.Context, target Target, progress func(done int64)) (Summary, error) {
	if f.BadRows.Count > 0 {
		return Summary{}, f.BadRows.List[0]
	}
	if len(f.Differences) > 0 {
		return Summary{}, errors.New(f.Differences[0])
	}
	return send(ctx, target, progress, func(yield func([]row, error) bool) {
		for _, e := range f.batches {
			if !yield(f.load(e)) {
				return
			}
		}
	})
}

func (f *File) fill(ctx context.Context, t *table, regions cell.Regions) error {
	b := batcher{regions: regions}
	for ctx.Err() == nil {
		r, err := t.next()
		if err == nil {
			f.lastLine = r.line
			f.ids.add(r)
			if filled, ok := b.add(r); ok {
				err = f.save(filled)
			}
		}
		if p, bad := errors.AsType[Problem](err); bad {
			f.BadRows.add(p.Line, "%s", p.Cause)
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
	}
	for partial := range b.rest {
		if err := f.save(partial); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (f *File) save(b batch) error {
	n, err := f.spool.Write(b.data)
	if err != nil {
		return fmt.Errorf("write a temporary file (TMPDIR sets where): %w", err)
	}
	f.batches = append(f.batches, extent{b.cell, b.rows, f.size, n})
	f.size += int64(n)
	return nil
}

// visit reads the rows of some batches back.
func (f *File) visit(ctx context.Context, batches []extent, each func(row)) error {
	for _, e := range batches {
		rows, err := f.load(e)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for _, r := range rows {
			each(r)
		}
	}
	return nil
}

func (f *File) load(e extent) ([]row, error) {
	b := batch{e.cell, e.rows, make([]byte, e.bytes)}
	if _, err := f.spool.ReadAt(b.data, e.offset); err != nil {
		return nil, fmt.Errorf("read a temporary file: %w", err)
	}
	return b.decode()
}
