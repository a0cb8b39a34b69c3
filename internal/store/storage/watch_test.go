package storage

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/kv"
)

func TestAnUnchangedFolderIsNotListedAndALossStillShows(t *testing.T) {
	longAgo := time.Now().Add(-time.Hour)
	for name, lose := range map[string]func(table string) error{
		"table":  os.Remove,
		"marker": func(table string) error { return os.Remove(filepath.Dir(table) + ".live") },
		"folder, for one as old": func(table string) error {
			dir := filepath.Dir(table)
			return errors.Join(os.Rename(dir, dir+".old"), os.Mkdir(dir, 0o700), os.Chtimes(dir, longAgo, longAgo))
		},
	} {
		t.Run(name, func(t *testing.T) {
			var listings atomic.Int32
			dir := t.TempDir()
			e, err := Open(dir, Options{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpList && strings.HasPrefix(op.Path, filepath.Join(dir, stateDir)+"/") {
					listings.Add(1)
				}
				return nil
			}))})
			must(t, err)
			defer e.Close()
			write(t, e, 1, 1)
			flush(t, e, 1)
			table := find(t, vfs.Default, dir, ".sst")[0]
			must(t, os.Chtimes(filepath.Dir(table), longAgo, longAgo))
			await(t, func() bool {
				before := listings.Load()
				e.States().Watch()
				return listings.Load() == before
			})

			must(t, lose(table))
			c, _ := e.Copy(1)
			await(t, func() bool { e.States().Watch(); return !c.Sound() })
		})
	}
}

// Reads and audits go on in the file that is open. Only a restart, or a copy that is being filled, would meet the other.
func TestASegmentThatIsReplacedUnderItsNameShows(t *testing.T) {
	dir := t.TempDir()
	e, err := Open(dir, Options{Schema: keySchema})
	must(t, err)
	defer e.Close()
	c, _ := e.Copy(1)
	var tally integrity.Tally
	key := paymentKey(1, 0)
	tally.Change(key, nil, key)
	entry := cell.Entry{Epoch: 2, Changes: kv.Changes{}.Add(key, key), Digest: tally.AppendDigest(nil, 0)}
	must(t, c.Apply([]cell.Entry{entry}, cell.Mark{Epoch: 2, Position: 1}))
	e.Flush()
	if e.States().Watch(); !c.Sound() {
		t.Fatal("the copy is not sound to begin with")
	}

	other := filepath.Join(dir, "other")
	must(t, os.WriteFile(other, []byte("another file"), 0o600))
	must(t, os.Rename(other, find(t, vfs.Default, dir, "segment-")[0]))
	await(t, func() bool { e.States().Watch(); return !c.Sound() })
}
