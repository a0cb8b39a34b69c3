package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/period"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/sys/keyring"
	"github.com/ferrowise/cellgate/kv"
)

const offlineMemoryBytes = 8 << 20

// offlineFolder returns a folder for work on the states of a store that is not running. It has opened none.
func offlineFolder(fs vfs.FS, dir string) *Folder {
	return newFolder(Config{
		FS: fs, Dir: dir, Log: slog.New(slog.DiscardHandler), MemoryBytes: offlineMemoryBytes,
		Failed: func(err error) { panic(err) }, Damaged: func(cell.ID, error) {},
	})
}

// Past is the cold part of a made-up history.
type Past struct {
	cold.Past
	// Ends has the time at which each volume's period ends, in Unix microseconds.
	Ends   []int64
	Keying period.Keying
	Places *cold.Places
	Keys   *keyring.Ring
}

// seedPast writes the volumes, and the state's index of them. It adds them to some digests, and returns the rows that name them.
func (s *State) seedPast(ctx context.Context, past *Past, digests *integrity.Digests) (kv.Changes, error) {
	c := s.coldConfig(&periods{keying: cold.Keying{Secret: past.Keying.Secret, Numbered: past.Keying.Numbered}})
	c.Places, c.Keys = past.Places, past.Keys
	if _, err := s.openToWrite(); err != nil { // That makes the folder anew.
		return nil, err
	}
	volumes, err := cold.Seed(ctx, c, past.Past)
	list := period.List{Keying: &past.Keying}
	for i, v := range volumes {
		v.AddTo(digests)
		list.Periods = append(list.Periods, &period.Period{Number: uint32(i + 1), UnixMicro: past.Ends[i], Digests: *digests, Volume: v.Encode()})
	}
	return list.Changes(), err
}

// Seed writes a cell's first state, at cell.Seeded, into a folder that is not open. past may be nil.
func Seed(ctx context.Context, fs vfs.FS, dir string, id cell.ID, schema kv.Schema, past *Past, fill func(put func(key, value []byte) error) error) error {
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	for _, file := range names {
		if n, suffix, _ := parseName(file); n.cell == id && suffix != "" {
			return errors.New("the cell already has a state there")
		}
	}
	f := offlineFolder(fs, dir)
	defer f.Close()
	f.Schema = schema
	s := f.newState(id)
	if err := fs.RemoveAll(s.path()); err != nil {
		return err
	}
	f.current[id].Store(s)
	h := &header{applied: cell.Seeded}
	var named kv.Changes
	if past != nil {
		named, err = s.seedPast(ctx, past, &h.digests)
		if err != nil {
			return err
		}
	}
	err = s.build(h, func(put func(key, value []byte) error) error {
		var last []byte
		for len(named) > 0 {
			var value []byte
			last, value, named = named.Cut()
			if err := put(last, value); err != nil {
				return err
			}
		}
		return fill(func(key, value []byte) error {
			if bytes.Compare(key, firstKey) < 0 || bytes.Compare(key, last) <= 0 || len(value) == 0 {
				return fmt.Errorf("key %q is reserved, out of order or has no value", key)
			}
			last = append(last[:0], key...)
			return put(key, value)
		})
	})
	if err != nil {
		return err
	}
	return s.publish(cell.Seeded)
}

// CopySeed copies what Seed has written to another folder.
func CopySeed(fs vfs.FS, from, to string, id cell.ID) error {
	names, err := fs.List(from)
	for _, file := range names {
		if n, _, ours := parseName(file); ours && n.cell == id && err == nil {
			_, err = vfs.Clone(fs, fs, fs.PathJoin(from, file), fs.PathJoin(to, file), vfs.CloneSync)
		}
	}
	return errors.Join(err, files.SyncDir(fs, to))
}

// build gives an empty state a database of rows, which come in key order and without checksums. It adds
// them to the header's digests. It does not publish the state.
func (s *State) build(h *header, fill func(put func(key, value []byte) error) error) error {
	db, err := s.openToWrite()
	if err != nil {
		return err
	}
	w, parts := s.newTableWriter(bottomLevel), s.newPartWriter(h.applied.Position)
	defer parts.discard()
	var stored []byte
	err = fill(func(key, value []byte) error {
		hash := integrity.Hash(key, value)
		h.digests.Add(key[0], hash)
		stored = integrity.AppendChecksum(append(stored[:0], value...), hash)
		if parts.layout.Seals(key) {
			return parts.add(key, stored)
		}
		return w.put(key, stored)
	})
	if err == nil {
		err = parts.finish()
	}
	h.countSealed(parts.layout)
	// The header's key is the least, so it needs a table of its own.
	if err := errors.Join(err, w.finish()); err != nil {
		return err
	}
	if err := errors.Join(w.put(headerKey, h.encode()), w.finish()); err != nil {
		return err
	}
	return s.adopt(db, new(trail), w.paths)
}
