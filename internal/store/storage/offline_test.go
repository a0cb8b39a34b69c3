package storage

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
)

func contentsOf(t *testing.T, dir string) map[string]string {
	contents := map[string]string{}
	for _, path := range find(t, vfs.Default, dir, "") {
		data, err := os.ReadFile(path)
		must(t, err)
		contents[path] = string(data)
	}
	return contents
}

// The folder is of an earlier release, and has leftovers, so a start would change nearly all of it.
func TestADryRunChangesNoByteAndADiscardOnlyItsCopy(t *testing.T) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS(killedFolder)))
	for _, leftover := range []string{"state/009-1", "log/0000000009.log.spare"} {
		must(t, os.WriteFile(filepath.Join(dir, leftover), []byte("left"), 0o600))
	}
	before := contentsOf(t, dir)
	_, refusal := Accept(dir, 1, keySchema, state.HistoryConfig{}, true)
	last, err := Discard(dir, 1, true)
	if err != nil || refusal == nil || int(last.Position) != len(rewrites) || !maps.Equal(before, contentsOf(t, dir)) {
		t.Fatalf("the dry runs changed the folder, or gave %v, %v and %v", last, err, refusal)
	}

	_, err = Discard(dir, 1, false)
	must(t, err)
	after := contentsOf(t, dir)
	for path, data := range before {
		if now, kept := after[path]; strings.Contains(path, "/state/") && !strings.HasSuffix(path, ".live") && (!kept || now != data) {
			t.Errorf("the discard has changed %s", path)
		}
	}
	e, err := Open(dir, Options{})
	must(t, err)
	defer e.Close()
	_, emptied := e.Copy(1)
	if _, other := e.Copy(2); emptied.Applied != (cell.Mark{}) || emptied.Log.Last() != (cell.Mark{}) || other.Log.Last() != last {
		t.Errorf("the copy has %+v, and another %+v", emptied, other)
	}
}

// withEngine runs a store's life on a real folder.
func withEngine(t *testing.T, dir string, life func(e *Engine, c *Copy, saved replica.Saved)) {
	t.Helper()
	e, err := Open(dir, Options{})
	must(t, err)
	c, saved := e.Copy(1)
	life(e, c, saved)
	must(t, e.Close())
}

func TestAFormerStateIsKnownAndCanBeRevived(t *testing.T) {
	for name, aside := range map[string]bool{"kept": false, "set aside": true} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			var last, earlier cell.Mark
			var rows string
			withEngine(t, dir, func(e *Engine, c *Copy, _ replica.Saved) {
				write(t, e, 1, 10)
				last, rows = write(t, e, 1, 10), mustDump(t, c)
				flush(t, e, 1)
				c.Erase(aside)
				if got := e.States().Former(1); got != last {
					t.Errorf("the former state is said to be at %v, and is at %v", got, last)
				}
				earlier = write(t, e, 1, 10)
				flush(t, e, 1)
				c.SaveRecord(cell.Record{Cell: 1, Epoch: 3, State: cell.Serving})
			})
			if _, err := Revive(dir, 1, false); err == nil {
				t.Error("an open cell's state was revived")
			}
			withEngine(t, dir, func(e *Engine, c *Copy, _ replica.Saved) {
				if got := e.States().Former(1); got != last {
					t.Errorf("after a restart the former state is said to be at %v, and is at %v", got, last)
				}
				c.SaveRecord(cell.Record{Cell: 1, Epoch: 4, State: cell.Isolated})
			})
			before := contentsOf(t, dir)
			if got, err := Revive(dir, 1, true); err != nil || got != last || !maps.Equal(before, contentsOf(t, dir)) {
				t.Fatalf("the dry run changed the folder, or gave %v and %v", got, err)
			}
			_, err := Revive(dir, 1, false)
			must(t, err)
			if _, err := Revive(dir, 1, false); err == nil {
				t.Error("an earlier state replaced a sound one")
			}
			withEngine(t, dir, func(e *Engine, c *Copy, saved replica.Saved) {
				if saved.Applied != last || mustDump(t, c) != rows || e.States().Former(1) != earlier {
					t.Errorf("the copy is at %v, or has other rows, and its former state is at %v", saved.Applied, e.States().Former(1))
				}
			})
		})
	}
}

// A store keeps one such state of a cell, so the second takes the place of the first.
func TestADamagedStateThatASnapshotReplacesBecomesTheFormerOne(t *testing.T) {
	fs := vfs.NewMem()
	e := open(t, Options{FS: fs, Damaged: func(cell.ID, error) {}})
	c, _ := e.Copy(1)
	write(t, e, 1, 20)
	flush(t, e, 1)
	older := find(t, fs, dataDir, ".sst")
	c.Erase(true)
	write(t, e, 1, 20)
	last := write(t, e, 1, 3000)
	flush(t, e, 1)
	tables := slices.DeleteFunc(find(t, fs, dataDir, ".sst"), func(path string) bool { return slices.Contains(older, path) })
	snapshot := snapshotOf(t, e, 1)
	flip(t, fs, tables[0], badOffset)
	if verifyAll(e) == nil {
		t.Fatal("the damage was not found")
	}
	must(t, c.Install(snapshot))
	must(t, e.Close()) // It waits until both are set aside.
	if got := e.States().Former(1); got != last {
		t.Errorf("the former state is said to be at %v, and is at %v", got, last)
	}
}

func TestNoStateIsRevivedThatIsDamagedOrWouldCostALaterLog(t *testing.T) {
	dir := t.TempDir()
	withEngine(t, dir, func(e *Engine, c *Copy, _ replica.Saved) {
		write(t, e, 1, 10)
		flush(t, e, 1)
		c.Erase(true)
		c.Append(1, []cell.Entry{{Epoch: 7}})
	})
	if _, err := Revive(dir, 1, false); err == nil || !strings.Contains(err.Error(), "same history") {
		t.Errorf("a state that contradicts the log gave %v", err)
	}
	must(t, os.Truncate(find(t, vfs.Default, dir, ".sst")[0], 10))
	if _, err := Revive(dir, 1, false); err == nil || !strings.Contains(err.Error(), "cannot be used") {
		t.Errorf("a damaged state gave %v", err)
	}
}
