package state

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const seedMemoryBytes = 8 << 20

// Seed writes a cell's first state, at cell.Seeded, into a folder that is not open.
func Seed(fs vfs.FS, dir string, id cell.ID, fill func(put func(key, value []byte) error) error) error {
	files, err := fs.List(dir)
	if err != nil {
		return err
	}
	for _, file := range files {
		if n, suffix, _ := parseName(file); n.cell == id && suffix != "" {
			return errors.New("the cell already has a state there")
		}
	}
	f := newFolder(Config{
		FS: fs, Dir: dir, Log: slog.New(slog.DiscardHandler), MemoryBytes: seedMemoryBytes,
		Failed: func(err error) { panic(err) }, Damaged: func(cell.ID, error) {},
	})
	defer f.Close()
	s := f.newState(id)
	if err := fs.RemoveAll(s.path()); err != nil {
		return err
	}
	f.current[id].Store(s)
	return s.ingest(cell.Seeded, new(buffer), bottomLevel, func(put func(key, value []byte) error) error {
		var last []byte
		return fill(func(key, value []byte) error {
			if bytes.Compare(key, firstKey) < 0 || bytes.Compare(key, last) <= 0 || len(value) == 0 {
				return fmt.Errorf("key %q is reserved, out of order or has no value", key)
			}
			last = append(last[:0], key...)
			return put(key, value)
		})
	})
}
