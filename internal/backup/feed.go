package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/atomicfile"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/kv"
)

const (
	// followEvery is how often a feed looks for a new cut.
	followEvery = 250 * time.Millisecond
	// withdrawnSuffix makes the name of the file of withdrawn rows from that of the cursor.
	withdrawnSuffix = ".withdrawn"
)

// cursor is how far a feed has got.
type cursor struct {
	ArchiveID string `json:"archive"`
	TableName string `json:"table"`
	// Every row through Cut has been given, and some may have been through Begun.
	Cut   uint64               `json:"cut"`
	Begun uint64               `json:"begun"`
	Seq   uint64               `json:"seq"`
	Cells [cell.Count]position `json:"cells"`
	// Output is where the rows through Cut end, if they went to a file.
	Output fileEnd `json:"output"`
}

// position is a cell's mark of a cut, and the last cut that it stands for.
type position struct {
	Mark cell.Mark `json:"mark"`
	Cut  uint64    `json:"cut"`
}

// feed is one run of Follow.
type feed struct {
	*Export
	cursor
	path string
	// file is nil unless the rows go to a regular file.
	file *rowFile
	// given is the manifest of Begun, if it is known.
	given *archive.Manifest
}

// Follow writes every row, and then each that is written, until ctx ends. The file at
// path keeps its place. It is saved after the rows, so they come at least once.
func (e *Export) Follow(ctx context.Context, path string) error {
	f := &feed{Export: e, path: path}
	err := f.resume(ctx)
	for err == nil {
		var m *archive.Manifest
		m, err = e.Archive.NewestAbove(ctx, max(f.Cut+1, f.Begun)-1)
		if err == nil && m != nil {
			err = f.give(ctx, m)
		}
		if !clock.Sleep(ctx, followEvery) {
			return nil
		}
	}
	return err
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
	headed := f.Cut != 0
	if f.file != nil {
		grown, err := f.file.resume(&f.Output, resumed)
		if err != nil {
			return err
		}
		headed = headed || grown
	}
	if err := f.saveCursor(); err != nil {
		return err
	}
	if last := max(f.Begun, f.Cut); last != 0 && f.Table.AppendOnly {
		f.given, err = f.Archive.Numbered(ctx, last)
		if archive.Unusable(err) {
			f.Note(fmt.Sprintf("if a cell has been forced since the last run, the rows that it lost cannot be told: %v", err))
		} else if err != nil {
			return err
		}
	}
	if headed {
		return nil
	}
	return f.takeBack(f.write(f.Format.header(f.Table.Columns)))
}

// readCursor reports whether there is one.
func (f *feed) readCursor() (bool, error) {
	data, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		f.cursor = cursor{ArchiveID: f.Archive.ID, TableName: f.Table.Name}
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
	return true, nil
}

func (f *feed) saveCursor() error {
	data, _ := json.Marshal(&f.cursor) // No field can fail.
	return atomicfile.Write(f.path, data, 0o600)
}

// give writes the rows up to a cut.
func (f *feed) give(ctx context.Context, m *archive.Manifest) error {
	if err := f.withdraw(ctx, m); err != nil {
		return err
	}
	if err := f.begin(m); err != nil {
		return err
	}
	err := f.advance(ctx, m, &f.cursor)
	if err == nil && f.file != nil {
		f.Output, err = f.file.sync()
	}
	if err != nil {
		return f.takeBack(err)
	}
	return f.saveCursor()
}

func (f *feed) begin(m *archive.Manifest) error {
	f.Begun, f.given = m.Cut, m
	return f.saveCursor()
}

// takeBack removes what a write that failed has left of a row, so that no reader takes it for one.
func (f *feed) takeBack(err error) error {
	if err == nil || f.file == nil {
		return err
	}
	_, mending := f.file.resume(&f.Output, true)
	return errors.Join(err, mending)
}

// withdraw ends the feed if a force has lost rows that it may have given. No later row can say
// so, and their keys may be used again. It leaves them in a file, for the reader to take out.
func (f *feed) withdraw(ctx context.Context, m *archive.Manifest) error {
	if f.given == nil || !f.Table.AppendOnly {
		return nil
	}
	var suspects []cell.ID
	for id, was := range f.given.Heads {
		// A force starts an epoch, and the archived log is begun again if it had what was lost.
		if now := m.Heads[id]; now.Start != was.Start && now.Last.Epoch != was.Last.Epoch {
			suspects = append(suspects, cell.ID(id))
		}
	}
	rows, err := f.lostRows(ctx, m, suspects)
	if err != nil || len(rows) == 0 {
		return err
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

// lostRows returns the rows that some cells had at the given cut, and do not have at a later one.
func (f *feed) lostRows(ctx context.Context, m *archive.Manifest, cells []cell.ID) ([]byte, error) {
	if cells == nil {
		return nil, nil
	}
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
	lost := &Export{Table: f.Table, Format: f.Format, Out: &rows}
	for _, id := range cells {
		kept := map[[16]byte]bool{}
		w := &rowWriter{Export: lost, takes: func(key, value []byte) bool { kept[rowHash(key, value)] = true; return false }}
		if _, err := w.writeWhole(ctx, after, id); err != nil {
			return nil, err
		}
		w.takes = func(key, value []byte) bool { return !kept[rowHash(key, value)] }
		if _, err := w.writeWhole(ctx, before, id); archive.Unusable(err) {
			f.Note(fmt.Sprintf("if cell %d was forced, the rows that it lost cannot be told: %v", id, err))
		} else if err != nil {
			return nil, err
		}
		rows.Write(w.chunk)
	}
	return rows.Bytes(), nil
}

func rowHash(key, value []byte) [16]byte {
	sum := sha256.Sum256(kv.Changes{}.Add(key, value))
	return [16]byte(sum[:])
}
