package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/kv"
)

// These work on the data folder of a store that is not running. The caller has locked it.

// Seed writes a copy's state at cell.Seeded, for a store that has never run. fill must put keys in
// rising order. Different cells may be seeded at once.
func Seed(dir string, id cell.ID, schema kv.Schema, fill func(put func(key, value []byte) error) error) error {
	path, err := makeDir(vfs.Default, dir, stateDir)
	if err == nil {
		err = state.Seed(vfs.Default, path, id, schema, fill)
	}
	if err != nil {
		return fmt.Errorf("seed cell %d in %s: %w", id, dir, err)
	}
	return nil
}

// CopySeed gives one more store the state that Seed has written for another.
func CopySeed(from, to string, id cell.ID) error {
	path, err := makeDir(vfs.Default, to, stateDir)
	if err == nil {
		err = state.CopySeed(vfs.Default, vfs.Default.PathJoin(from, stateDir), path, id)
	}
	if err != nil {
		return fmt.Errorf("seed cell %d in %s: %w", id, to, err)
	}
	return nil
}

// Accept is state.Accept.
func Accept(dir string, id cell.ID, schema kv.Schema, dryRun bool) (state.Findings, error) {
	return state.Accept(vfs.Default, vfs.Default.PathJoin(dir, stateDir), id, schema, dryRun)
}

// Discard empties one copy, and returns the last entry of its log. Its state is set aside.
func Discard(dir string, id cell.ID, dryRun bool) (cell.Mark, error) {
	failure := make(chan error, 1)
	e, err := Open(dir, Options{Failed: func(err error) { failure <- err }})
	if err != nil {
		return cell.Mark{}, err
	}
	c, saved := e.Copy(id)
	if saved.Log.Last() == (cell.Mark{}) {
		err = errors.New("the store has no copy of that cell")
	} else if !dryRun {
		c.Erase(true)
	}
	err = errors.Join(err, e.Close())
	close(failure)
	return saved.Log.Last(), errors.Join(err, <-failure)
}
