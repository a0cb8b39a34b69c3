package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/store/storage/wal"
	"github.com/ferrowise/cellgate/kv"
)

// These work on the data folder of a store that is not running. The caller has locked it.

// Seed writes a copy's state at cell.Seeded, for a store that has never run. fill must put keys in
// rising order, and past may be nil. Different cells may be seeded at once.
func Seed(ctx context.Context, dir string, id cell.ID, schema kv.Schema, past *state.Past, fill func(put func(key, value []byte) error) error) error {
	path, err := makeDir(vfs.Default, dir, stateDir)
	if err == nil {
		err = state.Seed(ctx, vfs.Default, path, id, schema, past, fill)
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
func Accept(dir string, id cell.ID, schema kv.Schema, history state.HistoryConfig, dryRun bool) (state.Findings, error) {
	return state.Accept(vfs.Default, vfs.Default.PathJoin(dir, stateDir), id, schema, history, dryRun)
}

// Revive is state.Revive, for a cell that the store knows to be closed. It refuses a state for which the copy would drop a later log.
func Revive(dir string, id cell.ID, dryRun bool) (cell.Mark, error) {
	opts := Options{BadSectors: true}.withDefaults()
	states, r := opts.FS.PathJoin(dir, stateDir), &recovery{Engine: &Engine{opts: opts, dir: dir}}
	if err := wal.Inspect(r.config(), r.visit); err != nil {
		return cell.Mark{}, err
	}
	if r.copies[id].record.State.Active() {
		return cell.Mark{}, errors.New("the cell was open when this store last ran, so the store would give the state up again; if it is stuck now, start the store and stop it again")
	}
	return state.Revive(opts.FS, states, id, dryRun, func(applied cell.Mark) error {
		if log := r.copies[id].index.span; applied.Less(log.Last()) && log.Beneath.Position <= applied.Position && !log.Contains(applied) {
			return fmt.Errorf("the former state, at entry %v, is not of the same history as the store's log, which ends later, at %v", applied, log.Last())
		}
		return nil
	})
}

// Discard empties one copy, and returns its last entry. Its state is set aside, and no other is opened. A dry run only looks.
func Discard(dir string, id cell.ID, dryRun bool) (cell.Mark, error) {
	var failure error
	opts := Options{BadSectors: true, Failed: func(err error) { failure = err }}.withDefaults()
	states, r := opts.FS.PathJoin(dir, stateDir), &recovery{Engine: &Engine{opts: opts, dir: dir}}
	last, hasState, err := state.Discard(opts.FS, states, id, true)
	if err := errors.Join(err, wal.Inspect(r.config(), r.visit)); err != nil {
		return last, err
	}
	if logged := r.copies[id].index.span.Last(); last.Less(logged) {
		last = logged
	}
	if !hasState && last == (cell.Mark{}) {
		return last, errors.New("the store has no copy of that cell")
	} else if dryRun {
		return last, nil
	}
	if err := r.openLog(); err != nil {
		return last, err
	}
	_, _, err = state.Discard(opts.FS, states, id, false)
	if err == nil {
		(&Copy{engine: r.Engine, id: id}).writeLocked(op{kind: opReset})
	}
	err = errors.Join(err, r.log.Close())
	return last, errors.Join(err, failure)
}
