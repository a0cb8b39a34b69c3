package backup

import (
	"bytes"
	"context"

	"github.com/ferrowise/cellgate/internal/backup/archive"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// wantedRows gathers one cell's rows for Restore.Found, from the changes that lead to the cut.
type wantedRows struct {
	*Restore
	rows map[string][]byte
}

func (w wantedRows) note(key, value []byte) {
	switch {
	case w.Found == nil || !bytes.HasPrefix(key, []byte(w.Prefix)):
	case len(value) == 0:
		delete(w.rows, string(key))
	default:
		w.rows[string(key)] = bytes.Clone(value)
	}
}

func (w wantedRows) show() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for key, value := range w.rows {
		w.Found([]byte(key), value)
	}
}

// reread is for a cell that an earlier run has finished, and that this one would otherwise not read.
func (w wantedRows) reread(ctx context.Context, reader *archive.Reader, id cell.ID) error {
	if w.Found == nil {
		return nil
	}
	note := func(key, value []byte) error { w.note(key, value); return nil }
	if err := reader.Keys(ctx, id, w.Prefix, false, note); err != nil {
		return err
	}
	if _, err := reader.Log(ctx, id, reader.Snapshot(id).Applied, note); err != nil {
		return err
	}
	w.show()
	return nil
}
